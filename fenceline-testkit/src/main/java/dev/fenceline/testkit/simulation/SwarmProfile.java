package dev.fenceline.testkit.simulation;

import dev.fenceline.testkit.byzantine.Behavior;
import java.util.List;
import java.util.Set;

/**
 * The subsystem on which a seed concentrates. A defect that needs three particular faults is rare
 * if each is drawn from all kinds, so odd seeds draw from the kinds of one subsystem.
 */
@SuppressWarnings("ImmutableEnumChecker")
public enum SwarmProfile {
  GENERAL(List.of(Fault.values()), List.of(Behavior.values())),

  /** What replicas sign and store across epochs. */
  DURABILITY(
      List.of(
          Fault.STORAGE_STALL,
          Fault.GROUP_POWER_LOSS,
          Fault.CORRUPT_LOG,
          Fault.WIPED_DISK,
          Fault.ROLLED_BACK_DISK,
          Fault.COMPROMISE),
      List.of(
          Behavior.EQUIVOCATE,
          Behavior.HIDE_CERTIFICATES,
          Behavior.OLD_CERTIFICATES,
          Behavior.OLD_SUSPECTS,
          Behavior.OLD_REPORTS,
          Behavior.FALSE_SEALS,
          Behavior.FALSE_KEYS)),

  /** Replicas that lag, fetch blocks and install snapshots while they serve reads. */
  CATCH_UP(
      List.of(
          Fault.KILL,
          Fault.PAUSE,
          Fault.PARTIAL_PARTITION,
          Fault.FRAME_LOSS,
          Fault.WIPED_DISK,
          Fault.TEMPORARY_COMPROMISE),
      List.of(
          Behavior.OLD_CERTIFICATES,
          Behavior.UNSOLICITED_CATCH_UP,
          Behavior.FALSE_SNAPSHOTS,
          Behavior.STALE_READS,
          Behavior.REPLAY)),

  /** Cross-group decisions that block each other, with calls that time out and are repeated. */
  CONTENTION(
      List.of(Fault.PAUSE, Fault.SLOW_LINKS, Fault.SLOW_DISK, Fault.HANDOVER, Fault.CLIENT_CRASH),
      List.of(Behavior.FALSE_HINTS, Behavior.REPLAY, Behavior.CLAIM_EFFECTS)),

  /** Groups that restart from backups. See {@link RestoreSimulation}. */
  RESTORE(
      List.of(
          Fault.KILL,
          Fault.GROUP_POWER_LOSS,
          Fault.PAUSE,
          Fault.PARTIAL_PARTITION,
          Fault.SLOW_LINKS,
          Fault.FRAME_LOSS,
          Fault.WIPED_DISK,
          Fault.HANDOVER,
          Fault.CLIENT_CRASH),
      List.of(Behavior.values()));

  private final List<Fault> faults;
  private final List<Behavior> behaviors;

  SwarmProfile(List<Fault> faults, List<Behavior> behaviors) {
    this.faults = faults;
    this.behaviors = behaviors;
  }

  public static SwarmProfile ofSeed(long seed) {
    if (seed % 2 == 0) {
      return seed % 20 == 4 ? RESTORE : GENERAL;
    }
    return List.of(DURABILITY, CATCH_UP, CONTENTION).get(Math.floorMod(seed / 2, 3));
  }

  Set<Fault> drawFaults(RandomSampler sampler) {
    return this == GENERAL
        ? sampler.selectSubset(faults, sampler.selectOne(3, 8, faults.size()))
        : sampler.selectMajority(faults);
  }

  Set<Behavior> drawBehaviors(RandomSampler sampler) {
    if (this != GENERAL && this != RESTORE) {
      return sampler.selectMajority(behaviors);
    }
    Set<Behavior> drawn = sampler.selectSubset(behaviors, 3);
    if (sampler.drawPercent(30)) {
      drawn.add(sampler.selectOne(Behavior.TWINS, Behavior.EQUIVOCATE, Behavior.HIDE_CERTIFICATES));
    }
    if (sampler.drawPercent(15)) {
      drawn.add(sampler.selectOne(Behavior.INVALID_SIGNATURES, Behavior.ACCEPT_INVALID_SIGNATURES));
      if (sampler.drawPercent(50)) {
        drawn.add(Behavior.PARTIAL_MACS);
      }
    }
    return drawn;
  }
}
