package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.OrderTimes;
import dev.fenceline.protocol.wire.ReplicaSignature;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A recently committed block's results.
 *
 * @param receipts from this block's up to the signed one
 */
record CommittedBlock(
    long sequence,
    BlockResults results,
    MerkleTree tree,
    List<BatchRange> batches,
    List<ResultRoute> routes,
    Map<Principal, Long> pageLoadCounts,
    List<ByteString> receipts,
    List<ReplicaSignature> signatures) {

  /** The results that reply to one batch. */
  record BatchRange(ByteString digest, Principal sender, int firstIndex, int count) {}

  /** Returns null if the signed receipt is too many blocks ahead. */
  @Nullable CommitProof createProof() {
    return receipts.size() > Limits.MAX_RECEIPTS_PER_PROOF
        ? null
        : CommitProof.newBuilder().addAllReceipts(receipts).addAllSignatures(signatures).build();
  }

  IncludedResult createIncludedResult(int index) {
    return IncludedResult.newBuilder()
        .setResult(results.getResults(index))
        .setIndex(index)
        .setMerklePath(tree.getPath(index))
        .build();
  }

  /** Returns null if there is no proof; the client then submits the batch again. */
  @Nullable Frame createReply(BatchRange range, @Nullable OrderTimes times) {
    CommitProof proof = createProof();
    if (proof == null) {
      return null;
    }
    SubmitReply.Builder reply =
        SubmitReply.newBuilder().setBatchDigest(range.digest()).setProof(proof);
    if (times != null) {
      reply.setOrderTimes(times);
    }
    for (int index = range.firstIndex(); index < range.firstIndex() + range.count(); index++) {
      reply.addResults(createIncludedResult(index));
    }
    return Frame.newBuilder().setSubmitReply(reply).build();
  }
}
