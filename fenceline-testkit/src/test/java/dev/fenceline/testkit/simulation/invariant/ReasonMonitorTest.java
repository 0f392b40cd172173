package dev.fenceline.testkit.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.RefusedRequest;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Vote;
import org.junit.jupiter.api.Test;

final class ReasonMonitorTest {
  private final Violations violations = new Violations();
  private final ReasonMonitor monitor = new ReasonMonitor(violations, 1, ProtocolVersion.V3);

  @Test
  void reportsTextAfterACheckpointThatIsStoredLate() throws InvalidProtocolBufferException {
    observeResult(6, createRefusal(/* hasReasonCodes= */ false));
    monitor.observeRules(0, 6, RulesVersion.V4);
    violations.throwFirst();

    monitor.observeRules(0, 5, RulesVersion.V4);
    assertThatThrownBy(violations::throwFirst).hasMessageContaining("sequence=6 of group=0");
  }

  @Test
  void acceptsTextOnlyForAnAttemptFromBeforeTheSwitch() throws InvalidProtocolBufferException {
    observeResult(1, createDeclinedVote("earlier"));
    monitor.observeRules(0, 1, RulesVersion.V4);
    observeResult(2, createDeclinedVote("earlier"));
    violations.throwFirst();

    observeResult(3, createDeclinedVote("later"));
    assertThatThrownBy(violations::throwFirst).hasMessageContaining("sequence=3 of group=0");
  }

  @Test
  void reportsAReasonWithoutACode() throws InvalidProtocolBufferException {
    observeResult(1, createRefusal(/* hasReasonCodes= */ true));
    assertThatThrownBy(violations::throwFirst).hasMessageContaining("lacks a code");
  }

  private void observeResult(long sequence, Result.Builder result)
      throws InvalidProtocolBufferException {
    monitor.observeBlock(
        Receipt.newBuilder().setSequence(sequence).build(),
        BlockResults.newBuilder().addResults(result.build().toByteString()).build());
  }

  private static Result.Builder createRefusal(boolean hasReasonCodes) {
    var exception = new RefusalException(ErrorCode.INVALID_ARGUMENT, "text");
    return Result.newBuilder()
        .setRefused(RefusedRequest.newBuilder().setRefusal(exception.toRefusal(hasReasonCodes)));
  }

  private static Result.Builder createDeclinedVote(String attemptId) {
    return Result.newBuilder()
        .setVote(
            Vote.newBuilder()
                .setAttemptId(ByteString.copyFromUtf8(attemptId))
                .setDeclined(Release.newBuilder().setMessage("text")));
  }
}
