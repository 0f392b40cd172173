package dev.fenceline.client.internal.group;

import com.google.protobuf.ByteString;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One request on its way through a group's log. It gets at most one callback. */
public final class Submission {
  /** Bytes that a request names by digest, and that a replica may already hold. */
  public interface Attachment {
    ByteString getBytes();

    int getByteCount();

    boolean isHeldBy(int replicaIndex);
  }

  /** Receives a result that is verified, names the request and is not a refusal. */
  public interface ResultHandler {
    void onResult(Result result, Certificate certificate);
  }

  /** Receives the refusal of a request. Unless {@code isCertified}, it may still execute. */
  public interface FailureHandler {
    void onFailure(FencelineException failure, boolean isCertified);
  }

  final Request request;

  /** The parts that the request names in this group. */
  final List<? extends Attachment> parts;

  long queuedNanos;
  @Nullable RoundTrip roundTrip;

  private final Predicate<Result> matcher;
  private final ResultHandler resultHandler;
  private final FailureHandler failureHandler;
  private boolean isPending = true;
  private @Nullable CommitWindow window;
  private int cost;

  /** {@code matcher} says whether a verdict, a vote or a read result names this request. */
  public Submission(
      Request.Builder request,
      List<? extends Attachment> parts,
      Predicate<Result> matcher,
      ResultHandler resultHandler,
      FailureHandler failureHandler) {
    this.request = request.build();
    this.parts = parts;
    this.matcher = matcher;
    this.resultHandler = resultHandler;
    this.failureHandler = failureHandler;
  }

  /** Stops the retransmissions and the callback. The request may still execute. */
  public void cancel() {
    finishRequest(false);
  }

  public boolean isPending() {
    return isPending;
  }

  public long getQueuedNanos() {
    return queuedNanos;
  }

  /** Requires that the request has a result. */
  public RoundTrip getRoundTrip() {
    return Objects.requireNonNull(roundTrip);
  }

  int countPartBytes() {
    int byteCount = 0;
    for (Attachment part : parts) {
      byteCount += part.getByteCount();
    }
    return byteCount;
  }

  /** Returns whether {@code result} answers this request, at {@code index} in a batch. */
  boolean isAnsweredBy(Result result, ByteString batchDigest, int index) {
    return switch (result.getKindCase()) {
      case REFUSED ->
          result.getRefused().getBatchDigest().equals(batchDigest)
              && result.getRefused().getRequestIndex() == index;
      case ACKNOWLEDGED ->
          result.getAcknowledged().getBatchDigest().equals(batchDigest)
              && result.getAcknowledged().getRequestIndex() == index;
      default -> matcher.test(result);
    };
  }

  void complete(int group, Result result, Certificate certificate) {
    if (result.hasRefused()) {
      Refusal refusal = result.getRefused().getRefusal();
      // A block that the restored group has lost may have executed the request.
      fail(
          RefusalTally.createFailure(group, refusal),
          refusal.getCode() != ErrorCode.RESTORE_PENDING);
    } else if (finishRequest(true)) {
      resultHandler.onResult(result, certificate);
    }
  }

  void fail(FencelineException failure, boolean isCertified) {
    if (finishRequest(false)) {
      failureHandler.onFailure(failure, isCertified);
    }
  }

  /** Counts the request in {@code groupWindow} for as long as it is pending. */
  void enterWindow(CommitWindow groupWindow) {
    window = groupWindow;
    cost = groupWindow.addRequest(request, countPartBytes());
  }

  /** Returns whether the request was still pending. */
  private boolean finishRequest(boolean isAnswered) {
    boolean wasPending = isPending;
    isPending = false;
    if (wasPending && window != null) {
      window.removeRequest(cost, isAnswered);
    }
    return wasPending;
  }
}
