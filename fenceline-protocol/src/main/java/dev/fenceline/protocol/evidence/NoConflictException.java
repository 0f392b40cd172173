package dev.fenceline.protocol.evidence;

import dev.fenceline.protocol.certificate.InvalidCertificateException;

/** Both sides of the evidence verify, but one history of the group explains them. */
public class NoConflictException extends InvalidCertificateException {
  private static final long serialVersionUID = 1;

  NoConflictException(String message) {
    super(message);
  }
}
