package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.IncludedResult;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends a committed block's results to the leaders of the groups that need them, with one proof for
 * each. It never retransmits: a participant's {@link Resolver} asks for what is missing.
 *
 * <p>Verdicts that the recipient derives from the votes wait for a later block's frame. They share
 * its packet and, by the receipt chain, its signatures. See journal/shared-proofs.md.
 */
final class ResultForwarder {
  /** A new leader sends these again, since its predecessor may have failed before it did. */
  private static final int REPEATED_BLOCK_COUNT = 4;

  static final int MAX_SUBSCRIPTION_MS = 30_000;

  /** The first tick after this age sends a deferred verdict, before a resolver asks for it. */
  private static final long MIN_DEFERRAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  static final long MAX_DEFERRAL_NANOS = MIN_DEFERRAL_NANOS + Replica.TICK_NANOS;

  /** A longer chain adds more bytes to the recipient's block than its signatures are worth. */
  private static final int MAX_CHAINED_RECEIPTS = 16;

  /** The results of one block for one recipient. */
  private record Delivery(CommittedBlock block, List<ResultRoute> routes, long createdAtNanos) {}

  private record Subscription(Connection connection, long endNanos) {}

  private final Scheduler scheduler;
  private final Consensus consensus;
  private final GroupLinks links;
  private final ExecutionChain chain;
  private final Map<Principal, List<Delivery>> deferredDeliveries = new LinkedHashMap<>();
  private final Map<Principal, Subscription> subscriptions = new LinkedHashMap<>();
  private ClusterConfig config;

  ResultForwarder(
      Environment environment, Consensus consensus, GroupLinks links, ExecutionChain chain) {
    this.chain = chain;
    this.scheduler = environment.scheduler();
    this.config = environment.config();
    this.consensus = consensus;
    this.links = links;
  }

  void setConfig(ClusterConfig appliedConfig) {
    config = appliedConfig;
  }

  /**
   * Also sends the peer its group's votes and verdicts, as a follower too. It has missed some: a
   * leader withholds them, or they go to the peer's predecessor.
   */
  void addSubscriber(Connection connection, int durationMs) {
    if (connection.getPeer().role() == Principal.Role.REPLICA) {
      subscriptions.put(
          connection.getPeer(),
          new Subscription(
              connection,
              scheduler.getMonotonicNanos()
                  + TimeUnit.MILLISECONDS.toNanos(Math.min(durationMs, MAX_SUBSCRIPTION_MS))));
    }
  }

  boolean hasSubscribers() {
    return !subscriptions.isEmpty();
  }

  void onTick(long nowNanos) {
    subscriptions.values().removeIf(entry -> nowNanos - entry.endNanos > 0);
    new LinkedHashMap<>(deferredDeliveries)
        .forEach(
            (recipient, deliveries) -> {
              if (nowNanos - deliveries.getFirst().createdAtNanos >= MIN_DEFERRAL_NANOS) {
                sendDeliveries(recipient, deliveries);
              }
            });
  }

  void repeatRecentBlocks() {
    for (int age = REPEATED_BLOCK_COUNT - 1; age >= 0; age--) {
      chain.listRecentBlocks(chain.getCommittedSequence() - age).stream()
          .findFirst()
          .ifPresent(this::forwardResults);
    }
  }

  void forwardResults(CommittedBlock block) {
    if (block.routes().isEmpty()
        || !consensus.isActive()
        || (!consensus.isLeader() && subscriptions.isEmpty())) {
      return;
    }
    Map<Principal, List<ResultRoute>> routesByRecipient = new LinkedHashMap<>();
    for (ResultRoute route : block.routes()) {
      for (Principal recipient : listRecipients(route)) {
        routesByRecipient.computeIfAbsent(recipient, _ -> new ArrayList<>()).add(route);
      }
    }
    long nowNanos = scheduler.getMonotonicNanos();
    routesByRecipient.forEach(
        (recipient, routes) -> {
          List<Delivery> deliveries =
              deferredDeliveries.computeIfAbsent(recipient, _ -> new ArrayList<>());
          deliveries.add(new Delivery(block, routes, nowNanos));
          if (!canDefer(recipient, routes)) {
            sendDeliveries(recipient, deliveries);
          }
        });
  }

  /** A subscriber has missed results, so it may lack a vote. */
  private boolean canDefer(Principal recipient, List<ResultRoute> routes) {
    return !subscriptions.containsKey(recipient)
        && routes.stream().allMatch(route -> route.derivingGroups().contains(recipient.group()));
  }

  private void sendDeliveries(Principal recipient, List<Delivery> deliveries) {
    deferredDeliveries.remove(recipient);
    CommittedBlock lastBlock = deliveries.getLast().block;
    for (Delivery delivery : deliveries) {
      CommitProof proof = createSharedProof(delivery.block, lastBlock);
      if (proof != null) {
        sendResults(recipient, delivery.block, proof, delivery.routes);
      }
    }
  }

  /**
   * Returns a proof of {@code block} with the signatures of {@code lastBlock}, or with its own if
   * the receipts between them are too many or no longer in memory.
   */
  private @Nullable CommitProof createSharedProof(CommittedBlock block, CommittedBlock lastBlock) {
    long distance = lastBlock.sequence() - block.sequence();
    List<CommittedBlock> recentBlocks = chain.listRecentBlocks(block.sequence());
    if (distance <= 0
        || distance > recentBlocks.size()
        || distance + lastBlock.receipts().size() > MAX_CHAINED_RECEIPTS) {
      return block.createProof();
    }
    CommitProof.Builder proof = CommitProof.newBuilder().addAllSignatures(lastBlock.signatures());
    recentBlocks
        .subList(0, (int) distance)
        .forEach(ancestor -> proof.addReceipts(ancestor.results().getReceipt()));
    return proof.addAllReceipts(lastBlock.receipts()).build();
  }

  private Set<Principal> listRecipients(ResultRoute route) {
    Set<Principal> recipients = new LinkedHashSet<>();
    for (int encodedLeader : route.leaders()) {
      Principal leader = Principal.decode(encodedLeader);
      // A coordinator must not make this replica connect to groups outside its grants.
      if (consensus.isLeader()
          && (links.isConnected(leader)
              || config.hasGrantInGroup(
                  Principal.ofCoordinator(route.coordinator()), leader.group()))) {
        recipients.add(leader);
      }
      for (Principal subscriber : subscriptions.keySet()) {
        if (subscriber.group() == leader.group()) {
          recipients.add(subscriber);
        }
      }
    }
    return recipients;
  }

  private void sendResults(
      Principal recipient, CommittedBlock block, CommitProof proof, List<ResultRoute> routes) {
    Subscription subscription = subscriptions.get(recipient);
    for (Iterator<ResultRoute> remaining = routes.iterator(); remaining.hasNext(); ) {
      CertifiedResults.Builder results = CertifiedResults.newBuilder().setProof(proof);
      int byteCount = 0;
      for (int count = 0;
          remaining.hasNext() && ResultReceiver.hasRoom(count, byteCount);
          count++) {
        ResultRoute route = remaining.next();
        IncludedResult included = block.createIncludedResult(route.resultIndex());
        byteCount += included.getSerializedSize();
        if (route.isVote()) {
          results.addVotes(included);
        } else {
          results.addVerdicts(included);
        }
        results.setIsUrgent(results.getIsUrgent() || route.isUrgent());
      }
      Frame frame = Frame.newBuilder().setCertifiedResults(results).build();
      if (subscription == null || !subscription.connection.send(frame)) {
        links.sendResults(recipient, frame);
      }
    }
  }
}
