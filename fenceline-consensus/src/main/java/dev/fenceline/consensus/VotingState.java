package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.SignedPrepareVote;
import dev.fenceline.protocol.wire.VotingRecord;
import java.util.Map;
import java.util.TreeMap;

/** The durable state that keeps a replica from contradicting its own signatures. */
final class VotingState {
  final RestartBoundaries restarts = new RestartBoundaries();

  /** By replica index. Each proves to that peer that a second formatted directory is old. */
  final Map<Integer, SignedPrepareVote> firstPeerVotes = new TreeMap<>();

  private EpochProof epochProof = EpochProof.getDefaultInstance();
  private BlockId lastVote = BlockId.getDefaultInstance();
  private Rank lock = Rank.GENESIS;
  private Rank voteCeiling = Rank.GENESIS;
  private Rank inheritedCeiling = Rank.GENESIS;

  long getEpoch() {
    return epochProof.getEpoch();
  }

  EpochProof getEpochProof() {
    return epochProof;
  }

  /** Returns false in epoch 0, and in an epoch that is known only from the application's state. */
  boolean hasEpochProof() {
    return epochProof.getSuspectsCount() > 0
        || epochProof.hasPrepareCertificate()
        || epochProof.hasCommitProof();
  }

  BlockId getLastVote() {
    return lastVote;
  }

  /** Returns the highest rank ever certified here. No commit vote of this replica is above it. */
  Rank getLock() {
    return lock;
  }

  /** Returns the highest rank at which this replica may sign a prepare vote before its sync. */
  Rank getVoteCeiling() {
    return voteCeiling;
  }

  /** Returns whether a prepare vote at {@code rank} would be above all that it may have signed. */
  boolean isAboveAllVotes(Rank rank) {
    return rank.isAbove(Rank.fromBlockId(lastVote)) && rank.isAbove(inheritedCeiling);
  }

  /** Keeps at least the inherited ceiling, which the next process must respect too. */
  void setVoteCeiling(Rank ceiling) {
    voteCeiling = ceiling.isAbove(inheritedCeiling) ? ceiling : inheritedCeiling;
  }

  /** Adopts an earlier process's ceiling. The last one in the log counts. */
  void inheritCeiling(BlockId ceiling) {
    inheritedCeiling = Rank.fromBlockId(ceiling);
    voteCeiling = inheritedCeiling;
  }

  void raiseEpoch(EpochProof proof) {
    if (proof.getEpoch() > getEpoch() || (proof.getEpoch() == getEpoch() && !hasEpochProof())) {
      epochProof = proof;
    }
  }

  void raiseLastVote(BlockId vote) {
    if (Rank.fromBlockId(vote).isAbove(Rank.fromBlockId(lastVote))) {
      lastVote = vote;
    }
  }

  void raiseLock(Rank rank) {
    if (rank.isAbove(lock)) {
      lock = rank;
    }
  }

  void mergeRecord(VotingRecord record) {
    raiseEpoch(record.getEpochProof());
    raiseLastVote(record.getLastVote());
    raiseLock(Rank.fromBlockId(record.getLock()));
    inheritCeiling(record.getVoteCeiling());
    firstPeerVotes.putAll(record.getFirstPeerVotesMap());
    restarts.adoptBoundaries(record.getRestartBoundariesList());
    if (!record.hasLock()) {
      // Only a restart of the group appends a record that holds nothing but an epoch.
      restarts.putBoundary(record.getEpochProof().getEpoch(), lock);
    }
  }

  VotingRecord toRecord() {
    return VotingRecord.newBuilder()
        .setEpochProof(epochProof)
        .setLastVote(lastVote)
        .setLock(lock.toBlockId(ByteString.EMPTY))
        .setVoteCeiling(voteCeiling.toBlockId(ByteString.EMPTY))
        .addAllRestartBoundaries(restarts.listBoundaries())
        .putAllFirstPeerVotes(firstPeerVotes)
        .build();
  }
}
