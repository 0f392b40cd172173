package dev.fenceline.client.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CommandWaitsTest {
  private static final CommandAnswer PENDING =
      CommandAnswer.newBuilder().setState(CommandState.COMMAND_PENDING).build();

  private final CommandWaits waits = new CommandWaits();
  private final AtomicInteger lookupCount = new AtomicInteger();
  private final CompletableFuture<CommandAnswer> answer = new CompletableFuture<>();

  @Test
  void sharesOneRateAmongAllWaits() {
    List<CompletableFuture<CommandAnswer>> results =
        Stream.generate(() -> startWait(Duration.ofSeconds(2))).limit(300).toList();

    answer.complete(PENDING);

    assertThat(results).allMatch(result -> result.join().equals(PENDING));
    // Each wait has a first and a last lookup, and all share 500 a second between those.
    assertThat(lookupCount.get()).isBetween(300, 2 * 300 + 2 * 500);
  }

  @Test
  void stopsPollingForACancelledWait() {
    startWait(Duration.ofSeconds(30)).cancel(false);
    answer.complete(PENDING);

    // The cancelled wait's next poll would be due long before the end of this one.
    waits.pollUntilSettled(() -> answer, Duration.ofMillis(200)).join();

    assertThat(lookupCount).hasValue(1);
  }

  private CompletableFuture<CommandAnswer> startWait(Duration waitTime) {
    return waits.pollUntilSettled(
        () -> {
          lookupCount.incrementAndGet();
          return answer;
        },
        waitTime);
  }
}
