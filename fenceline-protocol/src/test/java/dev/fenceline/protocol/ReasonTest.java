package dev.fenceline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.EncodedReason;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class ReasonTest {
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"UNRECOGNIZED", "REASON_CODE_UNSPECIFIED"})
  void formatsEveryFieldAfterDecoding(ReasonCode code) {
    ReasonTemplate template = ReasonTemplate.getTemplate(code);
    List<Object> values =
        new ArrayList<>(Collections.nCopies(template.countFields(ReasonTemplate.Type.NUMBER), 1));
    values.addAll(Collections.nCopies(template.countFields(ReasonTemplate.Type.NAME), "name"));
    values.addAll(
        Collections.nCopies(
            template.countFields(ReasonTemplate.Type.REASON), ReasonCode.FIELD_HOME));
    Reason reason = Reason.create(code, values.toArray());

    assertThat(reason.isComplete()).isTrue();
    assertThat(formatDecoded(reason))
        .isEqualTo(reason.formatText())
        .isNotEmpty()
        .doesNotContain("{", "}", "?", "null");
  }

  @Test
  void formatsTypedFields() {
    assertThat(
            formatDecoded(
                Reason.create(
                    ReasonCode.ACTION_FORBIDDEN,
                    Principal.ofReplica(3, 6),
                    Reason.create(ReasonCode.ACTION_REQUEST_WATERMARK, 2))))
        .isEqualTo("replica-3-6 may not request the watermark for group=2");
    assertThat(formatDecoded(Reason.create(ReasonCode.SEQUENCE_TOO_HIGH, -1L, 7)))
        .isEqualTo("sequence=18446744073709551615 is not below 7");
    assertThat(formatDecoded(Reason.create(ReasonCode.REQUEST_LACKS_VOTES, List.of(1, 4))))
        .isEqualTo("the request lacks the votes of groups=[1, 4]");
    assertThat(
            formatDecoded(
                Reason.create(
                    ReasonCode.REPAIR_INFEASIBLE, FailureReason.VERSION_MISMATCH_VALUE, "a\n{b}")))
        .isEqualTo("VERSION_MISMATCH on resource \"a\\u000a{b}\"");
  }

  @Test
  void omitsALibrarysMessageFromTheEncoding() {
    Reason reason =
        Reason.create(
            ReasonCode.RECEIPT_MALFORMED,
            Reason.fromException(new InvalidProtocolBufferException("invalid tag")));

    assertThat(reason.formatText()).isEqualTo("malformed receipt: invalid tag");
    assertThat(encodeRefusal(reason).toString()).doesNotContain("invalid tag");
    assertThat(formatDecoded(reason))
        .isEqualTo("malformed receipt: the bytes are no valid protobuf message");
  }

  @Test
  void truncatesALongName() {
    Reason reason = Reason.create(ReasonCode.UNKNOWN_TERMINAL, "x".repeat(5000));
    assertThat(reason.encode().get(0).getNames(0)).hasSize(Limits.MAX_NAME_BYTES);
  }

  @Test
  void formatsTheMalformedReasonsOfAFaultyPeer() {
    Reason withoutValues = Reason.create(ReasonCode.PATH_MALFORMED);
    Refusal unknown =
        Refusal.newBuilder().addReasons(EncodedReason.newBuilder().setCodeValue(99_999)).build();

    assertThat(withoutValues.isComplete()).isFalse();
    assertThat(formatDecoded(withoutValues)).startsWith("? ? must have the form ?");
    assertThat(Reason.fromRefusal(unknown).formatEscaped()).contains("unknown to this release");
    assertThat(Reason.fromRefusal(Refusal.newBuilder().setMessage("a\nb").build()).formatEscaped())
        .isEqualTo("\"a\\u000ab\"");
  }

  private static Refusal encodeRefusal(Reason reason) {
    return new RefusalException(ErrorCode.INVALID_ARGUMENT, reason)
        .toRefusal(/* hasReasonCodes= */ true);
  }

  private static String formatDecoded(Reason reason) {
    return Reason.fromRefusal(encodeRefusal(reason)).formatEscaped();
  }
}
