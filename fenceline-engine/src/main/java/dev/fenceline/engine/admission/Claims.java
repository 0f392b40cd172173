package dev.fenceline.engine.admission;

import dev.fenceline.engine.access.Authorizer;
import dev.fenceline.engine.access.BlockBudget;
import dev.fenceline.engine.resource.Claim;
import dev.fenceline.engine.resource.Contention;
import dev.fenceline.engine.resource.Feasibility;
import dev.fenceline.engine.resource.Quotas;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.rules.ExecutionRules;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.DecisionIds;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.ResidentRows;
import dev.fenceline.engine.state.RowKey;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.engine.table.ResourceTable;
import dev.fenceline.engine.table.VisibleState;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.ClaimRow;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.Vote;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts that blocked decisions will retry. A claim blocks conflicting parts of younger
 * decisions. It stops blocking unless a retry renews it, so a dead coordinator delays others only
 * briefly.
 */
public final class Claims {
  /** The age of a decision that was never blocked: younger than all others. */
  public static final long NO_AGE = Long.MAX_VALUE;

  private static final long AGE_LIFETIME_MICROSECONDS = 30_000_000;

  /** A claim's balances must outlast a slow retry, or overload would cause more retries. */
  private static final long BALANCE_RETENTION_MS = 5_000;

  /** Funds that are kept for a claim are idle until its retry, so the first retries go without. */
  private static final long FUNDS_GRACE_MICROSECONDS = 20_000;

  /**
   * On slow groups a claim lasts, and holds back credits, for this many intervals between its
   * decision's attempts. With fixed times, slow retries would get no answer and add to the load.
   */
  private static final int LIFETIME_INTERVALS = 3;

  private static final int CREDIT_DELAY_INTERVALS = 12;

  /** The cap on that interval, in multiples of {@code claim_lifetime_ms}. */
  private static final int MAX_INTERVAL_LIFETIMES = 3;

  /** Each admission and each applied commit visits the claims on its resources. */
  public static final int MAX_CLAIMS_PER_RESOURCE = 1024;

  private final ExecutionRules rules;
  private final long lifetimeMs;
  private final Authorizer authorizer;
  private final GroupClock clock;
  private final Quotas quotas;
  private final ResidentRows rows = new ResidentRows(KeySpace.CLAIM);

  /** In order of creation, which is nearly that of expiry. */
  private final LinkedHashMap<RowKey, Claim> claims = new LinkedHashMap<>();

  public Claims(
      ClusterConfig config,
      ExecutionRules rules,
      Authorizer authorizer,
      GroupClock clock,
      Quotas quotas) {
    this.lifetimeMs = config.getSetting(Setting.CLAIM_LIFETIME_MS);
    this.authorizer = authorizer;
    this.rules = rules;
    this.clock = clock;
    this.quotas = quotas;
  }

  public void restoreClaims(StateReader reader, ResourceTable resources) {
    for (ClaimRow row : rows.loadRows(reader, ClaimRow.parser())) {
      ResolvedPart part = resources.resolveTrustedPart(row.getPart().toByteArray());
      insertClaim(new Claim(DecisionIds.createDecisionId(row.getDecision()), part, row));
    }
  }

  /**
   * Returns a decision's age: the one that {@code proof} shows, or else that of its claim here.
   *
   * @param proof the default instance if the request has none
   */
  public long determineAge(
      ParsedAttempt attempt, RowKey decisionId, Certificate proof, BlockBudget budget)
      throws RefusalException {
    Claim claim = claims.get(decisionId);
    if (claim != null && (!proof.hasProof() || !claim.belongsToCall(attempt.attempt()))) {
      // A balance from before the start of this call must not make its candidates infeasible.
      claim.forgetBalances(clock.getTimestamp());
      markChanged(claim);
    }
    if (proof.hasProof() && !authorizer.hasExpiredKeys(proof)) {
      long provenAge = verifyAge(attempt.attempt().getDecision(), proof, budget);
      clock.observeTimestamp(provenAge);
      if (isLive(provenAge, claim)) {
        return provenAge;
      }
    }
    return claim != null && isLive(claim.terms.getAge(), claim) ? claim.terms.getAge() : NO_AGE;
  }

