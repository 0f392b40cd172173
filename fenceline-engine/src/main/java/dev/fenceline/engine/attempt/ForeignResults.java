package dev.fenceline.engine.attempt;

import dev.fenceline.engine.group.GroupState;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.IssuedTimestamps;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.TimestampProof;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;

/** Applies what other groups have certified. */
public final class ForeignResults {
  /** The votes whose reservations are read together, so that their cache misses overlap. */
  private static final int PREFETCHED_VOTE_COUNT = 16;

  private record ForeignVote(int group, Vote vote) {}

  private final GroupState state;
  private final SettlementPrefetcher prefetcher;
  private final Settlements settlements;
  private final ParallelAttempts parallelAttempts;

  public ForeignResults(
      GroupState state, Settlements settlements, ParallelAttempts parallelAttempts) {
    this.state = state;
    this.prefetcher = new SettlementPrefetcher(state);
    this.settlements = settlements;
    this.parallelAttempts = parallelAttempts;
  }

  /**
   * Counts the valid votes that a block's batches forward, and returns the verdicts that they
   * complete.
   */
  public List<ParallelAttempts.Settled> applyVotes(List<ParsedBatch> batches) {
    List<ForeignVote> votes = new ArrayList<>();
    if (state.rules.appliesForeignVotes() && !state.restores.isSuspended()) {
      for (ParsedBatch batch : batches) {
        for (ParsedBatch.ParsedRequest request : batch.requests()) {
          if (request.getKind() == Request.KindCase.CERTIFIED_RESULTS) {
            verifyVotes(request.request().getCertifiedResults(), votes);
          }
        }
      }
    }
    List<ParallelAttempts.Settled> verdicts = new ArrayList<>();
    for (int index = 0; index < votes.size(); index += PREFETCHED_VOTE_COUNT) {
      countVotes(
          votes.subList(index, Math.min(index + PREFETCHED_VOTE_COUNT, votes.size())), verdicts);
    }
    return verdicts;
  }

  private void verifyVotes(CertifiedResults results, List<ForeignVote> votes) {
    if (results.getVotesCount() == 0) {
      return;
    }
    Receipt receipt = Restores.parseFirstReceipt(results.getProof());
    var block = state.authorizer.createResultVerifier(results.getProof(), receipt);
    for (IncludedResult included : results.getVotesList()) {
      try {
        Result result = state.authorizer.verifyResult(block, included);
        if (result.hasVote()) {
          votes.add(new ForeignVote(receipt.getGroup(), result.getVote()));
        }
      } catch (RefusalException _) {
        // An invalid vote has the effect of a lost one.
      }
    }
  }

  private void countVotes(List<ForeignVote> votes, List<ParallelAttempts.Settled> verdicts) {
    RowKey[] decisionIds = new RowKey[votes.size()];
    for (int index = 0; index < decisionIds.length; index++) {
      decisionIds[index] = DecisionIds.createDecisionId(votes.get(index).vote.getDecision());
    }
    prefetcher.prefetchSettlements(decisionIds);
    for (int index = 0; index < decisionIds.length; index++) {
      ForeignVote vote = votes.get(index);
      ParallelAttempts.Settled settled =
          parallelAttempts.addVote(vote.group, decisionIds[index], vote.vote);
      if (settled != null) {
        verdicts.add(settled);
      }
    }
  }

  /** Applies every valid verdict, and then throws the last refusal of any other. */
  public void applyVerdicts(Principal sender, CertifiedResults results) throws RefusalException {
    if (results.getVerdictsCount() == 0) {
      return;
    }
    Receipt receipt = Restores.parseFirstReceipt(results.getProof());
    var block = state.authorizer.createResultVerifier(results.getProof(), receipt);
    RefusalException refusal = null;
    for (IncludedResult included : results.getVerdictsList()) {
      try {
        settlements.settleVerdict(
            sender, receipt, state.authorizer.verifyResult(block, included).getVerdict());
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
  public void applyTimestampProof(Principal sender, TimestampProof proof) {
    state.authorizer.setTimestampProofUnknown(false);
    if (proof.getTimestamp() <= state.clock.getTimestamp()
        || !state.rules.appliesTimestampProofs()) {
      return;
    }
    // The budget releases every attempt of this batch, so none needs the order.
    if (state.rules.releasesAttemptsOnUnknownProof() && !state.budget.hasRoom(sender)) {
      state.authorizer.setTimestampProofUnknown(true);
      return;
    }
    state.budget.startRequest();
    try {
      Result result =
          state
              .budget
              .verifyCertificate(
                  state.authorizer, ReasonCode.FIELD_TIMESTAMP_PROOF, proof.getVerdict())
              .result();
      if (!result.hasRead() || state.rules.answersScans()) {
        state.clock.observeTimestamp(IssuedTimestamps.getIssuedTimestamp(result));
      }
      state.clock.observeTimestamp(result.getVerdict().getRelease().getTimestamp());
    } catch (RefusalException _) {
      state.authorizer.setTimestampProofUnknown(
          state.rules.releasesAttemptsOnUnknownProof()
              && state.authorizer.mayProveCommit(proof.getVerdict()));
    }
    state.budget.finishRequest(sender);
  }
}
