package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Network;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LaunchReply;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The connections to one group, and what the client knows of its epoch and clock. */
final class GroupLink {
  static final long UNKNOWN_EPOCH = -1;
  static final int ALL_REPLICAS = (1 << Quorums.GROUP_SIZE) - 1;

  /** How far one relayed reply may lower a replica's clock offset. */
  private static final long MAX_CLOCK_DRIFT_MS = 2;

  private static final long UNKNOWN_OFFSET_MS = Long.MIN_VALUE / 2;

  final int group;
  final Backlog backlog = new Backlog();
  final TimestampWindow timestampWindow = new TimestampWindow();
  final Launcher launcher;
  final Submitter submitter;
  final Relay relay;
  final Map<Long, QuorumRead> reads = new LinkedHashMap<>();
  final Map<Long, StatusCall> statusCalls = new LinkedHashMap<>();

  /** The replicas that a read asks first: the 5 whose answers last matched, or all 7. */
  int readMask = ALL_REPLICAS;

  private final ClientContext context;
  private final Connection[] connections = new Connection[Quorums.GROUP_SIZE];
  private final long[] reportedEpochs = new long[Quorums.GROUP_SIZE];
  private final long[] reportedClockOffsetsMs = new long[Quorums.GROUP_SIZE];
  private final long[] highestReportedEpochs = new long[Quorums.GROUP_SIZE];
  private long certifiedEpoch = UNKNOWN_EPOCH;
  private long epoch = UNKNOWN_EPOCH;
  private long clockOffsetMs;
  private int activeMask;
  private int resendMask;
  private @Nullable Fork fork;

  @SuppressWarnings("NullAway.Init") // Neither component uses the link in its constructor.
  GroupLink(ClientContext context, int group) {
    this.context = context;
    this.group = group;
    Arrays.fill(reportedEpochs, UNKNOWN_EPOCH);
    Arrays.fill(reportedClockOffsetsMs, UNKNOWN_OFFSET_MS);
    Network network = context.environment.network();
    Arrays.setAll(connections, index -> network.getConnection(Principal.ofReplica(group, index)));
    this.relay = new Relay(context, this);
    this.launcher = new Launcher(context, this);
    this.submitter = new Submitter(context, this);
  }

  /** Returns the highest epoch that an honest replica is known to have entered. */
  long getEpoch() {
    return epoch;
  }

  long getGroupClockMs() {
    return getLocalClockMs() + clockOffsetMs;
  }

  /** Returns how many replicas have announced themselves on their current connection. */
  int getActiveCount() {
    return Integer.bitCount(activeMask);
  }

  boolean isActive(int replicaIndex) {
    return (activeMask & 1 << replicaIndex) != 0;
  }

  /** Returns whether the group has stopped answering, or too few replicas are connected. */
  boolean isQuorumInDoubt() {
    int connectedCount = 0;
    for (Connection connection : connections) {
      connectedCount += connection.isConnected() ? 1 : 0;
    }
    return connectedCount < Quorums.QUORUM || backlog.isStalled();
  }

  boolean isConnected(int replicaIndex) {
    return connections[replicaIndex].isConnected();
  }

  boolean isWritable(int replicaIndex) {
    return connections[replicaIndex].isWritable();
  }

  boolean send(int replicaIndex, Frame frame) {
    return connections[replicaIndex].send(frame);
  }

  boolean sendDeferred(int replicaIndex, Frame frame) {
    return connections[replicaIndex].sendDeferred(frame);
  }

  void broadcast(Frame frame) {
    for (Connection connection : connections) {
      connection.send(frame);
    }
  }

  /** Returns why the group must not be used, or null if it is trusted. */
  @Nullable FencelineException findDistrust() {
    return fork == null
        ? null
        : new FencelineException(FencelineException.Code.GROUP_DISTRUSTED, fork.formatAlarm());
  }

  void distrust(Fork newFork) {
    fork = newFork;
    broadcast(Frame.newBuilder().setEvidence(newFork.evidence()).build());
  }

  void failPendingWork() {
    FencelineException failure = Objects.requireNonNull(findDistrust());
    launcher.failLaunches(failure);
    submitter.failSubmissions(failure);
    List.copyOf(reads.values()).forEach(read -> read.fail(failure));
  }

  void onFrame(int replicaIndex, Frame frame) {
    if (fork != null && !frame.hasStatusReply() && !frame.hasEpochNotice()) {
      return;
    }
    switch (frame.getKindCase()) {
      case LAUNCH_REPLY -> {
        LaunchReply reply = frame.getLaunchReply();
        reportedClockOffsetsMs[replicaIndex] = reply.getGroupClockMs() - getLocalClockMs();
        onEpochReported(replicaIndex, reply.getEpoch());
        launcher.onReply(replicaIndex, reply);
      }
      case SUBMIT_REPLY -> submitter.onReply(replicaIndex, frame.getSubmitReply());
      case EPOCH_NOTICE -> onNotice(replicaIndex, frame.getEpochNotice().getEpoch());
      case RELAY_REPLY -> relay.onReply(frame.getRelayReply());
      case RELAY_REFUSAL -> relay.onRefusal(replicaIndex);
      case READ_REPLY -> {
        QuorumRead read = reads.get(frame.getReadReply().getRequestId());
        if (read != null) {
          read.onReply(replicaIndex, frame.getReadReply());
        }
      }
      case STATUS_REPLY -> {
        StatusCall call = statusCalls.get(frame.getStatusReply().getRequestId());
        if (call != null) {
          call.onReply(replicaIndex, frame.getStatusReply());
        }
      }
      case EVIDENCE -> context.forkDetector.observeEvidence(frame.getEvidence());
      default -> {}
    }
  }

