package dev.fenceline.server.storage.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.engine.Engine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.replica.LoggedBlocks;
import dev.fenceline.server.storage.OverlayState;
import dev.fenceline.server.storage.rocks.ReadOnlyState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the rows of two backups, which no signature covers. It executes committed blocks on the
 * earlier checkpoint, in memory, until it reaches the later one.
 */
public final class RowComparator implements ConfirmedChoice.RowCheck<Path> {
  private record Version(Path backup, ByteString blockHash) {}

  private final CertificateVerifier verifier;
  private final int group;
  private final Map<Version, ByteString> digestsByVersion = new HashMap<>();

  public RowComparator(CertificateVerifier verifier, int group) {
    this.verifier = verifier;
    this.group = group;
  }

  @Override
  public boolean haveEqualRows(Path first, Path second) throws IOException {
    try (ReadOnlyState firstState = Backups.openState(first);
        ReadOnlyState secondState = Backups.openState(second)) {
      return readReceipt(firstState).getSequence() <= readReceipt(secondState).getSequence()
          ? compareRows(first, firstState, second, secondState)
          : compareRows(second, secondState, first, firstState);
    } catch (RuntimeException exception) {
      // Altered rows can fail the engine in any way, but so can an outdated cluster file.
      throw new IOException("reading or executing them fails: " + exception, exception);
    }
  }

  private boolean compareRows(
      Path earlier, ReadOnlyState earlierState, Path later, ReadOnlyState laterState)
      throws IOException {
    Receipt start = readReceipt(earlierState);
    Receipt end = readReceipt(laterState);
    long offset = earlierState.readSequence() - start.getSequence();
    if (offset != laterState.readSequence() - end.getSequence()) {
      return false;
    }
    var replayed = new OverlayState(earlierState);
    if (!start.equals(end)) {
      checkCommitted(later, laterState, end);
      var chain = new BlockChain();
      chain.addBlocks(later, start.getSequence());
      chain.addBlocks(earlier, start.getSequence());
      List<BlockChain.LoggedBlock> path = chain.findPath(start.getBlockHash(), end.getBlockHash());
      if (path == null) {
        throw new IOException(
            "their logs do not lead from the checkpoint at sequence=%d to the one at sequence=%d"
                .formatted(start.getSequence(), end.getSequence()));
      }
      executeBlocks(replayed, path);
    }
    return digestsByVersion
        .computeIfAbsent(new Version(earlier, end.getBlockHash()), _ -> computeDigest(replayed))
        .equals(
            digestsByVersion.computeIfAbsent(
                new Version(later, end.getBlockHash()), _ -> computeDigest(laterState)));
  }

  /** Otherwise a faulty replica could supply blocks that lead from the true rows to its own. */
  private void checkCommitted(Path backup, StateReader state, Receipt receipt) throws IOException {
    byte[] proof =
        state.get(StateReader.createSequenceKey(StateReader.PROOF_SPACE, receipt.getSequence()));
    try {
      if (proof == null
          || receipt.getGroup() != group
          || !verifier.withoutPins().verifyProof(CommitProof.parseFrom(proof)).equals(receipt)) {
        throw new IOException(backup + " has no commit proof of its checkpoint");
      }
    } catch (InvalidCertificateException | InvalidProtocolBufferException exception) {
      throw new IOException(
          backup + " has an invalid commit proof of its checkpoint: " + exception.getMessage(),
          exception);
    }
  }

  private void executeBlocks(OverlayState state, List<BlockChain.LoggedBlock> blocks) {
    ClusterConfig config = verifier.getConfig();
    var membership = new Membership(config);
    var engine =
        new Engine(
            config, group, new CertificateVerifier(membership, verifier.getKeyring()), state, 0);
    for (BlockChain.LoggedBlock logged : blocks) {
      BlockInput input =
          LoggedBlocks.parseInput(
              membership.getConfig(), logged.block(), logged.hash(), logged.attachments());
      input.batches().forEach(batch -> membership.restoreChanges(batch.listMembershipChanges()));
      Checkpoint checkpoint = engine.executeBlock(input).checkpoint();
      if (checkpoint != null) {
        checkpoint.writeTo(state);
        engine.onCheckpointStored(checkpoint.getSequence());
      }
    }
  }

  /** Omits commit proofs, which differ between replicas, and the results of pruned blocks. */
  private static ByteString computeDigest(StateReader state) {
    MessageDigest digest = Digests.createSha256();
    StateReader.RowVisitor visitor =
        (key, value) -> {
          digest.update(
              ByteBuffer.allocate(2 * Integer.BYTES)
                  .putInt(key.length)
                  .putInt(value.length)
                  .array());
          digest.update(key);
          digest.update(value);
          return true;
        };
    long firstSequence =
        Math.min(
            StoredHistory.readFirstRetainedSequence(state),
            StoredHistory.readFirstLiveSequence(state));
    for (byte space = 0; space != StateReader.PROOF_SPACE; space++) {
      state.scan(
          space == StateReader.OUTBOX_SPACE
              ? StateReader.createSequenceKey(space, firstSequence)
              : new byte[] {space},
          new byte[] {(byte) (space + 1)},
          visitor);
    }
    return ByteString.copyFrom(digest.digest());
  }

  private static Receipt readReceipt(StateReader state) {
    return KeySpace.loadEngineRow(state).getLastReceipt();
  }
}
