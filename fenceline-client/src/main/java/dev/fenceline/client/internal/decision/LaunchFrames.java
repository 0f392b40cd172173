package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Launch;
import dev.fenceline.protocol.wire.LaunchBatch;
import java.util.ArrayList;
import java.util.List;

/** Packs launches and withdrawals into frames. */
final class LaunchFrames {
  /**
   * A frame of this size stays in a replica's cache from its decryption until it is stored. With
   * the largest launch added, it is below a listener's limit of 4 MiB.
   */
  static final int FRAME_TARGET_BYTES = 56 << 10;

  private LaunchFrames() {}

  static List<Frame> packFrames(
      List<PartLaunch> launches, List<ByteString> withdrawnIds, int hintlessMask) {
    List<Frame> frames = new ArrayList<>(1);
    int withdrawnIndex = 0;
    int launchIndex = 0;
    while (withdrawnIndex < withdrawnIds.size() || launchIndex < launches.size()) {
      LaunchBatch.Builder batch = LaunchBatch.newBuilder().setHintlessReplicaMask(hintlessMask);
      int idCount =
          Math.min(withdrawnIds.size() - withdrawnIndex, FRAME_TARGET_BYTES / Digests.SIZE);
      int byteCount = idCount * Digests.SIZE;
      byte[] ids = new byte[byteCount];
      for (int offset = 0; offset < ids.length; offset += Digests.SIZE) {
        withdrawnIds.get(withdrawnIndex++).copyTo(ids, offset);
      }
      batch.setWithdrawnBranchIds(UnsafeByteOperations.unsafeWrap(ids));
      while (byteCount < FRAME_TARGET_BYTES
          && launchIndex < launches.size()
          && batch.getLaunchesCount() < Limits.MAX_LAUNCHES_PER_BATCH) {
        Launch message = launches.get(launchIndex++).createMessage();
        batch.addLaunches(message);
        byteCount += message.getSerializedSize();
      }
      frames.add(Frame.newBuilder().setLaunch(batch).build());
    }
    return frames;
  }
}
