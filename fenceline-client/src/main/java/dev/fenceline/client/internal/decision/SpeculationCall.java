package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Speculation;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.group.ZoneRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Waits until every branch of a decision is acknowledged. */
final class SpeculationCall extends PendingCall<List<Speculation>> {
  private final LiveDecision decision;

  SpeculationCall(LiveDecision decision) {

    this.decision = decision;
  }

  @Override
  protected void onStart() {
    if (decision.isSpeculationEnabled) {
      decision.addSpeculationCall(this);
      checkLaunches();
    } else {
      completeSpeculations();
    }
  }

  @Override
  protected void onFinish() {
    decision.removeSpeculationCall(this);
  }

  @Override
  protected String describeWait() {
    return decision.getLaunches().stream()
        .filter(SpeculationCall::isAwaited)
        .findFirst()
        .map(PartLaunch::describeWait)
        .orElse("acknowledgements");
  }

  void checkLaunches() {
    if (!decision.hasLaunches()) {
      fail(
          new FencelineException(
              FencelineException.Code.CLOSED, "the decision ended before every branch had run"));
      return;
    }
    if (decision.routingFailure != null) {
      fail(decision.routingFailure);
      return;
    }
    boolean isComplete = true;
    for (PartLaunch launch : decision.getLaunches()) {
      if (isAwaited(launch)) {
        isComplete = false;
        if (launch.failure != null && !ZoneRouter.isMoveFailure(launch.failure)) {
          fail(launch.failure);
          return;
        }
      }
    }
    if (isComplete) {
      completeSpeculations();
    }
  }

  private static boolean isAwaited(PartLaunch launch) {
    return !launch.isAcknowledged() && !launch.branches.isEmpty();
  }

  private void completeSpeculations() {
    List<Speculation> speculations = new ArrayList<>(decision.getBranches().size());
    decision.getBranches().forEach(branch -> speculations.add(branch.createSpeculation()));
    complete(Collections.unmodifiableList(speculations));
  }
}