  /** The relay may have delayed the frame, so it can lower neither the epoch nor the clock. */
  void onRelayedFrame(int replicaIndex, Frame frame) {
    LaunchReply reply = frame.getLaunchReply();
    if (frame.hasReadReply()) {
      onFrame(replicaIndex, frame);
    } else if (frame.hasLaunchReply() && reply.getEpoch() >= reportedEpochs[replicaIndex]) {
      reportedClockOffsetsMs[replicaIndex] =
          Math.max(
              reply.getGroupClockMs() - getLocalClockMs(),
              reportedClockOffsetsMs[replicaIndex] - MAX_CLOCK_DRIFT_MS);
      onEpochReported(replicaIndex, reply.getEpoch());
      launcher.onReply(replicaIndex, reply);
    }
  }

  void onConnected(int replicaIndex) {
    if (fork != null) {
      send(replicaIndex, Frame.newBuilder().setEvidence(fork.evidence()).build());
    }
    List.copyOf(statusCalls.values()).forEach(call -> call.onConnected(replicaIndex));
  }

  void onDisconnected(int replicaIndex) {
    activeMask &= ~(1 << replicaIndex);
    relay.onDisconnected(replicaIndex);
    if ((readMask & 1 << replicaIndex) != 0) {
      readMask = ALL_REPLICAS;
    }
    submitter.onDisconnected(replicaIndex);
    List.copyOf(statusCalls.values()).forEach(call -> call.onDisconnected(replicaIndex));
  }

  /** Returns whether the link still has a timeout to watch. */
  boolean onTick(long nowNanos) {
    boolean hasLaunches = launcher.onTick(nowNanos);
    boolean hasBatches = submitter.onTick(nowNanos);
    context.renewAllowance(group, backlog, nowNanos, !hasLaunches && !hasBatches);
    return hasLaunches || hasBatches;
  }

  void close() {
    launcher.close();
    submitter.flushQueue();
  }

  /** Records an epoch that a certificate has shown. */
  void advanceEpoch(long newCertifiedEpoch) {
    if (newCertifiedEpoch > certifiedEpoch) {
      certifiedEpoch = newCertifiedEpoch;
      updateEpoch();
    }
  }

  /**
   * Adopts the highest epoch that a certificate or the latest reports of 3 replicas show. It can
   * decrease: replicas announce an epoch before they sync it, and a power loss may undo it.
   */
  private void updateEpoch() {
    long[] sorted = reportedEpochs.clone();
    Arrays.sort(sorted);
    long newEpoch = Math.max(certifiedEpoch, sorted[Quorums.GROUP_SIZE - Quorums.WEAK_QUORUM]);
    if (newEpoch != epoch) {
      epoch = newEpoch;
      launcher.onEpochChanged();
      submitter.onEpochChanged();
    }
  }

  /**
   * Sets the group clock to the median of the 5 replicas in {@code replicaMask}, which have just
   * replied. Two liars cannot move it outside the honest replicas' range.
   */
  void updateClock(int replicaMask) {
    long[] offsets = new long[Integer.bitCount(replicaMask)];
    int count = 0;
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      if ((replicaMask & 1 << index) != 0) {
        offsets[count++] = reportedClockOffsetsMs[index];
      }
    }
    Arrays.sort(offsets);
    clockOffsetMs = offsets[count / 2];
  }

  private long getLocalClockMs() {
    return Math.floorDiv(context.getNowNanos(), 1_000_000);
  }

  private void onEpochReported(int replicaIndex, long reportedEpoch) {
    if (reportedEpoch != reportedEpochs[replicaIndex]) {
      reportedEpochs[replicaIndex] = reportedEpoch;
      highestReportedEpochs[replicaIndex] =
          Math.max(highestReportedEpochs[replicaIndex], reportedEpoch);
      updateEpoch();
    }
  }

  /** A notice means that the replica may have dropped every request that it has not answered. */
  private void onNotice(int replicaIndex, long reportedEpoch) {
    int bit = 1 << replicaIndex;
    boolean isNews = (activeMask & bit) == 0 || reportedEpoch > highestReportedEpochs[replicaIndex];
    activeMask |= bit;
    onEpochReported(replicaIndex, reportedEpoch);
    if (isNews && reportedEpoch <= epoch + 1) {
      resendRequests(replicaIndex);
      return;
    }
    // A liar can send any number of other notices, so they cost one resend for each tick at most.
    if (resendMask == 0) {
      context.scheduler.schedule(ClientContext.TICK_NANOS, this::resendDeferredRequests);
    }
    resendMask |= bit;
  }

  private void resendDeferredRequests() {
    for (; resendMask != 0; resendMask &= resendMask - 1) {
      resendRequests(Integer.numberOfTrailingZeros(resendMask));
    }
  }

  private void resendRequests(int replicaIndex) {
    launcher.retransmitter.resendLaunches(replicaIndex, reportedEpochs[replicaIndex]);
    submitter.resendBatches(replicaIndex);
    reads.values().forEach(read -> read.sendRequest(replicaIndex));
  }
}
