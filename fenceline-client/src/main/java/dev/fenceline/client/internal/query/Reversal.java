package dev.fenceline.client.internal.query;

import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The effects that undo a committed part, and its commands, which nothing undoes. */
public record Reversal(int group, List<Step> steps, List<Effect.ExternalCommand> commands) {
  /**
   * One reversing effect.
   *
   * @param version the version that the original gave the resource
   * @param leaseOrigin identifies the lease to release or restore; 0 if the group has not recorded
   *     it
   * @param replacement what takes the place of a release or an unblock that is skipped; null for
   *     other steps, and for a lease without an origin
   */
  public record Step(Effect effect, long version, long leaseOrigin, @Nullable Effect replacement) {
    Step(Effect effect, long version, long leaseOrigin) {
      this(effect, version, leaseOrigin, null);
    }

    /** Keeps up to {@code codePointCount} code points of a ledger line's memo. */
    private Step withMemoPrefix(int codePointCount) {
      if (!(effect instanceof Effect.PostLedgerLine line)) {
        return this;
      }
      int[] prefix = line.memo().codePoints().limit(codePointCount).toArray();
      String memo = new String(prefix, 0, prefix.length);
      return new Step(
          new Effect.PostLedgerLine(line.resource(), line.amount(), line.minBalance(), memo),
          version,
          leaseOrigin);
    }

    boolean isSkippable() {
      return replacement != null
          || effect instanceof Effect.AcquireLease
          || effect instanceof Effect.BlockResource;
    }
  }

  /** {@code applied} covers all effects of the part. */
  public static Reversal createReversal(int group, Applied applied) {
    Reversal reversal = createReversal(group, applied, false);
    return PartCodec.fitsInPart(reversal.listEffects())
        ? reversal
        : createReversal(group, applied, true);
  }

  /** With {@code mergesLinePairs}, the reversal has no more records than the original. */
  private static Reversal createReversal(int group, Applied applied, boolean mergesLinePairs) {
    List<Step> steps = new ArrayList<>();
    List<Effect.ExternalCommand> commands = new ArrayList<>();
    Iterator<Long> versions = applied.getVersionsList().iterator();
    Iterator<Long> releasedEnds = applied.getReleasedLeaseEndsList().iterator();
    Iterator<Long> origins = PartCodec.decodeLeaseOrigins(applied).iterator();
    var cursor = new EffectCursor(applied.getPart().toByteArray());
    while (cursor.advance()) {
      Effect effect = PartCodec.decodeEffect(cursor);
      String resource = effect.resource();
      long version = versions.next();
      long origin = isLeaseEffect(effect) && origins.hasNext() ? origins.next() : 0;
      if (effect instanceof Effect.AcquireLease lease) {
        steps.add(
            new Step(
                new Effect.ReleaseLease(resource, lease.start(), lease.holder()),
                version,
                origin,
                origin == 0 ? null : new Effect.VoidWindow(resource, lease.start(), lease.end())));
      } else if (effect instanceof Effect.ReleaseLease lease) {
        var inverse =
            new Effect.AcquireLease(resource, lease.start(), releasedEnds.next(), lease.holder());
        // A lease that the branch both acquired and released needs no reversal.
        if (!steps.removeIf(step -> step.effect().equals(lease.withoutEnd()))) {
          steps.add(new Step(inverse, version, origin));
        }
      } else if (effect instanceof Effect.BlockResource block) {
        steps.add(
            new Step(
                new Effect.UnblockResource(resource, block.start(), block.end()),
                version,
                origin,
                new Effect.VoidWindow(resource, block.start(), block.end())));
      } else if (effect instanceof Effect.UnblockResource unblock) {
        if (!steps.removeIf(step -> step.effect().equals(unblock))) {
          steps.add(
              new Step(
                  new Effect.BlockResource(resource, unblock.start(), unblock.end()),
                  version,
                  origin));
        }
      } else if (effect instanceof Effect.PostLedgerLine line) {
        // The negation of Long.MIN_VALUE does not fit in one line.
        List<Long> amounts =
            line.amount() == Long.MIN_VALUE ? List.of(1L, Long.MAX_VALUE) : List.of(-line.amount());
        if (mergesLinePairs && cursor.isPairStart()) {
          // The pair's second line has the amount 1, and -(amount + 1) always fits.
          amounts = List.of(~line.amount());
          cursor.advance();
          versions.next();
        }
        for (long amount : amounts) {
          var inverse =
              new Effect.PostLedgerLine(
                  resource, amount, Effect.PostLedgerLine.NO_MINIMUM, line.memo());
          steps.add(new Step(inverse, version, 0));
        }
      } else if (effect instanceof Effect.ExternalCommand command) {
        commands.add(command);
      }
    }
    Collections.reverse(steps);
    steps.sort(Comparator.comparingInt(step -> getPhase(step.effect())));
    return new Reversal(group, steps, commands);
  }

