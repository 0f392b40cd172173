package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.ConsensusMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Seven replicas on a simulated network. A seed determines the whole run. */
final class TestGroup {
  /** Replaces a message in transit, or drops it by returning null. */
  interface MessageFilter {
    ConsensusMessage filterMessage(int senderIndex, int recipientIndex, ConsensusMessage message);
  }

  final EventQueue events = new EventQueue();
  final SafetyChecker checker = new SafetyChecker();
  final List<TestReplica> replicas = new ArrayList<>();
  final List<FallbackCause> fallbackCauses = new ArrayList<>();
  final long[] extraDelayNanos = new long[Quorums.GROUP_SIZE];
  final long[] extraSyncNanos = new long[Quorums.GROUP_SIZE];
  final long[][] linkDelayNanos = new long[Quorums.GROUP_SIZE][Quorums.GROUP_SIZE];

  /** The rate at which each replica receives, shared by its connections; 0 for no limit. */
  final long[] inboundBytesPerSecond = new long[Quorums.GROUP_SIZE];

  final SplittableRandom random;
  final ClusterConfig config;
  MessageFilter filter;
  BiPredicate<TestReplica, TestReplica> links;
  ByteString attachmentPadding = ByteString.EMPTY;
  double lossProbability;
  long latencyNanos = MILLISECOND / 2;
  long syncNanos = MILLISECOND / 4;

  private long requestCount;

  TestGroup(long seed, Map<Setting, Long> settings) {
    this(seed, settings, Set.of());
  }

  TestGroup(long seed, Map<Setting, Long> settings, Set<Integer> sharedHostIndexes) {
    random = new SplittableRandom(seed);
    Map<Principal, ClusterConfig.Member> members = new HashMap<>();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      String host = sharedHostIndexes.contains(index) ? "shared" : "host-" + index;
      members.put(
          Principal.ofReplica(0, index),
          new ClusterConfig.Member(ByteString.EMPTY, host, 0, 0, Set.of(), List.of()));
    }
    config =
        new ClusterConfig(
            ByteString.copyFromUtf8("sixteen byte id."), "", 1, members, Map.of(), settings);
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      replicas.add(new TestReplica(this, index));
    }
    healNetwork();
  }

  /** Returns a started group in epoch 0 that has committed enough blocks to end its warm-up. */
  static TestGroup createWarm(Map<Setting, Long> settings) {
    TestGroup group = new TestGroup(1, settings);
    group.replicas.forEach(TestReplica::start);
    group.waitUntilAllActive();
    // The timeouts are longer for the first 128 blocks.
    group.runLoad(2 * SECOND, 5 * MILLISECOND);
    group.runFor(SECOND);
    return group;
  }

  static TestGroup createWarm(boolean sealsVotes) {
    return createWarm(Map.of(Setting.DIRECT_CONFIRMATIONS, sealsVotes ? 0L : 1L));
  }

  TestReplica getReplica(int index) {
    return replicas.get(index);
  }

  /** Adds a stopped replica with a copy of another's disk. */
  TestReplica createTwin(int index) {
    TestReplica twin = new TestReplica(this, index);
    twin.disk = getReplica(index).disk.createCopy();
    replicas.add(twin);
    return twin;
  }

  long getHighestEpoch() {
    return replicas.stream()
        .filter(TestReplica::isRunning)
        .mapToLong(replica -> replica.node.getEpoch())
        .max()
        .orElse(0);
  }

  int getLeaderIndex() {
    return Quorums.getLeaderIndex(getHighestEpoch());
  }

  void healNetwork() {
    filter = (_, _, message) -> message;
    links = (_, _) -> true;
    lossProbability = 0;
    Arrays.fill(extraDelayNanos, 0);
    Arrays.stream(linkDelayNanos).forEach(row -> Arrays.fill(row, 0));
  }

  void dropVotesOf(int index) {
    filter =
        (senderIndex, _, message) ->
            senderIndex == index
                ? message.toBuilder().clearPrepareVotes().clearCommitVotes().build()
                : message;
  }

  boolean isReachable(TestReplica sender, TestReplica recipient) {
    return sender.isRunning() && recipient.isRunning() && links.test(sender, recipient);
  }

  long drawLatencyNanos(long meanNanos) {
    return meanNanos / 2 + random.nextLong(meanNanos);
  }

  /** Gives a new request to each replica with {@code probability}, and returns its number. */
  long submitRequest(double probability) {
    offerRequest(++requestCount, probability);
    return requestCount;
  }

  /** Submits a request, repeats it like a client, and returns how long its commit took. */
  long commitRequest(long timeoutNanos) {
    long request = submitRequest(1);
    repeatRequest(request);
    return waitUntil(
        "request " + request + " commits", () -> checker.isCommitted(request), timeoutNanos);
  }

  void runLoad(long durationNanos, long intervalNanos) {
    scheduleLoad(durationNanos, intervalNanos, 1);
    runFor(durationNanos);
  }

  void scheduleLoad(long durationNanos, long intervalNanos, double probability) {
    for (long delayNanos = 0;
        delayNanos < durationNanos;
        delayNanos += drawLatencyNanos(intervalNanos)) {
      events.schedule(delayNanos, () -> submitRequest(probability));
    }
  }

  void runFor(long durationNanos) {
    long deadlineNanos = events.getNowNanos() + durationNanos;
    waitUntil("the time passes", () -> events.getNowNanos() == deadlineNanos, durationNanos);
  }

  /** Runs events until {@code condition} holds, and returns the simulated time that this took. */
  long waitUntil(String description, BooleanSupplier condition, long timeoutNanos) {
    long startNanos = events.getNowNanos();
    while (!condition.getAsBoolean()) {
      if (!events.runNextEvent(startNanos + timeoutNanos) && !condition.getAsBoolean()) {
        throw new AssertionError("timeout before " + description + "\n" + formatStates());
      }
    }
    return events.getNowNanos() - startNanos;
  }

  long waitUntilLeaderIs(int index, long timeoutNanos) {
    return waitUntil("replica " + index + " leads", () -> getLeaderIndex() == index, timeoutNanos);
  }

  void waitUntilAllActive() {
    waitUntil(
        "every running replica is active and has every certified commit",
        () ->
            replicas.stream()
                .filter(TestReplica::isRunning)
                .allMatch(
                    replica ->
                        replica.isActive()
                            && replica.application.committed.getSequence()
                                == checker.getCommittedSequence()),
        40 * SECOND);
  }

  private void offerRequest(long request, double probability) {
    for (TestReplica replica : replicas) {
      if (random.nextDouble() < probability) {
        replica.execute(() -> replica.application.addRequest(request));
      }
    }
  }

  private void repeatRequest(long request) {
    events.schedule(
        200 * MILLISECOND,
        () -> {
          if (!checker.isCommitted(request)) {
            offerRequest(request, 1);
            repeatRequest(request);
          }
        });
  }

  private String formatStates() {
    return replicas.stream()
        .filter(TestReplica::isRunning)
        .map(
            replica ->
                "index=%d epoch=%d active=%s marked=%s committed=%d of %d executed=%d"
                    .formatted(
                        replica.index,
                        replica.node.getEpoch(),
                        replica.isActive(),
                        replica.disk.mayHaveLostRecords,
                        replica.application.committed.getSequence(),
                        checker.getCommittedSequence(),
                        replica.application.getExecutedHead().getSequence()))
        .collect(Collectors.joining("\n"));
  }
}
