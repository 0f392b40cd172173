package dev.fenceline.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.doubles.ManualScheduler;
import dev.fenceline.doubles.RecordingConnection;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Environment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The budget has room for two launches. */
class LaunchRegistryTest {
  private static final int REQUEST_BYTES = 100_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final LaunchRegistry registry = new LaunchRegistry(scheduler, REQUEST_BYTES * 5L / 2);
  private ClientEndpoint client;

  @BeforeEach
  void createClient(@TempDir Path root) throws IOException {
    var generator = new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of());
    client =
        ClientEndpoint.create(
            new Environment(
                generator.writeTo(root).getConfig(),
                new DigestKeyring(Principal.ofCoordinator(0)),
                scheduler,
                RecordingConnection::new,
                new Random(1)),
            ClientOptions.DEFAULTS);
  }

  @Test
  void evictsALaunchWhoseCommitHasEndedAndThenRefuses() {
    Decision live = addLaunch("live");
    Decision refused = addLaunch("refused");
    registry.markEvictable(refused);

    addLaunch("new");

    assertThat(registry.findLaunch(refused.getId(), List.of())).isEmpty();
    assertThat(registry.findLaunch(live.getId(), List.of())).contains(live);
    assertThatThrownBy(() -> addLaunch("excess")).hasMessageContaining("live launches");
  }

  @Test
  void countsEachZoneOfEachBranch() {
    List<Effect> effects = new ArrayList<>();
    for (int zone = 0; zone < 32; zone++) {
      effects.add(new Effect.AcquireLease("T01/quay-" + zone + "/berth", 0, 1, "call"));
    }
    List<Branch> branches = Collections.nCopies(16, new Branch(effects));
    var id = new DecisionId("T01/quay", 0, "wide");
    registry.addLaunch(
        LaunchRegistry.computeRequestBytes(40_000, branches),
        () -> client.launch(id, branches.subList(0, 1)));

    assertThatThrownBy(() -> addLaunch("excess")).hasMessageContaining("live launches");
  }

  @Test
  void countsAnAddedBranchUntilItsWithdrawalOrTheExpiry() {
    Decision launch = addLaunch("first");
    BranchId addedId = registry.addBranch(launch, createBranch("added"), REQUEST_BYTES);
    assertThatThrownBy(() -> addLaunch("excess")).hasMessageContaining("live launches");

    registry.withdrawBranch(launch, addedId);
    registry.addBranch(launch, createBranch("other"), REQUEST_BYTES);
    scheduler.advance(LaunchRegistry.IDLE_TIMEOUT.plusSeconds(2).toMillis());

    assertThat(List.of(addLaunch("second"), addLaunch("third")))
        .allMatch(each -> registry.findLaunch(each.getId(), List.of()).isPresent());
  }

  @Test
  void keepsEachOfManyLaunchesOfOneDecisionUntilItIsIdle() {
    var id = new DecisionId("T01/quay", 0, "shared");
    List<Decision> launches = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      List<Branch> branches = List.of(createBranch("planner-" + index));
      launches.add(registry.addLaunch(100, () -> client.launch(id, branches)));
    }
    long idleMs = LaunchRegistry.IDLE_TIMEOUT.toMillis();

    scheduler.advance(idleMs - 2_000);
    assertThat(registry.listLaunches(id)).containsExactlyElementsOf(launches.reversed());
    registry.findLaunch(id, launches.get(0).getBranchIds());
    registry.findNamedLaunch(id, registry.getLaunchId(launches.get(1)));
    registry.findLaunch(id, launches.get(2).getBranchIds().subList(0, 1));
    scheduler.advance(idleMs - 2_000);

    assertThat(registry.listLaunches(id)).hasSize(8).containsAll(launches.subList(0, 3));
  }

  @Test
  void detectsARepetitionOnAnotherDateOnlyForEqualEffectsInEqualOrder() {
    Effect first = new Effect.AcquireLease("T01/quay/berth-1", 0, 1, "call");
    Effect second = new Effect.AcquireLease("T01/quay/berth-2", 0, 1, "call");
    Decision launch = addLaunchOnDay(0, Branch.of(first, second));

    assertThat(registry.isRepetition(launch, addLaunchOnDay(1, Branch.of(first, second)))).isTrue();
    assertThat(
            List.of(
                addLaunchOnDay(1, Branch.of(second, first)),
                addLaunchOnDay(1, Branch.of(first), Branch.of(second)),
                addLaunchOnDay(1, Branch.of(first))))
        .noneMatch(other -> registry.isRepetition(launch, other));
  }

  private Decision addLaunchOnDay(int dayIndex, Branch... branches) {
    var id = new DecisionId("T01/quay", dayIndex * 86_400L, "call");
    return registry.addLaunch(100, () -> client.launch(id, List.of(branches)));
  }

  private Decision addLaunch(String name) {
    var id = new DecisionId("T01/quay", 0, name);
    return registry.addLaunch(REQUEST_BYTES, () -> client.launch(id, List.of(createBranch(name))));
  }

  private static Branch createBranch(String holder) {
    return Branch.of(new Effect.AcquireLease("T01/quay/berth", 0, 1, holder));
  }
}
