package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the certificates of outcomes from stored blocks, for lookups that a full disk refuses. */
final class StoredOutcomes {
  /** A voted outcome names the block of the home's vote, and its verdict is in a later one. */
  private static final int MAX_SCANNED_BLOCKS = 256;

  private static final int MAX_SCANNED_BYTES = 4 << 20;

  private final ExecutionChain chain;
  private final DiskReserve reserve;

  StoredOutcomes(ExecutionChain chain, DiskReserve reserve) {
    this.chain = chain;
    this.reserve = reserve;
  }

  /** Returns null if the disk has room for an ordered lookup, or the verdict is not found. */
  @Nullable Certificate findCertificate(
      Principal reader, DecisionKey decision, DecisionOutcome outcome) {
    if (!reserve.lacksSpace(reader)) {
      return null;
    }
    long byteCount = 0;
    for (int offset = 0; offset < MAX_SCANNED_BLOCKS && byteCount < MAX_SCANNED_BYTES; offset++) {
      long sequence = outcome.getSequence() + offset;
      BlockResults block = chain.findResults(sequence);
      if (block == null) {
        return null;
      }
      for (int index = 0; index < block.getResultsCount(); index++) {
        Verdict verdict =
            KeySpace.parseRow(Result.parser(), block.getResults(index).toByteArray()).getVerdict();
        if (verdict.getDecision().equals(decision) && verdict.getOutcome().equals(outcome)) {
          CommitProof proof = assembleProof(sequence);
          return proof == null
              ? null
              : CertificateVerifier.createCertificate(createIncludedResult(block, index), proof);
        }
      }
      byteCount += block.getSerializedSize();
    }
    return null;
  }

  private static IncludedResult createIncludedResult(BlockResults block, int index) {
    return IncludedResult.newBuilder()
        .setResult(block.getResults(index))
        .setIndex(index)
        .setMerklePath(new MerkleTree(block.getResultsList()).getPath(index))
        .build();
  }

  /** Links the block to the first one from there on that has a proof. */
  private @Nullable CommitProof assembleProof(long sequence) {
    List<ByteString> receipts = new ArrayList<>();
    while (receipts.size() < Limits.MAX_RECEIPTS_PER_PROOF) {
      CommitProof proof = chain.findProof(sequence + receipts.size());
      if (proof != null) {
        receipts.addAll(proof.getReceiptsList());
        return receipts.size() > Limits.MAX_RECEIPTS_PER_PROOF
            ? null
            : proof.toBuilder().clearReceipts().addAllReceipts(receipts).build();
      }
      BlockResults block = chain.findResults(sequence + receipts.size());
      if (block == null) {
        return null;
      }
      receipts.add(block.getReceipt());
    }
    return null;
  }
}
