package dev.fenceline.engine.reservation;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.resource.Footprint;
import dev.fenceline.engine.resource.Hold;
import dev.fenceline.engine.resource.Holds;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.ReservedAttempt;
import dev.fenceline.engine.resource.ReservedDecision;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ReservationRow;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The attempts that this group has reserved, and their holds on resources. */
public final class Reservations {
  /** A shorter timestamp window counts as this long, so that a block scans few reservations. */
  private static final long MIN_ELAPSED_WINDOW_MS = 50;

  /** An implicit date can stand for any other, so a home's vote binds the name on every date. */
  private record DecisionName(String home, String name) {
    DecisionName(DecisionKey decision) {
      this(decision.getHome(), decision.getName());
    }
  }

  public final ReservedResources reservedResources = new ReservedResources();
  public final Blockers blockers = new Blockers();

  private final int group;
  private final Quotas quotas;
  private final ResidentRows rows = new ResidentRows(KeySpace.RESERVATION);
  private final Map<RowKey, ReservedDecision> decisions = new HashMap<>();

  /** By proposed timestamp, oldest first. */
  private final Long2ObjectLinkedOpenHashMap<ReservedAttempt> attempts =
      new Long2ObjectLinkedOpenHashMap<>();

  /** The parallel attempts on which this group has voted as their home. */
  private final Map<DecisionName, ReservedAttempt> boundAttempts = new HashMap<>();

  public Reservations(int group, Quotas quotas) {
    this.group = group;
    this.quotas = quotas;
  }

  public void restoreReservations(
      ClusterConfig config, StateReader reader, Function<byte[], ResolvedPart> partResolver) {
    for (ReservationRow row : rows.loadRows(reader, ReservationRow.parser())) {
      ParsedAttempt attempt = ParsedAttempt.parseAttempt(config, row.getAttempt());
      List<@Nullable ResolvedPart> parts = new ArrayList<>();
      for (ByteString part : row.getPartsList()) {
        parts.add(part.isEmpty() ? null : partResolver.apply(part.toByteArray()));
      }
      VoteTally tally = new VoteTally(attempt);
      row.getVotesList().forEach(vote -> tally.addVote(vote.getGroup(), vote.getVote()));
      insertReservation(
          new ReservedAttempt(
              attempt,
              DecisionIds.createDecisionId(attempt.attempt().getDecision()),
              row.getProposedTimestamp(),
              row.getReservedAtMs(),
              row.getVote(),
              parts,
              tally));
    }
  }

  public @Nullable ReservedDecision findDecision(RowKey decisionId) {
    return decisions.get(decisionId);
  }

  public @Nullable ReservedAttempt findAttempt(RowKey decisionId, ByteString attemptId) {
    ReservedDecision decision = decisions.get(decisionId);
    if (decision != null) {
      for (ReservedAttempt reserved : decision.attempts) {
        if (reserved.attempt().id().equals(attemptId)) {
          return reserved;
        }
      }
    }
    return null;
  }

  public boolean hasAttemptUpTo(long maxReservedAtMs) {
    return !attempts.isEmpty()
        && attempts.get(attempts.firstLongKey()).reservedAtMs() <= maxReservedAtMs;
  }

  public boolean isReserved(long proposedTimestamp) {
    return attempts.containsKey(proposedTimestamp);
  }

  /** Returns the attempt to which this group's vote binds the home and name of {@code decision}. */
  public @Nullable ReservedAttempt findBoundAttempt(DecisionKey decision) {
    return boundAttempts.isEmpty() ? null : boundAttempts.get(new DecisionName(decision));
  }

  /** Returns a copy of the attempts whose home is {@code homeGroup}, oldest first. */
  public List<ReservedAttempt> listAttemptsOfHome(int homeGroup) {
    return attempts.values().stream()
        .filter(reserved -> reserved.attempt().homeGroup() == homeGroup)
        .toList();
  }

  /** Returns a view, oldest first. */
  public Collection<ReservedAttempt> listAttempts() {
    return attempts.values();
  }

