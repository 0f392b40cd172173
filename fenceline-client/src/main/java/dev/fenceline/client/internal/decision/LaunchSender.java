package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Packs one group's launches and withdrawals into frames, and chooses their route. */
final class LaunchSender {
  /**
   * A frame of this size stays in a replica's cache from its decryption until it is stored. With
   * the largest launch added, it is below a listener's limit of 4 MiB.
   */
  private static final int FRAME_TARGET_BYTES = 48 << 10;

  /** A withdrawal waits this long, so that a slow follower still holds the winner's part. */
  private static final long WITHDRAWAL_DELAY_NANOS = ClientContext.toNanos(100);

  private record Withdrawal(ByteString branchId, long dueNanos) {}

  private final ClientContext context;
  private final GroupLink link;
  private final HintAssigner hintAssigner;
  private final ArrayDeque<Withdrawal> withdrawals = new ArrayDeque<>();

  LaunchSender(ClientContext context, GroupLink link, HintAssigner hintAssigner) {
    this.context = context;
    this.link = link;
    this.hintAssigner = hintAssigner;
  }

  void addWithdrawal(ByteString branchId) {
    withdrawals.add(new Withdrawal(branchId, context.getNowNanos() + WITHDRAWAL_DELAY_NANOS));
    context.requestTick();
  }

  /** Returns whether a withdrawal remains. */
  boolean onTick(long nowNanos) {
    // Withdrawals normally share a frame with launches. They get their own after a second delay.
    if (!withdrawals.isEmpty()
        && nowNanos - withdrawals.element().dueNanos() > WITHDRAWAL_DELAY_NANOS) {
      sendFrames(List.of(), nowNanos, true);
    }
    return !withdrawals.isEmpty();
  }

  void flushWithdrawals() {
    sendFrames(List.of(), context.getNowNanos() + WITHDRAWAL_DELAY_NANOS, false);
  }

  /** Resends the launches that a replica has not acknowledged in {@code minimumEpoch} or later. */
  void resendLaunches(int replicaIndex, long minimumEpoch, Collection<PartLaunch> launches) {
    if (!link.isConnected(replicaIndex)) {
      return;
    }
    List<Launch> messages = new ArrayList<>();
    for (PartLaunch launch : launches) {
      if (!launch.isAcknowledgedBy(replicaIndex, minimumEpoch)) {
        messages.add(launch.createMessage());
      }
    }
    packFrames(messages, List.of(), 0, frame -> link.send(replicaIndex, frame));
  }

  /** Sends launches to all 7 replicas, with the withdrawals that are due at {@code nowNanos}. */
  void sendFrames(List<PartLaunch> launches, long nowNanos, boolean mayRelay) {
    List<ByteString> withdrawnIds = new ArrayList<>();
    while (!withdrawals.isEmpty() && nowNanos - withdrawals.element().dueNanos() >= 0) {
      withdrawnIds.add(withdrawals.remove().branchId());
    }
    List<Launch> messages = new ArrayList<>(launches.size());
    launches.forEach(launch -> messages.add(launch.createMessage()));
    List<Frame> frames = new ArrayList<>(1);
    int hintMask = hintAssigner.assignReplicas(launches.size());
    launches.forEach(launch -> launch.assignHints(hintMask));
    packFrames(messages, withdrawnIds, GroupLink.ALL_REPLICAS & ~hintMask, frames::add);
    boolean isRelayed =
        mayRelay && frames.size() == 1 && link.relay.send(GroupLink.ALL_REPLICAS, frames.get(0));
    if (!isRelayed) {
      frames.forEach(link::broadcast);
    }
    launches.forEach(launch -> launch.isRelayed = isRelayed);
  }

  private static void packFrames(
      List<Launch> messages,
      List<ByteString> withdrawnIds,
      int hintlessMask,
      Consumer<Frame> sender) {
    int withdrawnIndex = 0;
    int messageIndex = 0;
    while (withdrawnIndex < withdrawnIds.size() || messageIndex < messages.size()) {
      LaunchBatch.Builder batch = LaunchBatch.newBuilder().setHintlessReplicaMask(hintlessMask);
      int idCount =
          Math.min(withdrawnIds.size() - withdrawnIndex, FRAME_TARGET_BYTES / Digests.SIZE);
      int byteCount = idCount * Digests.SIZE;
      byte[] ids = new byte[byteCount];
      for (int offset = 0; offset < ids.length; offset += Digests.SIZE) {
        withdrawnIds.get(withdrawnIndex++).copyTo(ids, offset);
      }
      batch.setWithdrawnBranchIds(UnsafeByteOperations.unsafeWrap(ids));
      for (;
          byteCount < FRAME_TARGET_BYTES
              && messageIndex < messages.size()
              && batch.getLaunchesCount() < Limits.MAX_LAUNCHES_PER_BATCH;
          messageIndex++) {
        batch.addLaunches(messages.get(messageIndex));
        byteCount += messages.get(messageIndex).getSerializedSize();
      }
      sender.accept(Frame.newBuilder().setLaunch(batch).build());
    }
  }
}
