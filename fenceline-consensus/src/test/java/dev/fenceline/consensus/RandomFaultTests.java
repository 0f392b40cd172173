package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random fault schedules. Safety is checked at every signature and commit; then the faults end and
 * progress is required. Choose the seeds with -Dconsensus.firstSeed and -Dconsensus.seedCount.
 */
final class RandomFaultTests {
  private static final int FAULT_COUNT = 40;

  @Test
  void staysSafeAndRecoversUnderRandomFaults() {
    runSeeds(RandomFaultTests::injectFault);
  }

  @Test
  void staysSafeAndRecoversWhenDisksStallAndFaultySetChanges() {
    runSeeds(RandomFaultTests::injectStorageFault);
  }

  @Test
  void replaysSeedExactly() {
    SafetyChecker first = runSchedule(7, RandomFaultTests::injectFault).checker;
    SafetyChecker second = runSchedule(7, RandomFaultTests::injectFault).checker;
    assertThat(second.getCommittedBlock(second.getCommittedSequence()))
        .isEqualTo(first.getCommittedBlock(first.getCommittedSequence()));
  }

  private static void runSeeds(Consumer<TestGroup> injector) {
    long firstSeed = Long.getLong("consensus.firstSeed", 0);
    List<String> failures =
        LongStream.range(firstSeed, firstSeed + Long.getLong("consensus.seedCount", 200))
            .parallel()
            .mapToObj(seed -> findFailure(seed, injector))
            .flatMap(Optional::stream)
            .limit(3)
            .toList();
    assertThat(failures).isEmpty();
  }

  private static Optional<String> findFailure(long seed, Consumer<TestGroup> injector) {
    try {
      runSchedule(seed, injector);
      return Optional.empty();
    } catch (AssertionError | RuntimeException failure) {
      return Optional.of(
          "seed=" + seed + ": " + org.assertj.core.util.Throwables.getStackTrace(failure));
    }
  }

  private static TestGroup runSchedule(long seed, Consumer<TestGroup> injector) {
    TestGroup group = createGroup(seed);
    SplittableRandom random = group.random;
    for (int count = random.nextInt(3); count > 0; count--) {
      addTwin(group, random.nextInt(Quorums.GROUP_SIZE));
    }
    group.replicas.forEach(TestReplica::start);
    for (int count = 0; count < FAULT_COUNT; count++) {
      long durationNanos =
          random.nextLong(random.nextBoolean() ? 10 * MILLISECOND : 700 * MILLISECOND);
      group.scheduleLoad(durationNanos, 15 * MILLISECOND, 0.9);
      group.runFor(durationNanos);
      injector.accept(group);
    }
    endFaults(group);
    for (TestReplica replica : group.replicas) {
      if (group.checker.faultyIndexes.contains(replica.index)) {
        replica.kill();
      }
    }
    group.waitUntilAllActive();
    group.commitRequest(40 * SECOND);
    group.waitUntilAllActive();
    assertThat(group.replicas).allMatch(replica -> replica.application.conflictingProofs.isEmpty());
    return group;
  }

  private static TestGroup createGroup(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    TestGroup group =
        new TestGroup(
            seed,
            Map.of(
                Setting.DIRECT_CONFIRMATIONS,
                seed % 4 == 0 ? 1L : 0L,
                Setting.LEADER_TIMEOUT_MS,
                random.nextBoolean() ? 70L : 350L,
                Setting.LEADER_STARTUP_GRACE_MS,
                random.nextLong(2_000),
                Setting.MAX_BLOCK_INTERVAL_US,
                random.nextLong(3) * 2_000,
                Setting.RETAINED_LOG_BYTES,
                random.nextLong(3) * (100 << 10),
                Setting.PIPELINE_DEPTH,
                2 - random.nextLong(4) / 3));
    group.latencyNanos = 100_000L << random.nextInt(7);
    group.syncNanos = 100_000L << random.nextInt(7);
    return group;
  }

  private static void injectFault(TestGroup group) {
    SplittableRandom random = group.random;
    TestReplica replica =
        random.nextBoolean()
            ? group.getReplica(Quorums.getLeaderIndex(group.getHighestEpoch()))
            : group.replicas.get(random.nextInt(group.replicas.size()));
    switch (random.nextInt(18)) {
      case 0 -> replica.kill();
      case 1 -> replica.losePower(random.nextInt(3));
      case 2 -> restartAfterPowerLoss(replica, random);
      case 3 -> group.replicas.forEach(member -> restartAfterPowerLoss(member, random));
      case 4 -> replica.pause();
      case 5, 6 -> partitionNetwork(group);
      case 7 -> group.lossProbability = random.nextDouble(0.4);
      case 8 -> dropMessageKind(group);
      case 9 -> replica.execute(() -> replica.node.startHandover());
      case 10 ->
          group.replicas.forEach(member -> member.execute(() -> member.node.suspectLeader("test")));
      case 11 -> replaceDisk(group, replica);
      case 12 -> replica.wallClockOffsetMillis = random.nextLong(-3_600_000, 3_600_000);
      case 13 -> group.extraDelayNanos[replica.index] = random.nextLong(300 * MILLISECOND);
      default -> endFaults(group);
    }
  }

