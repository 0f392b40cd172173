package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SubmitReply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the streams of one consumer share. */
record StreamContext(
    Environment environment,
    CertificateVerifier verifier,
    ForkDetector forkDetector,
    Map<Integer, GroupHead> heads,
    AtomicLong unprovenByteCount) {
  /** Returns the newest proven receipt of {@code group}, or the default instance. */
  Receipt getHead(int group) {
    return getGroupHead(group).getReceipt();
  }

  GroupHead getGroupHead(int group) {
    return heads.computeIfAbsent(
        group, unused -> new GroupHead(() -> verifier.getConfig().log().getRestartEpoch(group)));
  }

  void observeReceipt(Receipt receipt) {
    getGroupHead(receipt.getGroup()).addReceipt(receipt);
  }

  /** Passes proven blocks to fork detection. {@code previous} proves the block before them. */
  void observeBlocks(@Nullable CommitProof previous, List<StreamBlock> blocks, CommitProof proof) {
    // The proof is extended backward over the blocks, so that each can be compared with a head.
    int lastIndex = blocks.size() - 1;
    int firstIndex =
        Math.max(0, lastIndex - (Limits.MAX_RECEIPTS_PER_PROOF - proof.getReceiptsCount()));
    CommitProof.Builder extended = proof.toBuilder().clearReceipts();
    blocks
        .subList(firstIndex, lastIndex)
        .forEach(block -> extended.addReceipts(block.receiptBytes()));
    extended.addAllReceipts(proof.getReceiptsList());
    forkDetector.observeProof(extended.build(), blocks.get(firstIndex).receipt());
    if (previous != null
        && !Digests.computeDigest(Digests.Domain.RECEIPT, previous.getReceipts(0))
            .equals(blocks.get(0).receipt().getParentReceiptHash())) {
      List<ByteString> ancestors =
          blocks.stream().limit(blocks.size() - 1L).map(StreamBlock::receiptBytes).toList();
      forkDetector.observeEvidence(EvidenceVerifier.createEvidence(previous, ancestors, proof));
    }
  }

  /** Returns the default instance unless the result is certified in the group's current history. */
  Result verifyReply(int group, SubmitReply reply) {
    try {
      CertificateVerifier.CertifiedResult certified =
          verifier.verifyCertificate(
              CertificateVerifier.createCertificate(reply.getResults(0), reply.getProof()));
      Receipt receipt = certified.receipt();
      return receipt.getGroup() == group
              && Restores.findLoss(getHead(group), receipt.getEpoch(), receipt.getSequence())
                  == null
          ? certified.result()
          : Result.getDefaultInstance();
    } catch (InvalidCertificateException exception) {
      return Result.getDefaultInstance();
    }
  }

  Connection getConnection(int group, int replicaIndex) {
    return environment.network().getConnection(Principal.ofReplica(group, replicaIndex));
  }

  /** Sends to all replicas if {@code isBroadcast}, or if the leader is not connected. */
  void sendToLeader(int group, Frame frame, boolean isBroadcast) {
    int leaderIndex = Quorums.getLeaderIndex(getHead(group).getEpoch());
    if (isBroadcast || !getConnection(group, leaderIndex).send(frame)) {
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        getConnection(group, index).send(frame);
      }
    }
  }

  /** Returns a random id, so that other users of the same connections cannot collide with it. */
  long createRequestId() {
    return environment.random().nextLong();
  }

  long getTimeMs() {
    return Math.floorDiv(environment.scheduler().getMonotonicNanos(), 1_000_000);
  }

  Scheduler.Timer schedule(long delayMs, Runnable task) {
    return environment.scheduler().schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
  }
}
