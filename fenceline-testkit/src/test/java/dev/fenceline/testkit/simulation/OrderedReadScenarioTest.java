package dev.fenceline.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.Branch;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OrderedReadScenarioTest {
  private static final int RECORD_COUNT = 1_000;
  private static final int READ_COUNT = 100;

  /**
   * Outside the log, such a page counts as 2 ms, and slow reads get a fifth of the time, so these
   * would take at least 1 s.
   */
  @Test
  void doesNotPaceHistoryReadsThatACoordinatorOrders() {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
    String account = ClusterPlan.getZone(0) + "/account";
    Effect line = new Effect.PostLedgerLine(account, 1, 0, "");
    for (int index = 0; index < RECORD_COUNT; index++) {
      scenario.awaitCommit(scenario.startCommit(0, "line-" + index, Branch.of(line)));
    }
    ClientNode reader = scenario.cluster.getCoordinator(1);
    Request.Builder read = Request.newBuilder();
    long startNanos = scenario.cluster.getQueue().getNowNanos();

    for (int index = 0; index < READ_COUNT; index++) {
      read.getReadBuilder()
          .getQueryBuilder()
          .getHistoryBuilder()
          .setResource(account)
          .setFromVersion(1)
          .setLimit(RECORD_COUNT);
      Submit submit =
          Submit.newBuilder()
              .setBatch(
                  Batches.signBatch(
                          scenario.cluster.createKeyring(reader.getPrincipal()),
                          0,
                          List.of(read.build()),
                          index)
                      .batch())
              .build();
      Result result = scenario.submitBatch(reader, 0, submit);
      assertThat(result.getRead().getAnswer().getHistory().getRecordsCount())
          .isEqualTo(RECORD_COUNT);
    }

    assertThat(Duration.ofNanos(scenario.cluster.getQueue().getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(700));
  }

  /** Answers at different times would differ for a busy resource, and the client would order it. */
  @ParameterizedTest
  @CsvSource({"0, 5", "128, 1"})
  void defersSlowReadsOfAResourceOnlyIfItIsNotBusy(int laterCommitCount, int expectedReplyCount) {
    Scenario scenario = new Scenario(ClusterPlan.createDefault(1));
    scenario.awaitCommit(scenario.startCommit(0, "booking", Scenario.createLease("vessel", 0)));
    scenario.commitCommands(0, laterCommitCount, Duration.ZERO);
    scenario.cluster.runFor(Duration.ofMillis(200));
    ReplicaNode replica = scenario.cluster.getReplica(0, 3);
    var connection = new SlowConnection(replica.getProcess(), new ArrayList<>());

    for (int requestId = 1; requestId <= 5; requestId++) {
      Frame.Builder frame = Frame.newBuilder();
      frame
          .getReadBuilder()
          .setRequestId(requestId)
          .getQueryBuilder()
          .getResourceBuilder()
          .setResource(Scenario.getBerth(0));
      replica.getReplica().onFrame(connection, frame.build());
    }

    assertThat(connection.replies)
        .hasSize(expectedReplyCount)
        .noneMatch(reply -> reply.getReadReply().hasRefusal());
  }

  /** The computation of an answer asks for the peer, which takes 1 ms here. */
  private record SlowConnection(SimulatedProcess process, List<Frame> replies)
      implements Connection {
    @Override
    public Principal getPeer() {
      process.advanceMonotonicClock(1_000_000);
      return Principal.ofCoordinator(1);
    }

    @Override
    public boolean send(Frame frame) {
      return !frame.hasReadReply() || replies.add(frame);
    }

    @Override
    public boolean isConnected() {
      return true;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
