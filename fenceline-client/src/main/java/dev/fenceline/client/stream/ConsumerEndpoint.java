package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryHandler;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Frame;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EffectConsumer} without threads or I/O of its own. It is deterministic if its scheduler
 * and its handlers' executors are.
 */
public final class ConsumerEndpoint implements EffectConsumer {
  private final Environment environment;
  private final IntFunction<Executor> getHandlerExecutor;
  private final Runnable onClose;
  private final StreamConsumer streams;

  // Guarded by this.
  private final Map<Integer, GroupSubscription> subscriptions = new TreeMap<>();
  private boolean isClosed;

  /**
   * Creates a consumer that sends the evidence of a fork to the group's replicas.
   *
   * @param getHandlerExecutor returns the executor of a group's handler
   * @param onFork saves the evidence
   * @param onClose releases the scheduler and the executors, after their pending tasks
   */
  public ConsumerEndpoint(
      Environment environment,
      IntFunction<Executor> getHandlerExecutor,
      Consumer<Fork> onFork,
      Runnable onClose) {
    this.environment = environment;
    this.getHandlerExecutor = getHandlerExecutor;
    this.onClose = onClose;
    this.streams = new StreamConsumer(environment, onFork.andThen(this::sendEvidence));
  }

  /** Returns the receiver of this consumer's network events and of saved evidence. */
  public StreamConsumer getStreams() {
    return streams;
  }

  /** Ends every subscription, because the scheduler's thread has thrown {@code cause}. */
  public void failSubscriptions(Throwable cause) {
    listSubscriptions()
        .forEach(
            subscription -> subscription.failWithCause(DeliveryException.Code.INTERNAL, cause));
  }

  @Override
  public List<Integer> listGroups() {
    ClusterConfig config = environment.config();
    Principal principal = environment.keyring().getPrincipal();
    return IntStream.range(0, config.groupCount())
        .filter(
            group ->
                principal.equals(Principal.OPERATOR)
                    || config.isGrantedGroup(principal, group)
                    || config.getMember(principal).consumedGroups().contains(group))
        .boxed()
        .toList();
  }

  @Override
  public Subscription subscribe(Position position, DeliveryHandler handler) {
    return subscribeForReplay(position, 0, handler);
  }

  @Override
  public Subscription subscribeForReplay(
      Position position, long replayEndSequence, DeliveryHandler handler) {
    return startSubscription(position, handler, new StreamMode(true, replayEndSequence));
  }

  @Override
  public synchronized void acknowledge(Position position) {
    Principal principal = environment.keyring().getPrincipal();
    if (principal.role() != Principal.Role.CONSUMER) {
      throw new IllegalStateException(principal + " is not a consumer, so it cannot acknowledge");
    }
    GroupSubscription subscription = findSubscription(position.getGroup());
    if (subscription != null) {
      subscription.acknowledgePosition(position);
    }
  }

  @Override
  public synchronized CompletableFuture<Position> readHead(int group, Duration timeout) {
    checkUsable(group);
    CompletableFuture<Position> head = new CompletableFuture<>();
    environment.scheduler().execute(() -> streams.readHead(group, timeout, head));
    return head.copy();
  }

  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    listSubscriptions().forEach(GroupSubscription::cancel);
    environment.scheduler().execute(streams::cancelHeadQueries);
    onClose.run();
  }

  private synchronized Subscription startSubscription(
      Position position, DeliveryHandler handler, StreamMode mode) {
    int group = position.getGroup();
    checkUsable(group);
    if (findSubscription(group) != null) {
      throw new IllegalStateException("group=" + group + " already has a subscription");
    }
    var subscription =
        new GroupSubscription(
            environment, streams, mode, getHandlerExecutor.apply(group), position, handler);
    subscriptions.put(group, subscription);
    environment.scheduler().execute(() -> subscription.openStream(position));
    return subscription;
  }

  private @Nullable GroupSubscription findSubscription(int group) {
    GroupSubscription subscription = subscriptions.get(group);
    return subscription == null || subscription.isTerminated() ? null : subscription;
  }

  private synchronized List<GroupSubscription> listSubscriptions() {
    return List.copyOf(subscriptions.values());
  }

  private void checkUsable(int group) {
    streams.checkGroup(group);
    if (isClosed) {
      throw new IllegalStateException("the consumer is closed");
    }
  }

  private void sendEvidence(Fork fork) {
    Frame frame = Frame.newBuilder().setEvidence(fork.evidence()).build();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      environment.network().getConnection(Principal.ofReplica(fork.group(), index)).send(frame);
    }
  }
}
