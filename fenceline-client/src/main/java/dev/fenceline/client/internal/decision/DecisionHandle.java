package dev.fenceline.client.internal.decision;

import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.Speculation;
import dev.fenceline.client.internal.call.Dispatcher;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.DecisionKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The caller's side of a decision. It validates each call, and passes it to the client's thread.
 */
final class DecisionHandle implements Decision {
  private final Coordinator coordinator;
  private final Dispatcher dispatcher;
  private final BranchEncoder encoder;
  private final LiveDecision decision;
  private final List<EncodedBranch> branches;
  private boolean isChosen;
  private boolean isClosed;

  DecisionHandle(
      Coordinator coordinator,
      Dispatcher dispatcher,
      BranchEncoder encoder,
      LiveDecision decision,
      List<EncodedBranch> branches) {
    this.coordinator = coordinator;
    this.dispatcher = dispatcher;
    this.encoder = encoder;
    this.decision = decision;
    this.branches = new ArrayList<>(branches);
  }

  static void checkBranchCount(int count) {
    if (count < 1 || count > Limits.MAX_BRANCHES) {
      throw new IllegalArgumentException(
          "branch count=%d; expected 1 to %d".formatted(count, Limits.MAX_BRANCHES));
    }
  }

  @Override
  public DecisionId getId() {
    return decision.id;
  }

  @Override
  public synchronized List<BranchId> getBranchIds() {
    List<BranchId> ids = new ArrayList<>(branches.size());
    for (EncodedBranch branch : branches) {
      ids.add(branch.id);
    }
    return Collections.unmodifiableList(ids);
  }

  @Override
  public synchronized Branch getBranch(BranchId branchId) {
    return new Branch(findBranch(branchId).getEffects());
  }

  @Override
  public synchronized CompletableFuture<List<Speculation>> awaitSpeculations() {
    checkOpen();
    return dispatcher.startWait(new SpeculationCall(decision));
  }

  @Override
  public synchronized BranchId addBranch(Branch branch) {
    checkSpeculating();
    EncodedBranch encoded =
        encoder.encodeBranch(decision.key, encoder.routeDecision(decision.key), branch);
    for (EncodedBranch launched : branches) {
      // After a zone move, equal effects have another id than at their launch.
      if (launched.id.equals(encoded.id)
          || launched.hasId(encoded.id, decision.key, decision.router.getShardMap())) {
        return launched.id;
      }
    }
    checkBranchCount(branches.size() + 1);
    dispatcher.execute(() -> decision.addBranches(List.of(encoded)));
    branches.add(encoded);
    return encoded.id;
  }

  @Override
  public synchronized void withdrawBranch(BranchId branchId) {
    checkSpeculating();
    BranchId launchedId = findBranch(branchId).id;
    List<EncodedBranch> copies =
        branches.stream().filter(branch -> branch.id.equals(launchedId)).toList();
    dispatcher.execute(() -> copies.forEach(decision::withdrawBranch));
    branches.removeAll(copies);
  }

  @Override
  public CompletableFuture<Outcome> commit(List<BranchId> ranking) {
    return commit(ranking, coordinator.getDefaultTimeout());
  }

  @Override
  public CompletableFuture<Outcome> commit(List<BranchId> ranking, Duration timeout) {
    return commit(ranking, timeout, coordinator.getDefaultFormat());
  }

  @Override
  public CompletableFuture<Outcome> commit(
      List<BranchId> ranking, Duration timeout, CertificateFormat format) {
    return commit(decision.id, ranking, timeout, format);
  }

  @Override
  public synchronized CompletableFuture<Outcome> commit(
      DecisionId id, List<BranchId> ranking, Duration timeout, CertificateFormat format) {
    if (!id.equals(decision.id)) {
      throw new IllegalArgumentException("id=" + id + " differs from the launched " + decision.id);
    }
    checkOpen();
    checkBranchCount(ranking.size());
    List<EncodedBranch> ranked = new ArrayList<>(ranking.size());
    ranking.forEach(branchId -> ranked.add(findBranch(branchId)));
    CompletableFuture<Outcome> outcome =
        coordinator.startCommit(decision, id, ranked, timeout, format);
    isChosen = true;
    return outcome;
  }

  @Override
  public synchronized CompletableFuture<Outcome> abort() {
    checkOpen();
    CompletableFuture<Outcome> outcome = recordDecidedDate(coordinator.abortDecision(decision.id));
    isChosen = true;
    dispatcher.executeIfOpen(() -> decision.close(true));
    return outcome;
  }

  @Override
  public void abandon() {
    end(false);
  }

  @Override
  public void close() {
    end(true);
  }

  /** Lets {@link #getBranch} find a winner that has another date than the launch. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<Outcome> recordDecidedDate(CompletableFuture<Outcome> call) {
    // A dependent stage would wrap the call's failure in a CompletionException.
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    call.whenComplete(
        (outcome, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
            return;
          }
          if (!outcome.decision().equals(decision.id)) {
            decision.decidedKey = outcome.decision().toKey();
          }
          result.complete(outcome);
        });
    return result;
  }

  private synchronized void end(boolean isWithdrawn) {
    if (!isClosed && !isChosen) {
      dispatcher.executeIfOpen(() -> decision.close(isWithdrawn));
    }
    isClosed = true;
  }

  @SuppressWarnings("ReferenceEquality")
  private EncodedBranch findBranch(BranchId branchId) {
    // The caller usually passes an id from getBranchIds, which needs no comparison of the bytes.
    for (EncodedBranch branch : branches) {
      if (branch.id == branchId) {
        return branch;
      }
    }
    for (EncodedBranch branch : branches) {
      if (branch.id.equals(branchId)) {
        return branch;
      }
    }
    DecisionKey key = Objects.requireNonNullElse(decision.decidedKey, decision.key);
    for (EncodedBranch branch : branches) {
      if (branch.hasId(branchId, key, decision.router.getShardMap())) {
        return branch;
      }
    }
    throw new IllegalArgumentException("the decision has no branch " + branchId);
  }

  private void checkOpen() {
    if (isClosed) {
      throw new FencelineException(FencelineException.Code.CLOSED, "the decision is closed");
    }
  }

  private void checkSpeculating() {
    checkOpen();
    if (isChosen) {
      throw new FencelineException(
          FencelineException.Code.CLOSED, "branches cannot change after a commit or an abort");
    }
  }
}
