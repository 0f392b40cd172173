package dev.fenceline.server.snapshot;

import static dev.fenceline.server.snapshot.SnapshotGroup.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The recipient's process is paused with chunks in its socket buffers. */
class PausedDownloadTest {
  private final SnapshotGroup group = new SnapshotGroup(0);
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private boolean isPaused;
  private int chunkCount;

  /** The sources keep their pins during a short pause, and while they store no checkpoint. */
  @ParameterizedTest
  @CsvSource({"67, true, true", "200, true, true", "50, true, false", "67, false, false"})
  void finishesSoonAfterThePause(int pauseSeconds, boolean isAdvancing, boolean isRestartExpected) {
    long pinnedSequence = pauseAndResumeDownload(pauseSeconds, isAdvancing);
    group.runUntil(() -> !group.installedSequences.isEmpty(), 15 * SECOND_NANOS);

    assertThat(group.installedSequences).hasSize(1);
    assertThat(group.installedSequences.getFirst() > pinnedSequence).isEqualTo(isRestartExpected);
  }

  /** The pins outlast the pause, and expire while the frames that follow it are lost. */
  @Test
  void restartsSoonAfterAPauseBelowThePinsIdleTimeout() {
    long pinnedSequence = pauseAndResumeDownload(58, true);
    group.filter = (_, _, _) -> null;
    for (int second = 0; second < 5; second++) {
      group.storeCheckpoint(0);
      group.runSeconds(1);
    }
    group.filter = (_, _, message) -> message;
    group.runUntil(() -> !group.installedSequences.isEmpty(), 15 * SECOND_NANOS);

    assertThat(group.installedSequences).hasSize(1);
    assertThat(group.installedSequences.getFirst()).isGreaterThan(pinnedSequence);
  }

  /** Returns the sequence of the checkpoint that was pinned before the pause. */
  private long pauseAndResumeDownload(int pauseSeconds, boolean isAdvancing) {
    group.storeCheckpoint(500);
    group.runSeconds(3);
    long pinnedSequence = group.sequence;
    SnapshotTransfer recipient = createRecipient();
    group.transfers.set(0, recipient);
    group.filter =
        (sender, index, message) -> {
          if (index == 0 && message.hasChunk() && ++chunkCount == 30) {
            isPaused = true;
          }
          if (index == 0 && isPaused) {
            deferredTasks.add(() -> recipient.onMessage(sender, message));
            return null;
          }
          return message;
        };
    recipient.requestSnapshot(0);
    group.runUntil(() -> isPaused, 10 * SECOND_NANOS);
    for (int second = 0; second < pauseSeconds; second++) {
      if (isAdvancing) {
        group.storeCheckpoint(0);
      }
      group.runSeconds(1);
    }
    assertThat(group.installedSequences).isEmpty();

    isPaused = false;
    deferredTasks.forEach(Runnable::run);
    return pinnedSequence;
  }

  private SnapshotTransfer createRecipient() {
    Environment base = group.createEnvironment(0);
    return new SnapshotTransfer(
        new Environment(
            base.config(), base.keyring(), new PausableScheduler(), base.network(), base.random()),
        group.stores.getFirst(),
        () -> {},
        group.installedSequences::add);
  }

  private final class PausableScheduler implements Scheduler {
    @Override
    public long getMonotonicNanos() {
      return group.scheduler.getMonotonicNanos();
    }

    @Override
    public long getWallClockMillis() {
      return group.scheduler.getWallClockMillis();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return group.scheduler.schedule(
          delayNanos,
          () -> {
            if (isPaused) {
              deferredTasks.add(task);
            } else {
              task.run();
            }
          });
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }
  }
}