  /**
   * Returns whether {@code proof}, which {@link #determineAge} has accepted, shows that the
   * decision waits for a reservation in doubt.
   */
  public boolean isBlockedInDoubt(Certificate proof) throws RefusalException {
    if (!proof.hasProof()
        || !rules.detectsReservationsInDoubt()
        || authorizer.hasExpiredKeys(proof)) {
      return false;
    }
    Result result = authorizer.verifyCertificate(ReasonCode.FIELD_AGE_PROOF, proof).result();
    return result.getVote().getIsBlockedInDoubt()
        || result.getVerdict().getRelease().getIsBlockedInDoubt();
  }

  /** Replaces the decision's claim, unless the new one exceeds the coordinator's quota. */
  public void putClaim(Attempt attempt, RowKey decisionId, ResolvedPart part, long age) {
    Claim previous = claims.get(decisionId);
    removeClaim(decisionId);
    if (quotas.hasRoomForClaim(attempt.getCoordinator(), Quotas.computeCost(part))
        && makeRoom(part, decisionId, age)) {
      long intervalMs = previous == null ? 0 : computeRetryIntervalMs(previous.terms);
      ClaimRow.Builder row =
          ClaimRow.newBuilder()
              .setDecision(attempt.getDecision())
              .setCoordinator(attempt.getCoordinator())
              .setCreatedTimestamp(clock.issueTimestamp())
              .setAge(age)
              .setCallId(attempt.getCallId())
              .setExpiryMs(clock.getNowMs() + computeLifetimeMs(intervalMs))
              .setRetryIntervalMs(intervalMs)
              .setPart(part.toByteString());
      if (rules.expiresAgesOnGroupClock()) {
        long blockedAtMs =
            previous == null || hasLapsed(previous) ? 0 : previous.terms.getBlockedAtMs();
        row.setBlockedAtMs(blockedAtMs == 0 ? clock.getNowMs() : blockedAtMs)
            .setLapsedAge(findLapsedAge(previous));
      }
      Claim claim = new Claim(decisionId, part, row.build());
      if (previous != null && previous.terms.getCoordinator() == attempt.getCoordinator()) {
        claim.inheritBalances(previous);
      }
      insertClaim(claim);
      markChanged(claim);
    }
  }

  /** Keeps the claim, if there is one, only for its balances, which judge the lower ranks too. */
  public void invalidateClaim(RowKey decisionId) {
    Claim claim = claims.get(decisionId);
    if (claim != null) {
      claim.isVoid = true;
      markChanged(claim);
    }
  }

  /** Returns a failure that a read would have shown while this coordinator's decision waited. */
  Feasibility.@Nullable Failure findObservedFailure(
      ResolvedPart part, RowKey decisionId, int coordinator) {
    Claim claim = claims.get(decisionId);
    return claim == null || claim.terms.getCoordinator() != coordinator
        ? null
        : claim.findObservedFailure(part);
  }

  /** Records the visible balance of a resource that has just applied a commit. */
  public void observeBalance(Resource resource) {
    Contention contention = resource.contention;
    if (contention == null || contention.claims.isEmpty()) {
      return;
    }
    long balance = VisibleState.readBalance(resource);
    long oldestAdmission = contention.findOldestAdmission();
    for (Claim.Entry entry : contention.claims) {
      if (entry.footprint.hasLedgerLine
          && entry.sinceTimestamp < oldestAdmission
          && balance < entry.lowestBalance) {
        entry.lowestBalance = balance;
        entry.claim.isVoid |= balance < entry.footprint.minimumBalance;
        markChanged(entry.claim);
      }
    }
  }

  public boolean hasClaim(RowKey decisionId) {
    return claims.containsKey(decisionId);
  }

  boolean isBlocking(Claim claim) {
    return !claim.isVoid && claim.terms.getExpiryMs() > clock.getNowMs();
  }

  boolean isKeepingFunds(Claim claim) {
    return computeWaitMicroseconds(claim) >= FUNDS_GRACE_MICROSECONDS;
  }

  /** An older decision may be waiting for a stalled group, and then only a credit can help it. */
  boolean isDelayingCredits(Claim claim) {
    long limitMs = Math.max(lifetimeMs, CREDIT_DELAY_INTERVALS * claim.terms.getRetryIntervalMs());
    return computeWaitMicroseconds(claim) < limitMs * 1000;
  }

  public void removeClaim(RowKey decisionId) {
    Claim claim = claims.remove(decisionId);
    if (claim == null) {
      return;
    }
    rows.deleteRow(claim.terms.getCreatedTimestamp());
    quotas.removeClaimUsage(claim.terms.getCoordinator(), Quotas.computeCost(claim.part));
    for (Claim.Entry entry : claim.entries) {
      Resource resource = entry.footprint.chain.resource;
      resource.getOrCreateContention().claims.remove(entry);
      resource.dropContentionIfEmpty();
    }
  }

