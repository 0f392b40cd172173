package dev.fenceline.testkit.byzantine;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockPage;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.SnapshotMessage;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Sends its peers block pages and snapshot messages that they have not requested. */
final class UnsolicitedCatchUp implements ByzantineBehavior {
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Environment environment;
  private final RandomGenerator random;
  private final MessageArchive archive;
  private long epoch;

  UnsolicitedCatchUp(Environment environment, MessageArchive archive) {
    this.environment = environment;
    this.random = environment.random();
    this.archive = archive;
    scheduleMessages();
  }

  @Override
  public Frame rewriteOutbound(Connection connection, Frame frame) {
    epoch = frame.hasConsensus() ? frame.getConsensus().getEpoch() : epoch;
    return frame;
  }

  private void scheduleMessages() {
    environment
        .scheduler()
        .schedule(random.nextLong(MAX_INTERVAL_NANOS) >> random.nextInt(4), this::sendMessages);
  }

  private void sendMessages() {
    scheduleMessages();
    for (Connection peer : Forgeries.listGroupPeers(environment)) {
      CommitProof proof = MessageArchive.selectEntry(archive.commitProofs, random);
      if (proof == null || proof.getReceiptsCount() == 0) {
        continue;
      }
      long sequence =
          Forgeries.parseOrDefault(Receipt.getDefaultInstance(), proof.getReceipts(0))
              .getSequence();
      Frame.Builder frame = Frame.newBuilder();
      if (random.nextInt(3) == 0) {
        frame.setSnapshot(drawSnapshotMessage(sequence));
      } else {
        frame
            .getConsensusBuilder()
            .setEpoch(epoch)
            .setCommitProof(proof)
            .setPage(drawPage(sequence));
      }
      peer.send(frame.build());
    }
  }

  private BlockPage drawPage(long sequence) {
    BlockPage archived = MessageArchive.selectEntry(archive.pages, random);
    return archived != null && random.nextBoolean()
        ? archived
        : BlockPage.newBuilder()
            .setFromSequence(sequence + random.nextInt(-1, 3))
            .setIsDiscarded(random.nextInt(4) != 0)
            .build();
  }

  /** Its requests make honest peers send the manifests and chunks that it repeats later. */
  private SnapshotMessage drawSnapshotMessage(long sequence) {
    SnapshotMessage archived = MessageArchive.selectEntry(archive.snapshotMessages, random);
    if (archived != null && random.nextBoolean()) {
      return archived;
    }
    SnapshotMessage.Builder message = SnapshotMessage.newBuilder().setSequence(sequence);
    message.setContentValue(random.nextInt(4));
    if (message.getContentValue() > 0) {
      message.setFirstSequence(sequence - random.nextInt(-1, 20));
    }
    ByteString fromKey = ByteString.copyFrom(new byte[random.nextInt(2)]);
    switch (random.nextInt(4)) {
      case 0 -> message.getOfferBuilder().addSequences(sequence);
      case 1 -> message.setManifestRequest(fromKey);
      case 2 -> message.setChunkRequest(fromKey);
      default -> message.setExecutedSequence(sequence + random.nextInt(3));
    }
    return message.build();
  }
}
