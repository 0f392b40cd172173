package dev.fenceline.engine;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.TimestampProof;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies what other groups have certified. */
final class ForeignResults {
  private final GroupState state;
  private final ParticipantRequests participant;

  /** The votes in the current block, by attempt id and group. */
  private final Map<ByteString, Map<Integer, Vote>> votesByAttempt = new HashMap<>();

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
    for (IncludedResult included : results.getVotesList()) {
      try {
        Vote vote = state.authorizer.verifyResult(receipt, included).getVote();
        votesByAttempt
            .computeIfAbsent(vote.getAttemptId(), _ -> new TreeMap<>())
            .putIfAbsent(receipt.getGroup(), vote);
      } catch (RefusalException exception) {
        refusal = exception;
      }
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  /**
   * Returns by group the votes that the request takes from its block, or null if one is missing.
   */
  @Nullable Map<Integer, Vote> findVotes(ParsedBatch.ParsedRequest request) {
    if (!request.usesForwardedVotes()) {
      return Map.of();
    }
    ParsedAttempt attempt = Objects.requireNonNull(request.attempt());
    Map<Integer, Vote> blockVotes = votesByAttempt.getOrDefault(attempt.id(), Map.of());
    Map<Integer, Vote> votes = new TreeMap<>();
    // A vote of a group that was not asked must not count, or a leader could choose to include it.
    for (GroupFence fence : attempt.listVotingFences()) {
      Vote vote = blockVotes.get(fence.getGroup());
      if (vote == null) {
        return null;
      }
      votes.put(fence.getGroup(), vote);
    }
    return votes;
  }

  void finishBlock() {
    votesByAttempt.clear();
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
      Verdict verdict =
          state
              .authorizer
              .verifyCertificate("timestamp_proof", proof.getVerdict())
              .result()
              .getVerdict();
      state.clock.observeTimestamp(verdict.getOutcome().getCommitTimestamp());
      state.clock.observeTimestamp(verdict.getRelease().getTimestamp());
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