  /**
   * Returns the highest timestamp limit of the reservations that are older than their window, or 0.
   * The hybrid clock may jump to it, since it then runs no faster than the group clock.
   */
  public long findElapsedTimestampLimit(long nowMs) {
    long limit = 0;
    for (ReservedAttempt reserved : attempts.values()) {
      long ageMs = nowMs - reserved.reservedAtMs();
      if (ageMs < MIN_ELAPSED_WINDOW_MS) {
        break;
      }
      int windowMs = reserved.attempt().attempt().getTimestampWindowMs();
      if (windowMs != 0 && ageMs >= windowMs) {
        limit = Math.max(limit, reserved.getTimestampLimit());
      }
    }
    return limit;
  }

  /** Requires a proposed timestamp above that of every other reservation. */
  public void addReservation(ReservedAttempt reserved) {
    insertReservation(reserved);
    markChanged(reserved);
  }

  /** Call it after a change of the reservation's tally. */
  public void markChanged(ReservedAttempt reserved) {
    rows.putRow(reserved.proposedTimestamp(), reserved);
  }

  /** Removes a decision's reservations, and returns the resources of {@link #removeReservation}. */
  public List<Resource> removeDecision(RowKey decisionId) {
    ReservedDecision decision = decisions.get(decisionId);
    List<Resource> resources = new ArrayList<>();
    while (decision != null && !decision.attempts.isEmpty()) {
      resources.addAll(removeReservation(decision.attempts.getLast()));
    }
    return resources;
  }

  /** Removes a reservation, and returns the resources whose queues it may have blocked. */
  public List<Resource> removeReservation(ReservedAttempt reserved) {
    long proposal = reserved.proposedTimestamp();
    ReservedDecision decision = Objects.requireNonNull(decisions.get(reserved.decisionId()));
    decision.attempts.removeIf(rival -> rival.proposedTimestamp() == proposal);
    if (decision.attempts.isEmpty()) {
      decisions.remove(reserved.decisionId());
    }
    attempts.remove(proposal);
    if (reserved.attempt().homeGroup() == group) {
      boundAttempts.remove(new DecisionName(reserved.attempt().attempt().getDecision()));
    }
    rows.deleteRow(proposal);
    blockers.onSettled(proposal);
    quotas.removeUsage(reserved.attempt().getCoordinator(), reserved.computeCost());
    List<Resource> resources = new ArrayList<>(decision.holds.size());
    // An attempt's holds are adjacent, and an escrow removes its newest hold fastest.
    int index = decision.holds.size();
    for (; index > 0 && decision.holds.get(index - 1).proposedTimestamp >= proposal; index--) {
      Hold hold = decision.holds.get(index - 1);
      if (hold.proposedTimestamp == proposal) {
        Resource resource = hold.footprint.chain.resource;
        Holds holds = resource.getOrCreateContention().holds;
        holds.removeHold(hold);
        if (holds.isEmpty()) {
          reservedResources.removeHolds(holds);
        }
        decision.effectCount -= hold.footprint.effectCount;
        resources.add(resource);
      }
    }
    decision.holds.subList(index, index + resources.size()).clear();
    Collections.reverse(resources);
    return resources;
  }

  public void captureChanges(Checkpoint checkpoint) {
    rows.captureChanges(checkpoint);
  }

  private void insertReservation(ReservedAttempt reserved) {
    ReservedDecision decision =
        decisions.computeIfAbsent(reserved.decisionId(), id -> new ReservedDecision());
    decision.attempts.add(reserved);
    attempts.put(reserved.proposedTimestamp(), reserved);
    if (reserved.attempt().homeGroup() == group) {
      boundAttempts.put(new DecisionName(reserved.attempt().attempt().getDecision()), reserved);
    }
    quotas.addUsage(reserved.attempt().getCoordinator(), reserved.computeCost());
    for (ResolvedPart part : reserved.parts()) {
      if (part != null) {
        decision.effectCount += part.effects.size();
        decision.holds.ensureCapacity(decision.effectCount);
        for (ResolvedEffect effect : part.effects) {
          if (effect.isChainStart()) {
            Holds holds = effect.resource.getOrCreateContention().holds;
            if (holds.isEmpty()) {
              reservedResources.addHolds(holds, (char) effect.nameHash);
            }
            decision.holds.add(holds.addHold(decision, reserved, new Footprint(effect)));
          }
        }
      }
    }
  }
}
