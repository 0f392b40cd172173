package dev.fenceline.protocol;

import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Refusal;

/** A request that is refused for a stated reason. */
public final class RefusalException extends Exception implements Reason.Source {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final transient Reason reason;
  private final int zoneMoveId;

  public RefusalException(ErrorCode code, Reason reason) {
    this(code, reason, 0);
  }

  /** Reports that the zone move {@code zoneMoveId} is the cause. */
  public RefusalException(ErrorCode code, Reason reason, int zoneMoveId) {
    super(reason.formatText(), null, false, false);
    this.code = code;
    this.reason = reason;
    this.zoneMoveId = zoneMoveId;
  }

  public RefusalException(ErrorCode code, ReasonCode reasonCode, Object... values) {
    this(code, Reason.create(reasonCode, values));
  }

  /** Reports one server's own refusal. A refusal in a result or an answer needs a reason code. */
  public RefusalException(ErrorCode code, String message) {
    this(code, Reason.fromText(message));
  }

  /** Reports the failure of an argument check. */
  public RefusalException(IllegalArgumentException cause) {
    this(ErrorCode.INVALID_ARGUMENT, Reason.fromException(cause));
  }

  @Override
  public Reason getReason() {
    return reason;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns 0 unless a zone move is the cause. */
  public int getZoneMoveId() {
    return zoneMoveId;
  }

  /** Returns the refusal with text, which a server sends as its own. */
  public Refusal getRefusal() {
    return toRefusal(/* hasReasonCodes= */ false);
  }

  public Refusal toRefusal(boolean hasReasonCodes) {
    Refusal.Builder refusal = Refusal.newBuilder().setCode(code).setZoneMoveId(zoneMoveId);
    return hasReasonCodes
        ? refusal.addAllReasons(reason.encode()).build()
        : refusal.setMessage(reason.formatText()).build();
  }
}
