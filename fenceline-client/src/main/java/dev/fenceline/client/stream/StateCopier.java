package dev.fenceline.client.stream;

import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.StateCopy;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.BlockedWindow;
import dev.fenceline.protocol.wire.GroupTimeAnswer;
import dev.fenceline.protocol.wire.GroupTimeQuery;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceListQuery;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.RestoredReservations;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads each resource at a different time, and then replays the blocks that committed meanwhile,
 * which gives the exact state at the last of them.
 */
public final class StateCopier {
  private static final int CONCURRENT_READ_COUNT = 16;

  private record PageRead(String resource, CompletableFuture<Answer> answer) {}

  private final EffectConsumer consumer;
  private final FencelineClient client;
  private final int group;
  private final Duration timeout;
  private final boolean isForShard;
  private final CopyStore store;

  /**
   * @param isForShard whether the reader accepts a provisional bound, which it raises by each
   *     receipt, and the pages of an open move
   */
  public StateCopier(
      EffectConsumer consumer,
      FencelineClient client,
      int group,
      Duration timeout,
      boolean isForShard,
      CopyStore store) {
    this.store = store;
    this.consumer = consumer;
    this.client = client;
    this.group = group;
    this.timeout = timeout;
    this.isForShard = isForShard;
  }

  /**
   * What a copy has beside its store. {@link StateCopy} describes the other components.
   *
   * @param reservations those that can commit above a provisional bound; empty before rules version
   *     4
   */
  public record Copy(
      Position position,
      long maxCommitTimestamp,
      long restartEpoch,
      long maxRestoredTimestamp,
      int activatedMoveId,
      Optional<RestoredReservations> reservations) {}

  public Copy copyState() {
    if (consumer.readCertifiedHead(group, timeout).join().getSequence() == 0) {
      // Until its first block, a group has rules version 1, which refuses the queries below.
      return new Copy(Position.createStart(group), 0, 0, 0, 0, Optional.empty());
    }
    long restartEpoch = readTime().getRestartEpoch();
    Position start = consumer.readCertifiedHead(group, timeout).join();
    ZoneMove openImport = findOpenImport();
    int importingMoveId = openImport == null ? 0 : openImport.id();
    if (openImport != null) {
      readEarlierPages(openImport, start);
    }
    for (List<String> names = listResources("", importingMoveId);
        !names.isEmpty();
        names = listResources(names.get(names.size() - 1), importingMoveId)) {
      readResources(names);
    }
    Position end =
        BoundedStream.deliverThrough(
            consumer,
            start,
            consumer.readCertifiedHead(group, timeout).join(),
            timeout,
            delivery -> replayDelivery(delivery, importingMoveId));
    int activatedMoveId = readActivatedMoveId(end);
    GroupTimeAnswer time = readTime();
    if (time.getRestartEpoch() != restartEpoch) {
      throw new CompletionException(
          new DeliveryException(
              DeliveryException.Code.UNAVAILABLE, group, "the group was restored during the copy"));
    }
    return new Copy(
        end,
        time.getTimestamp(),
        restartEpoch,
        getMaxRestoredTimestamp(group, time),
        activatedMoveId,
        time.hasRestoredReservations()
            ? Optional.of(time.getRestoredReservations())
            : Optional.empty());
  }

  /** Returns the move whose pages the copy includes, if the group has yet to activate one. */
  private @Nullable ZoneMove findOpenImport() {
    ZoneMove move = client.getConfig().getShardMap().findOpenMove();
    return isForShard
            && client.getConfig().getProtocolVersion().listsResourcesDuringImport()
            && move != null
            && move.target() == group
            && inspectMove(move).getActivationSequence() == 0
        ? move
        : null;
  }

  /** Collects the pages of {@code move} through the block of {@code end}. */
  private void readEarlierPages(ZoneMove move, Position end) {
    try {
      BoundedStream.deliverThrough(
          consumer,
          MovedZoneStreams.getTargetStart(client.getConfig(), move),
          end,
          timeout,
          delivery ->
              delivery.blocks().stream()
                  .filter(block -> block.getSequence() <= end.getSequence())
                  .forEach(block -> collectPages(block, move.id())));
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof DeliveryException failure
              && failure.getCode() == DeliveryException.Code.POSITION_PRUNED
          ? new CompletionException(createImportFailure())
          : exception;
    }
  }

  private void collectPages(DeliveredBlock block, int moveId) {
    for (ZoneMoveStatus status : listMoveResults(block)) {
      if (status.hasImportedPage() && status.getMoveId() == moveId) {
        store.addImportedPage(status);
      }
    }
  }

  private static List<ZoneMoveStatus> listMoveResults(DeliveredBlock block) {
    return ZoneResults.listStatuses(((VerifiedBlock) block).block().results());
  }

  private DeliveryException createImportFailure() {
    return new DeliveryException(
        DeliveryException.Code.UNAVAILABLE,
        group,
        "a zone is moving into the group, and the copy would lack its pages. If that move waits for this consumer, end it with `fenceline zone move ZONE --cancel`, repeat the copy, and then move the zone again");
  }

  /**
   * Returns the last move that the group has activated through {@code end}, or 0. The replicas have
   * sent their membership changes before their answers, so the client knows that move.
   */
  private int readActivatedMoveId(Position end) {
    List<ZoneMove> moves = client.getConfig().getShardMap().moves();
    for (int index = moves.size() - 1; index >= 0; index--) {
      ZoneMove move = moves.get(index);
      if (move.target() == group && move.state() != ZoneMove.State.CANCELLED) {
        long sequence = inspectMove(move).getActivationSequence();
        if (sequence > 0 && sequence <= end.getSequence()) {
          return move.id();
        }
      }
    }
    return 0;
  }

