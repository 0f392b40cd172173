package dev.fenceline.testkit.bench;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.testkit.history.Call;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the client's results to history records. */
final class Calls {
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  private Calls() {}

  /** Returns a future that also fails if {@code call} throws a refusal. */
  static <T> CompletableFuture<T> startCall(Supplier<CompletableFuture<T>> call) {
    try {
      return call.get();
    } catch (FencelineException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /** Returns the client's error. Any other failure is a defect, which it rethrows. */
  static FencelineException unwrapFailure(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof FencelineException exception) {
      return exception;
    }
    throw new IllegalStateException("a client call failed unexpectedly: " + cause, cause);
  }

  static String formatError(@Nullable Throwable failure) {
    return failure == null ? "" : String.valueOf(unwrapFailure(failure).getMessage());
  }

  /**
   * Returns the code and the message without its numbers, which identify the limit that refused.
   */
  static String formatErrorKind(@Nullable Throwable failure) {
    return "(%s) %s"
        .formatted(
            NUMBER.matcher(formatError(failure)).replaceAll("N"), unwrapFailure(failure).getCode());
  }

  static Call.Outcome convertOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed committed ->
          new Call.Outcome(
              Call.Status.COMMITTED,
              committed.branchId().bytes(),
              committed.commitTimestamp(),
              committed.certificate(),
              "");
      case Outcome.Conflict conflict -> convertOutcome(conflict.winner());
      case Outcome.Rejected rejected ->
          new Call.Outcome(Call.Status.REJECTED, ByteString.EMPTY, 0, rejected.certificate(), "");
      case Outcome.Aborted aborted ->
          new Call.Outcome(Call.Status.ABORTED, ByteString.EMPTY, 0, aborted.certificate(), "");
      case Outcome.Unknown unknown ->
          Call.Outcome.createFailure(Call.Status.UNKNOWN, unknown.reason());
    };
  }

  static ResourceAnswer convertState(ResourceState state) {
    ResourceAnswer.Builder answer =
        ResourceAnswer.newBuilder()
            .setVersion(state.version())
            .setBalance(state.balance())
            .setHasMoreLeases(state.hasMoreLeases());
    for (ResourceState.Lease lease : state.leases()) {
      answer.addLeases(
          LeaseRecord.newBuilder()
              .setStart(lease.start())
              .setEnd(lease.end())
              .setHolder(lease.holder()));
    }
    state
        .blockedWindows()
        .forEach(
            window ->
                answer.addBlockedWindowsBuilder().setStart(window.start()).setEnd(window.end()));
    return answer.build();
  }

  static HistoryAnswer convertPage(HistoryPage page) {
    HistoryAnswer.Builder answer = HistoryAnswer.newBuilder().setHasMore(page.hasMore());
    for (HistoryPage.Entry entry : page.entries()) {
      answer.addRecords(
          HistoryRecord.newBuilder()
              .setVersion(entry.version())
              .setDecision(entry.decision().toKey())
              .setBranchId(entry.branchId().bytes())
              .setCommitTimestamp(entry.commitTimestamp())
              .setEffects(UnsafeByteOperations.unsafeWrap(PartCodec.encodePart(entry.effects()))));
    }
    return answer.build();
  }
}