  private static void injectStorageFault(TestGroup group) {
    SplittableRandom random = group.random;
    TestReplica replica = group.getReplica(random.nextInt(Quorums.GROUP_SIZE));
    switch (random.nextInt(12)) {
      case 0, 1 -> {
        long durationNanos = random.nextLong(2 * SECOND);
        group.replicas.stream()
            .filter(_ -> random.nextInt(5) > 0)
            .forEach(member -> member.stallDisk(durationNanos));
      }
      case 2 -> {
        group.replicas.forEach(member -> restartAfterPowerLoss(member, random));
        if (mayBecomeFaulty(group, replica)) {
          replica.restartOn(TestDisk.createWiped());
        }
      }
      case 3 -> {
        if (random.nextInt(3) == 0
            && !group.checker.faultyIndexes.contains(replica.index)
            && mayBecomeFaulty(group, replica)) {
          group.healNetwork();
          addTwin(group, replica.index).restartOn(replica.disk.createCopy());
        }
      }
      case 4, 5 -> endFaults(group);
      default -> injectFault(group);
    }
  }

  private static TestReplica addTwin(TestGroup group, int index) {
    TestReplica twin = new TestReplica(group, index);
    group.replicas.add(twin);
    group.checker.faultyIndexes.add(index);
    return twin;
  }

  private static void restartAfterPowerLoss(TestReplica replica, SplittableRandom random) {
    replica.losePower(random.nextInt(3));
    replica.start();
  }

  /** Splits the replicas in two with twins apart, or cuts random links one way. */
  private static void partitionNetwork(TestGroup group) {
    long sides = group.random.nextLong();
    if (group.random.nextBoolean()) {
      group.links =
          (sender, recipient) -> ((sides >> (7 * sender.index + recipient.index)) & 0x81) != 0;
      return;
    }
    Map<TestReplica, Boolean> sideByReplica = new HashMap<>();
    for (TestReplica replica : group.replicas) {
      Boolean twinSide = sideByReplica.get(group.getReplica(replica.index));
      sideByReplica.put(
          replica, twinSide == null ? ((sides >> (2 * replica.index)) & 3) == 0 : !twinSide);
    }
    group.links =
        (sender, recipient) -> sideByReplica.get(sender).equals(sideByReplica.get(recipient));
  }

  /** Keeps certificates or commit votes from some replicas, which leaves blocks to be carried. */
  private static void dropMessageKind(TestGroup group) {
    int recipients = group.random.nextInt() | (1 << group.random.nextInt(Quorums.GROUP_SIZE));
    Predicate<ConsensusMessage> isDropped =
        switch (group.random.nextInt(3)) {
          case 0 -> ConsensusMessage::hasPrepareCertificate;
          case 1 -> message -> message.getCommitVotesCount() > 0;
          default -> ConsensusMessage::hasPage;
        };
    group.filter =
        (_, recipientIndex, message) ->
            ((recipients >> recipientIndex) & 1) != 0 && isDropped.test(message) ? null : message;
  }

  private static boolean mayBecomeFaulty(TestGroup group, TestReplica replica) {
    Set<Integer> faultyIndexes = new HashSet<>(group.checker.faultyIndexes);
    faultyIndexes.add(replica.index);
    group.replicas.stream()
        .filter(member -> member.disk.mayHaveLostRecords)
        .forEach(member -> faultyIndexes.add(member.index));
    return faultyIndexes.size() <= Quorums.MAX_FAULTY;
  }

  /** Wipes a disk, or rolls it back later, if the group then has at most 2 faulty members. */
  private static void replaceDisk(TestGroup group, TestReplica replica) {
    if (!mayBecomeFaulty(group, replica)) {
      return;
    }
    if (group.random.nextInt(4) > 0) {
      replica.restartOn(TestDisk.createWiped());
    } else {
      group.checker.faultyIndexes.add(replica.index);
      TestDisk oldDisk = replica.disk.createCopy();
      group.runLoad(200 * MILLISECOND, 15 * MILLISECOND);
      replica.restartOn(oldDisk);
    }
  }

  private static void endFaults(TestGroup group) {
    group.healNetwork();
    for (TestReplica replica : group.replicas) {
      replica.wallClockOffsetMillis = 0;
      replica.resume();
      replica.start();
    }
  }
}
