package dev.fenceline.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.EncodedReason;
import dev.fenceline.protocol.wire.FailureReason;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Why a request failed: a code of reason.proto with the values of its fields. Results hold the
 * encoded form from protocol version 4, and the text before it. This class formats that text.
 */
public final class Reason {
  /** An exception that has a reason. */
  public interface Source {
    Reason getReason();
  }

  /** The text of a field that a faulty peer has omitted. */
  private static final String MISSING_VALUE = "?";

  private final EncodedReason values;
  private final List<Reason> nestedReasons;

  /** Replaces the code's template in this process, and is never encoded. */
  private final @Nullable String freeText;

  private Reason(EncodedReason values, List<Reason> nestedReasons, @Nullable String freeText) {
    this.values = values;
    this.nestedReasons = nestedReasons;
    this.freeText = freeText;
  }

  /**
   * Creates a reason from the values of the code's fields, in the order of its template. A string
   * is a name, and a code is a nested reason without fields.
   */
  public static Reason create(ReasonCode code, Object... values) {
    EncodedReason.Builder encoded = EncodedReason.newBuilder().setCode(code);
    List<Reason> nestedReasons = new ArrayList<>();
    for (Object value : values) {
      if (value instanceof Reason nested) {
        nestedReasons.add(nested);
      } else if (value instanceof ReasonCode nestedCode) {
        nestedReasons.add(create(nestedCode));
      } else if (value instanceof String name) {
        int length = Math.min(name.codePointCount(0, name.length()), Limits.MAX_NAME_BYTES);
        encoded.addNames(name.substring(0, name.offsetByCodePoints(0, length)));
      } else if (value instanceof Principal principal) {
        encoded.addNumbers(principal.encode());
      } else if (value instanceof List<?> numbers) {
        numbers.forEach(number -> encoded.addNumbers(((Number) number).longValue()));
      } else {
        encoded.addNumbers(((Number) value).longValue());
      }
    }
    return new Reason(encoded.build(), nestedReasons, null);
  }

  /** Returns a reason without a code. */
  public static Reason fromText(String text) {
    return new Reason(EncodedReason.getDefaultInstance(), List.of(), text);
  }

  /** Returns the reason of {@code exception}. A library's message is not part of its encoding. */
  public static Reason fromException(Exception exception) {
    if (exception instanceof Source source) {
      return source.getReason();
    }
    String text = String.valueOf(exception.getMessage());
    return exception instanceof InvalidProtocolBufferException
        ? new Reason(create(ReasonCode.UNDECODABLE).values, List.of(), text)
        : fromText(text);
  }

  public static Reason fromRefusal(Refusal refusal) {
    return refusal.getReasonsCount() == 0
        ? fromText(refusal.getMessage())
        : decodeReason(refusal.getReasonsList().iterator());
  }

  public static Reason fromRelease(Release release) {
    return release.getDetailsCount() == 0
        ? fromText(release.getMessage())
        : decodeReason(release.getDetailsList().iterator());
  }

  private static Reason decodeReason(Iterator<EncodedReason> input) {
    EncodedReason values = input.next();
    int nestedCount =
        ReasonTemplate.getTemplate(values.getCode()).countFields(ReasonTemplate.Type.REASON);
    List<Reason> nestedReasons = new ArrayList<>();
    while (nestedReasons.size() < nestedCount && input.hasNext()) {
      nestedReasons.add(decodeReason(input));
    }
    return new Reason(values, nestedReasons, null);
  }

  public List<EncodedReason> encode() {
    List<EncodedReason> encoded = new ArrayList<>(List.of(values));
    nestedReasons.forEach(nested -> encoded.addAll(nested.encode()));
    return encoded;
  }

  public Release toRelease(ReleaseReason kind, boolean hasReasonCodes) {
    Release.Builder release = Release.newBuilder().setReason(kind);
    return (hasReasonCodes ? release.addAllDetails(encode()) : release.setMessage(formatText()))
        .build();
  }

  public ReasonCode getCode() {
    return values.getCode();
  }

  /** Returns whether this reason and each nested one has a code and exactly its fields. */
  public boolean isComplete() {
    return getCode() != ReasonCode.REASON_CODE_UNSPECIFIED
        && ReasonTemplate.getTemplate(getCode())
            .acceptsCounts(values.getNumbersCount(), values.getNamesCount(), nestedReasons.size())
        && nestedReasons.stream().allMatch(Reason::isComplete);
  }

  /** Returns the value of a numeric field of the code's template. */
  public long getNumber(String field) {
    return values.getNumbers(ReasonTemplate.getTemplate(getCode()).getField(field).index());
  }

  public String formatText() {
    return freeText == null
        ? ReasonTemplate.getTemplate(getCode()).formatText(this::formatField)
        : freeText;
  }

  /** Formats a reason from a peer, whose free text is quoted and escaped. */
  public String formatEscaped() {
    return freeText == null ? formatText() : Names.quote(freeText);
  }

  private String formatField(ReasonTemplate.Field field) {
    int index = field.index();
    int valueCount =
        switch (field.type()) {
          case NAME -> values.getNamesCount();
          case REASON -> nestedReasons.size();
          case LIST -> 1;
          default -> values.getNumbersCount();
        };
    if (index >= valueCount) {
      return MISSING_VALUE;
    }
    return switch (field.type()) {
      case NAME -> Names.quote(values.getNames(index));
      case REASON -> nestedReasons.get(index).formatText();
      case LIST -> values.getNumbersList().toString();
      case NUMBER -> Long.toString(values.getNumbers(index));
      case UNSIGNED -> Long.toUnsignedString(values.getNumbers(index));
      case PRINCIPAL -> Principal.decode((int) values.getNumbers(index)).toString();
      case CODE_POINT -> String.format(Locale.ROOT, "U+%04X", values.getNumbers(index));
      case FAILURE -> String.valueOf(FailureReason.forNumber((int) values.getNumbers(index)));
      case STATUS -> String.valueOf(CandidateStatus.forNumber((int) values.getNumbers(index)));
      case RESULT_KIND -> String.valueOf(Result.KindCase.forNumber((int) values.getNumbers(index)));
    };
  }
}
