package dev.fenceline.protocol.certificate;

import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.wire.ReasonCode;

/** A certificate or proof that does not verify. The message names the cause. */
public class InvalidCertificateException extends Exception implements Reason.Source {
  private static final long serialVersionUID = 1;

  private final transient Reason reason;

  /** Reports a failure that no replica certifies, and that therefore needs no code. */
  public InvalidCertificateException(String message) {
    this(Reason.fromText(message));
  }

  public InvalidCertificateException(ReasonCode code, Object... values) {
    this(Reason.create(code, values));
  }

  private InvalidCertificateException(Reason reason) {
    super(reason.formatText(), null, false, false);
    this.reason = reason;
  }

  @Override
  public Reason getReason() {
    return reason;
  }

  /** Returns the adjective by which a message describes the certificate, after "an". */
  public String getVerdict() {
    return "invalid";
  }
}
