package dev.fenceline.engine.resource;

import java.util.ArrayList;
import java.util.List;

/** The unsettled entries and the claims on one resource. */
public final class Contention {
  public final Holds holds = new Holds();

  /** In order of creation. */
  public final List<Claim.Entry> claims = new ArrayList<>();

  public final CommitQueue queue = new CommitQueue();

  boolean isEmpty() {
    return holds.isEmpty() && claims.isEmpty() && queue.isEmpty();
  }

  public long getLowestProposal() {
    return holds.getLowestProposal();
  }

  /** Returns the timestamp at which the oldest reservation or queued commit was admitted. */
  public long findOldestAdmission() {
    return Math.min(getLowestProposal(), queue.findOldestAdmission());
  }
}
