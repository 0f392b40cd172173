package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import dev.fenceline.testkit.simulation.world.SignatureRegistry;
import dev.fenceline.testkit.simulation.world.SimulatedLog;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    long signedEpoch;

    /** The highest vote before the last rollback of the disk. */
    Slot forgottenSlot = new Slot(0, 0);

    boolean hasContradictedForgottenVote;
  }

  private record Position(int group, long sequence) {}

  private record SignedReceipt(Position position, ByteString bytes, BitSet signerIndexes) {}

  private final Violations violations;
  private final Set<Principal> liars;
  private final Function<Principal, SimulatedLog> logs;
  private final Map<Principal, Signer> signers = new HashMap<>();
  private final Map<ByteString, SignedReceipt> receipts = new LinkedHashMap<>();
  private final Map<Position, ByteString> certifiableReceipts = new HashMap<>();

  VoteMonitor(Violations violations, Set<Principal> liars, Function<Principal, SimulatedLog> logs) {
    this.violations = violations;
    this.liars = new HashSet<>(liars);
    this.logs = logs;
  }

  /** Excuses a replica from its earlier votes, after a disk rollback that it may not detect. */
  public void forgetVotes(Principal replica) {
    Signer signer = getSigner(replica);
    Stream.concat(signer.prepareVotes.keySet().stream(), signer.commitVotes.keySet().stream())
        .max(Slot::compareTo)
        .ifPresent(slot -> signer.forgottenSlot = slot);
  }

  /**
   * Returns whether a replica whose disk was rolled back no longer counts as faulty once it has
   * committed {@code receipt}. A signature that contradicts a forgotten vote stays usable forever.
   */
  public boolean isRollbackSuperseded(Principal replica, Receipt receipt) {
    Signer signer = getSigner(replica);
    return !signer.hasContradictedForgottenVote
        && new Slot(receipt.getEpoch(), receipt.getSequence()).compareTo(signer.forgottenSlot) > 0;
  }

  /** From now on, {@code replica} can add its signature to any receipt, however old. */
  public void addLiar(Principal replica) {
    liars.add(replica);
    receipts.values().forEach(this::checkReceipt);
  }

  /** The liar's key is retired, and its successor starts with no votes. */
  public void evictLiar(Principal replica) {
    liars.remove(replica);
  }

  boolean isLiar(Principal replica) {
    return liars.contains(replica);
  }

  /**
   * Returns the highest certifiable sequence among the commit votes that {@code replica} has signed
   * by now.
   */
  LongSupplier trackCommitVotes(Principal replica) {
    Signer signer = getSigner(replica);
    List<ByteString> signed =
        List.copyOf(signer.commitVotes.tailMap(signer.forgottenSlot, false).values());
    return () ->
        signed.reversed().stream()
            .map(receipt -> Objects.requireNonNull(receipts.get(receipt)))
            .filter(this::isCertifiable)
            .mapToLong(receipt -> receipt.position().sequence())
            .findFirst()
            .orElse(0);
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
    ByteBuffer fields = message.asReadOnlyByteBuffer();
    if (fields.getInt() != replica.group()) {
      // A test has signed other bytes in this domain.
      return;
    }
    Slot slot = new Slot(fields.getLong(), fields.getLong());
    ByteString hash = ByteString.copyFrom(fields);
    checkVote(replica, "prepare", getSigner(replica).prepareVotes, slot, hash);
    BlockId.Builder block =
        BlockId.newBuilder().setEpoch(slot.epoch()).setSequence(slot.sequence()).setHash(hash);
    SimulatedLog log = logs.apply(replica);
    List<ByteString> unsynced = log.listUnsyncedRecords();
    ByteString voteRecord = LogRecord.newBuilder().setPrepareVote(block).build().toByteString();
    int voteIndex = unsynced.indexOf(voteRecord);
    violations.check(
        voteIndex < 0 || isUnderEveryCeiling(slot, log, unsynced.subList(0, voteIndex)),
        Invariant.VOTE_DISCIPLINE,
        "%s signed a prepare vote at %s before the vote or a ceiling above it was synced",
        replica,
        slot);
    ByteString inherited = log.findLastInheritedRecord(record -> parseCeiling(record) != null);
    Slot ceiling = inherited == null ? null : parseCeiling(inherited);
    violations.check(
        ceiling == null
            || slot.compareTo(ceiling) > 0
            || log.findLastInheritedRecord(voteRecord::equals) != null,
        Invariant.VOTE_DISCIPLINE,
        "%s signed a new prepare vote at %s, under the ceiling of its previous process",
        replica,
        slot);
  }

  /** Checks the last vote ceiling of each log prefix that a power loss could leave. */
  private static boolean isUnderEveryCeiling(Slot slot, SimulatedLog log, List<ByteString> tail) {
    ByteString synced = log.findLastSyncedRecord(record -> parseCeiling(record) != null);
    return synced != null
        && Stream.concat(Stream.of(synced), tail.stream())
            .map(VoteMonitor::parseCeiling)
            .allMatch(
                ceiling ->
                    ceiling == null
                        || (ceiling.epoch() == slot.epoch()
                            && ceiling.sequence() >= slot.sequence()));
  }

  private static @Nullable Slot parseCeiling(ByteString bytes) {
    LogRecord record = parseRecord(bytes);
    BlockId ceiling =
        record.hasVoting() ? record.getVoting().getVoteCeiling() : record.getVoteCeiling();
    return record.hasVoting() || record.hasVoteCeiling()
        ? new Slot(ceiling.getEpoch(), ceiling.getSequence())
        : null;
  }

  private static LogRecord parseRecord(ByteString bytes) {
    try {
      return LogRecord.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a log record is malformed", exception);
    }
  }

  private void observeCommitVote(Principal replica, ByteString message)
      throws InvalidProtocolBufferException {
    Receipt receipt = Receipt.parseFrom(message);
    checkLockIsSynced(replica, new Slot(receipt.getEpoch(), receipt.getSequence()));
    checkVote(
        replica,
        "commit",
        getSigner(replica).commitVotes,
        new Slot(receipt.getEpoch(), receipt.getSequence()),
        message);
    SignedReceipt signed =
        receipts.computeIfAbsent(
            message,
            _ ->
                new SignedReceipt(
                    new Position(replica.group(), receipt.getSequence()), message, new BitSet()));
    signed.signerIndexes().set(replica.index());
    checkReceipt(signed);
  }

  private void checkReceipt(SignedReceipt receipt) {
    if (isCertifiable(receipt)) {
      observeCertifiableReceipt(
          receipt.position().group(), receipt.position().sequence(), receipt.bytes());
    }
  }

  /**
   * The liars can add their own signatures at any later time. The threshold is deliberately not
   * Quorums.QUORUM, which is part of the code under test.
   */
  private boolean isCertifiable(SignedReceipt receipt) {
    BitSet indexes = receipt.signerIndexes();
    return indexes.cardinality()
            + liars.stream()
                .filter(
                    liar ->
                        liar.isReplicaOf(receipt.position().group()) && !indexes.get(liar.index()))
                .count()
        >= 5;
  }

  /**
   * A commit vote needs a synced certificate at or above it, which follows its block in the log.
   */
  private void checkLockIsSynced(Principal replica, Slot slot) {
    violations.check(
        logs.apply(replica).findLastSyncedRecord(record -> parseLock(record).compareTo(slot) >= 0)
            != null,
        Invariant.VOTE_DISCIPLINE,
        "%s signed a commit vote at %s before a certificate was synced",
        replica,
        slot);
  }

  private static Slot parseLock(ByteString bytes) {
    LogRecord record = parseRecord(bytes);
    BlockId lock =
        record.hasVoting()
            ? record.getVoting().getLock()
            : record.getPrepareCertificate().getBlock();
    return new Slot(lock.getEpoch(), lock.getSequence());
  }

  private void checkVote(
      Principal replica, String phase, Map<Slot, ByteString> votes, Slot slot, ByteString value) {
    Signer signer = getSigner(replica);
    violations.check(
        votes.put(slot, value) == null || excuseContradiction(signer, slot),
        Invariant.VOTE_DISCIPLINE,
        "%s signed two %s votes at %s",
        replica,
        phase,
        slot);
    checkEpoch(replica, phase + " vote", slot.epoch());
  }

  private static boolean excuseContradiction(Signer signer, Slot contradictedVote) {
    boolean isForgotten = contradictedVote.compareTo(signer.forgottenSlot) <= 0;
    signer.hasContradictedForgottenVote |= isForgotten;
    return isForgotten;
  }

  /** No disk fault excuses a return to an earlier epoch, since a liar can keep any report. */
  private void checkEpoch(Principal replica, String statementKind, long epoch) {
    Signer signer = getSigner(replica);
    violations.check(
        epoch >= signer.signedEpoch,
        Invariant.VOTE_DISCIPLINE,
        "%s signed a %s in epoch=%d after a vote or report in epoch=%d",
        replica,
        statementKind,
        epoch,
        signer.signedEpoch);
    signer.signedEpoch = Math.max(signer.signedEpoch, epoch);
  }

  private void observeReport(Principal replica, ByteString message) {
    ByteBuffer fields = message.asReadOnlyByteBuffer().position(Integer.BYTES);
    long epoch = fields.getLong();
    Slot reported = new Slot(fields.getLong(), fields.getLong());
    Signer signer = getSigner(replica);
    checkEpoch(replica, "report", epoch);
    Slot voted = signer.commitVotes.lowerKey(new Slot(epoch, 0));
    violations.check(
        voted == null || voted.compareTo(reported) <= 0 || excuseContradiction(signer, voted),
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
