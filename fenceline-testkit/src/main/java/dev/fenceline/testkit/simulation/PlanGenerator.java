package dev.fenceline.testkit.simulation;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.testkit.byzantine.Behavior;
import dev.fenceline.testkit.byzantine.FaultyBehavior;
import dev.fenceline.testkit.byzantine.FaultyCoordinator;
import dev.fenceline.testkit.simulation.world.NetworkProfile;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Draws a seed's cluster. Each seed enables only some features, so that rare mixes occur. */
final class PlanGenerator {
  private final RandomSampler sampler;
  private final SwarmProfile profile;
  private final Map<Setting, Long> settings = new EnumMap<>(Setting.class);

  private PlanGenerator(RandomSampler sampler, SwarmProfile profile) {
    this.profile = profile;
    this.sampler = sampler;
  }

  static ClusterPlan drawPlan(RandomSampler sampler, SwarmProfile profile) {
    PlanGenerator generator = new PlanGenerator(sampler, profile);
    int groupCount =
        switch (profile) {
          case GENERAL -> sampler.selectOne(1, 1, 2, 2, 2, 3);
          case DURABILITY, CATCH_UP -> 1;
          case RESTORE -> sampler.selectOne(1, 2, 2, 3, 3, 3);
          case CONTENTION -> sampler.selectOne(2, 2, 2, 3);
        };
    generator.drawSettings();
    NetworkProfile network =
        new NetworkProfile(
            sampler.selectOne(100_000, 1_000_000, 3_000_000),
            sampler.selectOne(0, 500_000, 4_000_000),
            sampler.selectOne(1, 1_000_000, 2_000_000),
            sampler.selectOne(200, 1_000, 3_000) * 1_000_000L,
            sampler.selectOne(16, 64, 4096));
    return new ClusterPlan(
        groupCount,
        sampler.selectOne(2, 3, 4),
        generator.settings,
        network,
        sampler.selectOne(200_000, 2_000_000, 8_000_000),
        generator.drawLiars(groupCount),
        profile != SwarmProfile.RESTORE && sampler.drawPercent(25)
            ? sampler.selectSubset(List.of(FaultyCoordinator.Behavior.values()), 3)
            : Set.of());
  }

  private void drawSettings() {
    // The provisional store sizes its hold table by this limit, and a small table is faster to
    // create.
    settings.put(Setting.PROVISIONAL_TOTAL_BYTES, sampler.selectOne(256L << 10, 4L << 20));
    drawSetting(Setting.LEADER_TIMEOUT_MS, 70, 105, 175);
    drawSetting(Setting.LEADER_STARTUP_GRACE_MS, 0, 200, 1_000);
    drawSetting(Setting.MAX_BLOCK_INTERVAL_US, 0, 10_000);
    drawSetting(Setting.COMMIT_PROOF_INTERVAL_US, 0, 20_000);
    drawSetting(Setting.COMMIT_PROOF_DELAY_US, 0, 20_000);
    drawSetting(Setting.RETAINED_LOG_BYTES, 0, 0, 8_000);
    drawSetting(Setting.CHECKPOINT_INTERVAL_MS, 50, 200, 500);
    drawSetting(Setting.ENGINE_CACHE_BYTES, 0);
    drawSetting(Setting.ASSIGNED_HINT_LAUNCHES, 1);
    drawSetting(Setting.RESOURCE_FLUSH_INTERVAL_MS, 0, 500);
    drawSetting(Setting.SNAPSHOT_RETAINED_CHECKPOINTS, 2, 2);
    drawSetting(Setting.SNAPSHOT_CHUNK_BYTES, 256, 4_000);
    drawSetting(Setting.LAUNCH_LINGER_MS, 0, 0);
    drawSetting(Setting.RELAY_THRESHOLD_DECISIONS, 0, 0, 2);
    drawSetting(Setting.FINALIZE_LINGER_MS, 0, 100);
    drawSetting(Setting.PROVISIONAL_TTL_MS, 500, 2_000);
    drawSetting(Setting.ATTEMPT_LIFETIME_MS, 300, 800);
    drawSetting(Setting.CLOCK_JUMP_THRESHOLD_SECONDS, 60);
    settings.put(Setting.DIRECT_CONFIRMATIONS, sampler.drawPercent(20) ? 1L : 0L);
    if (sampler.drawPercent(10)) {
      settings.put(Setting.PIPELINE_DEPTH, 1L);
    }
    if (sampler.drawPercent(10)) {
      settings.put(Setting.RESERVATION_QUOTA_BYTES, 4_096L);
    }
    if (sampler.drawPercent(20)) {
      // A restore and the checks after it take several seconds.
      settings.put(
          Setting.RETENTION_SECONDS,
          (long) sampler.selectOne(2, 4) * (profile == SwarmProfile.RESTORE ? 3 : 1));
      settings.put(Setting.DATE_GRANULARITY_SECONDS, 1L);
      settings.put(Setting.MAX_ATTEMPT_LIFETIME_MS, 3_000L);
    }
  }

  /** Selects one of {@code values} or the default. */
  private void drawSetting(Setting setting, long... values) {
    int index = sampler.drawIndex(values.length + 1);
    if (index < values.length) {
      settings.put(setting, values[index]);
    }
  }

  private Map<Principal, FaultyBehavior> drawLiars(int groupCount) {
    Map<Principal, FaultyBehavior> liars = new LinkedHashMap<>();
    for (int group = 0; group < groupCount; group++) {
      // The first leaders lie most often, and two liars often tell the same lies.
      int index = sampler.selectOne(0, 0, 0, 1, 1, 2, 3, 5);
      if (sampler.drawPercent(10)) {
        // Two colluders, one short of what a fork needs.
        List<Integer> colluders =
            List.of(index, (index + sampler.selectOne(1, 2, 3)) % Quorums.GROUP_SIZE);
        for (int colluder : colluders) {
          liars.put(
              Principal.ofReplica(group, colluder),
              FaultyBehavior.ofFork(new TreeSet<>(colluders)));
        }
        continue;
      }
      FaultyBehavior behavior = drawBehavior();
      for (int remaining = sampler.selectOne(0, 0, 1, 2, 2); remaining > 0; remaining--) {
        liars.put(Principal.ofReplica(group, index), behavior);
        index = (index + sampler.selectOne(1, 1, 2, 4)) % Quorums.GROUP_SIZE;
        behavior = sampler.drawPercent(50) ? behavior : drawBehavior();
      }
    }
    return liars;
  }

  private FaultyBehavior drawBehavior() {
    return FaultyBehavior.of(profile.drawBehaviors(sampler).toArray(Behavior[]::new));
  }
}
