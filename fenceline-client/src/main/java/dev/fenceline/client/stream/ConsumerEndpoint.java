package dev.fenceline.client.stream;

import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.DeliveryHandler;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.client.delivery.Watch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.FailoverResult;
import dev.fenceline.protocol.wire.FailoverUpdate;
import dev.fenceline.protocol.wire.Frame;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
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
  private final CompletableFuture<DeliveryException> failure = new CompletableFuture<>();

  // Guarded by this.
  private final Map<Integer, GroupSubscription> subscriptions = new TreeMap<>();
  private final Set<Watch> watches = new LinkedHashSet<>();
  private @Nullable Supplier<CompletableFuture<EffectConsumer>> auxiliaryOpener;
  private boolean isClosed;
  private @Nullable RuntimeException retirement;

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
    this(environment, getHandlerExecutor, onFork, onClose, new AtomicLong());
  }

  /** The consumers that share {@code unprovenByteCount} have one limit on unproven blocks. */
  public ConsumerEndpoint(
      Environment environment,
      IntFunction<Executor> getHandlerExecutor,
      Consumer<Fork> onFork,
      Runnable onClose,
      AtomicLong unprovenByteCount) {
    this.environment = environment;
    this.getHandlerExecutor = getHandlerExecutor;
    this.onClose = onClose;
    this.streams =
        new StreamConsumer(
            environment,
            onFork.andThen(this::sendEvidence),
            StreamConsumer.DEFAULT_MAX_UNPROVEN_BYTES,
            unprovenByteCount);
  }

  /** Returns the receiver of this consumer's network events and of saved evidence. */
  public StreamConsumer getStreams() {
    return streams;
  }

  /**
   * A replica serves one stream on each connection. With {@code opener}, a watch reads a group that
   * already has a subscription through a further consumer.
   */
  public synchronized void setAuxiliaryOpener(Supplier<CompletableFuture<EffectConsumer>> opener) {
    auxiliaryOpener = opener;
  }

  /** Returns null if this consumer can subscribe to {@code group} itself, or has no opener. */
  synchronized @Nullable CompletableFuture<EffectConsumer> openAuxiliaryIfBusy(int group) {
    return auxiliaryOpener == null || isClosed || findSubscription(group) == null
        ? null
        : auxiliaryOpener.get();
  }

  private synchronized void removeWatch(Watch watch) {
    watches.remove(watch);
  }

  Environment getEnvironment() {
    return environment;
  }

  /** Completes when the scheduler's thread has failed, or the key is retired. */
  CompletableFuture<DeliveryException> getFailure() {
    return failure;
  }

  /** Like {@link FailoverChannel#submitUpdate}, from any thread. */
  public CompletableFuture<FailoverResult> submitFailoverUpdate(int group, FailoverUpdate update) {
    return CompletableFuture.completedFuture(update)
        .thenComposeAsync(
            unused -> streams.getFailoverChannel().submitUpdate(group, update),
            environment.scheduler()::execute);
  }

  private void recordFailure(DeliveryException.Code code, Throwable cause) {
    failure.complete(new DeliveryException(code, 0, cause.toString(), null, cause));
  }

  /** Ends every subscription, because the scheduler's thread has thrown {@code cause}. */
  public void failSubscriptions(Throwable cause) {
    recordFailure(DeliveryException.Code.INTERNAL, cause);
    listSubscriptions()
        .forEach(
            subscription -> subscription.failWithCause(DeliveryException.Code.INTERNAL, cause));
  }

  /** Fails every present and later subscription and query. Call it on the scheduler's thread. */
  public void onKeyRetired(RuntimeException cause) {
    synchronized (this) {
      retirement = cause;
    }
    recordFailure(DeliveryException.Code.PERMISSION_DENIED, cause);
    listSubscriptions()
        .forEach(
            subscription ->
                subscription.failWithCause(DeliveryException.Code.PERMISSION_DENIED, cause));
    streams.failHeadQueries(
        DeliveryException.Code.PERMISSION_DENIED, String.valueOf(cause.getMessage()));
  }

  /** After {@link #close}, waits until the streams have sent their last acknowledgements. */
  public void awaitStreamClosure() {
    CompletableFuture.allOf(
            listSubscriptions().stream()
                .map(GroupSubscription::getStreamClosure)
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, GroupStream.CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .join();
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
  public void visitGroups(IntConsumer visitor) {
    Set<Integer> visited = ConcurrentHashMap.newKeySet();
    Runnable visitNewGroups =
        () -> listGroups().stream().filter(visited::add).forEach(visitor::accept);
    Principal principal = environment.keyring().getPrincipal();
    environment
        .membership()
        .addListener(
            config -> {
              if (config.members().containsKey(principal)) {
                environment.scheduler().execute(visitNewGroups);
              }
            });
    visitNewGroups.run();
  }

  @Override
  public Subscription subscribe(Position position, DeliveryHandler handler) {
    return subscribeForReplay(position, 0, handler);
  }

  @Override
  public Subscription subscribeForReplay(
      Position position, long replayEndSequence, DeliveryHandler handler) {
    return startSubscription(
        position, handler, new StreamMode(true, replayEndSequence, Long.MAX_VALUE));
  }

  @Override
  public Subscription subscribeForReplay(
      Position position, Position replayEnd, DeliveryHandler handler) {
    return startSubscription(
        position, handler, new StreamMode(true, replayEnd.getSequence(), replayEnd.getEpoch()));
  }

  @Override
  public synchronized Watch watchEffects(
      SnapshotCursor cursor, String prefix, Watch.Handler handler) {
    IntConsumer checkGroup = auxiliaryOpener == null ? this::checkSubscribable : this::checkUsable;
    cursor.positions().forEach(position -> checkGroup.accept(position.getGroup()));
    var watch =
        new SnapshotWatch(
            this, environment, cursor, new ResourceSelection.Prefix(prefix).prefix(), handler);
    watches.add(watch);
    var unused = watch.getTermination().whenComplete((none, cause) -> removeWatch(watch));
    watch.start();
    return watch;
  }

  @Override
  public synchronized void acknowledge(Position position) {
    checkRegistered();
    GroupSubscription subscription = findSubscription(position.getGroup());
    if (subscription != null) {
      subscription.acknowledgePosition(position);
    }
  }

  @Override
  public synchronized CompletableFuture<Void> confirmPosition(Position position) {
    checkRegistered();
    int group = position.getGroup();
    GroupSubscription subscription = findSubscription(group);
    return subscription == null
        ? CompletableFuture.failedFuture(
            new DeliveryException(
                DeliveryException.Code.UNAVAILABLE, group, "there is no subscription"))
        : subscription.confirmPosition(position);
  }

  @Override
  public CompletableFuture<Position> readHead(int group, Duration timeout) {
    return readHead(group, HeadKind.APPLIED, timeout);
  }

  @Override
  public CompletableFuture<Position> readCertifiedHead(int group, Duration timeout) {
    return readHead(group, HeadKind.CERTIFIED, timeout);
  }

  public synchronized CompletableFuture<Position> readHead(
      int group, HeadKind kind, Duration timeout) {
    checkUsable(group);
    if (retirement != null) {
      return CompletableFuture.failedFuture(
          new DeliveryException(
              DeliveryException.Code.PERMISSION_DENIED,
              group,
              String.valueOf(retirement.getMessage())));
    }
    CompletableFuture<Position> head = new CompletableFuture<>();
    environment.scheduler().execute(() -> streams.readHead(group, kind, timeout, head));
    return head.copy();
  }

  @Override
  public void close() {
    List<Watch> runningWatches;
    synchronized (this) {
      isClosed = true;
      runningWatches = List.copyOf(watches);
    }
    runningWatches.forEach(Watch::cancel);
    listSubscriptions().forEach(GroupSubscription::cancel);
    environment
        .scheduler()
        .execute(
            () ->
                streams.failHeadQueries(
                    DeliveryException.Code.UNAVAILABLE, "the consumer is closed"));
    onClose.run();
  }

  private synchronized Subscription startSubscription(
      Position position, DeliveryHandler handler, StreamMode mode) {
    int group = position.getGroup();
    checkSubscribable(group);
    var subscription =
        new GroupSubscription(
            environment, streams, mode, getHandlerExecutor.apply(group), position, handler);
    subscriptions.put(group, subscription);
    if (retirement == null) {
      environment.scheduler().execute(() -> subscription.openStream(position));
    } else {
      subscription.failWithCause(DeliveryException.Code.PERMISSION_DENIED, retirement);
    }
    return subscription;
  }

  private @Nullable GroupSubscription findSubscription(int group) {
    GroupSubscription subscription = subscriptions.get(group);
    return subscription == null || subscription.isTerminated() ? null : subscription;
  }

  private synchronized List<GroupSubscription> listSubscriptions() {
    return List.copyOf(subscriptions.values());
  }

  private void checkRegistered() {
    Principal principal = environment.keyring().getPrincipal();
    if (principal.role() != Principal.Role.CONSUMER) {
      throw new IllegalStateException(principal + " is not a consumer, so it cannot acknowledge");
    }
  }

  private void checkSubscribable(int group) {
    checkUsable(group);
    if (findSubscription(group) != null) {
      throw new IllegalStateException("group=" + group + " already has a subscription");
    }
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
