package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.HistoryPage;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.testkit.simulation.invariant.CommittedState.Decided;
import dev.fenceline.testkit.simulation.invariant.ResourceHistory.Version;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks what clients ask and receive against the committed state, and in real-time order. */
public final class ClientMonitor {
  /**
   * The start of an operation.
   *
   * @param returnCount the number of results that clients had received
   * @param blockCount the number of committed blocks
   */
  public record Start(int returnCount, long blockCount) {}

  /** A commit call. {@code client} distinguishes the processes of one coordinator. */
  public record Choice(
      DecisionKey decision,
      int coordinator,
      int client,
      List<Branch> ranking,
      Start launch,
      Start choice) {}

  /**
   * A choice, and the range of its coordinator's attempts for the decision that it may have made.
   */
  private static final class Call {
    final Choice choice;
    final int firstAttemptIndex;
    int lastAttemptIndex = Integer.MAX_VALUE;

    Call(Choice choice, int firstAttemptIndex) {
      this.choice = choice;
      this.firstAttemptIndex = firstAttemptIndex;
    }
  }

  /** A result that a client received: a commit's certificate, or a read that showed a version. */
  private record Return(int index, int client, Decided decided, boolean isCertificate) {}

  private final CommittedState state;
  private final Violations violations;
  private final RequestMonitor requests;
  private final Map<DecisionKey, List<Call>> calls = new HashMap<>();
  private final Set<Integer> faultyCoordinators = new HashSet<>();
  private final Map<String, List<Return>> returnsByResource = new HashMap<>();
  private final Map<DecisionKey, Integer> firstReturnIndexes = new HashMap<>();
  private int returnCount;

  ClientMonitor(CommittedState state, Violations violations, RequestMonitor requests) {
    this.state = state;
    this.violations = violations;
    this.requests = requests;
  }

  public Start recordStart() {
    return new Start(returnCount, state.getBlockCount());
  }

  /** Records the start of a commit call, and returns the action that records its end. */
  public Runnable recordChoice(Choice choice) {
    List<ByteString> attemptIds = requests.getAttemptIds(choice.decision(), choice.coordinator());
    Call call = new Call(choice, attemptIds.size());
    calls.computeIfAbsent(choice.decision(), _ -> new ArrayList<>()).add(call);
    // The call's last attempt may be in a batch that the client has not sent yet.
    return () -> call.lastAttemptIndex = attemptIds.size();
  }

  /** Exempts a coordinator that bypasses the client library from the checks of its choices. */
  public void recordFaultyCoordinator(int coordinator) {
    faultyCoordinators.add(coordinator);
  }

  public void checkOutcome(int client, Outcome outcome) {
    if (outcome instanceof Outcome.Unknown) {
      return;
    }
    DecisionKey decision = outcome.decision().toKey();
    Decided decided = state.getDecisions().get(decision);
    if (decided == null || !matchesOutcome(outcome, decided.outcome())) {
      violations.check(
          false,
          Invariant.CLIENT_OUTCOME,
          "a client received %s for %s; the log has %s",
          outcome.getClass().getSimpleName(),
          decision,
          state.findOutcome(decision));
      return;
    }
    firstReturnIndexes.putIfAbsent(decision, returnCount);
    Return received = new Return(returnCount++, client, decided, true);
    decided
        .effects()
        .forEach(
            (resource, effects) -> {
              if (ResourceHistory.changesResource(effects)) {
                getReturns(resource).add(received);
              }
            });
  }

  private static boolean matchesOutcome(Outcome outcome, DecisionOutcome expected) {
    return switch (outcome) {
      case Outcome.Committed committed ->
          expected.getBranchId().equals(committed.branchId().bytes())
              && expected.getCommitTimestamp() == committed.commitTimestamp();
      case Outcome.Conflict conflict -> matchesOutcome(conflict.winner(), expected);
      case Outcome.Rejected _ -> expected.getKind() == OutcomeKind.REJECTED;
      case Outcome.Aborted _ -> expected.getKind() == OutcomeKind.ABORTED;
      case Outcome.Unknown _ -> true;
    };
  }

