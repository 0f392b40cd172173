package dev.fenceline.server.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Fragment;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.SnapshotChunk;
import dev.fenceline.protocol.wire.SnapshotRows;
import dev.fenceline.server.storage.StorageException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Divides a state into canonical chunks, and verifies a chunk before it is written. */
final class ChunkCodec {
  static final ByteString FIRST_KEY = ByteString.copyFrom(new byte[] {0});

  private static final int END_SPACE = Byte.toUnsignedInt(StateReader.PROOF_SPACE);

  /** Bounds the proofs of a chunk, which are larger than small blocks, to fit in its frame. */
  static final int MAX_BLOCK_COUNT = 1024;

  /** A chunk, and the key at which the next one starts, which is empty after the last. */
  record EncodedChunk(SnapshotChunk chunk, ByteString nextKey) {}

  private final SnapshotRows.Builder rows = SnapshotRows.newBuilder();
  private final int chunkBytes;
  private final int firstOffset;
  private int byteCount;
  private int blockCount;

  /** Empty until the chunk is full. */
  private ByteString nextKey = ByteString.EMPTY;

  private ChunkCodec(int chunkBytes, int firstOffset) {
    this.chunkBytes = chunkBytes;
    this.firstOffset = firstOffset;
  }

  /** Reads the chunk that starts at {@code fromKey}, which must not be empty. */
  static EncodedChunk readChunk(ScopedRows view, ByteString fromKey, int chunkBytes) {
    ChunkPosition position = ChunkPosition.decodeKey(fromKey);
    ChunkCodec codec = new ChunkCodec(chunkBytes, position.offset());
    byte[] lowerBound = position.key().toByteArray();
    while (Byte.toUnsignedInt(lowerBound[0]) < END_SPACE && !codec.isFull()) {
      byte[] nextSpace = {(byte) (lowerBound[0] + 1)};
      view.scan(lowerBound, nextSpace, codec::addRow);
      lowerBound = nextSpace;
    }
    SnapshotRows rows = codec.rows.build();
    SnapshotChunk.Builder chunk =
        SnapshotChunk.newBuilder().setFromKey(fromKey).setRows(rows.toByteString());
    attachProofs(view, rows, chunk);
    return new EncodedChunk(chunk.build(), codec.nextKey);
  }

  static ByteString computeDigest(SnapshotChunk chunk) {
    return Digests.computeDigest(Digests.Domain.SNAPSHOT, chunk.getRows());
  }

  /** Writes the chunk's rows and proofs. If any is invalid, writes nothing and returns false. */
  static boolean writeChunk(
      SnapshotChunk chunk,
      ByteString expectedDigest,
      CertificateVerifier verifier,
      PartialRows partialRows,
      ScopedWriter writer) {
    if (!computeDigest(chunk).equals(expectedDigest)) {
      return false;
    }
    try {
      SnapshotRows rows = SnapshotRows.parseFrom(chunk.getRows());
      verifyProofs(chunk.getProofsList(), rows, verifier)
          .forEach(
              (sequence, proof) ->
                  writer.put(
                      StateReader.createSequenceKey(StateReader.PROOF_SPACE, sequence),
                      proof.toByteArray()));
      if (rows.hasFragment()) {
        partialRows.addFragment(rows.getKeys(0), rows.getFragment(), writer);
      }
      for (int index = 0; index < rows.getValuesCount(); index++) {
        writer.put(rows.getKeys(index).toByteArray(), rows.getValues(index).toByteArray());
      }
      return true;
    } catch (IOException | InvalidCertificateException exception) {
      return false;
    }
  }

  private boolean addRow(byte[] key, byte[] value) {
    ByteString rowKey = UnsafeByteOperations.unsafeWrap(key);
    if (value.length <= Limits.MAX_FRAGMENT_BYTES) {
      rows.addKeys(rowKey).addValues(UnsafeByteOperations.unsafeWrap(value));
      byteCount += key.length + value.length;
      blockCount += key[0] == StateReader.OUTBOX_SPACE ? 1 : 0;
      if (byteCount >= chunkBytes || blockCount == MAX_BLOCK_COUNT) {
        nextKey = rowKey.concat(FIRST_KEY);
      }
    } else if (rows.getKeysCount() > 0) {
      nextKey = rowKey;
    } else {
      Fragment fragment = Fragments.createFragment(value, firstOffset);
      rows.addKeys(rowKey).setFragment(fragment);
      nextKey =
          Fragments.isLast(fragment)
              ? rowKey.concat(FIRST_KEY)
              : new ChunkPosition(rowKey, Fragments.getEndOffset(fragment)).encodeKey();
    }
    return !isFull();
  }

  private boolean isFull() {
    return !nextKey.isEmpty();
  }

  private static void attachProofs(
      ScopedRows view, SnapshotRows rows, SnapshotChunk.Builder chunk) {
    NavigableMap<Long, ByteString> blocks = collectBlocks(rows);
    if (blocks.isEmpty()) {
      return;
    }
    view.scan(
        StateReader.createSequenceKey(StateReader.PROOF_SPACE, blocks.firstKey()),
        StateReader.createSequenceKey(StateReader.PROOF_SPACE, blocks.lastKey() + 1),
        (_, value) -> {
          try {
            chunk.addProofs(CommitProof.parseFrom(value));
            return true;
          } catch (InvalidProtocolBufferException exception) {
            throw new StorageException("parse a stored commit proof", exception);
          }
        });
  }

  /** Returns the proofs by sequence, if each one's first receipt is that of a distinct row. */
  private static Map<Long, CommitProof> verifyProofs(
      List<CommitProof> proofs, SnapshotRows rows, CertificateVerifier verifier)
      throws InvalidCertificateException, IOException {
    Map<Long, ByteString> blocks = collectBlocks(rows);
    Map<Long, CommitProof> verified = new TreeMap<>();
    for (CommitProof proof : proofs) {
      long sequence = verifier.verifyProof(proof).getSequence();
      ByteString block = blocks.remove(sequence);
      if (block == null || !readReceipt(block).equals(proof.getReceipts(0))) {
        throw new InvalidCertificateException("no row matches the proof of sequence=" + sequence);
      }
      verified.put(sequence, removeUnknownFields(proof));
    }
    return verified;
  }

  /** The receipt is the first field of an outbox row, so the row's first fragment has it. */
  private static ByteString readReceipt(ByteString row) throws IOException {
    CodedInputStream input = row.newCodedInput();
    input.readTag();
    return input.readBytes();
  }

  private static CommitProof removeUnknownFields(CommitProof proof) {
    CommitProof.Builder copy = CommitProof.newBuilder().addAllReceipts(proof.getReceiptsList());
    for (ReplicaSignature signature : proof.getSignaturesList()) {
      copy.addSignaturesBuilder()
          .setReplicaIndex(signature.getReplicaIndex())
          .setSignature(signature.getSignature());
    }
    return copy.build();
  }

  /** Returns the value or first fragment of each outbox row, by sequence. */
  private static NavigableMap<Long, ByteString> collectBlocks(SnapshotRows rows) {
    NavigableMap<Long, ByteString> blocks = new TreeMap<>();
    for (int index = 0; index < rows.getKeysCount(); index++) {
      ByteString key = rows.getKeys(index);
      if (key.size() == 1 + Long.BYTES
          && key.byteAt(0) == StateReader.OUTBOX_SPACE
          && rows.getFragment().getOffset() == 0) {
        blocks.put(
            key.substring(1).asReadOnlyByteBuffer().getLong(),
            rows.hasFragment() ? rows.getFragment().getData() : rows.getValues(index));
      }
    }
    return blocks;
  }
}
