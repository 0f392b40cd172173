package dev.fenceline.cli.membership;

import dev.fenceline.admin.membership.OperatorSession;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.MembershipChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells open streams where to start an added group that a change grants them after its pruning. */
final class GrantPositions {
  /** A group without a quorum gets no position, so that it cannot block a grant. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private GrantPositions() {}

  static MembershipChange.Builder addPositions(
      OperatorSession session, MembershipChange.Builder change) throws IOException {
    ClusterConfig before = session.getConfig();
    ClusterConfig after = session.checkChange(change);
    List<Integer> groups =
        IntStream.range(before.getOriginalGroupCount(), before.groupCount())
            .filter(group -> isNewlyGranted(before, after, group))
            .boxed()
            .toList();
    if (groups.isEmpty() || !before.getProtocolVersion().hasGrantPositions()) {
      return change;
    }
    try (var consumer = EffectConsumer.open(session.getDirectory().getRoot(), Principal.OPERATOR)) {
      groups.stream().map(group -> findHeadIfPruned(consumer, group)).toList().stream()
          .flatMap(head -> head.join().stream())
          .forEach(head -> change.addGrantPositions(head.toString()));
    }
    return change;
  }

  private static boolean isNewlyGranted(ClusterConfig before, ClusterConfig after, int group) {
    return after.terminals().keySet().stream()
        .filter(name -> after.getShardMap().truncateTo(0).listGroups(name).contains(group))
        .anyMatch(
            name ->
                after.getPrincipals(Principal.Role.COORDINATOR).stream()
                    .anyMatch(
                        each -> after.isGranted(each, name) && !before.isGranted(each, name)));
  }

  private static CompletableFuture<Optional<Position>> findHeadIfPruned(
      EffectConsumer consumer, int group) {
    Subscription fromStart = consumer.subscribe(Position.createStart(group), _ -> {});
    return fromStart
        .getStartConfirmation()
        .handle(
            (_, failure) ->
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(
                        cause ->
                            cause instanceof DeliveryException refusal
                                && refusal.getCode() == DeliveryException.Code.POSITION_PRUNED))
        .thenCompose(
            isPruned ->
                isPruned
                    ? consumer.readHead(group, TIMEOUT).thenApply(Optional::of)
                    : CompletableFuture.completedFuture(Optional.<Position>empty()))
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Optional.empty());
  }
}
