package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges membership changes with random replicas, over auxiliary sessions that end after the
 * greetings. So a change also reaches a group that was down, and a client without a connection.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ChangePoller {
  private static final long REPLICA_POLL_INTERVAL_NANOS = 4 * Session.TICK_NANOS;

  private final NodeContext context;
  private final Membership membership;

  ChangePoller(NodeContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Polls 7 replicas. Completes once 3 have answered, or the others have failed. */
  CompletableFuture<Void> start() {
    scheduleNextPoll();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> polls =
        selectReplicas(replica -> !replica.equals(context.principal), Quorums.GROUP_SIZE).stream()
            .map(this::pollReplica)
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

  /** The connections of a replica carry the changes of its own group, but maybe of no other. */
  private void scheduleNextPoll() {
    boolean isReplica = context.principal.role() == Principal.Role.REPLICA;
    long intervalNanos = isReplica ? REPLICA_POLL_INTERVAL_NANOS : Session.TICK_NANOS;
    context.loop.schedule(
        ThreadLocalRandom.current().nextLong(intervalNanos / 2, 3 * intervalNanos / 2),
        () -> {
          scheduleNextPoll();
          if (isReplica || !context.hasEstablishedSession()) {
            selectReplicas(replica -> !isReplica || replica.group() != context.principal.group(), 1)
                .forEach(this::pollReplica);
          }
        });
  }

  private List<Principal> selectReplicas(Predicate<Principal> isEligible, int count) {
    List<Principal> replicas =
        new ArrayList<>(membership.getConfig().getPrincipals(Principal.Role.REPLICA));
    Collections.shuffle(replicas, ThreadLocalRandom.current());
    return replicas.stream().filter(isEligible).limit(count).toList();
  }

  /** Completes with whether {@code replica} has sent all its changes. */
  private CompletableFuture<Boolean> pollReplica(Principal replica) {
    var poll = new Poll();
    context.resolveAddress(replica, poll::dialAddress);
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