  private ZoneMoveStatus inspectMove(ZoneMove move) {
    var step = ZoneMoveRequest.newBuilder().setMoveId(move.id()).setInspect(true).build();
    return StreamBlock.parseResult(
            client.getOperations().submitZoneMoveStep(group, step).join().getIncluded().getResult())
        .getZoneMove();
  }

  /**
   * Returns the query for a page of leases. The stream supplies the commit of a reservation, so the
   * query need not wait for one whose home group is down.
   */
  public static Query.Builder createPageQuery(String resource, long from) {
    var page =
        ResourceQuery.newBuilder()
            .setResource(resource)
            .setFrom(from)
            .setTo(Long.MAX_VALUE)
            .setLeaseLimit(Limits.MAX_PAGE_SIZE);
    return Query.newBuilder().setResource(page).setIgnoresReservations(true);
  }

  private void readResources(List<String> names) {
    Deque<String> unreadNames = new ArrayDeque<>(names);
    Deque<PageRead> reads = new ArrayDeque<>();
    while (!unreadNames.isEmpty() || !reads.isEmpty()) {
      if (reads.size() < CONCURRENT_READ_COUNT && !unreadNames.isEmpty()) {
        reads.add(startRead(unreadNames.remove(), Long.MIN_VALUE));
        continue;
      }
      PageRead read = reads.remove();
      ResourceAnswer page = read.answer().join().getResource();
      if (page.getHasMoreLeases()) {
        reads.add(startRead(read.resource(), page.getLeases(page.getLeasesCount() - 1).getEnd()));
      }
      storePage(store.openResource(read.resource()), page);
    }
  }

  private PageRead startRead(String resource, long from) {
    return new PageRead(resource, runQuery(createPageQuery(resource, from)));
  }

  private static void storePage(CopyStore.Resource resource, ResourceAnswer page) {
    resource.setState(page.getVersion(), page.getBalance());
    for (BlockedWindow window : page.getBlockedWindowsList()) {
      resource.setBlocked(new TimeWindow(window.getStart(), window.getEnd()), true);
    }
    for (LeaseRecord lease : page.getLeasesList()) {
      resource.putLease(
          new ResourceState.Lease(lease.getStart(), lease.getEnd(), lease.getHolder()));
    }
  }

  private void replayDelivery(Delivery delivery, int importingMoveId) {
    for (DeliveredBlock block : delivery.blocks()) {
      if (listMoveResults(block).stream()
          .anyMatch(
              status ->
                  status.getMoveId() == importingMoveId
                      ? status.getActivationSequence() > 0
                      : status.hasImportedPage())) {
        throw new DeliveryException(
            DeliveryException.Code.UNAVAILABLE,
            group,
            "a zone has moved into the group during the copy");
      }
      collectPages(block, importingMoveId);
    }
    delivery.listBranches().forEach(this::replayBranch);
  }

  /**
   * Effects on leases and windows are idempotent, so they apply whichever version each page was
   * read at. A line applies only if the balance is from an earlier version.
   */
  private void replayBranch(DeliveredBranch branch) {
    Map<String, Long> earlierVersions = new HashMap<>();
    for (DeliveredEffect delivered : branch.effects()) {
      String name = delivered.effect().resource();
      CopyStore.Resource resource = store.openResource(name);
      long earlierVersion = earlierVersions.computeIfAbsent(name, unused -> resource.getVersion());
      long balance = resource.getBalance();
      Effect effect = delivered.effect();
      if (effect instanceof Effect.AcquireLease lease) {
        resource.putLease(new ResourceState.Lease(lease.start(), lease.end(), lease.holder()));
      } else if (effect instanceof Effect.ReleaseLease release) {
        resource.removeLease(release.start());
      } else if (effect instanceof Effect.BlockResource block) {
        resource.setBlocked(new TimeWindow(block.start(), block.end()), true);
      } else if (effect instanceof Effect.UnblockResource unblock) {
        resource.setBlocked(new TimeWindow(unblock.start(), unblock.end()), false);
      } else if (effect instanceof Effect.PostLedgerLine line
          && delivered.version() > earlierVersion) {
        balance += line.amount();
      }
      resource.setState(Math.max(resource.getVersion(), delivered.version()), balance);
    }
  }

  private List<String> listResources(String afterName, int importingMoveId) {
    return runQuery(
            Query.newBuilder()
                .setResourceList(
                    ResourceListQuery.newBuilder()
                        .setAfterResource(afterName)
                        .setImportingMoveId(importingMoveId)))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    ZoneRouter.isMoveFailure(failure) ? createImportFailure() : failure))
        .join()
        .getResourceList()
        .getResourcesList();
  }

  /** Throws while the group has no bound on the commands that it may deliver a second time. */
  static long getMaxRestoredTimestamp(int group, GroupTimeAnswer time) {
    if (time.getRestartEpoch() > 0 && time.getMaxRestoredTimestamp() == 0) {
      throw new CompletionException(
          new DeliveryException(
              DeliveryException.Code.UNAVAILABLE,
              group,
              "a reservation from before the group's restore is unsettled, and may repeat a command with any commit timestamp; retry once its home group runs"));
    }
    return time.getMaxRestoredTimestamp();
  }

  private GroupTimeAnswer readTime() {
    var query = GroupTimeQuery.newBuilder().setAllowsProvisionalBound(isForShard);
    return runQuery(Query.newBuilder().setGroupTime(query)).join().getGroupTime();
  }

  private CompletableFuture<Answer> runQuery(Query.Builder query) {
    return client
        .getOperations()
        .runQuery(group, query.build())
        .thenApply(ClusterOperations.QueryResult::answer);
  }
}
