package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.DecisionState;
import dev.fenceline.protocol.wire.MissingPart;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Vote;
import dev.fenceline.protocol.wire.WinnerPart;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the sources of a recovery hold of one decision. */
final class ScannedDecision {
  /**
   * An attempt that names a suspended group, and that some group or record holds without a verdict.
   */
  static final class OpenAttempt {
    final ParsedAttempt attempt;

    /** The votes that survive, by group. */
    final Map<Integer, Vote> votes = new TreeMap<>();

    /** The groups that hold the attempt. */
    final Set<Integer> reservingGroups = new TreeSet<>();

    OpenAttempt(ParsedAttempt attempt) {
      this.attempt = attempt;
    }

    /**
     * A group also declines an attempt that it has forgotten, so any other vote replaces a decline.
     */
    void addVote(int group, Vote vote) {
      votes.merge(group, vote, (known, added) -> known.hasDeclined() ? added : known);
    }

    boolean bindsHome() {
      return reservingGroups.contains(attempt.homeGroup());
    }
  }

  /** A missing part of an earlier plan, and the restart epoch of its group in that plan. */
  record PlannedPart(MissingPart missing, long restartEpoch) {}

  final DecisionKey key;
  final int homeGroup;

  /** By attempt id. */
  final Map<ByteString, OpenAttempt> attempts = new LinkedHashMap<>();

  /** By attempt id, the releases that the home or an earlier plan has recorded. */
  final Map<ByteString, ReleaseReason> releases = new HashMap<>();

  /** By branch id and group, the parts that any source names. */
  private final Map<ByteString, Map<Integer, PartReference>> partReferences = new HashMap<>();

  /** By digest, the parts that a history supplies. */
  final Map<ByteString, ByteString> suppliedParts = new HashMap<>();

  /** What zone moves have copied of its parts in suspended groups. */
  final Set<WinnerPart> moveNames = new LinkedHashSet<>();

  /** By group. */
  final Map<Integer, PlannedPart> plannedParts = new HashMap<>();

  /** By each group that has or may have a part of the winner. */
  final Map<Integer, DecisionState> partStates = new TreeMap<>();

  /** The outcomes in files, from blocks that no earlier recovery has dropped. */
  final Set<DecisionOutcome> savedOutcomes = new LinkedHashSet<>();

  /** The other outcomes in files. */
  final Set<DecisionOutcome> droppedOutcomes = new LinkedHashSet<>();

  /** From a chain or an earlier plan. */
  @Nullable DecisionOutcome recordedOutcome;

  /** The latest commit that a group has applied, queued, or derived from votes. */
  @Nullable WinnerPart appliedCommit;

  /** A file has a commit, one of whose votes this recovery drops. */
  boolean hasLostVote;

  /** See {@code Verdict.is_late}. */
  boolean isLate;

  /** Recorded votes may have committed the decision, and name no winner. */
  boolean mayHaveUnknownWinner;

  DecisionState homeState = DecisionState.getDefaultInstance();

  /** The state of {@link #getCounterpart} in the home. */
  DecisionState counterpartState = DecisionState.getDefaultInstance();

  private long lowestLeaseEnd = RetentionPolicy.UNKNOWN_LEASE_END;
  private boolean isPrunedInAnyGroup;

  ScannedDecision(DecisionKey key, int homeGroup) {
    this.key = key;
    this.homeGroup = homeGroup;
  }

  /** Returns the compensation of an original, and the original of a compensation. */
  DecisionKey getCounterpart() {
    return key.toBuilder().setIsCompensation(!key.getIsCompensation()).build();
  }

  /** Takes the state of a group that has or may have a part of the winner. */
  void addRetention(DecisionState state) {
    isPrunedInAnyGroup |= state.getIsPruned();
    if (state.hasLastLeaseEnd()) {
      lowestLeaseEnd = Math.min(lowestLeaseEnd, state.getLastLeaseEnd());
    }
  }

  /**
   * Returns a lease end for which every group retains its part. If no group knows the real one, a
   * group that has pruned the date may have pruned a part.
   */
  long getGuaranteedLeaseEnd() {
    return isPrunedInAnyGroup && lowestLeaseEnd == RetentionPolicy.UNKNOWN_LEASE_END
        ? 0
        : lowestLeaseEnd;
  }

  void addAppliedCommit(WinnerPart commit) {
    if (appliedCommit == null || commit.getCommitTimestamp() > appliedCommit.getCommitTimestamp()) {
      appliedCommit = commit;
    }
    if (commit.hasPart()) {
      addParts(commit.getBranchId(), List.of(commit.getPart()));
    }
  }

  OpenAttempt addAttempt(ParsedAttempt attempt) {
    for (int index = 0; index < attempt.getCandidateCount(); index++) {
      addParts(attempt.getBranchId(index), attempt.attempt().getCandidates(index).getPartsList());
    }
    return attempts.computeIfAbsent(attempt.id(), _ -> new OpenAttempt(attempt));
  }

  void addParts(ByteString branchId, List<PartReference> parts) {
    parts.forEach(
        part ->
            partReferences
                .computeIfAbsent(branchId, _ -> new TreeMap<>())
                .put(part.getGroup(), part));
  }

  /** Returns {@code outcome} with every part of its branch that is known. */
  DecisionOutcome completeBranch(DecisionOutcome outcome) {
    Map<Integer, PartReference> parts =
        new TreeMap<>(partReferences.getOrDefault(outcome.getBranchId(), Map.of()));
    outcome.getBranch().getPartsList().forEach(part -> parts.put(part.getGroup(), part));
    return outcome.toBuilder()
        .setBranch(Candidate.newBuilder().addAllParts(parts.values()))
        .build();
  }
}
