package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.state.CommitPosition;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.testkit.history.Call;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the histories say about one decision. Loading threads lock it; later it is only read. */
final class DecisionRecord {
  static final int NO_CLIENT = -1;
  private static final long[] NO_BRANCHES = {};

  final DecisionKey key;

  /** The id prefixes of the branches that a commit call named. */
  private long[] requestedBranches = NO_BRANCHES;

  boolean hasAbortCall;
  @Nullable HistoryInstant launchStart;
  @Nullable HistoryInstant commitStart;

  /** The client of every commit call, or {@link #NO_CLIENT} if there were several. */
  int commitClient = NO_CLIENT;

  /** The latest start of a read that found no outcome. */
  @Nullable HistoryInstant undecidedReadStart;

  /** When a call first returned the outcome; null if none did. */
  @Nullable HistoryInstant outcomeReturn;

  /** The client of that call if it was a commit, otherwise {@link #NO_CLIENT}. */
  int outcomeClient = NO_CLIENT;

  /** The fingerprint and the block of the certified outcome; 0 without a certificate. */
  long outcomeFingerprint;

  long outcomeSequence;

  /** The Unix time until which the home must know the outcome; 0 without a certificate. */
  long retainedUntil;

  /** The fingerprint of what the calls reported; 0 if they reported no outcome. */
  long claimFingerprint;

  /** Whether a certificate shows that the winning attempt was made by a call of the histories. */
  boolean isOwnAttempt;

  /** Whether the home group's stream has the outcome. Only that group's thread uses it. */
  boolean isInStream;

  DecisionRecord(DecisionKey key) {
    this.key = key;
  }

  static long computeClaimFingerprint(OutcomeKind kind, ByteString branchId, long commitTimestamp) {
    return Fingerprints.computeFingerprint(
        DecisionOutcome.newBuilder()
            .setKind(kind)
            .setBranchId(branchId)
            .setCommitTimestamp(commitTimestamp)
            .build());
  }

  static long computeClaimFingerprint(DecisionOutcome outcome) {
    return computeClaimFingerprint(
        outcome.getKind(), outcome.getBranchId(), outcome.getCommitTimestamp());
  }

  /** A commit that a restore has reconstructed shares only its claim with the original outcome. */
  static boolean isReconstructed(DecisionOutcome outcome, Receipt receipt) {
    return receipt.getRestoresCount() > 0
        && outcome.getKind() == OutcomeKind.COMMITTED
        && outcome.getAttemptId().isEmpty();
  }

  void addCommitCall(
      int client, HistoryInstant launch, HistoryInstant start, List<Call.Branch> branches) {
    commitClient = commitStart == null || commitClient == client ? client : NO_CLIENT;
    launchStart = HistoryInstant.selectEarliest(launchStart, launch);
    commitStart = HistoryInstant.selectEarliest(commitStart, start);
    int count = requestedBranches.length;
    requestedBranches = Arrays.copyOf(requestedBranches, count + branches.size());
    for (Call.Branch branch : branches) {
      requestedBranches[count++] = LedgerClient.getPrefix(branch.id());
    }
  }

  /** Returns whether a call of the histories asked for {@code outcome}. */
  boolean isRequested(DecisionOutcome outcome) {
    long prefix = LedgerClient.getPrefix(outcome.getBranchId());
    return switch (outcome.getKind()) {
      case COMMITTED -> Arrays.stream(requestedBranches).anyMatch(branch -> branch == prefix);
      case REJECTED -> commitStart != null;
      case ABORTED -> hasAbortCall;
      default -> false;
    };
  }

  @Override
  public String toString() {
    return CommitPosition.formatDecision(key);
  }
}
