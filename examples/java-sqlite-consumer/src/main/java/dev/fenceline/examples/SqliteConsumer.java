package dev.fenceline.examples;

import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.EffectConsumer;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.Subscription;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.json.EffectJson;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;

/** Saves each committed effect to SQLite exactly once, and runs each command at most once. */
public final class SqliteConsumer {
  private static final String USAGE =
      "Usage: sqlite-consumer CLUSTER_DIRECTORY CONSUMER_INDEX DATABASE (run | init execute-commands | init skip-commands)";

  /** {@code System.out} writes {@code ?} for each character that the locale's encoding lacks. */
  private static final PrintStream OUTPUT =
      new PrintStream(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);

  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(30);
  private static final long RETRY_INTERVAL_MS = 5_000;

  private final EffectConsumer consumer;
  private final EffectStore store;

  private SqliteConsumer(EffectConsumer consumer, EffectStore store) {
    this.consumer = consumer;
    this.store = store;
  }

  public static void main(String[] arguments) throws InterruptedException {
    String action = Arrays.stream(arguments).skip(3).collect(Collectors.joining(" "));
    if (!action.matches("run|init (execute|skip)-commands")
        || !arguments[1].matches("[0-9]{1,5}")) {
      System.err.println(USAGE);
      System.exit(2);
    }
    Path database = Path.of(arguments[2]);
    try (var consumer =
        EffectConsumer.open(Path.of(arguments[0]), Integer.parseInt(arguments[1]))) {
      if (action.equals("run")) {
        try (EffectStore store = EffectStore.openDatabase(database)) {
          new SqliteConsumer(consumer, store).runUntilFailure();
        }
      } else {
        List<Position> heads =
            consumer.listGroups().stream()
                .map(group -> consumer.readHead(group, HEAD_TIMEOUT).join())
                .toList();
        EffectStore.createDatabase(database, heads, action.equals("init skip-commands"));
      }
    } catch (ExecutionException | IOException | SQLException | RuntimeException failure) {
      System.err.println(
          "sqlite-consumer: " + Objects.requireNonNullElse(failure.getCause(), failure));
      System.exit(1);
    }
  }

  private void runUntilFailure() throws ExecutionException, InterruptedException {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      CompletionService<Void> tasks = new ExecutorCompletionService<>(threads);
      List<Callable<Void>> loops = new ArrayList<>(List.of(this::runCommands));
      consumer.listGroups().forEach(group -> loops.add(() -> followGroup(group)));
      loops.forEach(tasks::submit);
      tasks.take().get();
    } finally {
      threads.shutdownNow();
    }
  }

  /** Subscribes again after a retryable failure, such as a restore that awaits the operator. */
  private Void followGroup(int group) throws SQLException, InterruptedException {
    while (true) {
      EffectStore.SavedPosition saved = store.loadPosition(group);
      Subscription subscription =
          consumer.subscribeForReplay(saved.position(), saved.replayEnd(), this::handleDelivery);
      // The previous process may have ended before its acknowledgement was sent.
      consumer.acknowledge(saved.position());
      try {
        subscription.getTermination().get();
      } catch (ExecutionException wrapper) {
        var failure = (DeliveryException) Objects.requireNonNull(wrapper.getCause());
        if (!failure.isRetryable()) {
          throw failure;
        }
        System.err.println("Waiting: " + failure.getMessage());
      }
      Thread.sleep(RETRY_INTERVAL_MS);
    }
  }

  private void handleDelivery(Delivery delivery) throws SQLException {
    store.saveDelivery(delivery);
    consumer.acknowledge(delivery.position());
  }

  /** Commands run outside the handler, because a rolled-back transaction cannot undo them. */
  private Void runCommands() throws IOException, SQLException, InterruptedException {
    while (true) {
      EffectStore.Command command = store.takeCommand();
      executeCommand(command);
      store.finishCommand(command);
    }
  }

  /** Stands in for a call to a crane or a gate. */
  private static void executeCommand(EffectStore.Command command) throws IOException {
    OUTPUT.println(
        EffectJson.formatEffect(new Effect.ExternalCommand(command.resource(), command.text()))
            .put("id", command.id()));
    if (OUTPUT.checkError()) {
      throw new IOException("cannot write command id=" + command.id() + " to standard output");
    }
  }
}
