package dev.fenceline.engine.resource;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.wire.ReservationRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that is parallel or has a reserved candidate, from this group's vote to the verdict.
 *
 * @param vote a serialized {@link Result}
 * @param parts by candidate index; null unless that candidate is reserved
 * @param tally the votes so far, if the attempt is parallel
 */
public record ReservedAttempt(
    ParsedAttempt attempt,
    RowKey decisionId,
    long proposedTimestamp,
    long reservedAtMs,
    ByteString vote,
    List<@Nullable ResolvedPart> parts,
    VoteTally tally)
    implements ResidentRows.Source {
  /** What each vote in the tally counts, and each candidate in that vote. */
  private static final int VOTE_BYTES = 128;

  private static final int CANDIDATE_VOTE_BYTES = 16;

  /** Returns what a reservation counts against its coordinator's quota. */
  public static Quotas.Cost computeCost(ParsedAttempt attempt, List<@Nullable ResolvedPart> parts) {
    int voteCount = attempt.isParallel() ? attempt.attempt().getFencesCount() : 0;
    int byteCount =
        attempt.bytes().size()
            + voteCount * (VOTE_BYTES + attempt.getCandidateCount() * CANDIDATE_VOTE_BYTES);
    int effectCount = 0;
    for (ResolvedPart part : parts) {
      if (part != null) {
        byteCount += Quotas.computeCost(part).byteCount();
        effectCount += part.effects.size();
      }
    }
    return new Quotas.Cost(byteCount, effectCount);
  }

  public Quotas.Cost computeCost() {
    return computeCost(attempt, parts);
  }

  public boolean hasReservedPart() {
    return findFirstPart() != null;
  }

  /** Returns the part of the best reserved candidate, if there is one. */
  public @Nullable ResolvedPart findFirstPart() {
    for (int index = 0; index < parts.size(); index++) {
      if (parts.get(index) != null) {
        return parts.get(index);
      }
    }
    return null;
  }

  /** Returns a new entry that keeps only the votes. */
  public ReservedAttempt withoutParts(GroupClock clock) {
    return new ReservedAttempt(
        attempt,
        decisionId,
        clock.issueTimestamp(),
        clock.getNowMs(),
        vote,
        Collections.nCopies(parts.size(), null),
        tally);
  }

  /** Returns the highest timestamp with which the attempt can commit a reserved part. */
  public long getTimestampLimit() {
    return attempt.computeTimestampLimit(proposedTimestamp);
  }

  public boolean hasTimestampLimit() {
    return getTimestampLimit() != Long.MAX_VALUE;
  }

  /** Lists each resource once for every reserved candidate that uses it. */
  public List<Resource> listResources() {
    List<Resource> resources = new ArrayList<>();
    for (ResolvedPart part : parts) {
      if (part != null) {
        for (ResolvedEffect effect : part.effects) {
          if (effect.isChainStart()) {
            resources.add(effect.resource);
          }
        }
      }
    }
    return resources;
  }

  @Override
  public ReservationRow createRow() {
    ReservationRow.Builder row =
        ReservationRow.newBuilder()
            .setAttempt(attempt.bytes())
            .setProposedTimestamp(proposedTimestamp)
            .setReservedAtMs(reservedAtMs)
            .setVote(vote);
    for (ResolvedPart part : parts) {
      row.addParts(part == null ? ByteString.EMPTY : part.toByteString());
    }
    tally
        .getVotes()
        .forEach((group, counted) -> row.addVotesBuilder().setGroup(group).setVote(counted));
    return row.build();
  }
}
