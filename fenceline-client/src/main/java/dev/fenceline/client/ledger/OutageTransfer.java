package dev.fenceline.client.ledger;

import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Outage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the shard of a move's target the source's outages in the moving zones, and removes the
 * copies that an ended move has left behind.
 */
final class OutageTransfer {
  private final LedgerClient ledger;
  private final ShardMap shardMap;
  private final ZoneMove move;

  OutageTransfer(LedgerClient ledger, ShardMap shardMap, ZoneMove move) {
    this.ledger = ledger;
    this.shardMap = shardMap;
    this.move = move;
  }

  /** Repeats until the lists are equal, because an operator can change one meanwhile. */
  CompletableFuture<Void> copyOutages() {
    return readOutages(move.source())
        .thenCombine(readOutages(move.target()), OutageTransfer::listChanges)
        .thenCompose(this::applyChanges);
  }

  static CompletableFuture<Void> removeStaleOutages(
      LedgerClient ledger, int group, ClusterConfig known) {
    return ledger
        .readStatus(group)
        .thenCompose(status -> removeFirstStaleOutage(ledger, group, known, status));
  }

  /** Checks each outage against the latest configuration, since the zone may be moving back. */
  private static CompletableFuture<Void> removeFirstStaleOutage(
      LedgerClient ledger, int group, ClusterConfig known, LedgerStatus status) {
    // The shard has sent its membership changes before its reply.
    ClusterConfig learned = ledger.getConfig();
    ShardMap latest =
        (learned.getGeneration() > known.getGeneration() ? learned : known).getShardMap();
    ZoneMove open = latest.findOpenMove();
    for (Outage outage : status.getOutagesList()) {
      String resource = outage.getResource();
      boolean isArriving = open != null && open.target() == group && open.matchesName(resource);
      if (latest.getGroup(resource) != group && !isArriving) {
        return ledger
            .setOutage(group, Outage.newBuilder().setResource(resource).build())
            .thenCompose(next -> removeFirstStaleOutage(ledger, group, known, next));
      }
    }
    return CompletableFuture.allOf();
  }

  private CompletableFuture<Void> applyChanges(List<Outage> changes) {
    CompletableFuture<?> applied = CompletableFuture.allOf();
    for (Outage change : changes) {
      applied = applied.thenCompose(unused -> ledger.setOutage(move.target(), change));
    }
    return changes.isEmpty()
        ? CompletableFuture.allOf()
        : applied.thenCompose(unused -> copyOutages());
  }

  private static List<Outage> listChanges(Map<String, Outage> source, Map<String, Outage> target) {
    return Stream.concat(
            source.values().stream()
                .filter(outage -> !outage.equals(target.get(outage.getResource()))),
            target.keySet().stream()
                .filter(resource -> !source.containsKey(resource))
                .map(resource -> Outage.newBuilder().setResource(resource).build()))
        .toList();
  }

  private CompletableFuture<Map<String, Outage>> readOutages(int group) {
    return ledger
        .readStatus(group)
        .thenApply(
            status ->
                status.getOutagesList().stream()
                    .filter(outage -> shardMap.isMovedBy(outage.getResource(), move))
                    .collect(Collectors.toMap(Outage::getResource, outage -> outage)));
  }
}
