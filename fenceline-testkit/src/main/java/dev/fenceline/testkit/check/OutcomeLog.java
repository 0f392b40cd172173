package dev.fenceline.testkit.check;

import dev.fenceline.ledger.state.CommitPosition;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Verdict;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The outcomes in one home group's stream, compared with each other and with the histories. */
final class OutcomeLog {
  private static final int MAX_DESCRIPTIONS = 20;

  /** Outcomes are numbered in stream order, which every shard of a check sees alike. */
  private final BitSet required = new BitSet();

  private final BitSet requested = new BitSet();
  private final BitSet commits = new BitSet();
  private final Map<Integer, String> descriptions = new TreeMap<>();

  /** The fingerprint of each decision's outcome, by the fingerprint of its key. */
  private final Long2LongMap outcomes = new Long2LongOpenHashMap();

  private final HistoryIndex index;
  private final CheckReport report;

  OutcomeLog(HistoryIndex index, CheckReport report) {
    this.index = index;
    this.report = report;
  }

  /** Returns whether this verdict records the outcome, as opposed to repeating it. */
  boolean addOutcome(Verdict verdict, Receipt receipt, long firstSequence) {
    long sequence = receipt.getSequence();
    DecisionKey key = verdict.getDecision();
    DecisionOutcome outcome = verdict.getOutcome();
    long fingerprint = Fingerprints.computeFingerprint(outcome);
    if (!compareOutcome(verdict, sequence)) {
      return false;
    }
    // A suspended group imports outcomes, which keep the sequence of their lost block.
    // A voted outcome names the earlier block of the home's vote.
    boolean isRecorded =
        outcome.getSequence() == sequence
            || receipt.getIsSuspended()
            || verdict.getIsLate()
            || (outcome.getIsVoted()
                && outcome.getSequence() >= firstSequence
                && outcome.getSequence() < sequence);
    boolean mayBePruned =
        outcome.getSequence() < firstSequence
            || (firstSequence > 1 && outcome.getEpoch() < Restores.getRestartEpoch(receipt));
    if (!isRecorded && !mayBePruned) {
      addViolation(
          Promise.P1,
          key,
          "repeats an outcome that sequence=%d does not hold".formatted(outcome.getSequence()));
    }
    if (outcome.getKind() == OutcomeKind.COMMITTED
        && !Digests.computeBranchId(key, outcome.getBranch()).equals(outcome.getBranchId())) {
      addViolation(Promise.P1, key, "commits parts that are not those of its branch_id");
    }
    compareWithHistory(key, outcome, receipt, fingerprint, outcomes.size() - 1);
    return isRecorded;
  }

  /** Returns whether this is the first verdict of its decision. A later one must repeat it. */
  boolean compareOutcome(Verdict verdict, long sequence) {
    long fingerprint = Fingerprints.computeFingerprint(verdict.getOutcome());
    long known =
        outcomes.putIfAbsent(Fingerprints.computeFingerprint(verdict.getDecision()), fingerprint);
    if (known != 0 && known != fingerprint) {
      addViolation(
          Promise.P1, verdict.getDecision(), "has a second outcome at sequence=" + sequence);
    }
    return known == 0;
  }

  /** Compares a replica group's answer to an outcome query with its stream. */
  void checkAnswer(DecisionRecord decision, DecisionOutcome answer, long firstSequence) {
    DecisionKey key = decision.key;
    if (firstSequence > 1) {
      if (DecisionRecord.computeClaimFingerprint(answer) != decision.claimFingerprint) {
        addViolation(
            Promise.P2,
            key,
            "has retained_until="
                + decision.retainedUntil
                + ", but a read does not return its outcome");
      }
    } else if (outcomes.get(Fingerprints.computeFingerprint(key))
        != Fingerprints.computeFingerprint(answer)) {
      addViolation(Promise.P2, key, "has an outcome in the stream that a read does not return");
    }
  }

  /** Checks the decisions of the histories after the whole stream. */
  void checkDecisions(List<DecisionRecord> decisions, long firstSequence) {
    for (DecisionRecord decision : decisions) {
      if (decision.outcomeReturn == null) {
        continue;
      }
      if (!decision.isInStream && firstSequence > 1 && decision.outcomeSequence < firstSequence) {
        report.addCount(CheckReport.Counter.SKIPPED_AS_PRUNED, 1);
      } else if (!decision.isInStream) {
        addViolation(
            Promise.P2, decision.key, "was returned an outcome that its home group does not have");
      } else if (decision.undecidedReadStart != null
          && decision.outcomeReturn.precedes(decision.undecidedReadStart)) {
        addViolation(
            Promise.P2, decision.key, "was read as undecided after its outcome was returned");
      }
    }
  }

  CheckSummary.Outcomes createSummary() {
    return new CheckSummary.Outcomes(
        CheckSummary.encodeBits(required),
        CheckSummary.encodeBits(requested),
        CheckSummary.encodeBits(commits),
        descriptions);
  }

  private void compareWithHistory(
      DecisionKey key, DecisionOutcome outcome, Receipt receipt, long fingerprint, int number) {
    DecisionRecord decision = index.findDecision(key);
    commits.set(number, outcome.getKind() == OutcomeKind.COMMITTED);
    if (decision != null && decision.isRequested(outcome)) {
      requested.set(number);
    } else if (decision != null || index.isOfRun(key)) {
      required.set(number);
      if (descriptions.size() < MAX_DESCRIPTIONS) {
        descriptions.put(number, CommitPosition.formatDecision(key) + " is " + outcome.getKind());
      }
    }
    if (decision == null) {
      return;
    }
    decision.isInStream = true;
    if (decision.outcomeFingerprint != 0
        && decision.outcomeFingerprint != fingerprint
        && !DecisionRecord.isReconstructed(outcome, receipt)) {
      addViolation(Promise.P2, key, "has a certified outcome other than its home group's");
    } else if (decision.claimFingerprint != 0
        && decision.claimFingerprint != DecisionRecord.computeClaimFingerprint(outcome)) {
      addViolation(
          Promise.P1,
          key,
          "was reported with an outcome other than its home group's " + outcome.getKind());
    }
  }

  private void addViolation(Promise promise, DecisionKey key, String problem) {
    report.addViolation(promise, CommitPosition.formatDecision(key) + " " + problem);
  }
}
