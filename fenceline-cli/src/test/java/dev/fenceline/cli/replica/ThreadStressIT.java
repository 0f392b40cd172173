package dev.fenceline.cli.replica;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.fenceline.client.Branch;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.server.process.ReplicaStorage;
import dev.fenceline.server.replica.Replica;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Seven replicas in this JVM, with their real event loops, workers, execution threads and storage.
 * Every block executes in the background, and both helper threads pause at random.
 */
final class ThreadStressIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String ZONE = "T01/finance";
  private static final String ACCOUNT = ZONE + "/account";
  private static final int PLANNER_COUNT = 24;
  private static final int DECISIONS_PER_PLANNER = 50;
  private static final int DECISIONS_PER_HANDOVER = 10;
  private static final long MAX_PAUSE_NANOS = 2_000_000;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<Supplier<ReplicaStatus>> statusReaders = new ArrayList<>();
  private final Map<Long, BlockResults> committedBlocks = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final AtomicInteger finishedPlannerCount = new AtomicInteger();
  private final AtomicInteger commitCount = new AtomicInteger();
  private final AtomicInteger executionCount = new AtomicInteger();
  private final AtomicInteger preparedFrameCount = new AtomicInteger();

  @TempDir Path root;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void replicasAgreeWhileReadsLaunchesAndHandoversOverlapExecution() throws Exception {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--terminals",
            1,
            "--coordinators",
            1,
            "--groups",
            1,
            "--base-port",
            0,
            "--set",
            "checkpoint_interval_ms=50")
        .getOutput();
    ClusterDirectory directory = ClusterDirectory.open(root);
    for (Principal principal : directory.getConfig().getPrincipals(Principal.Role.REPLICA)) {
      startReplica(directory, principal);
    }
    FencelineClient client = openClient(Principal.ofCoordinator(0));
    FencelineClient operator = openClient(Principal.OPERATOR);

    for (int index = 0; index < PLANNER_COUNT; index++) {
      int plannerIndex = index;
      createThreadFactory().newThread(() -> runPlanner(client, operator, plannerIndex)).start();
    }
    waitUntil(() -> finishedPlannerCount.get() == PLANNER_COUNT);
    waitUntil(
        () ->
            statusReaders.stream()
                .allMatch(reader -> reader.get().getCommittedSequence() == committedBlocks.size()));

    assertThat(client.readResource(ACCOUNT).join().balance())
        .isEqualTo(PLANNER_COUNT * DECISIONS_PER_PLANNER);
    assertThat(executionCount).hasValueGreaterThan(DECISIONS_PER_PLANNER);
    assertThat(preparedFrameCount).hasPositiveValue();
  }

  private void waitUntil(BooleanSupplier condition) {
    await().atMost(TIMEOUT).until(() -> failure.isDone() || condition.getAsBoolean());
    assertThat(failure).isNotDone();
  }

  private void runPlanner(FencelineClient client, FencelineClient operator, int plannerIndex) {
    // With this many candidates, a few attempts make a frame large enough for the worker.
    List<Branch> branches =
        IntStream.range(0, 16)
            .mapToObj(rank -> Branch.of(new Effect.PostLedgerLine(ACCOUNT, 1, 0, "rank-" + rank)))
            .toList();
    for (int index = 0; index < DECISIONS_PER_PLANNER; index++) {
      DecisionId id = client.createDecisionId(ZONE, "decision-" + plannerIndex + "-" + index);
      assertThat(client.commit(id, branches).join()).isInstanceOf(Outcome.Committed.class);
      int minimumBalance = commitCount.incrementAndGet();
      ResourceState state = client.readResource(ACCOUNT).join();
      assertThat(state.balance()).isGreaterThanOrEqualTo(minimumBalance).isEqualTo(state.version());
      if (plannerIndex == 0 && index % DECISIONS_PER_HANDOVER == 0) {
        operator.getOperations().requestHandover(0).join();
      }
    }
    finishedPlannerCount.incrementAndGet();
  }

  private FencelineClient openClient(Principal principal) {
    FencelineClient client =
        FencelineClient.open(root, principal, ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
    resources.push(client);
    return client;
  }

  private void startReplica(ClusterDirectory directory, Principal principal) throws IOException {
    NettyNode node = new NettyNode(directory, principal);
    node.setFailureHandler(failure::completeExceptionally);
    ReplicaStorage storage =
        ReplicaStorage.open(
            directory.getDataDirectory(principal),
            node.getEnvironment(),
            true,
            Runtime.getRuntime().maxMemory(),
            failure::completeExceptionally);
    ExecutorService executionThread = Executors.newSingleThreadExecutor(createThreadFactory());
    List.<AutoCloseable>of(storage, storage.store()::flushCheckpoints, executionThread, node)
        .forEach(resources::push);
    Replica replica =
        node.start(
            environment -> {
              Replica created =
                  new Replica(environment, storage.log(), storage.store(), new AgreementObserver());
              created.enableBackgroundExecution(
                  task ->
                      executionThread.execute(
                          () -> {
                            pauseThread();
                            task.run();
                            executionCount.incrementAndGet();
                          }),
                  1);
              node.enableWorker(
                  (peer, frame) -> {
                    pauseThread();
                    return created
                        .prepareFrame(peer, frame)
                        .andThen(_ -> preparedFrameCount.addAndGet(frame.hasConsensus() ? 1 : 0));
                  });
              created.start();
              return created;
            });
    statusReaders.add(() -> node.call(() -> replica.getStatus(false)));
    node.listen();
  }

  private ThreadFactory createThreadFactory() {
    return Thread.ofPlatform()
        .daemon()
        .uncaughtExceptionHandler((_, exception) -> failure.completeExceptionally(exception))
        .factory();
  }

  private static void pauseThread() {
    RandomGenerator random = ThreadLocalRandom.current();
    LockSupport.parkNanos(random.nextBoolean() ? 0 : random.nextLong(MAX_PAUSE_NANOS));
  }

  private final class AgreementObserver implements ReplicaObserver {
    private long sequence;

    @Override
    public void onBlockCommitted(BlockResults block) {
      assertThat(committedBlocks.computeIfAbsent(++sequence, _ -> block)).isEqualTo(block);
    }
  }
}
