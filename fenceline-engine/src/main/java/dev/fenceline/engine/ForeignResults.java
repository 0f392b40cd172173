package dev.fenceline.engine;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.TimestampProof;

/** Applies what other groups have certified. */
final class ForeignResults {
  private final GroupState state;
  private final ParticipantRequests participant;

  ForeignResults(GroupState state, ParticipantRequests participant) {
    this.state = state;
    this.participant = participant;
  }

  /** Applies every valid result, and then throws the last refusal of any other. */
  void applyResults(CertifiedResults results) throws RefusalException {
    Receipt receipt = parseFirstReceipt(results.getProof());
    RefusalException refusal = null;
    for (IncludedResult included : results.getVerdictsList()) {
      try {
        participant.settleVerdict(
            receipt, state.authorizer.verifyResult(receipt, included).getVerdict());
      } catch (RefusalException exception) {
        refusal = exception;
      }
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  /**
   * Orders a batch after its sender's last commit, whose verdict may not have arrived. Block time
   * has passed that timestamp unless the two groups' clocks differ by more than a round.
   */
  void applyTimestampProof(Principal sender, TimestampProof proof) {
    if (proof.getTimestamp() <= state.clock.getTimestamp()
        || !state.rules.isAtLeast(RulesVersion.V2)) {
      return;
    }
    state.budget.startRequest();
    state.budget.addCertificate(proof.getVerdict());
    state.budget.finishRequest(sender);
    try {
      Result result =
          state.authorizer.verifyCertificate("timestamp_proof", proof.getVerdict()).result();
      state.clock.observeTimestamp(result.getVerdict().getOutcome().getCommitTimestamp());
    } catch (RefusalException _) {
      // The sender is faulty, or a restore has discarded the commit. Neither is owed an order.
    }
  }

  private static Receipt parseFirstReceipt(CommitProof proof) {
    try {
      return Receipt.parseFrom(proof.getReceipts(0));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("a validated proof has a malformed receipt", exception);
    }
  }
}
