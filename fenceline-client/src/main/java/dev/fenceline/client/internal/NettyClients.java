package dev.fenceline.client.internal;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.delivery.StateCopy;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.client.stream.CopyStore;
import dev.fenceline.client.stream.ExecutorEndpoint;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.transport.NettyNode;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a client or a consumer on its own {@link NettyNode}, and keeps fork evidence in the cluster
 * directory.
 */
public final class NettyClients {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyClients.class);

  /** The consumers of one process share its heap. */
  private static final AtomicLong UNPROVEN_BYTE_COUNT = new AtomicLong();

  private NettyClients() {}

  public static FencelineClient openClient(Path root, Principal principal, ClientOptions options) {
    var node = new NettyNode(ClusterDirectory.open(root), principal);
    CompletableFuture<RuntimeException> retirement = new CompletableFuture<>();
    node.addRetirementHandler(retirement::complete);
    node.fetchChanges();
    ClientNode client = startClient(node, root, options);
    var unused = retirement.thenAccept(client::onKeyRetired);
    return client;
  }

  /**
   * Runs a client on {@code node}, which is not started yet. Closing the client closes the node.
   */
  public static ClientNode startClient(NettyNode node, Path root, ClientOptions options) {
    Path evidenceDirectory = root.resolve(EvidenceFiles.DIRECTORY_NAME);
    try {
      List<Fork> forks = loadForks(evidenceDirectory, node);
      ClientNode client =
          node.start(
              environment ->
                  new ClientNode(
                      environment,
                      options,
                      fork -> saveFork(node, evidenceDirectory, fork),
                      node::close));
      forks.forEach(client.getOperations()::addSavedFork);
      return client;
    } catch (RuntimeException exception) {
      node.close();
      throw exception;
    }
  }

  /** Opens a consumer with one handler thread. {@code onFork} runs on the network thread. */
  public static ConsumerEndpoint openConsumer(
      ClusterDirectory directory, Principal principal, Consumer<Fork> onFork) {
    return openConsumer(directory, principal, onFork, UnaryOperator.identity());
  }

  /** Like {@link #openConsumer}, but its handlers run on {@code executor}. */
  public static ConsumerEndpoint openConcurrentConsumer(
      ClusterDirectory directory, Principal principal, Consumer<Fork> onFork, Executor executor) {
    return openConsumer(directory, principal, onFork, ownExecutor -> executor);
  }

  private static ConsumerEndpoint openConsumer(
      ClusterDirectory directory,
      Principal principal,
      Consumer<Fork> onFork,
      UnaryOperator<Executor> selectExecutor) {
    Path evidenceDirectory = directory.getRoot().resolve(EvidenceFiles.DIRECTORY_NAME);
    NettyNode node = new NettyNode(directory, principal);
    EventExecutor handlerExecutor =
        new DefaultEventExecutor(new DefaultThreadFactory(principal + "-handler", true));
    AtomicReference<Runnable> awaitStreams = new AtomicReference<>(() -> {});
    Runnable closeThreads =
        () -> {
          if (!handlerExecutor.isShuttingDown()) {
            // The node outlives the running handler, so that it sends the last acknowledgement.
            handlerExecutor.execute(
                () -> {
                  Objects.requireNonNull(awaitStreams.get()).run();
                  node.close();
                });
            var unused = handlerExecutor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
          }
          if (!handlerExecutor.inEventLoop() && !node.isOnLoop()) {
            handlerExecutor.terminationFuture().awaitUninterruptibly();
          }
        };
    try {
      var consumer =
          new ConsumerEndpoint(
              node.getEnvironment(),
              group -> selectExecutor.apply(handlerExecutor),
              onFork.andThen(fork -> saveFork(node, evidenceDirectory, fork)),
              closeThreads,
              UNPROVEN_BYTE_COUNT);
      consumer.setAuxiliaryOpener(
          () ->
              CompletableFuture.supplyAsync(
                  () ->
                      openConcurrentConsumer(
                          directory.withConfig(node.getEnvironment().config()),
                          principal,
                          onFork,
                          selectExecutor.apply(handlerExecutor))));
      awaitStreams.set(consumer::awaitStreamClosure);
      node.setFailureHandler(consumer::failSubscriptions);
      node.addRetirementHandler(consumer::onKeyRetired);
      node.fetchChanges();
      List<Fork> savedForks = loadForks(evidenceDirectory, node);
      StreamConsumer streams = node.start(environment -> consumer.getStreams());
      node.execute(() -> savedForks.forEach(streams::addSavedFork));
      return consumer;
    } catch (RuntimeException exception) {
      closeThreads.run();
      throw exception;
    }
  }

  /** Implements {@link CommandExecutor#start}. */
  public static CommandExecutor startExecutor(
      ClusterDirectory directory,
      Principal principal,
      ExecutorOptions options,
      Function<ClaimedCommand, CompletableFuture<CommandResult>> handler) {
    return new ExecutorEndpoint(openConsumer(directory, principal, fork -> {}), options, handler);
  }

  /**
   * Implements {@link StateCopy#readState}.
   *
   * @param isForShard as in {@link StateCopier}
   */
  public static StateCopier.Copy readState(
      Path root,
      Principal principal,
      int group,
      Duration timeout,
      boolean isForShard,
      CopyStore store) {
    try (FencelineClient client =
            openClient(root, principal, ClientOptions.DEFAULTS.withTimeout(timeout));
        EffectConsumer consumer = EffectConsumer.open(root, principal)) {
      return new StateCopier(consumer, client, group, timeout, isForShard, store).copyState();
    }
  }

  private static List<Fork> loadForks(Path directory, NettyNode node) {
    return EvidenceFiles.loadSavedForks(directory, node.getEnvironment().createVerifier());
  }

  private static void saveFork(NettyNode node, Path directory, Fork fork) {
    try {
      LOGGER.error("Saved the evidence as {}", EvidenceFiles.saveFork(directory, fork));
    } catch (IOException exception) {
      LOGGER.error("Cannot save the evidence in {}; retrying: {}", directory, exception.toString());
      node.schedule(Timing.EVIDENCE_RETRY_NANOS, () -> saveFork(node, directory, fork));
    }
  }
}
