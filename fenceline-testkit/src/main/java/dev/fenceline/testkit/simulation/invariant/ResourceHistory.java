package dev.fenceline.testkit.simulation.invariant;

import dev.fenceline.client.TimeWindow;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reference model of one resource: its state at every version. It shares no engine code. */
final class ResourceHistory {
  /** The state that a branch's {@code effects} produced. Version 0 has no decision. */
  record Version(
      long number,
      DecisionKey decision,
      long commitTimestamp,
      long blockIndex,
      List<Effect> effects,
      long balance,
      NavigableMap<Long, Effect.AcquireLease> leases,
      Set<TimeWindow> blockedWindows) {

    /** Returns the next version, or null if {@code nextEffects} are infeasible on this one. */
    @Nullable Version applyEffects(
        DecisionKey nextDecision, long timestamp, long nextBlockIndex, List<Effect> nextEffects) {
      long nextBalance = balance;
      NavigableMap<Long, Effect.AcquireLease> nextLeases = new TreeMap<>(leases);
      Set<TimeWindow> nextWindows = new HashSet<>(blockedWindows);
      for (Effect effect : nextEffects) {
        boolean isFeasible =
            switch (effect) {
              case Effect.AcquireLease lease ->
                  acquireLease(nextLeases, lease)
                      && nextWindows.stream()
                          .noneMatch(
                              window ->
                                  window.start() < lease.end() && lease.start() < window.end());
              case Effect.BlockResource block ->
                  nextWindows.add(new TimeWindow(block.start(), block.end()));
              case Effect.UnblockResource unblock ->
                  nextWindows.remove(new TimeWindow(unblock.start(), unblock.end()));
              case Effect.ReleaseLease release -> {
                Effect.AcquireLease lease = nextLeases.remove(release.start());
                yield lease != null
                    && lease.holder().equals(release.holder())
                    && lease.end() == release.end().orElse(lease.end());
              }
              case Effect.PostLedgerLine line -> {
                long previous = nextBalance;
                nextBalance += line.amount();
                boolean overflows = (nextBalance < previous) != (line.amount() < 0);
                yield !overflows && nextBalance >= line.minBalance();
              }
              case Effect.ExpectVersion expectation -> expectation.version() == number;
              case Effect.ExternalCommand _, Effect.VoidWindow _ -> true;
            };
        if (!isFeasible) {
          return null;
        }
      }
      return new Version(
          number + 1,
          nextDecision,
          timestamp,
          nextBlockIndex,
          nextEffects,
          nextBalance,
          nextLeases,
          nextWindows);
    }

    private static boolean acquireLease(
        NavigableMap<Long, Effect.AcquireLease> leases, Effect.AcquireLease lease) {
      Map.Entry<Long, Effect.AcquireLease> previous = leases.lowerEntry(lease.end());
      leases.put(lease.start(), lease);
      return previous == null || previous.getValue().end() <= lease.start();
    }
  }

  private final List<Version> versions =
      new ArrayList<>(
          List.of(
              new Version(
                  0,
                  DecisionKey.getDefaultInstance(),
                  0,
                  -1,
                  List.of(),
                  0,
                  new TreeMap<>(),
                  Set.of())));
  private final Map<DecisionKey, Long> versionsByDecision = new HashMap<>();

  Version getLatest() {
    return versions.getLast();
  }

  List<Version> getVersions() {
    return versions;
  }

  /** Returns the version that {@code decision} produced, or {@code Long.MAX_VALUE} if none yet. */
  long findVersion(DecisionKey decision) {
    return versionsByDecision.getOrDefault(decision, Long.MAX_VALUE);
  }

  void appendVersion(Version version) {
    versions.add(version);
    versionsByDecision.put(version.decision(), version.number());
  }

  static boolean changesResource(List<Effect> effects) {
    return effects.stream().anyMatch(effect -> !(effect instanceof Effect.ExpectVersion));
  }

  /** Groups effects by resource, in list order. Feasibility is independent between resources. */
  static Map<String, List<Effect>> groupByResource(List<Effect> effects) {
    Map<String, List<Effect>> grouped = new TreeMap<>();
    for (Effect effect : effects) {
      grouped.computeIfAbsent(effect.resource(), _ -> new ArrayList<>()).add(effect);
    }
    return grouped;
  }
}
