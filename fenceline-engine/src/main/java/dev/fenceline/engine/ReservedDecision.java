package dev.fenceline.engine;

import java.util.ArrayList;
import java.util.List;

/** The reserved attempts of one decision, of whose candidates at most one commits. */
final class ReservedDecision {
  final List<ReservedAttempt> attempts = new ArrayList<>(1);

  /**
   * The largest unsigned debit and credit among the candidates, on the resource of the last {@link
   * BalanceRange#computeRange} that included this decision.
   */
  long escrowedDebit;

  long escrowedCredit;
}
