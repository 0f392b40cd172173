package dev.fenceline.protocol.certificate;

/** A certificate or proof that does not verify. The message names the cause. */
public class InvalidCertificateException extends Exception {
  private static final long serialVersionUID = 1;

  public InvalidCertificateException(String message) {
    super(message, null, false, false);
  }

  /** Returns the adjective by which a message describes the certificate, after "an". */
  public String getVerdict() {
    return "invalid";
  }
}
