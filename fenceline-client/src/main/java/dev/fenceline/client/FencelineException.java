package dev.fenceline.client;

import dev.fenceline.protocol.ProtocolVersion;

/**
 * A call that was refused, or a read that failed. A commit that fails with it has committed
 * nothing; it says nothing about other calls for the same decision.
 */
public final class FencelineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The cause of a failure. */
  public enum Code {
    INVALID_ARGUMENT(false),
    PERMISSION_DENIED(false),
    DATE_OUT_OF_RETENTION(false),
    /** The decision has committed, but a restore has lost its effects in a group. */
    EFFECTS_LOST(false),
    /** The replicas cannot rewind to a snapshot any more. A new one will work. */
    SNAPSHOT_EXPIRED(false),
    /** The client holds evidence that more than 2 members of a group are faulty. */
    GROUP_DISTRUSTED(false),
    /** The client or the decision is closed. */
    CLOSED(false),
    /** A quota of the client or of the replicas is exhausted. */
    RESOURCE_EXHAUSTED(true),
    DISK_FULL(true),
    /** A group was restored from a backup, and is suspended until the operator accepts that. */
    RESTORE_PENDING(true),
    /** The call needs a protocol version to which the operator has not switched the cluster. */
    UPGRADE_PENDING(true),
    /** No quorum answered within the timeout. A commit reports this as {@link Outcome.Unknown}. */
    UNAVAILABLE(true);

    private final boolean isRetryable;

    Code(boolean isRetryable) {
      this.isRetryable = isRetryable;
    }
  }

  private final Code code;
  private final String reasonCode;

  public FencelineException(Code code, String message) {
    this(code, message, "");
  }

  public FencelineException(Code code, String message, String reasonCode) {
    // An overloaded client creates many of these, so a retryable one has no stack trace.
    super(code + ": " + message, null, true, !code.isRetryable);
    this.code = code;
    this.reasonCode = reasonCode;
  }

  /** Returns the failure of a call whose {@code feature} needs the version {@code required}. */
  public static FencelineException createUpgradePending(String feature, ProtocolVersion required) {
    return new FencelineException(Code.UPGRADE_PENDING, required.describeRequirement(feature));
  }

  public Code getCode() {
    return code;
  }

  /**
   * Returns the name of the code in reason.proto with which a group has refused the request, such
   * as {@code UNKNOWN_TERMINAL}. It is empty for any other failure, and before protocol version 4.
   */
  public String getReasonCode() {
    return reasonCode;
  }

  /** Returns whether the same call may succeed later. */
  public boolean isRetryable() {
    return code.isRetryable;
  }
}