  /** Checks that a commit reports success exactly if the winner is in its {@code ranking}. */
  public void checkRanking(List<BranchId> ranking, List<Branch> branches, Outcome outcome) {
    violations.check(
        switch (outcome) {
          case Outcome.Committed committed ->
              committed
                  .branchIndex()
                  .equals(OptionalInt.of(findRank(ranking, branches, committed)));
          case Outcome.Conflict conflict -> findRank(ranking, branches, conflict.winner()) < 0;
          default -> true;
        },
        Invariant.CLIENT_OUTCOME,
        "a commit of %s returned %s",
        ranking,
        outcome);
  }

  /** A branch has another id under each routing of its zones. Returns -1 for another branch. */
  private int findRank(List<BranchId> ranking, List<Branch> branches, Outcome.Committed winner) {
    for (int index = 0; index < ranking.size(); index++) {
      if (ranking.get(index).equals(winner.branchId())
          || state
              .listMovedBranchIds(winner.decision().toKey(), branches.get(index).effects())
              .contains(winner.branchId().bytes())) {
        return index;
      }
    }
    return -1;
  }

  /** Checks a report that every group has applied the winner of {@code decision}. */
  public void checkApplied(DecisionKey decision) {
    String unapplied =
        state.findUnappliedEffect(Objects.requireNonNull(state.getDecisions().get(decision)));
    violations.check(
        unapplied == null,
        Invariant.CLIENT_OUTCOME,
        "a client reported a commit as applied, but %s",
        unapplied);
  }

  /** Checks a lookup that found {@code decision} undecided. */
  public void checkUndecided(Start start, DecisionKey decision) {
    violations.check(
        firstReturnIndexes.getOrDefault(decision, Integer.MAX_VALUE) >= start.returnCount(),
        Invariant.REAL_TIME_ORDER,
        "a lookup missed the returned outcome of %s",
        decision);
  }

  public void checkResourceRead(Start start, ResourceState read) {
    Version version = checkVersionRead(start, read.resource(), read.version());
    if (version != null) {
      List<ResourceState.Lease> leases =
          version.leases().values().stream()
              .map(lease -> new ResourceState.Lease(lease.start(), lease.end(), lease.holder()))
              .toList();
      violations.check(
          read.balance() == version.balance()
              && read.leases().equals(leases)
              && Set.copyOf(read.blockedWindows()).equals(version.blockedWindows()),
          Invariant.VISIBILITY,
          "a read returned %s; expected %s",
          read,
          version);
    }
  }

  /** Checks a history that was read from version 1. */
  public void checkHistoryRead(Start start, HistoryPage page, boolean mayBePruned) {
    List<Version> versions = state.getResource(page.resource()).getVersions();
    long number =
        mayBePruned && !page.entries().isEmpty() ? page.entries().getFirst().version() - 1 : 0;
    for (HistoryPage.Entry entry : page.entries()) {
      number++;
      Version expected = number < versions.size() ? versions.get((int) number) : null;
      violations.check(
          expected != null
              && entry.version() == number
              && entry.decision().toKey().equals(expected.decision())
              && entry.commitTimestamp() == expected.commitTimestamp()
              && listChanges(entry.effects()).equals(listChanges(expected.effects())),
          Invariant.VISIBILITY,
          "the history of %s has %s; expected %s",
          page.resource(),
          entry,
          expected);
    }
    if (!page.hasMore() && (number > 0 || !mayBePruned)) {
      checkVersionRead(start, page.resource(), number);
    }
  }

  private static List<Effect> listChanges(List<Effect> effects) {
    return effects.stream().filter(effect -> !(effect instanceof Effect.ExpectVersion)).toList();
  }

