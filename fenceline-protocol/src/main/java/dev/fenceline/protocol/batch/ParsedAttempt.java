package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.ReasonCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A structurally valid attempt, with the ids that derive from its bytes. What the execution of a
 * usual commit reads is in this object and one array, because each object of the {@link Attempt}
 * costs the executing thread a cache miss.
 */
public final class ParsedAttempt {

  private static final Parser<Attempt> PARSER = DiscardUnknownFieldsParser.wrap(Attempt.parser());

  private static final int CACHE_LINE_BYTES = 64;

  private final ByteString bytes;
  private final Attempt attempt;
  private final int homeGroup;
  private final boolean namesHomeGroup;
  private final String homeTerminal;
  private final long date;
  private final long retentionDate;
  private final boolean isCompensation;
  private final boolean isDateImplicit;
  private final int coordinator;
  private final int candidateCount;
  private final GroupFence homeFence;

  /** Bit n is set if candidate n has a part outside the home group. */
  private int remoteMask;

  /** The attempt's id, the branch ids, and then the serialized decision key and candidates. */
  private final byte[] fields;

  /** The offsets in {@code fields} of the decision key, of each candidate, and of the end. */
  private final int[] offsets;

  private ParsedAttempt(ByteString bytes, Attempt attempt, int homeGroup, GroupFence homeFence) {
    DecisionKey decision = attempt.getDecision();
    this.bytes = bytes;
    this.attempt = attempt;
    this.homeGroup = homeGroup;
    this.homeFence = homeFence;
    namesHomeGroup = attempt.hasHomeGroup();
    homeTerminal = Names.getTerminal(decision.getHome());
    date = decision.getDate();
    retentionDate = Math.max(date, attempt.getRetentionDate());
    isCompensation = decision.getIsCompensation();
    isDateImplicit = attempt.getIsDateImplicit();
    coordinator = attempt.getCoordinator();
    candidateCount = attempt.getCandidatesCount();
    offsets = new int[candidateCount + 2];
    offsets[0] = (1 + candidateCount) * Digests.SIZE;
    offsets[1] = offsets[0] + decision.getSerializedSize();
    for (int index = 0; index < candidateCount; index++) {
      offsets[index + 2] = offsets[index + 1] + attempt.getCandidates(index).getSerializedSize();
    }
    fields = new byte[offsets[candidateCount + 1]];
    Digests.computeDigest(Digests.Domain.ATTEMPT, bytes).copyTo(fields, 0);
    writeField(0, decision);
    for (int index = 0; index < candidateCount; index++) {
      Candidate candidate = attempt.getCandidates(index);
      Digests.computeBranchId(decision, candidate).copyTo(fields, (1 + index) * Digests.SIZE);
      writeField(1 + index, candidate);
      boolean isRemote =
          candidate.getPartsCount() > 1 || candidate.getParts(0).getGroup() != homeGroup;
      remoteMask |= isRemote ? 1 << index : 0;
    }
  }

