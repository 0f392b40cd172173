package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.PartReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A structurally valid attempt, with the ids that derive from its bytes. */
public record ParsedAttempt(
    ByteString bytes, ByteString id, Attempt attempt, int homeGroup, List<ByteString> branchIds) {

  private static final Parser<Attempt> PARSER = DiscardUnknownFieldsParser.wrap(Attempt.parser());

  /** Throws {@link IllegalArgumentException} if the attempt is malformed. */
  public static ParsedAttempt parseAttempt(ClusterConfig config, ByteString bytes) {
    Attempt attempt;
    try {
      attempt = PARSER.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed attempt: " + exception.getMessage(), exception);
    }
    // A padded attempt could be reserved, and then be too large for the batch that resolves it.
    if (attempt.getSerializedSize() != bytes.size()) {
      throw new IllegalArgumentException("the attempt has an unknown or redundant field");
    }
    int homeGroup = checkDecision(config, attempt.getDecision());
    checkCount("candidate", attempt.getCandidatesCount(), Limits.MAX_BRANCHES);
    checkCount("fence", attempt.getFencesCount(), Limits.MAX_GROUPS_PER_ATTEMPT);
    long windowMs = Integer.toUnsignedLong(attempt.getTimestampWindowMs());
    if (windowMs > Limits.MAX_TIMESTAMP_WINDOW_MS) {
      throw new IllegalArgumentException(
          "timestamp_window_ms=" + windowMs + " exceeds " + Limits.MAX_TIMESTAMP_WINDOW_MS);
    }
    int previousGroup = -1;
    for (GroupFence fence : attempt.getFencesList()) {
      if (fence.getGroup() <= previousGroup || fence.getGroup() >= config.groupCount()) {
        throw new IllegalArgumentException(
            "fence group=" + fence.getGroup() + " is unknown or out of order");
      }
      previousGroup = fence.getGroup();
    }
    if (findFence(attempt, homeGroup) == null) {
      throw new IllegalArgumentException("the attempt has no fence for home group=" + homeGroup);
    }
    List<ByteString> branchIds = new ArrayList<>(attempt.getCandidatesCount());
    for (Candidate candidate : attempt.getCandidatesList()) {
      checkCandidate(attempt, candidate);
      branchIds.add(Digests.computeBranchId(attempt.getDecision(), candidate));
    }
    return new ParsedAttempt(
        bytes, Digests.computeDigest(Digests.Domain.ATTEMPT, bytes), attempt, homeGroup, branchIds);
  }

  /** Validates a decision key and returns its home group. */
  public static int checkDecision(ClusterConfig config, DecisionKey decision) {
    Names.checkZone(decision.getHome());
    Names.checkText("decision name", decision.getName(), 1, Limits.MAX_NAME_BYTES);
    long granularity = config.getSetting(Setting.DATE_GRANULARITY_SECONDS);
    if (decision.getDate() < 0 || decision.getDate() % granularity != 0) {
      throw new IllegalArgumentException(
          "date=%s is not a non-negative multiple of date_granularity_seconds=%s"
              .formatted(decision.getDate(), granularity));
    }
    // An unknown field would make two encodings of one decision compare as different.
    if (!decision.getUnknownFields().isEmpty()) {
      throw new IllegalArgumentException("the decision key has an unknown field");
    }
    return config.getGroup(decision.getHome());
  }

  /** Returns the highest commit timestamp that a vote with {@code proposedTimestamp} allows. */
  public long computeTimestampLimit(long proposedTimestamp) {
    int windowMs = attempt.getTimestampWindowMs();
    return windowMs == 0 ? Long.MAX_VALUE : proposedTimestamp + windowMs * 1000L;
  }

  public @Nullable GroupFence findFence(int group) {
    return findFence(attempt, group);
  }

  private static @Nullable GroupFence findFence(Attempt attempt, int group) {
    for (GroupFence fence : attempt.getFencesList()) {
      if (fence.getGroup() == group) {
        return fence;
      }
    }
    return null;
  }

  /** Returns the digest of a candidate's part in {@code group}, or null if it has none there. */
  public @Nullable ByteString findPartDigest(int candidateIndex, int group) {
    for (PartReference part : attempt.getCandidates(candidateIndex).getPartsList()) {
      if (part.getGroup() == group) {
        return part.getDigest();
      }
    }
    return null;
  }

  private static void checkCandidate(Attempt attempt, Candidate candidate) {
    checkCount("part", candidate.getPartsCount(), Limits.MAX_GROUPS_PER_ATTEMPT);
    int previousGroup = -1;
    for (PartReference part : candidate.getPartsList()) {
      if (part.getGroup() <= previousGroup
          || findFence(attempt, part.getGroup()) == null
          || part.getDigest().size() != Digests.SIZE) {
        throw new IllegalArgumentException(
            "the part in group="
                + part.getGroup()
                + " is out of order, or lacks a fence or a digest");
      }
      previousGroup = part.getGroup();
    }
  }

  private static void checkCount(String item, int count, int maximum) {
    if (count < 1 || count > maximum) {
      throw new IllegalArgumentException(
          "%s count=%s; expected 1 to %s".formatted(item, count, maximum));
    }
  }
}
