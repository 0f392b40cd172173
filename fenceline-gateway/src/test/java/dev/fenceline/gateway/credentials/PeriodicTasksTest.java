package dev.fenceline.gateway.credentials;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
  @Test
  void repeatsATaskThatHasThrown() {
    var runCount = new AtomicInteger();
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          PeriodicTasks.scheduleTask(
              executor,
              Duration.ofMillis(1),
              () -> {
                if (runCount.incrementAndGet() == 1) {
                  throw new IllegalStateException("the first run fails");
                }
              });

      await().until(() -> runCount.get() > 1);
    }
  }
}
