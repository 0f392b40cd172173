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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads each resource at a different time, and then replays the blocks that committed meanwhile,
 * which gives the exact state at the last of them.
 */
public final class StateCopier {
  private static final int CONCURRENT_READ_COUNT = 16;

  /** The heap of a copied resource and of a lease, without the name and the holder. */
  private static final int RESOURCE_BYTES = 256;

  private static final int LEASE_BYTES = 128;

  /** The heap of a page and of its applied records, for each serialized byte. */
  private static final int PAGE_EXPANSION = 4;

  private static final Comparator<TimeWindow> WINDOW_ORDER =
      Comparator.comparingLong(TimeWindow::start).thenComparingLong(TimeWindow::end);

  private static final class CopiedResource {
    final NavigableMap<Long, ResourceState.Lease> leasesByStart = new TreeMap<>();

    final Set<TimeWindow> blockedWindows = new TreeSet<>(WINDOW_ORDER);

    /** The version at which {@code balance} was read. */
    long readVersion;

    long version;
    long balance;

    /**
     * Effects on leases and windows are idempotent, so they apply whichever version each page was
     * read at.
     */
    void replayEffect(DeliveredEffect delivered) {
      version = Math.max(version, delivered.version());
      if (delivered.effect() instanceof Effect.AcquireLease lease) {
        leasesByStart.put(
            lease.start(), new ResourceState.Lease(lease.start(), lease.end(), lease.holder()));
      } else if (delivered.effect() instanceof Effect.ReleaseLease release) {
        leasesByStart.remove(release.start());
      } else if (delivered.effect() instanceof Effect.BlockResource block) {
        blockedWindows.add(new TimeWindow(block.start(), block.end()));
      } else if (delivered.effect() instanceof Effect.UnblockResource unblock) {
        blockedWindows.remove(new TimeWindow(unblock.start(), unblock.end()));
      } else if (delivered.effect() instanceof Effect.PostLedgerLine line
          && delivered.version() > readVersion) {
        balance += line.amount();
      }
    }
  }

  private final EffectConsumer consumer;
  private final FencelineClient client;
  private final int group;
  private final Duration timeout;
  private final boolean isForShard;
  private final Map<String, CopiedResource> resources = new TreeMap<>();
  private final List<ZoneMoveStatus> importedPages = new ArrayList<>();
  private final AtomicLong heapBytes = new AtomicLong();

  /**
   * @param isForShard whether the reader accepts a provisional bound, which it raises by each
   *     receipt, and the pages of an open move
   */
  public StateCopier(
      EffectConsumer consumer,
      FencelineClient client,
      int group,
      Duration timeout,
      boolean isForShard) {
    this.consumer = consumer;
    this.client = client;
    this.group = group;
    this.timeout = timeout;
    this.isForShard = isForShard;
  }

  /**
   * A copy, and what a reader of a provisional bound needs beside it.
   *
   * @param reservations those that can commit above the bound; empty before rules version 4
   * @param importedPages the results so far with a page of an open move into the group
   */
  public record Copy(
      StateCopy state,
      Optional<RestoredReservations> reservations,
      List<ZoneMoveStatus> importedPages) {
    public Copy(StateCopy state, Optional<RestoredReservations> reservations) {
      this(state, reservations, List.of());
    }
  }

  public Copy copyState() {
    if (consumer.readCertifiedHead(group, timeout).join().getSequence() == 0) {
      // Until its first block, a group has rules version 1, which refuses the queries below.
      return new Copy(
          new StateCopy(Position.createStart(group), List.of(), 0, 0, 0, 0), Optional.empty());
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
      for (int index = 0; index < names.size(); index += CONCURRENT_READ_COUNT) {
        names.stream()
            .skip(index)
            .limit(CONCURRENT_READ_COUNT)
            .map(name -> readResource(name, getResource(name), Long.MIN_VALUE))
            .toList()
            .forEach(CompletableFuture::join);
      }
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
    List<ResourceState> states = new ArrayList<>();
    resources.forEach(
        (name, resource) ->
            states.add(
                new ResourceState(
                    name,
                    resource.version,
                    resource.balance,
                    List.copyOf(resource.leasesByStart.values()),
                    false,
                    List.copyOf(resource.blockedWindows),
                    Optional.empty())));
    return new Copy(
        new StateCopy(
            end,
            List.copyOf(states),
            time.getTimestamp(),
            restartEpoch,
            getMaxRestoredTimestamp(group, time),
            activatedMoveId),
        time.hasRestoredReservations()
            ? Optional.of(time.getRestoredReservations())
            : Optional.empty(),
        List.copyOf(importedPages));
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
        reserveHeap((long) status.getSerializedSize() * PAGE_EXPANSION);
        importedPages.add(status);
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

  private CompletableFuture<Void> readResource(String name, CopiedResource resource, long from) {
    return runQuery(createPageQuery(name, from))
        .thenCompose(
            answer -> {
              ResourceAnswer page = answer.getResource();
              reserveHeap(
                  RESOURCE_BYTES
                      + name.length()
                      + page.getSerializedSize()
                      + (long) (page.getLeasesCount() + page.getBlockedWindowsCount())
                          * LEASE_BYTES);
              resource.readVersion = page.getVersion();
              resource.version = page.getVersion();
              resource.balance = page.getBalance();
              for (BlockedWindow window : page.getBlockedWindowsList()) {
                resource.blockedWindows.add(new TimeWindow(window.getStart(), window.getEnd()));
              }
              for (LeaseRecord lease : page.getLeasesList()) {
                resource.leasesByStart.put(
                    lease.getStart(),
                    new ResourceState.Lease(lease.getStart(), lease.getEnd(), lease.getHolder()));
              }
              return page.getHasMoreLeases()
                  ? readResource(name, resource, page.getLeases(page.getLeasesCount() - 1).getEnd())
                  : CompletableFuture.completedFuture(null);
            });
  }

  /** Fails before the heap is full, which would end the event loops and leave the reads pending. */
  private void reserveHeap(long byteCount) {
    long maxBytes = Runtime.getRuntime().maxMemory() / 2;
    if (heapBytes.addAndGet(byteCount) > maxBytes) {
      throw new OutOfMemoryError(
          "the state of group=%d needs more than %d bytes, which is half of the heap limit"
              .formatted(group, maxBytes));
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
    for (DeliveredBranch branch : delivery.listBranches()) {
      branch
          .effects()
          .forEach(effect -> getResource(effect.effect().resource()).replayEffect(effect));
    }
  }

  private CopiedResource getResource(String name) {
    return resources.computeIfAbsent(name, unused -> new CopiedResource());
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
