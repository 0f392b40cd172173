package dev.fenceline.ledger.state;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.wire.DecisionKey;
import java.util.Comparator;

/** A branch's position in commit order. */
public record CommitPosition(long timestamp, DecisionKey decision)
    implements Comparable<CommitPosition> {
  /** Precedes every commit. */
  public static final CommitPosition START =
      new CommitPosition(0, DecisionKey.getDefaultInstance());

  private static final Comparator<ByteString> BYTE_ORDER =
      ByteString.unsignedLexicographicalComparator();
  private static final Comparator<DecisionKey> DECISION_ORDER =
      Comparator.comparing(DecisionKey::getHomeBytes, BYTE_ORDER)
          .thenComparingLong(DecisionKey::getDate)
          .thenComparing(DecisionKey::getNameBytes, BYTE_ORDER)
          .thenComparing(DecisionKey::getIsCompensation);

  public static String formatDecision(DecisionKey decision) {
    return "decision home=%s date=%d name=%s%s"
        .formatted(
            Names.quote(decision.getHome()),
            decision.getDate(),
            Names.quote(decision.getName()),
            decision.getIsCompensation() ? " (compensation)" : "");
  }

  @Override
  public int compareTo(CommitPosition other) {
    return timestamp != other.timestamp
        ? Long.compare(timestamp, other.timestamp)
        : DECISION_ORDER.compare(decision, other.decision);
  }
}
