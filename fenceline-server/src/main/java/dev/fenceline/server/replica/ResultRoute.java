package dev.fenceline.server.replica;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Request;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The other groups that need the reply to one request.
 *
 * @param isVote whether the request is a Reserve; otherwise it asks for a verdict
 * @param leaders for each such group, the encoded leader of the epoch that the attempt names
 */
record ResultRoute(
    int resultIndex, int coordinator, boolean isVote, boolean isUrgent, IntArrayList leaders) {
  /** Lists the routes of a block of {@code group}. */
  static List<ResultRoute> listRoutes(int group, List<ParsedBatch> batches) {
    List<ResultRoute> routes = new ArrayList<>();
    int resultIndex = 0;
    for (ParsedBatch batch : batches) {
      for (ParsedBatch.ParsedRequest request : batch.requests()) {
        ParsedAttempt attempt = request.attempt();
        boolean isVote = request.getKind() == Request.KindCase.RESERVE;
        if (attempt != null
            && attempt.attempt().getFencesCount() > 1
            && batch.sender().role() == Principal.Role.COORDINATOR
            && (!isVote || attempt.attempt().getAreVotesForwarded())) {
          IntArrayList leaders = new IntArrayList();
          for (GroupFence fence :
              isVote ? List.of(attempt.getHomeFence()) : attempt.listVotingFences()) {
            if (fence.getGroup() != group) {
              leaders.add(
                  Principal.ofReplica(fence.getGroup(), Quorums.getLeaderIndex(fence.getEpoch()))
                      .encode());
            }
          }
          routes.add(
              new ResultRoute(
                  resultIndex,
                  batch.sender().index(),
                  isVote,
                  request.getAgeProof().hasProof(),
                  leaders));
        }
        resultIndex++;
      }
    }
    return routes;
  }
}
