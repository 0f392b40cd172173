package dev.fenceline.examples;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandExecutor;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.ExecutorOptions;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Saves each committed effect to SQLite exactly once, and runs each command at most once. */
public final class SqliteConsumer {
  private static final String USAGE =
      "Usage: sqlite-consumer CLUSTER_DIRECTORY CONSUMER_INDEX DATABASE (run | init share-commands SHARED_CONSUMER_INDEX | init execute-commands | init skip-commands)";

  /** {@code System.out} writes {@code ?} for each character that the locale's encoding lacks. */
  private static final PrintStream OUTPUT =
      new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);

  private static final long STOP_TIMEOUT_SECONDS = 30;

  private final EffectConsumer consumer;
  private final EffectStore store;

  private SqliteConsumer(EffectConsumer consumer, EffectStore store) {
    this.consumer = consumer;
    this.store = store;
  }

  public static void main(String[] arguments) throws InterruptedException {
    String action = Arrays.stream(arguments).skip(3).collect(Collectors.joining(" "));
    if (!action.matches("run|init (execute|skip)-commands|init share-commands [0-9]{1,5}")
        || !arguments[1].matches("[0-9]{1,5}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    Path database = Path.of(arguments[2]);
    try (var consumer =
        EffectConsumer.open(Path.of(arguments[0]), Integer.parseInt(arguments[1]))) {
      if (action.equals("run")) {
        try (EffectStore store = EffectStore.openDatabase(database)) {
          store.checkPendingGroups(consumer.listGroups());
          new SqliteConsumer(consumer, store)
              .runUntilFailure(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        }
      } else {
        EffectStore.createDatabase(
            database,
            findStarts(consumer, action.equals("init execute-commands")),
            action.equals("init skip-commands"),
            action.startsWith("init share-commands")
                ? OptionalInt.of(Integer.parseInt(arguments[5]))
                : OptionalInt.empty());
      }
    } catch (ExecutionException | IOException | SQLException | RuntimeException failure) {
      System.err.println(
          "sqlite-consumer: " + Objects.requireNonNullElse(failure.getCause(), failure));
      System.exit(1);
    }
  }

  /** Returns the start of each group by its head. */
  private static Map<Position, Position> findStarts(EffectConsumer consumer, boolean needsAllBlocks)
      throws ExecutionException, InterruptedException {
    Map<Position, Position> startsByHead = new LinkedHashMap<>();
    for (int group : consumer.listGroups()) {
      Position head = consumer.readHead(group, GroupFollower.HEAD_TIMEOUT).get();
      Position start = GroupFollower.findStart(consumer, head);
      if (start.getSequence() > 0 && needsAllBlocks) {
        throw new IllegalStateException(
            "group="
                + group
                + " has pruned blocks, so their commands cannot run; use init skip-commands");
      }
      if (start.getSequence() > 0) {
        System.err.printf(
            "group=%d has pruned blocks, so the database gets only the effects after sequence=%d%n",
            group, start.getSequence());
      }
      startsByHead.put(head, start);
    }
    return startsByHead;
  }

  private void runUntilFailure(Path directory, int consumerIndex)
      throws ExecutionException, InterruptedException {
    ExecutorService threads = Executors.newCachedThreadPool();
    Optional<CommandExecutor> executor = startExecutor(directory, consumerIndex);
    Runnable stop =
        () -> {
          stopThreads(threads);
          executor.ifPresent(CommandExecutor::close);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop));
    try {
      CompletionService<Void> tasks = new ExecutorCompletionService<>(threads);
      executor.ifPresent(started -> tasks.submit(() -> started.getTermination().get()));
      consumer.visitGroups(
          group -> {
            var follower = new GroupFollower(consumer, store, group);
            tasks.submit(follower::followGroup);
            tasks.submit(
                () ->
                    executor.isPresent()
                        ? follower.acknowledgeFinishedBlocks(executor.get())
                        : runCommands(follower));
          });
      Future<Void> ended = tasks.take();
      if (!threads.isShutdown()) {
        ended.get();
      }
    } finally {
      stop.run();
    }
  }

  /** The group decides which instance runs each command, so the database has no part in that. */
  private Optional<CommandExecutor> startExecutor(Path directory, int consumerIndex) {
    return store.getSharedConsumer().stream()
        .mapToObj(shared -> ExecutorOptions.forSharedConsumer(shared).withoutAcknowledgements())
        .map(
            options ->
                CommandExecutor.start(
                    directory, consumerIndex, options, SqliteConsumer::executeClaimedCommand))
        .findFirst();
  }

  private static CommandResult executeClaimedCommand(ClaimedCommand command) throws IOException {
    printCommand(
        EffectJson.formatEffect(new Effect.ExternalCommand(command.resource(), command.text()))
            .put("id", command.id().toString())
            .put("fencing_token", command.token().toString()));
    return CommandResult.ofExecuted("printed");
  }

  /** Lets each thread finish its running command, or return the one that it has marked. */
  private static void stopThreads(ExecutorService threads) {
    threads.shutdownNow();
    try {
      if (!threads.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        System.err.println("sqlite-consumer: a command is still running, and stays UNKNOWN");
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Commands run outside the handler, because a rolled-back transaction cannot undo them. */
  private Void runCommands(GroupFollower follower)
      throws IOException, SQLException, InterruptedException {
    while (true) {
      EffectStore.Command command = follower.takeCommand();
      executeCommand(command);
      store.finishCommand(command);
    }
  }

  private static void executeCommand(EffectStore.Command command) throws IOException {
    printCommand(
        EffectJson.formatEffect(new Effect.ExternalCommand(command.resource(), command.text()))
            .put("id", command.id()));
  }

  /** Stands in for a call to a crane or a gate. */
  private static void printCommand(JsonNode command) throws IOException {
    OUTPUT.println(command);
    if (OUTPUT.checkError()) {
      throw new IOException(
          "cannot write command id=" + command.path("id").asText() + " to standard output");
    }
  }
}
