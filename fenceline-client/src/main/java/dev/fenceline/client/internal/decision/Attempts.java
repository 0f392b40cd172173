package dev.fenceline.client.internal.decision;

import com.google.protobuf.ByteString;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.CommitWindow;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.GroupFence;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a client's attempts, from what it has learned of its earlier ones. */
final class Attempts {
  /** What a commit call determines about its next attempt, apart from the candidates. */
  record Terms(
      long callId,
      boolean isDateImplicit,
      boolean isClockChecked,
      boolean isLast,
      boolean isParallel,
      boolean isHomeOptional,
      @Nullable Certificate ageProof) {}

  private final Environment environment;
  private final GroupSessions sessions;
  private final ClientOptions.FallbackPolicy fallbackPolicy;
  private final RecentLeases recentLeases;
  private final Map<Integer, TimestampWindow> windowsByHomeGroup = new HashMap<>();
  private long lastInDoubtRetryNanos;

  Attempts(
      Environment environment,
      GroupSessions sessions,
      ClientOptions.FallbackPolicy fallbackPolicy) {
    this.environment = environment;
    this.sessions = sessions;
    this.lastInDoubtRetryNanos = getNowNanos();
    this.fallbackPolicy = fallbackPolicy;
    this.recentLeases =
        new RecentLeases(
            Timing.toNanos(environment.config().getSetting(Setting.PROVISIONAL_TTL_MS)));
  }

  long getNowNanos() {
    return environment.scheduler().getMonotonicNanos();
  }

  int getGeneration() {
    return environment.membership().getConfig().getGeneration();
  }

  /** A group releases the attempts that carry such a proof until it has the proven verdict. */
  boolean hasExpiredTimestampProof(AttemptPlan plan) {
    CertificateVerifier verifier = environment.createVerifier();
    return Stream.concat(Stream.of(plan.home()), plan.participants().stream())
        .anyMatch(session -> session.submitter.hasExpiredTimestampProof(verifier));
  }

  CommitWindow getCommitWindow(int group) {
    return sessions.getSession(group).commitWindow;
  }

  long createCallId() {
    return sessions.createMessageId();
  }

  CandidateSelector createSelector(int homeGroup, boolean isContended, boolean isFirstAttempt) {
    return new CandidateSelector(
        fallbackPolicy,
        recentLeases,
        group -> getCommitWindow(group).hasRoom(),
        homeGroup,
        isContended,
        isFirstAttempt);
  }

  /** Returns how far below the cap a corrected expiry stays. */
  long getExpiryMarginMs() {
    return environment.config().getSetting(Setting.MAX_ATTEMPT_LIFETIME_MS) / 4;
  }

  /** Returns how long the log syncs of an attempt in {@code groups} may take. */
  private long computeSyncDurationMs(BitSet groups) {
    long syncNanos = 0;
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      syncNanos = Math.max(syncNanos, sessions.getSession(group).health.getConfirmedSyncNanos());
    }
    return Timing.SYNCS_PER_ATTEMPT * syncNanos / 1_000_000;
  }

  AttemptRun createAttempt(LiveDecision decision, CandidateSelector selection, Terms terms) {
    BitSet groups = selection.getGroups();
    long syncMs = computeSyncDurationMs(groups);
    long lifetimeMs =
        Timing.computeLifetimeMs(environment.config(), syncMs, decision.expiredAttemptCount);
    TimestampWindow window =
        windowsByHomeGroup.computeIfAbsent(decision.homeGroup, group -> new TimestampWindow());
    Attempt.Builder builder =
        Attempt.newBuilder()
            .setDecision(decision.key)
            .setCoordinator(environment.keyring().getPrincipal().index())
            .setNonce(sessions.createMessageId())
            .setCallId(terms.callId())
            .setIsDateImplicit(terms.isDateImplicit())
            .setIsClockChecked(terms.isClockChecked())
            .setRetentionDate(decision.retentionDate)
            .setIsLast(terms.isLast());
    Verdicts.setHomeGroup(builder, decision.router.getShardMap(), decision.homeGroup);
    selection
        .getCandidates()
        .forEach(
            candidate -> builder.addCandidates(EncodedBranch.createCandidate(candidate.parts)));

    List<GroupSession> participants = new ArrayList<>(2);
    for (int group = groups.nextSetBit(0); group >= 0; group = groups.nextSetBit(group + 1)) {
      GroupSession session = sessions.getSession(group);
      builder.addFences(
          GroupFence.newBuilder()
              .setGroup(group)
              .setEpoch(session.view.getEpoch())
              .setIsVoteSkipped(group != decision.homeGroup && !selection.needsVote(group))
              .addAllLeaseOrigins(decision.listLeaseOrigins(group))
              .setExpiryMs(
                  decision.expiryCorrections.correctExpiryMs(
                      group,
                      session.view.getGroupClockMs() + lifetimeMs,
                      builder.getFencesList())));
      if (selection.needsVote(group)) {
        participants.add(session);
      }
    }
    if (groups.cardinality() > 1) {
      builder.setTimestampWindowMs(window.computeWindowMs(syncMs, decision.exceededWindowCount));
    }

    Attempt attempt = builder.setIsParallel(terms.isParallel() && !participants.isEmpty()).build();
    ByteString bytes = attempt.toByteString();
    AttemptPlan plan =
        new AttemptPlan(
            attempt,
            bytes,
            Digests.computeDigest(Digests.Domain.ATTEMPT, bytes),
            selection.getCandidates(),
            sessions.getSession(decision.homeGroup),
            participants,
            terms.ageProof(),
            terms.isHomeOptional(),
            Timing.toNanos(lifetimeMs));
    boolean isSyncKnown =
        environment.membership().getConfig().getProtocolVersion().reportsSyncLatency();
    return attempt.getIsParallel()
        ? new ParallelRun(
            environment.scheduler(),
            sessions,
            window,
            plan,
            selection.getRequiredGroups(),
            isSyncKnown)
        : new HomeLastRun(environment.scheduler(), sessions, window, plan);
  }

  /**
   * Returns the delay until the next retry that this client allows behind a reservation in doubt.
   */
  long reserveInDoubtRetry() {
    long nowNanos = getNowNanos();
    long delayNanos =
        Math.min(
            Math.max(0, lastInDoubtRetryNanos - nowNanos) + Timing.IN_DOUBT_RETRY_INTERVAL_NANOS,
            Timing.MAX_IN_DOUBT_BACKOFF_NANOS);
    lastInDoubtRetryNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  /** Runs {@code retry} after a random delay between half of {@code backoffNanos} and all of it. */
  Scheduler.Timer scheduleRetry(long backoffNanos, Runnable retry) {
    long delayNanos = backoffNanos / 2 + environment.random().nextLong(backoffNanos / 2);
    return environment.scheduler().schedule(delayNanos, retry);
  }

  /** With one group, a stale hint costs no round unless the fallback fails too. */
  void recordWinner(EncodedBranch winner) {
    if (environment.config().groupCount() > 1) {
      long nowNanos = environment.scheduler().getMonotonicNanos();
      winner.parts.forEach(part -> recentLeases.recordCommit(part.bytes, nowNanos));
    }
  }
}