  /**
   * Halves the longest memos in each group whose reversing effects exceed one part. That happens
   * only once a zone move has merged parts of the original.
   */
  static List<Reversal> shortenMemos(List<Reversal> reversals, ShardMap shardMap) {
    List<Reversal> shortened = reversals;
    for (int maxLength = Limits.MAX_TEXT_BYTES; maxLength > 0; ) {
      Map<Integer, List<Effect>> oversizedParts =
          shortened.stream()
              .flatMap(reversal -> reversal.listEffects().stream())
              .collect(
                  Collectors.groupingBy(
                      effect -> shardMap.getGroup(effect.resource()),
                      TreeMap::new,
                      Collectors.toList()));
      oversizedParts.values().removeIf(PartCodec::fitsInPart);
      if (oversizedParts.isEmpty()) {
        break;
      }
      maxLength /= 2;
      int length = maxLength;
      UnaryOperator<Step> shortener =
          step ->
              oversizedParts.containsKey(shardMap.getGroup(step.effect().resource()))
                  ? step.withMemoPrefix(length)
                  : step;
      shortened =
          shortened.stream()
              .map(
                  each ->
                      new Reversal(
                          each.group, each.steps.stream().map(shortener).toList(), each.commands))
              .toList();
    }
    return shortened;
  }

  /**
   * Puts the replacements after the steps that remove a lease or a window, but before those that
   * block one again. A group would take a restored window for the voided one with its bounds.
   */
  Reversal withoutSteps(Set<Step> skippedSteps) {
    List<Step> remaining = new ArrayList<>(steps);
    remaining.removeIf(skippedSteps::contains);
    for (Step step : steps) {
      if (step.replacement() != null && skippedSteps.contains(step)) {
        remaining.add(new Step(step.replacement(), step.version(), step.leaseOrigin()));
      }
    }
    remaining.sort(Comparator.comparingInt(step -> getPhase(step.effect())));
    return new Reversal(group, remaining, commands);
  }

  /** Returns whether a remainder can skip every step without a replacement. */
  boolean mayBecomeEmpty() {
    return steps.stream().allMatch(step -> step.isSkippable() && step.replacement() == null);
  }

  /** Requires a reversal of the same group, on other resources. */
  Reversal mergeWith(Reversal other) {
    return new Reversal(
        group,
        Stream.concat(steps.stream(), other.steps.stream())
            .sorted(Comparator.comparingInt(step -> getPhase(step.effect())))
            .toList(),
        Stream.concat(commands.stream(), other.commands.stream()).toList());
  }

  Reversal withEffect(Effect effect) {
    List<Step> extended = new ArrayList<>(steps);
    extended.add(new Step(effect, 0, 0));
    return new Reversal(group, extended, commands);
  }

  public List<Effect> listEffects() {
    return steps.stream().map(Step::effect).toList();
  }

  public List<Long> listLeaseOrigins() {
    return steps.stream()
        .filter(step -> isLeaseEffect(step.effect()))
        .map(Step::leaseOrigin)
        .toList();
  }

  /** A lease that the original released may lie in a window that it blocked or unblocked. */
  private static int getPhase(Effect effect) {
    if (effect instanceof Effect.UnblockResource) {
      return 0;
    }
    return effect instanceof Effect.BlockResource ? 2 : 1;
  }

  static boolean isLeaseEffect(Effect effect) {
    return effect instanceof Effect.AcquireLease
        || effect instanceof Effect.ReleaseLease
        || effect instanceof Effect.WindowEffect;
  }
}
