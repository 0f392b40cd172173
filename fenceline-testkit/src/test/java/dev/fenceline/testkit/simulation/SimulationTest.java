package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.testkit.byzantine.Behavior;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SimulationTest {
  private static final int REPLAYED_SEED_COUNT = 25;

  /** Prints the fingerprints of the replayed seeds, for a comparison between JVMs. */
  public static void main(String[] arguments) {
    System.out.print(computeFingerprints());
  }

  private static String computeFingerprints() {
    return LongStream.range(0, REPLAYED_SEED_COUNT)
        .mapToObj(seed -> Simulation.runSeed(seed, null).fingerprint())
        .toList()
        .toString();
  }

  /** Each seed has a follow-up decision in progress when its quiet phase begins. */
  @ParameterizedTest
  @ValueSource(longs = {1_015_817, 1_037_690})
  void finishesFollowUpsBeforeTheQuietPhase(long seed) {
    assertThat(Simulation.runSeed(seed, null).violation()).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {6_044, 19_064, 30_604, 52_064})
  void keepsEveryKnownOutcomeThroughRestores(long seed) {
    assertThat(Simulation.runSeed(seed, null).violation()).isNull();
  }

  /** The only peer with the proof that the restarted replica has seen loses its disk. */
  @Test
  void commitsWhileARestartedReplicaCatchesUpBesideTwoWipedOnes() {
    assertThat(Simulation.runSeed(1_032_177, null).violation()).isNull();
  }

  @Test
  void passesFixedSeedsThatReachEveryFaultAndOutcome() throws Exception {
    SeedRunner.Summary summary =
        new SeedRunner(LongStream.range(0, 300), 10, _ -> {})
            .runSeeds(Runtime.getRuntime().availableProcessors());
    assertThat(summary.failures()).isEmpty();
    List<String> expected =
        new ArrayList<>(
            List.of(
                "outcome.committed",
                "outcome.rejected",
                "outcome.aborted",
                "release.stale_epoch",
                "release.contended",
                "release.expired",
                "reads",
                "read_snapshots",
                "replica_reads",
                "repeated_calls",
                "groups_with_changed_faulty_set",
                "snapshots_installed",
                "restore.audits",
                "restore.killed_commands",
                "restore.pinned_outcomes",
                "restore.part.repaired",
                "restore.part.no_history",
                "restore.restarts_from_survivors",
                "pruned_checkpoints"));
    Arrays.stream(Fault.values())
        .forEach(fault -> expected.add("fault." + fault.name().toLowerCase(Locale.ROOT)));
    Arrays.stream(Behavior.values())
        .forEach(kind -> expected.add("liar." + kind.name().toLowerCase(Locale.ROOT)));
    assertThat(expected)
        .allSatisfy(name -> assertThat(summary.counts().get(name)).as(name).isPositive());
  }

  @Test
  void tracingDoesNotChangeTheRun() {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();
    long fingerprint = Simulation.runSeed(7, null).fingerprint();
    assertThat(Simulation.runSeed(7, first::add).fingerprint()).isEqualTo(fingerprint);
    assertThat(Simulation.runSeed(7, second::add).fingerprint()).isEqualTo(fingerprint);
    assertThat(first).isNotEmpty().isEqualTo(second);
    assertThat(Simulation.runSeed(8, null).fingerprint()).isNotEqualTo(fingerprint);
  }

  /** A fingerprint covers every block's results root, and so each resource's commit order. */
  @Test
  void replaysExactlyWithAnotherLocaleTimeZoneAndCoreCount() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Duser.language=tr",
                "-Duser.country=TR",
                "-Duser.timezone=Pacific/Chatham",
                "-XX:ActiveProcessorCount=1",
                "-cp",
                System.getProperty("java.class.path"),
                SimulationTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String expected = computeFingerprints();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo(expected);
    assertThat(process.waitFor()).isZero();
  }
}
