package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.LogRecord;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.backup.LogSummary;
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
    boolean mayDelayFrames;
    KeyMemory keyMemory = new KeyMemory();
  }

  private record Position(int group, long sequence) {}

  /**
   * @param tokenIndexes the replicas whose tokens the liars have, for all votes
   * @param liarsBySigner for each honest signer, the replicas that lied when it sealed its vote
   * @param plainIndexes the signers that have sent their signature unsealed
   */
  private record SignedReceipt(
      Position position,
      long epoch,
      ByteString bytes,
      BitSet tokenIndexes,
      Map<Integer, BitSet> liarsBySigner,
      BitSet plainIndexes) {}

  /** Deliberately not Quorums.QUORUM, which is part of the code under test. */
  private static final int QUORUM = 5;

  private final ConfirmationMonitor confirmations = new ConfirmationMonitor();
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

  /** Forgets the blocks of a restored group. No replica may return to an earlier epoch. */
  void startHistory(int group) {
    receipts.values().removeIf(receipt -> receipt.position().group() == group);
    certifiableReceipts.keySet().removeIf(position -> position.group() == group);
    signers.forEach(
        (replica, signer) -> {
          if (replica.isReplicaOf(group)) {
            signer.commitVotes.clear();
          }
        });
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

  /**
   * Returns the memory for the token keys of a new process of {@code replica}. If it {@code
   * mayDelayFrames}, only its signatures show the epoch that the memory belongs to.
   */
  public ByteBuffer allocateKeyMemory(Principal replica, boolean mayDelayFrames) {
    Signer signer = getSigner(replica);
    signer.mayDelayFrames = mayDelayFrames;
    signer.keyMemory = new KeyMemory();
    return signer.keyMemory.buffer;
  }

  /**
   * From now on, {@code replica} can add its signature to any receipt, however old, and release the
   * tokens of the keys in its last process's memory.
   */
  public void addLiar(Principal replica) {
    liars.add(replica);
    long exposedEpoch = getSigner(replica).keyMemory.findExposedEpoch();
    for (SignedReceipt receipt : receipts.values()) {
      if (receipt.epoch() == exposedEpoch && replica.isReplicaOf(receipt.position().group())) {
        receipt.tokenIndexes().set(replica.index());
      }
      checkReceipt(receipt);
    }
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

  void observeMessage(Principal sender, ConsensusMessage message) {
    long epoch = message.getEpoch();
    if (message.getSyncedCertificateSequence() > 0) {
      confirmations.observeConfirmation(sender, epoch, message.getSyncedCertificateSequence());
    }
    if (liars.contains(sender)) {
      return;
    }
    if (!message.getTokenKey().isEmpty() && !getSigner(sender).mayDelayFrames) {
      checkErasure(sender, epoch);
    }
    for (BlockVote vote : message.getCommitVotesList()) {
      Slot slot = new Slot(epoch, vote.getSequence());
      SignedReceipt receipt = receipts.get(getSigner(sender).commitVotes.get(slot));
      if (receipt != null) {
        if (!vote.getSignature().isEmpty()) {
          observePlainVote(sender, receipt);
        }
        recordSigner(sender, receipt);
      }
    }
  }

  private void observePlainVote(Principal voter, SignedReceipt receipt) {
    BitSet confirmers = findConfirmers(receipt);
    confirmers.or(findLiarIndexes(voter.group()));
    confirmers.set(voter.index());
    violations.check(
        confirmers.cardinality() >= QUORUM || receipt.plainIndexes().get(voter.index()),
        Invariant.VOTE_DISCIPLINE,
        "%s sent a plain commit vote for sequence=%d, which only replicas %s have confirmed",
        voter,
        receipt.position().sequence(),
        confirmers);
    receipt.plainIndexes().set(voter.index());
  }

  private void checkErasure(Principal replica, long epoch) {
    violations.check(
        getSigner(replica).keyMemory.observeKeys(epoch),
        Invariant.VOTE_DISCIPLINE,
        "%s holds a token key of an earlier epoch in epoch=%d",
        replica,
        epoch);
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
    LogRecord record = LogSummary.parseRecord(bytes);
    BlockId ceiling =
        record.hasVoting() ? record.getVoting().getVoteCeiling() : record.getVoteCeiling();
    return record.hasVoting() || record.hasVoteCeiling()
        ? new Slot(ceiling.getEpoch(), ceiling.getSequence())
        : null;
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
    checkErasure(replica, receipt.getEpoch());
    SignedReceipt signed =
        receipts.computeIfAbsent(
            message,
            _ ->
                new SignedReceipt(
                    new Position(replica.group(), receipt.getSequence()),
                    receipt.getEpoch(),
                    message,
                    new BitSet(),
                    new HashMap<>(),
                    new BitSet()));
    recordSigner(replica, signed);
  }

  /** A liar can announce a key of its own, whose tokens open the votes sealed from then on. */
  private void recordSigner(Principal signer, SignedReceipt receipt) {
    receipt.tokenIndexes().set(signer.index());
    receipt
        .liarsBySigner()
        .computeIfAbsent(signer.index(), _ -> new BitSet())
        .or(findLiarIndexes(signer.group()));
    checkReceipt(receipt);
  }

  private void checkReceipt(SignedReceipt receipt) {
    if (isCertifiable(receipt)) {
      observeCertifiableReceipt(
          receipt.position().group(), receipt.position().sequence(), receipt.bytes());
    }
  }

  /**
   * Counts the votes that are plain or can be opened. The liars can add their own at any later
   * time. A direct confirmation counts as a token, which covers a leader's plain vote: that is in
   * no message.
   */
  private boolean isCertifiable(SignedReceipt receipt) {
    BitSet readableIndexes = findLiarIndexes(receipt.position().group());
    readableIndexes.or(receipt.plainIndexes());
    receipt
        .liarsBySigner()
        .forEach(
            (signerIndex, liarIndexes) -> {
              BitSet tokenIndexes = findConfirmers(receipt);
              tokenIndexes.or(receipt.tokenIndexes());
              tokenIndexes.or(liarIndexes);
              if (tokenIndexes.cardinality() >= QUORUM) {
                readableIndexes.set(signerIndex);
              }
            });
    return readableIndexes.cardinality() >= QUORUM;
  }

  private BitSet findConfirmers(SignedReceipt receipt) {
    Position position = receipt.position();
    return confirmations.findConfirmers(position.group(), receipt.epoch(), position.sequence());
  }

  private BitSet findLiarIndexes(int group) {
    BitSet indexes = new BitSet();
    for (Principal liar : liars) {
      if (liar.isReplicaOf(group)) {
        indexes.set(liar.index());
      }
    }
    return indexes;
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
    LogRecord record = LogSummary.parseRecord(bytes);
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
    checkErasure(replica, epoch);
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
