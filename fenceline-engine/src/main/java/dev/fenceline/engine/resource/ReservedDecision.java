package dev.fenceline.engine.resource;

import java.util.ArrayList;
import java.util.List;

/** The reserved attempts of one decision, of whose candidates at most one commits. */
public final class ReservedDecision {
  public final List<ReservedAttempt> attempts = new ArrayList<>(1);

  /** The holds of those attempts, oldest first. */
  public final ArrayList<Hold> holds = new ArrayList<>();

  public int effectCount;
}
