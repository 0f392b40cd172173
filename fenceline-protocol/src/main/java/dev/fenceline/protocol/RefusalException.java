package dev.fenceline.protocol;

import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Refusal;

/** A request that is refused for a stated reason. */
public final class RefusalException extends Exception {
  private static final long serialVersionUID = 1;

  private final Refusal refusal;

  public RefusalException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.refusal = Refusal.newBuilder().setCode(code).setMessage(message).build();
  }

  /** Reports the failure of an argument check. */
  public RefusalException(IllegalArgumentException cause) {
    this(ErrorCode.INVALID_ARGUMENT, String.valueOf(cause.getMessage()));
  }

  public Refusal getRefusal() {
    return refusal;
  }
}
