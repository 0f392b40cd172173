package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges membership changes with random members, over auxiliary sessions that end after the
 * greetings. So a change also reaches a group that was down, and a client whose peers have moved.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ChangePoller {
  private static final long REPLICA_POLL_INTERVAL_NANOS = 4 * Session.TICK_NANOS;

  private final NodeContext context;
  private final Membership membership;
  private final BooleanSupplier hasFailingConnection;

  ChangePoller(NodeContext context, Membership membership, BooleanSupplier hasFailingConnection) {
    this.hasFailingConnection = hasFailingConnection;
    this.context = context;
    this.membership = membership;
  }

  /** Polls 7 replicas. Completes once 3 have answered, or the others have failed. */
  CompletableFuture<Void> start() {
    scheduleNextPoll();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> polls =
        selectMembers(
                membership.getConfig().getPrincipals(Principal.Role.REPLICA).stream(),
                Quorums.GROUP_SIZE)
            .stream()
            .map(this::pollMember)
            .toList();
    Runnable checkPolls =
        () -> {
          if (polls.stream().allMatch(CompletableFuture::isDone)
              || polls.stream().filter(poll -> poll.getNow(false)).count() >= Quorums.WEAK_QUORUM) {
            completion.complete(null);
          }
        };
    polls.forEach(poll -> poll.thenRun(checkPolls));
    return completion;
  }

  /**
   * The connections of a replica carry the changes of its own group, but maybe of no other. Those
   * that a client still has may all lead to faulty members, which withhold the others' addresses.
   */
  private void scheduleNextPoll() {
    boolean isReplica = context.principal.role() == Principal.Role.REPLICA;
    long intervalNanos = isReplica ? REPLICA_POLL_INTERVAL_NANOS : Session.TICK_NANOS;
    context.loop.schedule(
        ThreadLocalRandom.current().nextLong(intervalNanos / 2, 3 * intervalNanos / 2),
        () -> {
          scheduleNextPoll();
          if (isReplica
              || !context.hasEstablishedSession()
              || hasFailingConnection.getAsBoolean()) {
            ClusterConfig config = membership.getConfig();
            Stream<Principal> replicas =
                config.getPrincipals(Principal.Role.REPLICA).stream()
                    .filter(replica -> !context.isGroupPeer(replica));
            selectMembers(Stream.concat(replicas, config.listLedgerShards().stream()), 1)
                .forEach(this::pollMember);
          }
        });
  }

  private List<Principal> selectMembers(Stream<Principal> candidates, int count) {
    List<Principal> members =
        candidates
            .filter(member -> !member.equals(context.principal))
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(members, ThreadLocalRandom.current());
    return members.stream().limit(count).toList();
  }

  /** Completes with whether {@code member} has sent all its changes. */
  private CompletableFuture<Boolean> pollMember(Principal member) {
    var poll = new Poll();
    context.resolveAddress(member, poll::dialAddress);
    return poll.result;
  }

  private final class Poll implements Session.Owner {
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private void dialAddress(@Nullable InetSocketAddress address) {
      if (address == null || context.connect(address, this) == null) {
        result.complete(false);
      }
    }

    @Override
    public void onHandshake(Session session, String peerName) {
      session.markAuxiliary();
      session.sendGreeting();
    }

    @Override
    public void onGreeting(Session session) {
      session.close();
      result.complete(true);
    }

    @Override
    public void onFrame(Session session, Frame frame) {}

    @Override
    public void onClosed(Session session) {
      result.complete(false);
    }
  }
}
