package dev.fenceline.client.internal.decision;

import dev.fenceline.client.Infeasibility;
import java.util.Optional;

/** Ends the commit of a compensation whose branch is infeasible, with the decision undecided. */
public final class InfeasibleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public final transient Optional<Infeasibility> failure;

  InfeasibleException(Optional<Infeasibility> failure) {
    super("the branch is infeasible", null, false, false);
    this.failure = failure;
  }
}
