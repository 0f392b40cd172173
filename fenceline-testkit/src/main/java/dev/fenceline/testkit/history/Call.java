package dev.fenceline.testkit.history;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One completed client call. docs/history-format.md defines each field. */
public sealed interface Call {
  Span span();

  /**
   * The caller and the interval, on the writing process's monotonic clock. The start is taken
   * before the call and the end after it returns.
   */
  record Span(int coordinator, long startNanos, long endNanos) {}

  /** A branch. {@code effects} is empty if a compact history omits them. */
  record Branch(ByteString id, List<Effect> effects) {}

  /** What a commit, an abort or an outcome read returned. */
  enum Status {
    COMMITTED,
    REJECTED,
    ABORTED,
    /** The call timed out; the decision may commit later. */
    UNKNOWN,
    /** The call failed before any attempt could be accepted. */
    REFUSED,
    /** An outcome read found no outcome. */
    UNDECIDED
  }

  /**
   * The client's claim, which a checker compares with the certificate.
   *
   * @param branchId empty unless COMMITTED
   * @param commitTimestamp 0 unless COMMITTED
   * @param error empty unless UNKNOWN or REFUSED
   */
  record Outcome(
      Status status,
      ByteString branchId,
      long commitTimestamp,
      @Nullable Certificate certificate,
      String error) {
    public boolean canHaveCommitted(ByteString candidateId) {
      return status == Status.UNKNOWN || candidateId.equals(branchId);
    }

    public static Outcome createFailure(Status status, String error) {
      return new Outcome(status, ByteString.EMPTY, 0, null, error);
    }
  }

  /** Runs branches early. {@code error} is empty if a quorum of each group acknowledged them. */
  record Launch(Span span, DecisionKey decision, List<Branch> branches, String error)
      implements Call {}

  /**
   * Commits the first feasible of {@code branches}.
   *
   * @param launchStartNanos the start of the call that first sent {@code branches}
   */
  record Commit(
      Span span,
      DecisionKey decision,
      long launchStartNanos,
      List<Branch> branches,
      Outcome outcome)
      implements Call {
    /** Returns whether a compact history keeps the effects of {@code branch}. */
    boolean canHaveCommitted(Branch branch) {
      return outcome.canHaveCommitted(branch.id());
    }
  }

  record Abort(Span span, DecisionKey decision, Outcome outcome) implements Call {}

  record ReadOutcome(Span span, DecisionKey decision, Outcome outcome) implements Call {}

  /** Reads a resource. {@code answer} is null if the call failed with {@code error}. */
  record ReadResource(Span span, ResourceQuery query, @Nullable ResourceAnswer answer, String error)
      implements Call {}

  /** Reads a resource's history. {@code answer} is null if the call failed with {@code error}. */
  record ReadHistory(Span span, HistoryQuery query, @Nullable HistoryAnswer answer, String error)
      implements Call {}
}
