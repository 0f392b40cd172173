package dev.fenceline.client;

import dev.fenceline.client.internal.NettyClients;
import dev.fenceline.client.internal.query.Queries;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A coordinator's access to a cluster. It is thread-safe and no method blocks, except {@code open}
 * and {@link #close}.
 *
 * <p>Invalid input throws {@link IllegalArgumentException}. A missing grant, an exhausted client
 * limit or a closed client throws {@link FencelineException}. Futures complete on the client's
 * thread, so a dependent action that blocks needs its own executor.
 */
public interface FencelineClient extends AutoCloseable {
  /** Opens a client with the cluster file and this coordinator's keys in {@code directory}. */
  static FencelineClient open(Path directory, int coordinatorIndex) {
    return open(directory, Principal.ofCoordinator(coordinatorIndex), ClientOptions.DEFAULTS);
  }

  /** Opens a client. Only a coordinator can launch, commit and abort. */
  static FencelineClient open(Path directory, Principal principal, ClientOptions options) {
    return NettyClients.openClient(directory, principal, options);
  }

  ClusterConfig getConfig();

  /** Returns the cluster's protocol version, as far as this client has learned of its changes. */
  default int getProtocolVersion() {
    return getConfig().getProtocolVersion().getNumber();
  }

  /**
   * Returns an id with the current date as its implicit date, so that one home and name are one
   * decision throughout retention. To use a name again on another day, construct the id with a
   * date.
   */
  DecisionId createDecisionId(String home, String name);

  /**
   * Connects to the groups of {@code terminals}, and completes once 5 replicas of each are active.
   * Without it, the client connects to a group on first use.
   */
  CompletableFuture<Void> connect(Collection<String> terminals);

  /** Runs rival branches early, best first, as provisional effects that nobody else sees. */
  default Decision launch(DecisionId id, List<Branch> branches) {
    return launch(id, branches, DecisionListener.NONE);
  }

  Decision launch(DecisionId id, List<Branch> branches, DecisionListener listener);

  /** Launches the branches and commits the first feasible one, or returns the earlier outcome. */
  CompletableFuture<Outcome> commit(DecisionId id, List<Branch> branches);

  CompletableFuture<Outcome> commit(DecisionId id, List<Branch> branches, Duration timeout);

  CompletableFuture<Outcome> commit(
      DecisionId id,
      List<Branch> branches,
      Duration timeout,
      CertificateFormat format,
      DecisionListener listener);

  /** Records {@link Outcome.Aborted}, or returns the earlier outcome. */
  CompletableFuture<Outcome> abort(DecisionId id);

  /**
   * Completes once every group of the winner has applied its effects. It fails with {@code
   * EFFECTS_LOST} if a restore has lost any.
   */
  CompletableFuture<Void> awaitApplied(Outcome.Committed committed);

  /** Reverses a committed decision's leases and ledger lines, at most once. */
  CompletableFuture<Compensation> compensate(DecisionId original);

  /**
   * Like {@link #compensate}, but skips the leases and blocked windows that later decisions have
   * released, replaced or taken. Both calls share the one compensation that a decision can have.
   */
  CompletableFuture<Compensation> compensateRemainder(DecisionId original);

  /** Reads a resource and the first {@link Limits#MAX_PAGE_SIZE} of its leases. */
  default CompletableFuture<ResourceState> readResource(String resource) {
    return readResource(resource, TimeWindow.ALL, Limits.MAX_PAGE_SIZE);
  }

  /** Reads a resource and up to {@code leaseLimit} of the leases that overlap {@code window}. */
  CompletableFuture<ResourceState> readResource(String resource, TimeWindow window, int leaseLimit);

  /**
   * Returns all gaps of at least {@code minimumLength} between the leases in {@code window}. It
   * fails with {@code INVALID_ARGUMENT} if they take more than one {@link FreeWindowPage}.
   */
  default CompletableFuture<List<TimeWindow>> findFreeWindows(
      String resource, TimeWindow window, Duration minimumLength) {
    return findFreeWindows(resource, window, minimumLength, FreeWindowPage.MAX_WINDOWS)
        .thenApply(Queries::requireAllGaps);
  }

  /** Returns the first page of those gaps, with up to {@code limit} of them. */
  CompletableFuture<FreeWindowPage> findFreeWindows(
      String resource, TimeWindow window, Duration minimumLength, int limit);

  /**
   * Opens a snapshot that includes every commit on {@code selection} that was certified before the
   * call. Like a read, it waits for the reservations on those resources.
   */
  CompletableFuture<ReadSnapshot> openReadSnapshot(ResourceSelection selection);

  /** Returns the snapshot of {@code selection} that gave {@code pageToken}, to any client. */
  ReadSnapshot resumeReadSnapshot(ResourceSelection selection, String pageToken);

  /** Reads up to {@code limit} committed branches. The first version of a resource is 1. */
  CompletableFuture<HistoryPage> readHistory(String resource, long fromVersion, int limit);

  /** Returns a decision's outcome and certificate, or nothing while it is undecided. */
  default CompletableFuture<Optional<Outcome.Certified>> readOutcome(DecisionId id) {
    return lookUpDecision(id).thenApply(DecisionLookup::outcome);
  }

  /** Like {@link #readOutcome}. Without an outcome, it also says which dates the answer covers. */
  CompletableFuture<DecisionLookup> lookUpDecision(DecisionId id);

  /**
   * Like {@link #lookUpDecision}, with the winner's effects. It reads from every group of the
   * winner, needs a grant for each effect, and fails with {@code EFFECTS_LOST} if a restore has
   * lost any.
   */
  CompletableFuture<DecisionEffects> lookUpEffects(DecisionId id);

  /**
   * Explains why a decision waits or was rejected, or why its home group does not answer. It fails
   * if the read is refused for good, as without a grant or past retention.
   */
  CompletableFuture<Explanation> explainDecision(DecisionId id);

  ClusterOperations getOperations();

  /** Ends running commits as {@link Outcome.Unknown} and closes the connections. */
  @Override
  void close();
}
