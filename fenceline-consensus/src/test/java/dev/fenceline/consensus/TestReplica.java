package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One simulated machine and the consensus process on it. Twins are two with the same index. */
final class TestReplica implements Scheduler {
  final TestGroup group;
  final int index;
  TestDisk disk = new TestDisk();

  /** Checks its commits: that of its group, unless its disk holds another history. */
  SafetyChecker checker;

  ClusterConfig config;
  TestKeyring keyring;
  ToyApplication application;
  ConsensusNode node;
  long wallClockOffsetMillis;
  int sentMessageCount;
  ByteBuffer keyMemory;
  long receivedByteCount;

  private final Map<TestReplica, Long> lastDeliveryNanos = new HashMap<>();
  private final Map<Rank, ByteString> signedReceipts = new HashMap<>();
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private boolean isRunning;
  private boolean isPaused;
  private int incarnation;
  private long lastSyncNanos;
  private long linkIdleNanos;

  TestReplica(TestGroup group, int index) {
    this.group = group;
    this.index = index;
    checker = group.checker;
    config = group.config;
  }

  boolean isRunning() {
    return isRunning;
  }

  boolean isActive() {
    return isRunning && node.isActive();
  }

  void start() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    keyring = new TestKeyring(index, this::onSign);
    application = new ToyApplication(this);
    Environment environment =
        new Environment(config, keyring, this, TestConnection::new, group.random);
    WriteAheadLog log =
        disk.openLog(this::runAfterSync, epoch -> group.checker.onEpochSynced(index, epoch));
    node =
        new ConsensusNode(
            environment,
            log,
            new ConsensusCallbacks(
                application,
                application,
                new StorageStatus() {},
                new VoteAuthentication() {},
                application));
    keyMemory = ByteBuffer.allocate(Consensus.KEY_MEMORY_BYTES);
    node.setKeyMemory(keyMemory);
    node.start(disk.checkpoint);
    application.onStatusChanged();
    runRequestTimer();
    notifyPeers(peer -> peer.node.onPeerConnected(index));
  }

  /** Ends the process. Its unsynced writes stay in the page cache. */
  void kill() {
    isRunning = false;
    isPaused = false;
    pausedTasks.clear();
    incarnation++;
    notifyPeers(peer -> peer.node.onPeerDisconnected(index));
  }

  void losePower(long keptRecordCount) {
    kill();
    disk.losePower(keptRecordCount);
  }

  void restartOn(TestDisk newDisk) {
    kill();
    disk = newDisk;
    start();
  }

  /** Completes no sync for {@code durationNanos}. */
  void stallDisk(long durationNanos) {
    lastSyncNanos = Math.max(lastSyncNanos, getMonotonicNanos() + durationNanos);
  }

  void pause() {
    isPaused = isRunning;
  }

  void resume() {
    isPaused = false;
    List<Runnable> tasks = List.copyOf(pausedTasks);
    pausedTasks.clear();
    tasks.forEach(Runnable::run);
  }

  /** Delivers {@code message} as if replica {@code senderIndex} had sent it. */
  void injectMessage(int senderIndex, ConsensusMessage.Builder message) {
    ConsensusMessage built = message.build();
    execute(() -> node.onMessage(senderIndex, built));
  }

  @Override
  public long getMonotonicNanos() {
    return group.events.getNowNanos();
  }

  @Override
  public long getWallClockMillis() {
    return 1_800_000_000_000L
        + getMonotonicNanos() / EventQueue.MILLISECOND
        + wallClockOffsetMillis;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    boolean[] isCancelled = {!isRunning};
    int scheduledIncarnation = incarnation;
    Runnable guardedTask =
        () -> {
          if (!isCancelled[0] && incarnation == scheduledIncarnation) {
            task.run();
            if (node.isActive()) {
              group.checker.checkActive(index, application.getExecutedHead().getSequence());
            }
          }
        };
    group.events.schedule(
        delayNanos,
        () -> {
          if (isPaused) {
            pausedTasks.add(guardedTask);
          } else {
            guardedTask.run();
          }
        });
    return () -> isCancelled[0] = true;
  }

  @Override
  public void execute(Runnable task) {
    schedule(1_000, task);
  }

  private void onSign(Keyring.Domain domain, ByteString message) {
    if (domain == Keyring.Domain.COMMIT) {
      Receipt receipt = ToyApplication.parseReceipt(message);
      signedReceipts.put(new Rank(receipt.getEpoch(), receipt.getSequence()), message);
    }
    group.checker.onSign(index, domain, message);
  }

  private void runRequestTimer() {
    application.checkRequestTimer();
    schedule(100 * EventQueue.MILLISECOND, this::runRequestTimer);
  }

  private void runAfterSync(Runnable task) {
    long durationNanos = group.drawLatencyNanos(group.syncNanos) + group.extraSyncNanos[index];
    lastSyncNanos = Math.max(lastSyncNanos, getMonotonicNanos() + durationNanos);
    schedule(lastSyncNanos - getMonotonicNanos(), task);
  }

  private void notifyPeers(Consumer<TestReplica> notification) {
    for (TestReplica peer : group.replicas) {
      if (peer.index != index) {
        peer.execute(() -> notification.accept(peer));
      }
    }
  }

  /** Returns the time until the bytes have arrived. A small message passes other connections. */
  private long reserveInboundLink(int byteCount) {
    receivedByteCount += byteCount;
    long bytesPerSecond = group.inboundBytesPerSecond[index];
    if (bytesPerSecond == 0 || byteCount < 4096) {
      return 0;
    }
    linkIdleNanos =
        Math.max(linkIdleNanos, getMonotonicNanos())
            + EventQueue.SECOND * byteCount / bytesPerSecond;
    return linkIdleNanos - getMonotonicNanos();
  }

  private void deliverMessage(TestReplica recipient, ConsensusMessage original) {
    ConsensusMessage message = group.filter.filterMessage(index, recipient.index, original);
    if (message != null
        && group.isReachable(this, recipient)
        && group.random.nextDouble() >= group.lossProbability) {
      long delayNanos =
          group.drawLatencyNanos(group.latencyNanos)
              + group.extraDelayNanos[index]
              + group.linkDelayNanos[index][recipient.index]
              + recipient.reserveInboundLink(message.getSerializedSize());
      long dueNanos =
          lastDeliveryNanos.merge(recipient, getMonotonicNanos() + delayNanos, Math::max);
      recipient.schedule(
          dueNanos - getMonotonicNanos(), () -> recipient.node.onMessage(index, message));
    }
  }

  private final class TestConnection extends RecordingConnection {

    TestConnection(Principal peer) {
      super(peer);
    }

    @Override
    public boolean send(Frame frame) {
      sentMessageCount++;
      for (BlockVote vote : frame.getConsensus().getCommitVotesList()) {
        Rank rank = new Rank(frame.getConsensus().getEpoch(), vote.getSequence());
        group.checker.onCommitVoteSent(index, signedReceipts.get(rank), vote);
      }
      for (TestReplica recipient : group.replicas) {
        if (recipient.index == getPeer().index()) {
          deliverMessage(recipient, frame.getConsensus());
        }
      }
      return isConnected();
    }

    @Override
    public boolean isConnected() {
      for (TestReplica replica : group.replicas) {
        if (replica.index == getPeer().index() && replica.isRunning) {
          return true;
        }
      }
      return false;
    }

    @Override
    public void close() {
      throw new AssertionError("consensus must not close a peer connection");
    }
  }
}
