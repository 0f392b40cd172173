package dev.fenceline.gateway.api;

import dev.fenceline.client.BranchId;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The launches that planners have not ended. Each launch of one decision is kept separately, so a
 * retry or a standby planner does not disturb another's branches. Use it on the scheduler's thread.
 */
final class LaunchRegistry {
  /** The client reruns a launch's branches until it is closed, so a forgotten one must expire. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  static final int MAX_LAUNCHES_PER_DECISION = 8;

  /** Replaces an implicit date in a key, so that a request after midnight finds the launch. */
  private static final long IMPLICIT_DATE = -1;

  private static final class Entry {
    final ArrayDeque<Decision> launches = new ArrayDeque<>(1);
    long lastUseNanos;
  }

  private final Scheduler scheduler;

  /** Least recently used first. */
  private final LinkedHashMap<DecisionId, Entry> entries = new LinkedHashMap<>();

  LaunchRegistry(Scheduler scheduler) {
    this.scheduler = scheduler;
    scheduler.execute(this::expireIdleLaunches);
  }

  void addLaunch(Decision launch) {
    Entry entry = entries.computeIfAbsent(getKey(launch), id -> new Entry());
    markUsed(getKey(launch), entry);
    entry.launches.addFirst(launch);
    if (entry.launches.size() > MAX_LAUNCHES_PER_DECISION) {
      entry.launches.removeLast().close();
    }
  }

  /** Returns the newest launch of {@code id} that has all of {@code branchIds}. */
  Optional<Decision> findLaunch(DecisionId id, List<BranchId> branchIds) {
    return listLaunches(id).stream()
        .filter(launch -> launch.getBranchIds().containsAll(branchIds))
        .findFirst();
  }

  /** Returns the branches of all launches of {@code id}, without delaying their expiry. */
  List<BranchId> listBranchIds(DecisionId id) {
    return Stream.of(id, id.withDate(IMPLICIT_DATE))
        .flatMap(key -> Stream.ofNullable(entries.get(key)))
        .flatMap(entry -> entry.launches.stream())
        .flatMap(launch -> launch.getBranchIds().stream())
        .toList();
  }

  void closeLaunch(Decision launch) {
    launch.close();
    entries.computeIfPresent(
        getKey(launch),
        (id, entry) -> {
          entry.launches.remove(launch);
          return entry.launches.isEmpty() ? null : entry;
        });
  }

  void closeLaunches(DecisionId id) {
    listLaunches(id).forEach(this::closeLaunch);
  }

  /** Counts as a use of each launch. */
  private List<Decision> listLaunches(DecisionId id) {
    List<Decision> launches = new ArrayList<>();
    for (DecisionId key : List.of(id, id.withDate(IMPLICIT_DATE))) {
      Entry entry = entries.get(key);
      if (entry != null) {
        markUsed(key, entry);
        launches.addAll(entry.launches);
      }
    }
    launches.removeIf(launch -> !id.isDateImplicit() && !launch.getId().equals(id));
    return launches;
  }

  private static DecisionId getKey(Decision launch) {
    DecisionId id = launch.getId();
    return id.isDateImplicit() ? id.withDate(IMPLICIT_DATE) : id;
  }

  private void markUsed(DecisionId id, Entry entry) {
    entry.lastUseNanos = scheduler.getMonotonicNanos();
    entries.putLast(id, entry);
  }

  private void expireIdleLaunches() {
    scheduler.schedule(TimeUnit.SECONDS.toNanos(1), this::expireIdleLaunches);
    long oldestUseNanos = scheduler.getMonotonicNanos() - IDLE_TIMEOUT.toNanos();
    while (!entries.isEmpty()
        && entries.firstEntry().getValue().lastUseNanos - oldestUseNanos < 0) {
      entries.pollFirstEntry().getValue().launches.forEach(Decision::close);
    }
  }
}
