package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Submit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator fills its quota with attempts whose home fence expires in a year, and exits. */
final class DistantExpiryScenarioTest {
  private static final int BATCH_COUNT = 20;

  private final Scenario scenario = new Scenario(ClusterPlan.createDefault(2));
  private final SimulatedCluster cluster = scenario.cluster;

  @ParameterizedTest
  @CsvSource({"0, 30", "2, 120"})
  void releasesEveryReservation(int silentReplicaCount, int timeoutSeconds) {
    scenario.dropFrames(
        (sender, recipient, frame) ->
            Math.min(sender.index(), recipient.index()) < silentReplicaCount
                && Scenario.listRequests(frame).stream().anyMatch(Request::hasResolve));
    for (int index = 0; index < BATCH_COUNT; index++) {
      reserveAttempts(index * Limits.MAX_REQUESTS_PER_BATCH);
    }
    ReplicaNode leader = cluster.getLeader(1);
    assertThat(leader.getStatus().getReservationCount()).isGreaterThan(5_000);
    cluster.getCoordinator(0).kill();

    cluster.runUntil(
        Duration.ofSeconds(timeoutSeconds),
        "no reservation is left",
        () -> leader.getStatus().getReservationCount() == 0);
  }

  private void reserveAttempts(int firstIndex) {
    Submit.Builder submit = Submit.newBuilder();
    List<Request> requests = new ArrayList<>();
    for (int index = firstIndex; index < firstIndex + Limits.MAX_REQUESTS_PER_BATCH; index++) {
      byte[] part =
          PartCodec.encodePart(
              List.of(new Effect.AcquireLease(Scenario.getBerth(1), index, index + 1, "call")));
      Attempt.Builder attempt =
          Attempt.newBuilder().setDecision(Scenario.createId("call-" + index).toKey());
      attempt
          .addCandidatesBuilder()
          .addPartsBuilder()
          .setGroup(1)
          .setDigest(Digests.computeDigest(Digests.Domain.PART, part));
      long nowMs = cluster.getTrueTimeMillis();
      attempt
          .addFencesBuilder()
          .setEpoch(1000)
          .setExpiryMs(nowMs + Duration.ofDays(365).toMillis());
      attempt.addFencesBuilder().setGroup(1).setExpiryMs(nowMs + 10_000);
      Request.Builder request = Request.newBuilder();
      request.getReserveBuilder().setAttempt(attempt.build().toByteString());
      requests.add(request.build());
      submit.addParts(ByteString.copyFrom(part));
    }
    ClientNode coordinator = cluster.getCoordinator(0);
    SignedBatch batch =
        Batches.signBatch(cluster.createKeyring(coordinator.getPrincipal()), 1, requests).batch();
    assertThat(scenario.submitBatch(coordinator, 1, submit.setBatch(batch).build()).hasVote())
        .isTrue();
  }
}
