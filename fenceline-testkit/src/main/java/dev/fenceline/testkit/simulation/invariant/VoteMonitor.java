package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import dev.fenceline.testkit.simulation.world.SignatureRegistry;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Sees every signature as it is made. It finds an unsafe vote when it is cast, without needing the
 * schedule in which the vote would cause a fork.
 */
public final class VoteMonitor {
  private record Slot(long epoch, long sequence) implements Comparable<Slot> {
    @Override
    public int compareTo(Slot other) {
      return epoch != other.epoch
          ? Long.compare(epoch, other.epoch)
          : Long.compare(sequence, other.sequence);
    }
  }

  /** What one honest replica has signed. */
  private static final class Signer {
    final NavigableMap<Slot, ByteString> prepareVotes = new TreeMap<>();
    final NavigableMap<Slot, ByteString> commitVotes = new TreeMap<>();
    long reportedEpoch;
  }

  private record Position(int group, long sequence) {}

  private final Violations violations;
  private final Set<Principal> liars;
  private final BiPredicate<Principal, ByteString> isUnsynced;
  private final Map<Principal, Signer> signers = new HashMap<>();
  private final Map<ByteString, BitSet> receiptSigners = new HashMap<>();
  private final Map<Position, ByteString> certifiableReceipts = new HashMap<>();

  /** {@code isUnsynced} tells whether a power loss would drop a record from a replica's log. */
  VoteMonitor(
      Violations violations, Set<Principal> liars, BiPredicate<Principal, ByteString> isUnsynced) {
    this.violations = violations;
    this.liars = liars;
    this.isUnsynced = isUnsynced;
  }

  /** Excuses a replica from its earlier votes, after a disk rollback that it may not detect. */
  public void forgetVotes(Principal replica) {
    signers.remove(replica);
  }

  void observeStatement(SignatureRegistry.Statement statement)
      throws InvalidProtocolBufferException {
    Principal replica = statement.signer();
    if (liars.contains(replica)) {
      return;
    }
    switch (statement.domain()) {
      case PREPARE -> observePrepareVote(replica, statement.message());
      case COMMIT -> observeCommitVote(replica, statement.message());
      case EPOCH_REPORT -> observeReport(replica, statement.message());
      default -> {}
    }
  }

  private void observePrepareVote(Principal replica, ByteString message) {
    ByteBuffer fields = message.asReadOnlyByteBuffer().position(Integer.BYTES);
    Slot slot = new Slot(fields.getLong(), fields.getLong());
    ByteString hash = ByteString.copyFrom(fields);
    checkVote(replica, "prepare", getSigner(replica).prepareVotes, slot, hash);
    BlockId.Builder block =
        BlockId.newBuilder().setEpoch(slot.epoch()).setSequence(slot.sequence()).setHash(hash);
    violations.check(
        !isUnsynced.test(
            replica, LogRecord.newBuilder().setPrepareVote(block).build().toByteString()),
        Invariant.VOTE_DISCIPLINE,
        "%s signed a prepare vote at %s before its log was synced",
        replica,
        slot);
  }

  private void observeCommitVote(Principal replica, ByteString message)
      throws InvalidProtocolBufferException {
    Receipt receipt = Receipt.parseFrom(message);
    checkVote(
        replica,
        "commit",
        getSigner(replica).commitVotes,
        new Slot(receipt.getEpoch(), receipt.getSequence()),
        message);
    BitSet indexes = receiptSigners.computeIfAbsent(message, _ -> new BitSet());
    indexes.set(replica.index());
    // The liars can add their own signatures at any later time. The threshold is deliberately not
    // Quorums.QUORUM, which is part of the code under test.
    if (indexes.cardinality()
            + liars.stream().filter(liar -> liar.isReplicaOf(replica.group())).count()
        == 5) {
      observeCertifiableReceipt(replica.group(), receipt.getSequence(), message);
    }
  }

  private void checkVote(
      Principal replica, String phase, Map<Slot, ByteString> votes, Slot slot, ByteString value) {
    violations.check(
        votes.put(slot, value) == null,
        Invariant.VOTE_DISCIPLINE,
        "%s signed two %s votes at %s",
        replica,
        phase,
        slot);
    long reportedEpoch = getSigner(replica).reportedEpoch;
    violations.check(
        slot.epoch() >= reportedEpoch,
        Invariant.VOTE_DISCIPLINE,
        "%s signed a %s vote at %s after its report for epoch=%d",
        replica,
        phase,
        slot,
        reportedEpoch);
  }

  private void observeReport(Principal replica, ByteString message) {
    ByteBuffer fields = message.asReadOnlyByteBuffer().position(Integer.BYTES);
    long epoch = fields.getLong();
    Slot reported = new Slot(fields.getLong(), fields.getLong());
    Signer signer = getSigner(replica);
    signer.reportedEpoch = Math.max(signer.reportedEpoch, epoch);
    Slot voted = signer.commitVotes.lowerKey(new Slot(epoch, 0));
    violations.check(
        voted == null || voted.compareTo(reported) <= 0,
        Invariant.VOTE_DISCIPLINE,
        "%s reported %s for epoch=%d after a commit vote at %s",
        replica,
        reported,
        epoch,
        voted);
  }

  /** Records a receipt that is committed, or whose certificate the liars could complete. */
  void observeCertifiableReceipt(int group, long sequence, ByteString receipt) {
    ByteString earlier = certifiableReceipts.putIfAbsent(new Position(group, sequence), receipt);
    violations.check(
        earlier == null || earlier.equals(receipt),
        Invariant.AGREEMENT,
        "group=%d has enough signatures for two receipts at sequence=%d",
        group,
        sequence);
  }

  private Signer getSigner(Principal replica) {
    return signers.computeIfAbsent(replica, _ -> new Signer());
  }
}
