package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ReserveRequest;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An encoded attempt, with its branches and the groups that it asks.
 *
 * @param isHomeOptional whether the participants' votes alone may end an attempt with the home last
 */
record AttemptPlan(
    Attempt attempt,
    ByteString bytes,
    ByteString id,
    List<EncodedBranch> candidates,
    GroupSession home,
    List<GroupSession> participants,
    @Nullable Certificate ageProof,
    boolean isHomeOptional,
    long lifetimeNanos) {

  Request.Builder createReserve() {
    ReserveRequest.Builder request = ReserveRequest.newBuilder().setAttempt(bytes);
    if (ageProof != null) {
      request.setAgeProof(ageProof);
    }
    return Request.newBuilder().setReserve(request);
  }

  Request.Builder createCommit(List<Certificate> votes) {
    CommitRequest.Builder request = CommitRequest.newBuilder().setAttempt(bytes).addAllVotes(votes);
    if (ageProof != null) {
      request.setAgeProof(ageProof);
    }
    return Request.newBuilder().setCommit(request);
  }

  Request.Builder createResolve(List<Certificate> votes) {
    return Request.newBuilder()
        .setResolve(ResolveRequest.newBuilder().setAttempt(bytes).addAllVotes(votes));
  }

  List<EncodedBranch.Part> listParts(int group) {
    List<EncodedBranch.Part> parts = new ArrayList<>(candidates.size());
    for (EncodedBranch candidate : candidates) {
      EncodedBranch.Part part = candidate.findPart(group);
      if (part != null) {
        parts.add(part);
      }
    }
    return parts;
  }

  boolean isVote(Result result) {
    return result.getVote().getAttemptId().equals(id);
  }

  boolean isVerdict(Result result) {
    Verdict verdict = result.getVerdict();
    return verdict.getAttemptId().equals(id)
        && verdict.getDecision().equals(attempt.getDecision())
        && (verdict.hasOutcome() || verdict.hasRelease());
  }

  boolean isVoteOrVerdict(Result result) {
    return isVote(result) || isVerdict(result);
  }
}
