package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.StateCopy;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.GroupTimeAnswer;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceListAnswer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies of a restored group in which a reservation of the backup is unsettled. */
final class RestoredStateCopyIT extends ScriptedGroupFixture {
  private static final long RESTART_EPOCH = 1_000;
  private static final long MAX_RESTORED_TIMESTAMP = 5;

  private volatile boolean isReservationSettled;

  @BeforeEach
  void prepareCopy() throws InterruptedException {
    cluster.killMember(SHARD);
    group.appendBlock();
    sources.forEach(source -> source.setQueryHandler(this::answerQuery));
  }

  @Test
  void refusesAnApplicationsCopyUntilTheBoundIsFinal() {
    assertThatThrownBy(() -> StateCopy.readState(root, SHARD, 0, TIMEOUT))
        .cause()
        .isInstanceOfSatisfying(
            DeliveryException.class,
            cause -> assertThat(cause.getCode()).isEqualTo(DeliveryException.Code.UNAVAILABLE))
        .hasMessageContaining("is unsettled");

    isReservationSettled = true;
    StateCopy copy = StateCopy.readState(root, SHARD, 0, TIMEOUT);

    assertThat(copy.restartEpoch()).isEqualTo(RESTART_EPOCH);
    assertThat(copy.maxRestoredTimestamp()).isEqualTo(MAX_RESTORED_TIMESTAMP);
  }

  @Test
  void copiesAShardsStateWithAProvisionalBound() {
    CommandResult result =
        runCommand("external", "copy-state", "--directory", root, "--index", 0, "--group", 0);

    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  private Answer answerQuery(Query query) {
    if (!query.hasGroupTime()) {
      return Answer.newBuilder().setResourceList(ResourceListAnswer.getDefaultInstance()).build();
    }
    GroupTimeAnswer.Builder time = GroupTimeAnswer.newBuilder().setRestartEpoch(RESTART_EPOCH);
    if (isReservationSettled || query.getGroupTime().getAllowsProvisionalBound()) {
      time.setMaxRestoredTimestamp(MAX_RESTORED_TIMESTAMP);
    }
    return Answer.newBuilder().setGroupTime(time).build();
  }
}