  /** Throws {@link IllegalArgumentException} if the attempt is malformed. */
  public static ParsedAttempt parseAttempt(ClusterConfig config, ByteString bytes) {
    Attempt attempt;
    try {
      attempt = PARSER.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidInputException(
          ReasonCode.ATTEMPT_MALFORMED, Reason.fromException(exception));
    }
    // A padded attempt could be reserved, and then be too large for the batch that resolves it.
    if (attempt.getSerializedSize() != bytes.size()) {
      throw new InvalidInputException(ReasonCode.ATTEMPT_HAS_UNKNOWN_FIELD);
    }
    checkDecision(config, attempt.getDecision());
    // Replicas parse with the changes that they have learned, so the moves must not matter here.
    int homeGroup =
        attempt.hasHomeGroup()
            ? attempt.getHomeGroup()
            : config.getShardMap().getOriginalGroup(attempt.getDecision().getHome());
    checkCount(
        ReasonCode.CANDIDATE_COUNT_OUT_OF_RANGE, attempt.getCandidatesCount(), Limits.MAX_BRANCHES);
    checkCount(
        ReasonCode.FENCE_COUNT_OUT_OF_RANGE,
        attempt.getFencesCount(),
        Limits.MAX_GROUPS_PER_ATTEMPT);
    long windowMs = Integer.toUnsignedLong(attempt.getTimestampWindowMs());
    if (windowMs > Limits.MAX_TIMESTAMP_WINDOW_MS) {
      throw new InvalidInputException(
          ReasonCode.TIMESTAMP_WINDOW_TOO_LONG, windowMs, Limits.MAX_TIMESTAMP_WINDOW_MS);
    }
    checkLeaseOrigins(attempt);
    checkRetentionDate(attempt);
    int previousGroup = -1;
    for (GroupFence fence : attempt.getFencesList()) {
      if (fence.getGroup() <= previousGroup || fence.getGroup() >= config.groupCount()) {
        throw new InvalidInputException(ReasonCode.FENCE_GROUP_INVALID, fence.getGroup());
      }
      previousGroup = fence.getGroup();
    }
    GroupFence homeFence = findFence(attempt, homeGroup);
    if (homeFence == null) {
      throw new InvalidInputException(ReasonCode.HOME_FENCE_MISSING, homeGroup);
    }
    for (Candidate candidate : attempt.getCandidatesList()) {
      checkCandidate(attempt, candidate);
    }
    return new ParsedAttempt(bytes, attempt, homeGroup, homeFence);
  }

  public ByteString bytes() {
    return bytes;
  }

  public Attempt attempt() {
    return attempt;
  }

  public ByteString id() {
    return UnsafeByteOperations.unsafeWrap(fields, 0, Digests.SIZE);
  }

  public int homeGroup() {
    return homeGroup;
  }

  /** Returns false if the home group is the zone's original group by default. */
  public boolean namesHomeGroup() {
    return namesHomeGroup;
  }

  public GroupFence getHomeFence() {
    return homeFence;
  }

  public String getHomeTerminal() {
    return homeTerminal;
  }

  public long getDate() {
    return date;
  }

  /** Returns the date by which the groups accept, remember and settle the attempt. */
  public long getRetentionDate() {
    return retentionDate;
  }

  public boolean isCompensation() {
    return isCompensation;
  }

  public boolean isDateImplicit() {
    return isDateImplicit;
  }

  public boolean isParallel() {
    return attempt.getIsParallel();
  }

  public int getCoordinator() {
    return coordinator;
  }

  public int getCandidateCount() {
    return candidateCount;
  }

  public ByteString getBranchId(int candidateIndex) {
    int offset = (1 + Objects.checkIndex(candidateIndex, candidateCount)) * Digests.SIZE;
    return UnsafeByteOperations.unsafeWrap(fields, offset, Digests.SIZE);
  }

  public List<ByteString> branchIds() {
    return IntStream.range(0, candidateCount).mapToObj(this::getBranchId).toList();
  }

  public ByteString getSerializedDecision() {
    return getField(0);
  }

  public ByteString getSerializedCandidate(int candidateIndex) {
    return getField(1 + candidateIndex);
  }

  /** Returns a candidate's parts, or none if its only part is in the home group. */
  public List<PartReference> listPartsIfRemote(int candidateIndex) {
    return (remoteMask & 1 << candidateIndex) == 0
        ? List.of()
        : attempt.getCandidates(candidateIndex).getPartsList();
  }

  /** Reads the memory that a usual commit needs, and returns a meaningless sum of it. */
  public long prefetchFields() {
    int lastIndex = fields.length - 1;
    return homeFence.getEpoch()
        + homeTerminal.charAt(0)
        + offsets[0]
        + fields[Math.min(CACHE_LINE_BYTES, lastIndex)]
        + fields[Math.min(2 * CACHE_LINE_BYTES, lastIndex)]
        + fields[lastIndex];
  }

  private ByteString getField(int index) {
    return UnsafeByteOperations.unsafeWrap(
        fields, offsets[index], offsets[index + 1] - offsets[index]);
  }

