package dev.fenceline.client.ledger;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.LedgerClockQuery;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerRequest;
import dev.fenceline.protocol.wire.LedgerRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Chooses among the shards of a group, by asking each for its role. It is thread-safe. */
final class ShardSelector {
  /** A shard that is silent for this long is taken for lost. */
  static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);

  private static final Comparator<LedgerRole> BY_POSITION =
      Comparator.comparingLong(LedgerRole::getEpoch).thenComparingLong(LedgerRole::getSequence);

  /** Sends one request to one shard. */
  interface Sender {
    CompletableFuture<LedgerReply> sendRequest(
        Principal shard, int group, LedgerRequest.Builder request, Duration timeout);
  }

  private final Sender sender;
  private volatile Map<Integer, List<Principal>> shardsByGroup = Map.of();

  ShardSelector(Sender sender) {
    this.sender = sender;
  }

  void indexShards(ClusterConfig config) {
    Map<Integer, List<Principal>> shards = new HashMap<>();
    for (Principal shard : config.listLedgerShards()) {
      for (int group : config.getMember(shard).consumedGroups()) {
        List<Principal> peers = shards.computeIfAbsent(group, unused -> new ArrayList<>());
        if (peers.isEmpty() || config.getProtocolVersion().hasConsumerFailover()) {
          peers.add(shard);
        }
      }
    }
    shardsByGroup = shards;
  }

  List<Principal> listShards(int group) {
    return shardsByGroup.getOrDefault(group, List.of());
  }

  /**
   * Completes with the active shard as soon as it answers, and otherwise with the most advanced
   * healthy one. It is empty if none answers.
   */
  CompletableFuture<Optional<Principal>> selectShard(int group) {
    CompletableFuture<Optional<Principal>> selected = new CompletableFuture<>();
    Consumer<LedgerRole> selectIfActive =
        role -> {
          if (role.getIsActive() && role.getIsHealthy()) {
            selected.complete(Optional.of(Principal.ofConsumer(role.getConsumer())));
          }
        };
    Comparator<LedgerRole> order =
        Comparator.comparing(LedgerRole::getIsHealthy).thenComparing(BY_POSITION);
    var unused =
        readRoles(group, PROBE_TIMEOUT, selectIfActive)
            .thenAccept(roles -> selected.complete(findHighest(roles, order)));
    return selected;
  }

  /** Completes with the roles of the shards that answer within {@code timeout}. */
  CompletableFuture<Map<Principal, LedgerRole>> readRoles(
      int group, Duration timeout, Consumer<LedgerRole> onRole) {
    Map<Principal, LedgerRole> roles = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> probes = new ArrayList<>();
    for (Principal shard : listShards(group)) {
      probes.add(
          sender
              .sendRequest(shard, group, createRoleRequest(true), timeout)
              .thenAccept(
                  reply -> {
                    LedgerRole role =
                        reply.getRole().toBuilder().setConsumer(shard.index()).build();
                    roles.put(shard, role);
                    onRole.accept(role);
                  }));
    }
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .handle((result, failure) -> roles);
  }

  /** Before protocol version 4, {@code includesRole} must be false. */
  static LedgerRequest.Builder createRoleRequest(boolean includesRole) {
    return LedgerRequest.newBuilder()
        .setClock(LedgerClockQuery.newBuilder().setIncludesRole(includesRole));
  }

  private static Optional<Principal> findHighest(
      Map<Principal, LedgerRole> roles, Comparator<LedgerRole> order) {
    return roles.values().stream()
        .max(order.thenComparingInt(role -> -role.getConsumer()))
        .map(role -> Principal.ofConsumer(role.getConsumer()));
  }
}
