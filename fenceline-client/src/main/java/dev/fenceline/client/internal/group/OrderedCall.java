package dev.fenceline.client.internal.group;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.function.Predicate;

/** A call that is one request through a group's log. */
public abstract class OrderedCall<T> extends PendingCall<T> {
  private final GroupSessions sessions;
  private final int group;
  private Submission submission;

  protected OrderedCall(
      GroupSessions sessions, int group, Request.Builder request, Predicate<Result> matcher) {
    this.sessions = sessions;
    this.group = group;
    this.submission = new Submission(request, List.of(), matcher, this::onResult, this::onFailure);
  }

  /** Creates a call whose only result is an acknowledgement. */
  public static OrderedCall<Boolean> createAcknowledged(
      GroupSessions sessions, int group, Request.Builder request) {
    return new OrderedCall<>(sessions, group, request, result -> false) {
      @Override
      protected void onResult(Result result, Certificate certificate) {
        complete(true);
      }
    };
  }

  protected abstract void onResult(Result result, Certificate certificate);

  /** Runs on the client's thread, before each request is queued. */
  protected void prepareSubmission() {}

  @Override
  protected int getAwaitedGroup() {
    return group;
  }

  @Override
  protected final void onStart() {
    prepareSubmission();
    sessions.getSession(group).submitter.submitRequest(submission, /* isUrgent= */ false);
  }

  /** Continues the call with another request, after the result of the previous one. */
  protected final void submitNextRequest(Request.Builder request, Predicate<Result> matcher) {
    submission = new Submission(request, List.of(), matcher, this::onResult, this::onFailure);
    onStart();
  }

  @Override
  protected final void onFinish() {
    submission.cancel();
  }

  @Override
  protected String describeWait() {
    return "a certificate from group=" + group;
  }

  private void onFailure(FencelineException failure, boolean isCertified) {
    // An earlier copy of an abort may have executed before the grant was withdrawn.
    boolean mayHaveExecuted =
        submission.request.hasAbort()
            && failure.getCode() == FencelineException.Code.PERMISSION_DENIED;
    if (isCertified && !mayHaveExecuted) {
      fail(failure);
    } else {
      interrupt(failure);
    }
  }
}
