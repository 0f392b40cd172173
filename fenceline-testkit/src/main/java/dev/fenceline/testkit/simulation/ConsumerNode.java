package dev.fenceline.testkit.simulation;

import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A consumer of every group. It stores its positions atomically with what it processes. */
public final class ConsumerNode extends Node {
  private static final long RETRY_INTERVAL_NANOS = 200_000_000;

  private final Map<Integer, Position> positions = new TreeMap<>();
  private final Map<Integer, Subscription> subscriptions = new TreeMap<>();
  private @Nullable EffectConsumer effects;
  private @Nullable Consumer<Delivery> restoreAwareHandler;

  ConsumerNode(SimulatedCluster cluster, Principal principal) {
    super(cluster, principal);
  }

  /** Replaces the monitor's check of each delivery, and retries while a group is suspended. */
  void followRestores(Consumer<Delivery> handler) {
    restoreAwareHandler = handler;
  }

  Position getPosition(int group) {
    return positions.computeIfAbsent(group, Position::createStart);
  }

  public long getSequence(int group) {
    return getPosition(group).getSequence();
  }

  /** Returns the consumer of the last start. */
  EffectConsumer getEffects() {
    return Objects.requireNonNull(effects);
  }

  Subscription getSubscription(int group) {
    return Objects.requireNonNull(subscriptions.get(group));
  }

  @Override
  Endpoint createEndpoint(Environment environment) {
    ConsumerEndpoint consumer =
        new ConsumerEndpoint(
            environment,
            _ -> environment.scheduler()::execute,
            fork -> cluster.recordAlarm(getPrincipal(), fork.evidence()),
            () -> {});
    effects = consumer;
    consumer.visitGroups(group -> subscribeToGroup(consumer, environment.scheduler(), group));
    return consumer.getStreams();
  }

  private void subscribeToGroup(EffectConsumer consumer, Scheduler scheduler, int group) {
    Subscription subscription =
        consumer.subscribe(getPosition(group), delivery -> handleDelivery(consumer, delivery));
    subscriptions.put(group, subscription);
    var _ =
        subscription
            .getTermination()
            .exceptionally(
                failure -> {
                  if (restoreAwareHandler != null
                      && failure.getCause() instanceof DeliveryException cause
                      && cause.getCode() == DeliveryException.Code.RESTORE_PENDING) {
                    scheduler.schedule(
                        RETRY_INTERVAL_NANOS, () -> subscribeToGroup(consumer, scheduler, group));
                  } else {
                    scheduler.execute(() -> reportFailure(failure));
                  }
                  return null;
                });
  }

  private void handleDelivery(EffectConsumer consumer, Delivery delivery) {
    int group = delivery.position().getGroup();
    if (restoreAwareHandler != null) {
      restoreAwareHandler.accept(delivery);
    } else {
      long sequence = getSequence(group);
      for (DeliveredBlock block : delivery.blocks()) {
        cluster
            .getMonitor()
            .observeDelivery(getPrincipal(), sequence++, ((VerifiedBlock) block).block());
      }
    }
    positions.put(group, delivery.position());
    consumer.acknowledge(delivery.position());
  }

  /** A fork is already recorded as an alarm. Nothing else may end a registered subscription. */
  private void reportFailure(Throwable failure) {
    cluster
        .getMonitor()
        .getViolations()
        .check(
            failure.getCause() instanceof DeliveryException cause
                && cause.getCode() == DeliveryException.Code.GROUP_DISTRUSTED,
            Violations.Invariant.VISIBILITY,
            "a subscription of the registered consumer failed: %s",
            failure);
  }
}