  public void removeExpired() {
    while (!claims.isEmpty()
        && claims.firstEntry().getValue().terms.getExpiryMs() + BALANCE_RETENTION_MS
            <= clock.getNowMs()) {
      removeClaim(claims.firstEntry().getKey());
    }
  }

  public void captureChanges(Checkpoint checkpoint) {
    rows.captureChanges(checkpoint);
  }

  /** Removes the youngest claim of each full resource. Returns false if that is the new one. */
  private boolean makeRoom(ResolvedPart part, RowKey decisionId, long age) {
    for (ResolvedEffect effect : part.effects) {
      Contention contention = effect.resource.contention;
      if (contention == null
          || contention.claims.size() < MAX_CLAIMS_PER_RESOURCE
          || !rules.limitsClaimsPerResource()) {
        continue;
      }
      Claim youngest = contention.claims.getFirst().claim;
      for (Claim.Entry entry : contention.claims) {
        if (youngest.isOlderThan(entry.claim.terms.getAge(), entry.claim.decisionId)) {
          youngest = entry.claim;
        }
      }
      if (youngest.isOlderThan(age, decisionId)) {
        return false;
      }
      removeClaim(youngest.decisionId);
    }
    return true;
  }

  private long computeLifetimeMs(long retryIntervalMs) {
    return Math.max(lifetimeMs, LIFETIME_INTERVALS * retryIntervalMs);
  }

  private long computeRetryIntervalMs(ClaimRow previous) {
    long createdMs = previous.getExpiryMs() - computeLifetimeMs(previous.getRetryIntervalMs());
    return Math.min(clock.getNowMs() - createdMs, MAX_INTERVAL_LIFETIMES * lifetimeMs);
  }

  private void markChanged(Claim claim) {
    rows.putRow(claim.terms.getCreatedTimestamp(), claim);
  }

  private boolean isLive(long age, @Nullable Claim claim) {
    return clock.getTimestamp() - age <= AGE_LIFETIME_MICROSECONDS
        && (!rules.expiresAgesOnGroupClock() || age > findLapsedAge(claim));
  }

  /** A retry may keep presenting the proof of a lapsed age, so the claim remembers that age. */
  private long findLapsedAge(@Nullable Claim claim) {
    if (claim == null) {
      return 0;
    }
    return hasLapsed(claim) ? claim.terms.getAge() : claim.terms.getLapsedAge();
  }

  private boolean hasLapsed(Claim claim) {
    return computeWaitMicroseconds(claim) > AGE_LIFETIME_MICROSECONDS;
  }

  /** The hybrid clock nearly stands still while it is ahead of block time. */
  private long computeWaitMicroseconds(Claim claim) {
    long hybridWait = clock.getTimestamp() - claim.terms.getAge();
    long blockedAtMs = claim.terms.getBlockedAtMs();
    return blockedAtMs == 0
        ? hybridWait
        : Math.max(hybridWait, (clock.getNowMs() - blockedAtMs) * 1000);
  }

  private long verifyAge(DecisionKey decision, Certificate proof, BlockBudget budget)
      throws RefusalException {
    Result result =
        rules.chargesEveryProof()
            ? budget.verifyCertificate(authorizer, ReasonCode.FIELD_AGE_PROOF, proof).result()
            : authorizer.verifyCertificate(ReasonCode.FIELD_AGE_PROOF, proof).result();
    Vote vote = result.getVote();
    if (vote.getDecision().equals(decision)
        && vote.getCandidatesList().stream()
            .anyMatch(candidate -> candidate.getStatus() == CandidateStatus.BLOCKED)) {
      return vote.getProposedTimestamp();
    }
    Verdict verdict = result.getVerdict();
    if (verdict.getDecision().equals(decision)
        && verdict.getRelease().getReason() == ReleaseReason.CONTENDED) {
      return verdict.getRelease().getTimestamp();
    }
    throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.AGE_PROOF_UNRELATED);
  }

  private void insertClaim(Claim claim) {
    claims.put(claim.decisionId, claim);
    quotas.addClaimUsage(claim.terms.getCoordinator(), Quotas.computeCost(claim.part));
    for (Claim.Entry entry : claim.entries) {
      entry.footprint.chain.resource.getOrCreateContention().claims.add(entry);
    }
  }
}
