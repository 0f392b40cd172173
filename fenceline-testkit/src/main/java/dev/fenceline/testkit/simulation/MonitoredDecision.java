package dev.fenceline.testkit.simulation;

import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.Outcome;
import dev.fenceline.testkit.simulation.invariant.ClientMonitor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A launched decision whose calls and results the monitor checks. */
public final class MonitoredDecision {
  private final ClientNode coordinator;
  private final ClientMonitor monitor;
  private final Decision decision;
  private final List<Branch> branches = new ArrayList<>();
  private final ClientMonitor.Start launchStart;

  MonitoredDecision(ClientNode coordinator, DecisionId id, List<Branch> branches) {
    this.coordinator = coordinator;
    this.branches.addAll(branches);
    monitor = coordinator.cluster.getMonitor().getClients();
    launchStart = monitor.recordStart();
    coordinator
        .cluster
        .getTrace()
        .recordEvent(() -> coordinator.getPrincipal() + " launches " + id + " " + branches);
    decision = coordinator.getClient().launch(id, branches);
  }

  public Decision getDecision() {
    return decision;
  }

  /** Withdraws the best branch and launches it again, ranked last. */
  public void demoteBestBranch() {
    decision.withdrawBranch(decision.getBranchIds().getFirst());
    branches.add(branches.removeFirst());
    decision.addBranch(branches.getLast());
  }

  /** Returns the branches, best first. */
  public List<Branch> getBranches() {
    return Collections.unmodifiableList(branches);
  }

  /** Commits the first feasible branch in launch order. */
  public CompletableFuture<Outcome> commit(Duration timeout) {
    return monitorCommit(ranking -> decision.commit(ranking, timeout));
  }

  public CompletableFuture<Outcome> commit(Duration timeout, CertificateFormat format) {
    return monitorCommit(ranking -> decision.commit(ranking, timeout, format));
  }

  private CompletableFuture<Outcome> monitorCommit(
      Function<List<BranchId>, CompletableFuture<Outcome>> startCommit) {
    coordinator
        .cluster
        .getTrace()
        .recordEvent(() -> coordinator.getPrincipal() + " chooses " + decision.getId().name());
    Runnable recordEnd =
        monitor.recordChoice(
            new ClientMonitor.Choice(
                decision.getId().toKey(),
                coordinator.getPrincipal().index(),
                coordinator.getClientId(),
                List.copyOf(branches),
                launchStart,
                monitor.recordStart()));
    List<BranchId> ranking = decision.getBranchIds();
    List<Branch> ranked = List.copyOf(branches);
    return coordinator.checkResult(
        startCommit.apply(ranking).whenComplete((_, _) -> recordEnd.run()),
        outcome -> {
          coordinator.checkOutcome(outcome);
          monitor.checkRanking(ranking, ranked, outcome);
        });
  }

  public CompletableFuture<Outcome> abort() {
    return coordinator.checkResult(decision.abort(), coordinator::checkOutcome);
  }
}