  @Nullable Version checkVersionRead(Start start, String resource, long number) {
    ResourceHistory history = state.getResource(resource);
    if (!violations.check(
        number >= 0 && number <= history.getLatest().number(),
        Invariant.VISIBILITY,
        "a read returned the uncommitted version=%d of %s",
        number,
        resource)) {
      return null;
    }
    for (Return earlier : getReturns(resource)) {
      DecisionKey decision = earlier.decided().decision();
      violations.check(
          earlier.index() >= start.returnCount() || history.findVersion(decision) <= number,
          Invariant.REAL_TIME_ORDER,
          "a read of %s returned version=%d without %s, which an earlier %s returned",
          resource,
          number,
          decision,
          earlier.isCertificate() ? "commit" : "read");
    }
    Version version = history.getVersions().get((int) number);
    Decided decided = state.getDecisions().get(version.decision());
    if (decided != null) {
      getReturns(resource).add(new Return(returnCount++, -1, decided, false));
    }
    return version;
  }

  private List<Return> getReturns(String resource) {
    return returnsByResource.computeIfAbsent(resource, _ -> new ArrayList<>());
  }

  /** Checks each outcome against the call that made its attempt. Every winner must be applied. */
  void checkChoices() {
    for (Decided decided : state.getDecisions().values()) {
      if (decided.coordinator() < 0
          || faultyCoordinators.contains(decided.coordinator())
          || decided.decision().getIsCompensation()) {
        continue;
      }
      List<Choice> choices = listDecidingChoices(decided);
      List<Choice> explanations =
          choices.stream().filter(choice -> explainsOutcome(choice, decided)).toList();
      if (violations.check(
          !explanations.isEmpty(),
          Invariant.CHOICE,
          "%s is %s with %s, although a better branch was feasible throughout the call: %s",
          decided.decision(),
          decided.outcome().getKind(),
          decided.effects(),
          choices.stream().map(Choice::ranking).toList())) {
        violations.check(
            explanations.stream().anyMatch(choice -> followsEarlierCommits(choice, decided)),
            Invariant.REAL_TIME_ORDER,
            "%s is ordered before a commit whose certificate preceded it",
            decided.decision());
      }
    }
  }

  private List<Choice> listDecidingChoices(Decided decided) {
    int attemptIndex =
        requests
            .getAttemptIds(decided.decision(), decided.coordinator())
            .indexOf(decided.outcome().getAttemptId());
    return calls.getOrDefault(decided.decision(), List.of()).stream()
        .filter(
            call ->
                call.choice.coordinator() == decided.coordinator()
                    && call.firstAttemptIndex <= attemptIndex
                    && attemptIndex <= call.lastAttemptIndex)
        .map(call -> call.choice)
        .toList();
  }

  private boolean explainsOutcome(Choice choice, Decided decided) {
    for (Branch branch : choice.ranking()) {
      Map<String, List<Effect>> effects = ResourceHistory.groupByResource(branch.effects());
      if (effects.equals(decided.effects())) {
        return true;
      }
      if (effects.entrySet().stream()
          .noneMatch(entry -> wasInfeasible(entry.getKey(), entry.getValue(), choice, decided))) {
        return false;
      }
    }
    return decided.outcome().getKind() == OutcomeKind.REJECTED;
  }

  /** Returns whether {@code effects} fail on a version between the choice and the outcome. */
  private boolean wasInfeasible(
      String resource, List<Effect> effects, Choice choice, Decided decided) {
    boolean isDecidedInTime = false;
    for (Version version : state.getResource(resource).getVersions().reversed()) {
      Decided author = state.getDecisions().get(version.decision());
      isDecidedInTime |= author == null || author.blockIndex() <= decided.blockIndex();
      if (isDecidedInTime && version.applyEffects(decided.decision(), 0, 0, effects) == null) {
        return true;
      }
      if (version.blockIndex() < choice.choice().blockCount()) {
        break;
      }
    }
    return false;
  }

  private boolean followsEarlierCommits(Choice choice, Decided decided) {
    for (String resource : decided.effects().keySet()) {
      for (Return earlier : getReturns(resource)) {
        Start start = earlier.client() == choice.client() ? choice.choice() : choice.launch();
        if (earlier.isCertificate()
            && earlier.index() < start.returnCount()
            && earlier.decided().outcome().getCommitTimestamp()
                > decided.outcome().getCommitTimestamp()) {
          return false;
        }
      }
    }
    return true;
  }
}
