package dev.fenceline.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.Receipt;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks agreement and the voting rules, from the signatures and commits of every replica. */
final class SafetyChecker {
  /** What one identity has signed, across restarts and lost disks. */
  private static final class SignerHistory {
    final Map<Rank, ByteString> prepareVotes = new HashMap<>();
    Rank highestCommitVote = Rank.GENESIS;
    long syncedEpoch;
    long signedEpoch;
    long certifiedSequence;
  }

  final Set<Integer> faultyIndexes = new HashSet<>();

  private final SignerHistory[] histories = new SignerHistory[Quorums.GROUP_SIZE];
  private final Map<ByteString, Block> blocksByHash = new HashMap<>();
  private final Map<ByteString, ReadableVotes> commitVotes = new HashMap<>();
  private final NavigableMap<Long, ByteString> committedHashes = new TreeMap<>();
  private final Set<Long> committedRequests = new HashSet<>();

  SafetyChecker() {
    Arrays.setAll(histories, _ -> new SignerHistory());
  }

  /** Returns the highest sequence with 5 readable commit votes, whether or not they have met. */
  long getCommittedSequence() {
    return committedHashes.isEmpty() ? 0 : committedHashes.lastKey();
  }

  Block getCommittedBlock(long sequence) {
    return blocksByHash.get(committedHashes.get(sequence));
  }

  boolean isCommitted(long request) {
    return committedRequests.contains(request);
  }

  /** Starts the record at a checkpoint from an earlier run. */
  void adoptBase(Receipt base) {
    blocksByHash.put(
        base.getBlockHash(), Block.newBuilder().setSequence(base.getSequence()).build());
    committedHashes.put(base.getSequence(), base.getBlockHash());
  }

  /** Starts the record with the blocks that another run has committed so far. */
  void adoptHistory(SafetyChecker other) {
    blocksByHash.putAll(other.blocksByHash);
    committedHashes.putAll(other.committedHashes);
  }

  void onEpochSynced(int index, long epoch) {
    histories[index].syncedEpoch = Math.max(histories[index].syncedEpoch, epoch);
  }

  void onExecuted(Block block, ByteString hash) {
    blocksByHash.put(hash, block);
  }

  void checkCommit(long sequence, ByteString hash) {
    assertThat(hash)
        .as("hash committed at sequence=%d", sequence)
        .isEqualTo(committedHashes.get(sequence));
  }

  /** Checks that an active replica has executed the certified commits that it voted for. */
  void checkActive(int index, long executedSequence) {
    if (!faultyIndexes.contains(index) && executedSequence < histories[index].certifiedSequence) {
      throw new AssertionError(
          "replica %d is active at sequence=%d but voted for the commit at sequence=%d"
              .formatted(index, executedSequence, histories[index].certifiedSequence));
    }
  }

  void onSign(int index, Keyring.Domain domain, ByteString message) {
    SignerHistory history = faultyIndexes.contains(index) ? new SignerHistory() : histories[index];
    ByteBuffer buffer = message.asReadOnlyByteBuffer().slice();
    switch (domain) {
      case PREPARE -> {
        Rank rank = new Rank(buffer.getLong(4), buffer.getLong(12));
        checkEpoch(index, history, domain, rank.epoch());
        assertThat(history.prepareVotes.computeIfAbsent(rank, _ -> message))
            .as("prepare vote of replica %d at %s", index, rank)
            .isEqualTo(message);
      }
      case COMMIT -> onCommitVote(index, history, message);
      case EPOCH_REPORT -> {
        checkEpoch(index, history, domain, buffer.getLong(4));
        assertThat(new Rank(buffer.getLong(12), buffer.getLong(20)))
            .as("report of replica %d", index)
            .isGreaterThanOrEqualTo(history.highestCommitVote);
      }
      case SUSPECT -> checkEpoch(index, history, domain, buffer.getLong(4));
      case BATCH, RESTORE, MEMBERSHIP, CONNECTION, AGREEMENT_KEY, LOG_ID -> {}
    }
  }

  /**
   * Checks that the signer and a quorum have synced {@code epoch}, and that a vote or a report is
   * from no earlier epoch than any of the signer's signatures, on any of its disks.
   */
  private void checkEpoch(int index, SignerHistory history, Keyring.Domain domain, long epoch) {
    long syncedCount =
        IntStream.range(0, Quorums.GROUP_SIZE)
            .filter(other -> histories[other].syncedEpoch >= epoch)
            .count();
    if (histories[index].syncedEpoch < epoch || syncedCount < Quorums.QUORUM) {
      throw new AssertionError(
          "replica %d signed %s in epoch=%d with syncedEpoch=%d and syncedCount=%d"
              .formatted(index, domain, epoch, histories[index].syncedEpoch, syncedCount));
    }
    if (domain != Keyring.Domain.SUSPECT && epoch < history.signedEpoch) {
      throw new AssertionError(
          "replica %d signed %s in epoch=%d after a signature in epoch=%d"
              .formatted(index, domain, epoch, history.signedEpoch));
    }
    history.signedEpoch = Math.max(history.signedEpoch, epoch);
  }

  private void onCommitVote(int index, SignerHistory history, ByteString message) {
    Receipt receipt = ToyApplication.parseReceipt(message);
    Rank rank = new Rank(receipt.getEpoch(), receipt.getSequence());
    checkEpoch(index, history, Keyring.Domain.COMMIT, rank.epoch());
    history.highestCommitVote = Collections.max(List.of(history.highestCommitVote, rank));
    if (index == Quorums.getLeaderIndex(rank.epoch())) {
      exposeCommitVote(index, message);
    }
  }

  /** Returns the replicas whose commit vote for {@code receipt} is plain or can be opened. */
  BitSet getReadableVoters(ByteString receipt) {
    return getCommitVotes(receipt).signerIndexes;
  }

  private ReadableVotes getCommitVotes(ByteString receipt) {
    return commitVotes.computeIfAbsent(receipt, _ -> new ReadableVotes());
  }

  void exposeCommitVote(int index, ByteString receipt) {
    getCommitVotes(receipt).exposeVote(index);
    countCommitVotes(receipt);
  }

  void onCommitVoteSent(int index, ByteString receipt, BlockVote vote) {
    getCommitVotes(receipt).addVote(index, vote);
    countCommitVotes(receipt);
  }

  private void countCommitVotes(ByteString message) {
    Receipt receipt = ToyApplication.parseReceipt(message);
    BitSet voters = getReadableVoters(message);
    if (voters.cardinality() >= Quorums.QUORUM) {
      voters.stream()
          .mapToObj(voter -> histories[voter])
          .forEach(
              voter ->
                  voter.certifiedSequence =
                      Math.max(voter.certifiedSequence, receipt.getSequence()));
      recordCommit(receipt.getBlockHash());
    }
  }

  private void recordCommit(ByteString tipHash) {
    for (ByteString hash = tipHash; !hash.isEmpty(); ) {
      Block block = blocksByHash.get(hash);
      if (committedHashes.putIfAbsent(block.getSequence(), hash) != null) {
        checkCommit(block.getSequence(), hash);
        return;
      }
      committedRequests.addAll(ToyApplication.parseRequests(block.getPayload()));
      hash = block.getParentHash();
    }
  }
}
