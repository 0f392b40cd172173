package dev.fenceline.client.delivery;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The reason why a subscription has ended, or a head could not be read. */
public final class DeliveryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The cause of a failure. */
  public enum Code {
    /** The handler threw the exception's cause. */
    HANDLER_FAILED,
    /** The member does not consume the group, lacks a grant, or has a retired key. */
    PERMISSION_DENIED,
    /** The group has pruned the block after the position. */
    POSITION_PRUNED,
    /** The group has certified no block with the position's sequence. */
    POSITION_BEYOND_HEAD,
    /** This consumer has acknowledged a later position, so its storage is empty or outdated. */
    POSITION_ACKNOWLEDGED,
    /** The group's block with the position's sequence has another receipt hash. */
    HISTORY_MISMATCH,
    /** The group was restored from a backup, and the operator has not yet accepted that. */
    RESTORE_PENDING,
    /** A restore has discarded blocks before the position, and has not reinstated all of them. */
    COMMITS_LOST,
    /** A group was restored after the snapshot of a watch, which may list lost commits. */
    SNAPSHOT_EXPIRED,
    /** There is evidence that more than 2 members of the group are faulty. */
    GROUP_DISTRUSTED,
    /** No quorum reported the head in time, or the call's subscription or consumer has ended. */
    UNAVAILABLE,
    /** The consumer's own thread threw the exception's cause. */
    INTERNAL
  }

  private final Code code;
  private final transient @Nullable Position resumePosition;

  public DeliveryException(Code code, int group, String message) {
    this(code, group, message, null, null);
  }

  public DeliveryException(
      Code code,
      int group,
      String message,
      @Nullable Position resumePosition,
      @Nullable Throwable cause) {
    super(
        code + ": " + (message.startsWith("group=") ? "" : "group=" + group + ": ") + message,
        cause);
    this.code = code;
    this.resumePosition = resumePosition;
  }

  public Code getCode() {
    return code;
  }

  /** Returns whether the same call may succeed later. */
  public boolean isRetryable() {
    return code == Code.UNAVAILABLE || code == Code.RESTORE_PENDING;
  }

  /**
   * Returns where a new subscription can start. After {@link Code#POSITION_PRUNED} it skips the
   * pruned effects, and after {@link Code#COMMITS_LOST} it continues in the new history.
   */
  public Optional<Position> getResumePosition() {
    return Optional.ofNullable(resumePosition);
  }
}
