package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ResourceAnswer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random executions with a serial execution of their winners in timestamp order. */
class SerializabilityTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSerialModel(long seed) {
    RandomWorkload workload = new RandomWorkload(seed);
    for (int step = 0; step < 600; step++) {
      workload.runStep();
    }
    workload.resolveReservations();
    checkWorkload(workload);
  }

  static void checkWorkload(RandomWorkload workload) {

    List<DecisionOutcome> commits =
        workload.outcomes.values().stream()
            .filter(outcome -> outcome.getKind() == OutcomeKind.COMMITTED)
            .sorted(Comparator.comparingLong(DecisionOutcome::getCommitTimestamp))
            .toList();
    assertThat(commits).isNotEmpty();
    assertThat(commits).extracting(DecisionOutcome::getCommitTimestamp).doesNotHaveDuplicates();
    for (String resource : RandomWorkload.RESOURCES) {
      checkResource(workload, resource, commits);
    }
    for (TestGroup group : workload.cluster.groups) {
      assertThat(group.engine.getReservationCount()).isZero();
    }
  }

  private static void checkResource(
      RandomWorkload workload, String resource, List<DecisionOutcome> commits) {
    SerialModel model = new SerialModel();
    List<ResourceAnswer> versions = new ArrayList<>(List.of(model.getResource(resource)));
    List<ByteString> branchIds = new ArrayList<>();
    for (DecisionOutcome commit : commits) {
      List<Effect> winner =
          workload.runsById.get(commit.getAttemptId()).branches().get(commit.getCandidateIndex());
      assertThat(model.applyBranch(winner)).as("%s", winner).isTrue();
      if (model.getResource(resource).getVersion() == versions.size()) {
        versions.add(model.getResource(resource));
        branchIds.add(commit.getBranchId());
      }
    }
    assertThat(workload.readResource(resource)).isEqualTo(versions.getLast());
    for (Map.Entry<String, ResourceAnswer> read : workload.reads) {
      if (read.getKey().equals(resource)) {
        assertThat(read.getValue()).isEqualTo(versions.get((int) read.getValue().getVersion()));
      }
    }
    TestGroup group = workload.cluster.getGroup(workload.cluster.config.getGroup(resource));
    assertThat(group.readHistory(resource, 1, Limits.MAX_PAGE_SIZE).getRecordsList())
        .extracting(HistoryRecord::getBranchId)
        .isEqualTo(branchIds);
    assertThat(listStreamedBranchIds(group, resource)).isEqualTo(branchIds);
  }

  /** Also checks that the stream has each version exactly once, in order. */
  private static List<ByteString> listStreamedBranchIds(TestGroup group, String resource) {
    List<ByteString> branchIds = new ArrayList<>();
    for (Applied applied : group.appliedResults) {
      List<Effect> effects = PartCodec.decodePart(applied.getPart().toByteArray());
      Set<Long> versions = new HashSet<>();
      for (int index = 0; index < effects.size(); index++) {
        if (effects.get(index).resource().equals(resource) && applied.getVersions(index) != 0) {
          versions.add(applied.getVersions(index));
        }
      }
      if (!versions.isEmpty()) {
        branchIds.add(applied.getBranchId());
        assertThat(versions).containsExactly((long) branchIds.size());
      }
    }
    return branchIds;
  }
}
