package dev.fenceline.server.replica;

import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.block.OutboundResult;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.wire.GroupFence;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The other groups that need one result.
 *
 * @param isVote whether the result is a vote; otherwise it is a verdict
 * @param leaders for each such group, the encoded leader of the epoch that the attempt names
 * @param derivingGroups the groups that apply this verdict from the votes, and need it only to
 *     discard their own
 */
record ResultRoute(
    int resultIndex,
    int coordinator,
    boolean isVote,
    boolean isUrgent,
    IntArrayList leaders,
    IntList derivingGroups) {

  /**
   * With more participants they wait for the verdict, since exchanging votes has a quadratic cost.
   */
  private static final int MAX_EXCHANGING_PARTICIPANTS = 4;

  /** Lists the routes of a block of {@code group}. */
  static List<ResultRoute> listRoutes(int group, BlockOutput block) {
    List<ResultRoute> routes = new ArrayList<>();
    for (OutboundResult result : block.outboundResults()) {
      ParsedAttempt attempt = result.attempt();
      boolean isVote = result.isVote();
      IntArrayList leaders = new IntArrayList();
      for (GroupFence fence : listRecipients(group, attempt)) {
        leaders.add(
            Principal.ofReplica(fence.getGroup(), Quorums.getLeaderIndex(fence.getEpoch()))
                .encode());
      }
      routes.add(
          new ResultRoute(
              result.resultIndex(),
              attempt.getCoordinator(),
              isVote,
              isVote || result.isContended(),
              leaders,
              listDerivingGroups(result)));
    }
    return routes;
  }

  static BitSet collectGroups(List<ResultRoute> routes) {
    BitSet groups = new BitSet();
    for (ResultRoute route : routes) {
      route.leaders().forEach((int leader) -> groups.set(Principal.decode(leader).group()));
    }
    return groups;
  }

  /**
   * A group outside the winner may have blocked its own candidates. It then counts no vote, and
   * keeps its claim until the verdict arrives.
   */
  private static IntList listDerivingGroups(OutboundResult result) {
    if (result.votedWinner().getPartsCount() == 0
        || result.isContended()
        || result.attempt().listVotingFences().size() > MAX_EXCHANGING_PARTICIPANTS) {
      return IntList.of();
    }
    IntList groups = new IntArrayList(result.votedWinner().getPartsCount());
    result.votedWinner().getPartsList().forEach(part -> groups.add(part.getGroup()));
    return groups;
  }

  private static List<GroupFence> listRecipients(int group, ParsedAttempt attempt) {
    List<GroupFence> fences = attempt.listVotingFences();
    if (group != attempt.homeGroup() && fences.size() > MAX_EXCHANGING_PARTICIPANTS) {
      return List.of(attempt.getHomeFence());
    }
    fences.replaceAll(fence -> fence.getGroup() == group ? attempt.getHomeFence() : fence);
    return fences;
  }
}
