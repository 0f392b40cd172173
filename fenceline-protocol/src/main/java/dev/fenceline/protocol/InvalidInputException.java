package dev.fenceline.protocol;

import dev.fenceline.protocol.wire.ReasonCode;

/** The failure of an argument check that replicas also run, and whose reason they certify. */
public final class InvalidInputException extends IllegalArgumentException implements Reason.Source {
  private static final long serialVersionUID = 1;

  private final transient Reason reason;

  public InvalidInputException(ReasonCode code, Object... values) {
    this(Reason.create(code, values));
  }

  private InvalidInputException(Reason reason) {
    super(reason.formatText());
    this.reason = reason;
  }

  @Override
  public Reason getReason() {
    return reason;
  }
}
