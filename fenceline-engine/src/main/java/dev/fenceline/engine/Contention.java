package dev.fenceline.engine;

import java.util.ArrayList;
import java.util.List;

/** The unsettled entries and the claims on one resource. */
final class Contention {
  final Holds holds = new Holds();

  /** In order of creation. */
  final List<Claim.Entry> claims = new ArrayList<>();

  final CommitQueue queue = new CommitQueue();

  boolean isEmpty() {
    return holds.isEmpty() && claims.isEmpty() && queue.isEmpty();
  }

  long getLowestProposal() {
    return holds.getLowestProposal();
  }

  /** Returns the timestamp at which the oldest reservation or queued commit was admitted. */
  long findOldestAdmission() {
    return Math.min(getLowestProposal(), queue.findOldestAdmission());
  }
}
