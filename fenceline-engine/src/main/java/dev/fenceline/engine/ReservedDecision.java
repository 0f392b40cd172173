package dev.fenceline.engine;

import java.util.ArrayList;
import java.util.List;

/** The reserved attempts of one decision, of whose candidates at most one commits. */
final class ReservedDecision {
  final List<ReservedAttempt> attempts = new ArrayList<>(1);

  /** The holds of those attempts, oldest first. */
  final ArrayList<Hold> holds = new ArrayList<>();

  int effectCount;
}
