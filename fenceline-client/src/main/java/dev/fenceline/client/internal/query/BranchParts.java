package dev.fenceline.client.internal.query;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.AppliedEffectsAnswer;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.PartReference;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the groups hold of a committed branch. A group answers only once it neither reserves nor
 * queues the decision, so a part that it lacks is lost.
 */
public final class BranchParts {
  /** By group, the answers that have a result. */
  final SortedMap<Integer, AppliedEffectsAnswer> appliedParts = new TreeMap<>();

  /** The groups in which a restore has lost, or may have lost, some or all effects. */
  final SortedSet<Integer> lostGroups = new TreeSet<>();

  /** The groups of the outcome that have neither a result nor a record of its loss. */
  final SortedSet<Integer> unrecordedGroups = new TreeSet<>();

  /** By group, the answers whose part is missing and has a repair. */
  final SortedMap<Integer, AppliedEffectsAnswer> repairs = new TreeMap<>();

  /** By group, the effects of a missing part that zone moves have copied to other groups. */
  final SortedMap<Integer, Applied> movedEffects = new TreeMap<>();

  /** By group, why it gave no answer. */
  final SortedMap<Integer, Throwable> failures = new TreeMap<>();

  private final DecisionOutcome outcome;

  /** Whether the branch has a part that neither the outcome nor any answer names. */
  private boolean hasUnknownPart;

  private BranchParts(DecisionOutcome outcome) {
    this.outcome = outcome;
  }

  /**
   * Asks the groups that {@code outcome} lists, or all {@code groupCount} groups if that list is
   * incomplete. The future does not fail.
   */
  static CompletableFuture<BranchParts> readParts(
      int groupCount,
      DecisionKey decision,
      DecisionOutcome outcome,
      IntFunction<CompletableFuture<AppliedEffectsAnswer>> reader) {
    BranchParts parts = new BranchParts(outcome);
    boolean isIncomplete = Restores.isBranchIncomplete(decision, outcome);
    IntStream groups =
        isIncomplete
            ? IntStream.range(0, groupCount)
            : outcome.getBranch().getPartsList().stream().mapToInt(PartReference::getGroup);
    return CompletableFuture.allOf(
            groups
                .mapToObj(
                    group ->
                        CompletableFuture.completedFuture(group)
                            .thenCompose(reader::apply)
                            .handle((answer, failure) -> parts.addAnswer(group, answer, failure)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> isIncomplete ? parts.compareWithBranchId(decision) : parts);
  }

  /** Throws unless every effect of the branch is applied. */
  public void checkApplied() {
    checkAnswered();
    if (!listMissingGroups().isEmpty() || hasUnknownPart) {
      throw createLossFailure();
    }
  }

  /** Returns the branch's effects in group order, and throws unless all are applied. */
  List<Effect> listEffects() {
    checkApplied();
    return appliedParts.values().stream()
        .flatMap(
            answer -> PartCodec.decodePart(answer.getApplied(0).getPart().toByteArray()).stream())
        .toList();
  }

  /**
   * Completes with the first group whose part matches {@code predicate}. Without one, it fails
   * unless every part is read. The other parameters are those of {@link #readParts}.
   */
  public static CompletableFuture<OptionalInt> findPart(
      int groupCount,
      DecisionKey decision,
      DecisionOutcome outcome,
      IntFunction<CompletableFuture<AppliedEffectsAnswer>> reader,
      Predicate<Applied> predicate) {
    return readParts(groupCount, decision, outcome, reader)
        .thenApply(
            parts -> {
              for (var part : parts.appliedParts.entrySet()) {
                if (predicate.test(part.getValue().getApplied(0))) {
                  return OptionalInt.of(part.getKey());
                }
              }
              parts.checkApplied();
              return OptionalInt.empty();
            });
  }

  /** Throws the failure of a group that gave no answer. */
  void checkAnswered() {
    if (!failures.isEmpty()) {
      throw new CompletionException(failures.get(failures.firstKey()));
    }
  }

  /** Returns whether a part is lost, and no group has recorded that it was its own. */
  boolean hasUnattributedLoss() {
    return hasUnknownPart && failures.isEmpty() && lostGroups.isEmpty();
  }

  /** Lists the groups that are known to have had a part. */
  List<Integer> listGroups() {
    SortedSet<Integer> groups = new TreeSet<>(appliedParts.keySet());
    outcome.getBranch().getPartsList().forEach(part -> groups.add(part.getGroup()));
    return List.copyOf(groups);
  }

  SortedSet<Integer> listMissingGroups() {
    SortedSet<Integer> groups = new TreeSet<>(lostGroups);
    groups.addAll(unrecordedGroups);
    return groups;
  }

  private FencelineException createLossFailure() {
    return new FencelineException(
        FencelineException.Code.EFFECTS_LOST,
        "the decision has committed, but a restore has lost effects of it in %s; the histories of its resources show those that were applied"
                .formatted(
                    listMissingGroups().isEmpty()
                        ? "an unknown group"
                        : "groups=" + listMissingGroups())
            + repairs.values().stream()
                .map(AppliedParts::describeRepair)
                .collect(Collectors.joining()));
  }

  private synchronized BranchParts addAnswer(
      int group, AppliedEffectsAnswer answer, @Nullable Throwable failure) {
    if (failure != null) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      if (cause instanceof FencelineException refusal
          && refusal.getCode() == FencelineException.Code.EFFECTS_LOST) {
        lostGroups.add(group);
      } else {
        failures.put(group, cause);
      }
      return this;
    }
    if (answer.getIsRemainderMissing()) {
      lostGroups.add(group);
    }
    if (answer.hasMovedEffects()) {
      movedEffects.put(group, answer.getMovedEffects());
    }
    if (answer.getAppliedCount() > 0) {
      appliedParts.put(group, answer);
    } else if (answer.hasRepair()) {
      repairs.put(group, answer);
    } else if (!answer.hasMovedEffects() && Restores.findPart(outcome, group).isPresent()) {
      unrecordedGroups.add(group);
    }
    return this;
  }

  /** If the known parts hash to the branch id, no other group had one, whatever it has answered. */
  private BranchParts compareWithBranchId(DecisionKey decision) {
    Candidate.Builder branch = Candidate.newBuilder();
    List<Integer> groups = listGroups();
    for (int group : groups) {
      AppliedEffectsAnswer answer = appliedParts.get(group);
      branch.addParts(
          answer == null
              ? Restores.findPart(outcome, group).orElseThrow()
              : Restores.describePart(group, answer.getApplied(0).getPart()));
    }
    hasUnknownPart =
        !Digests.computeBranchId(decision, branch.build()).equals(outcome.getBranchId());
    if (!hasUnknownPart) {
      lostGroups.retainAll(groups);
      repairs.keySet().retainAll(groups);
      failures.keySet().retainAll(groups);
    }
    return this;
  }
}