  private void writeField(int index, MessageLite message) {
    try {
      message.writeTo(
          CodedOutputStream.newInstance(fields, offsets[index], message.getSerializedSize()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Validates a decision key and returns its home group. */
  public static int checkDecision(ClusterConfig config, DecisionKey decision) {
    Names.checkZone(decision.getHome());
    Names.checkDecisionName(decision.getName());
    long granularity = config.getSetting(Setting.DATE_GRANULARITY_SECONDS);
    if (decision.getDate() < 0 || decision.getDate() % granularity != 0) {
      throw new InvalidInputException(ReasonCode.DATE_NOT_ALIGNED, decision.getDate(), granularity);
    }
    // An unknown field would make two encodings of one decision compare as different.
    if (!decision.getUnknownFields().isEmpty()) {
      throw new InvalidInputException(ReasonCode.DECISION_KEY_HAS_UNKNOWN_FIELD);
    }
    return config.getGroup(decision.getHome());
  }

  /** Returns the highest commit timestamp that a vote with {@code proposedTimestamp} allows. */
  public long computeTimestampLimit(long proposedTimestamp) {
    return computeTimestampLimit(attempt, proposedTimestamp);
  }

  static long computeTimestampLimit(Attempt attempt, long proposedTimestamp) {
    int windowMs = attempt.getTimestampWindowMs();
    return windowMs == 0 ? Long.MAX_VALUE : proposedTimestamp + windowMs * 1000L;
  }

  /** Lists the participants that the coordinator asks for a vote. */
  public List<GroupFence> listVotingFences() {
    List<GroupFence> fences = new ArrayList<>(attempt.getFencesList());
    fences.removeIf(fence -> fence.getGroup() == homeGroup || fence.getIsVoteSkipped());
    return fences;
  }

  public @Nullable GroupFence findFence(int group) {
    return findFence(attempt, group);
  }

  static @Nullable GroupFence findFence(Attempt attempt, int group) {
    for (int index = 0; index < attempt.getFencesCount(); index++) {
      GroupFence fence = attempt.getFences(index);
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

  private static void checkRetentionDate(Attempt attempt) {
    long retentionDate = attempt.getRetentionDate();
    DecisionKey decision = attempt.getDecision();
    if (retentionDate != 0
        && (!decision.getIsCompensation()
            || retentionDate <= decision.getDate()
            || retentionDate - decision.getDate() > RetentionPolicy.MAX_EXTENDED_SECONDS)) {
      throw new InvalidInputException(
          ReasonCode.RETENTION_DATE_INVALID,
          retentionDate,
          RetentionPolicy.MAX_EXTENDED_SECONDS,
          decision.getDate());
    }
  }

  private static void checkLeaseOrigins(Attempt attempt) {
    int count = 0;
    for (GroupFence fence : attempt.getFencesList()) {
      count += fence.getLeaseOriginsCount();
    }
    int maximum = attempt.getDecision().getIsCompensation() ? Limits.MAX_EFFECTS_PER_BRANCH : 0;
    if (count > maximum) {
      throw new InvalidInputException(ReasonCode.TOO_MANY_LEASE_ORIGINS, count, maximum);
    }
  }

  private static void checkCandidate(Attempt attempt, Candidate candidate) {
    checkCount(
        ReasonCode.PART_COUNT_OUT_OF_RANGE,
        candidate.getPartsCount(),
        Limits.MAX_GROUPS_PER_ATTEMPT);
    int previousGroup = -1;
    for (PartReference part : candidate.getPartsList()) {
      if (part.getGroup() <= previousGroup
          || findFence(attempt, part.getGroup()) == null
          || part.getDigest().size() != Digests.SIZE) {
        throw new InvalidInputException(ReasonCode.PART_REFERENCE_INVALID, part.getGroup());
      }
      previousGroup = part.getGroup();
    }
  }

  private static void checkCount(ReasonCode code, int count, int maximum) {
    if (count < 1 || count > maximum) {
      throw new InvalidInputException(code, count, maximum);
    }
  }
}
