package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.function.Predicate;

/** A call that is one request through a group's log. */
abstract class OrderedCall<T> extends PendingCall<T> {
  private final int group;
  private final Submission submission;

  OrderedCall(
      ClientContext context, int group, Request.Builder request, Predicate<Result> matcher) {
    super(context, context.options.timeout());
    this.group = group;
    this.submission = new Submission(request, List.of(), matcher, this::onResult, this::onFailure);
  }

  /** Creates a call whose only result is an acknowledgement. */
  static OrderedCall<Boolean> createAcknowledged(
      ClientContext context, int group, Request.Builder request) {
    return new OrderedCall<>(context, group, request, result -> false) {
      @Override
      void onResult(Result result, Certificate certificate) {
        complete(true);
      }
    };
  }

  abstract void onResult(Result result, Certificate certificate);

  @Override
  final void onStart() {
    context.getLink(group).submitter.submit(submission);
  }

  @Override
  final void onFinish() {
    submission.cancel();
  }

  @Override
  final String describeWait() {
    return "a certificate from group=" + group;
  }

  private void onFailure(FencelineException failure, boolean isCertified) {
    if (isCertified) {
      fail(failure);
    } else {
      interrupt(failure);
    }
  }
}
