package dev.fenceline.gateway.api;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Decision;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.EffectList;
import dev.fenceline.protocol.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The launches that planners have not ended. Each launch of one decision is kept separately, so a
 * retry or a standby planner does not disturb another's branches. Use it on the scheduler's thread.
 */
final class LaunchRegistry {
  /** The client reruns a launch's branches until it is closed, so a forgotten one must expire. */
  static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** A request for a decision keeps this many of its launches that it does not select. */
  static final int MAX_IDLE_LAUNCHES_PER_DECISION = 8;

  /** Replaces an implicit date in a key, so that a request after midnight finds the launch. */
  private static final long IMPLICIT_DATE = -1;

  /** The heap that a launch needs besides its branches. */
  private static final int LAUNCH_OVERHEAD_BYTES = 2048;

  /** The heap for a branch's part and its run, which the JSON form of one effect does not cover. */
  private static final int ZONE_OVERHEAD_BYTES = 256;

  private static final class Entry {
    /** Newest first. */
    final LinkedHashSet<Decision> launches = new LinkedHashSet<>(2);

    long lastUseNanos;
  }

  /**
   * A launch's name and first branches, and what it counts against the budget.
   *
   * @param initialDigest covers the effects of its first branches but, unlike their ids, no date
   * @param ambiguousIds its branches that a request has withdrawn from another launch only
   */
  private record Usage(
      String launchId,
      List<BranchId> initialIds,
      ByteString initialDigest,
      Set<BranchId> ambiguousIds,
      long launchBytes,
      Map<BranchId, Integer> addedBranchBytes) {}

  private final Scheduler scheduler;
  private final long maxBytes;

  /** Least recently used first. */
  private final LinkedHashMap<DecisionId, Entry> entries = new LinkedHashMap<>();

  private final Map<Decision, Usage> usages = new HashMap<>();

  /** The launches whose commit has ended without an outcome, oldest first. */
  private final LinkedHashSet<Decision> evictableLaunches = new LinkedHashSet<>();

  /** When a request last selected each launch that is not idle, least recent first. */
  private final LinkedHashMap<Decision, Long> selectionNanos = new LinkedHashMap<>();

  private final Map<Decision, Integer> runningCommitCounts = new HashMap<>();

  private long usedBytes;

  LaunchRegistry(Scheduler scheduler, long maxBytes) {
    this.scheduler = scheduler;
    this.maxBytes = maxBytes;
    scheduler.execute(this::expireIdleLaunches);
  }

  /** Returns what a request with {@code branches} counts against the budget. */
  static int computeRequestBytes(int bodyBytes, List<Branch> branches) {
    int zoneCount = 0;
    for (Branch branch : branches) {
      Set<String> zones = new HashSet<>();
      String zonePrefix = null;
      for (Effect effect : branch.effects()) {
        String resource = effect.resource();
        if (zonePrefix == null || !resource.startsWith(zonePrefix)) {
          zonePrefix = resource.substring(0, resource.lastIndexOf('/') + 1);
          zones.add(zonePrefix);
        }
      }
      zoneCount += zones.size();
    }
    return bodyBytes + zoneCount * ZONE_OVERHEAD_BYTES;
  }

  /** Starts and keeps a launch. Throws {@link Problem} if the budget has no room for it. */
  Decision addLaunch(int requestBytes, Supplier<Decision> launcher) {
    long launchBytes = (long) requestBytes + LAUNCH_OVERHEAD_BYTES;
    ensureCapacity(launchBytes);
    Decision launch = launcher.get();
    String launchId = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    usages.put(
        launch,
        new Usage(
            launchId,
            launch.getBranchIds(),
            computeEffectDigest(launch),
            new HashSet<>(),
            launchBytes,
            new HashMap<>()));
    usedBytes += launchBytes;
    Entry entry = entries.computeIfAbsent(getKey(launch), id -> new Entry());
    markUsed(getKey(launch), entry);
    entry.launches.addFirst(launch);
    return markSelected(launch);
  }

  /** Throws {@link Problem} if the budget has no room for the branch. */
  BranchId addBranch(Decision launch, Branch branch, int requestBytes) {
    ensureCapacity(requestBytes);
    BranchId branchId = launch.addBranch(branch);
    if (getUsage(launch).addedBranchBytes().putIfAbsent(branchId, requestBytes) == null) {
      usedBytes += requestBytes;
    }
    return branchId;
  }

  /** Throws {@link FencelineException} if a commit of {@code launch} has started. */
  void withdrawBranch(Decision launch, BranchId branchId) {
    launch.withdrawBranch(branchId);
    getUsage(launch).ambiguousIds().remove(branchId);
    usedBytes -=
        Objects.requireNonNullElse(getUsage(launch).addedBranchBytes().remove(branchId), 0);
  }

  /** Withdraws a branch, or ends its launch if a commit has fixed that launch's branches. */
  void discardBranch(Decision launch, BranchId branchId) {
    try {
      withdrawBranch(launch, branchId);
    } catch (FencelineException exception) {
      closeLaunch(launch);
    }
  }

  /** Keeps a commit without a launch id from taking a branch that its sender may have withdrawn. */
  void markAmbiguous(Decision launch, BranchId branchId) {
    getUsage(launch).ambiguousIds().add(branchId);
  }

  /** Counts {@code commit} as running, and makes its launch evictable once it ends. */
  <T> CompletableFuture<T> trackCommit(Decision launch, CompletableFuture<T> commit) {
    runningCommitCounts.merge(launch, 1, Integer::sum);
    return commit.whenComplete(
        (_, _) -> {
          if (runningCommitCounts.merge(launch, -1, Integer::sum) == 0) {
            runningCommitCounts.remove(launch);
            markEvictable(launch);
          }
        });
  }

  /** Lets new launches replace one that is kept only for the retry of its commit. */
  void markEvictable(Decision launch) {
    if (usages.containsKey(launch)) {
      evictableLaunches.addLast(launch);
    }
  }

  /**
   * Returns the newest launch of {@code id} that has all of {@code branchIds}, and prefers one with
   * the same kind of date.
   */
  Optional<Decision> findLaunch(DecisionId id, List<BranchId> branchIds) {
    Decision fallback = null;
    for (Decision launch : listLaunches(id)) {
      if (launch.getBranchIds().containsAll(branchIds)
          && Collections.disjoint(getUsage(launch).ambiguousIds(), branchIds)) {
        if (launch.getId().isDateImplicit() == id.isDateImplicit()) {
          return Optional.of(markSelected(launch));
        }
        fallback = Objects.requireNonNullElse(fallback, launch);
      }
    }
    return Optional.ofNullable(fallback).map(this::markSelected);
  }

  String getLaunchId(Decision launch) {
    return getUsage(launch).launchId();
  }

  Optional<Decision> findNamedLaunch(DecisionId id, String launchId) {
    return listLaunches(id).stream()
        .filter(launch -> getLaunchId(launch).equals(launchId))
        .findAny()
        .map(this::markSelected);
  }

  /** Returns the newest launch for a read. Throws {@link Problem} if another has other branches. */
  Optional<Decision> findNewestOfEqualLaunches(DecisionId id) {
    List<Decision> launches = listLaunches(id);
    if (launches.size() > 1
        && launches.stream().map(LaunchRegistry::computeEffectDigest).distinct().count() > 1) {
      throw new Problem(
          409,
          "NOT_LAUNCHED",
          "the decision was launched more than once, possibly by another planner; pass the"
              + " launch_id of your launch");
    }
    return launches.stream().findFirst().map(this::markSelected);
  }

  /** Returns whether two launches began with equal branches, on any dates. */
  boolean isRepetition(Decision launch, Decision other) {
    return getUsage(launch).initialIds().equals(getUsage(other).initialIds())
        || getUsage(launch).initialDigest().equals(getUsage(other).initialDigest());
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
    evictableLaunches.remove(launch);
    selectionNanos.remove(launch);
    Usage usage = usages.remove(launch);
    if (usage != null) {
      usedBytes -= usage.launchBytes();
      usage.addedBranchBytes().values().forEach(byteCount -> usedBytes -= byteCount);
    }
    entries.computeIfPresent(
        getKey(launch),
        (id, entry) -> {
          entry.launches.remove(launch);
          return entry.launches.isEmpty() ? null : entry;
        });
  }

  /** Closes the launches of {@code id} that the outcome of {@code decidedId} settles. */
  void closeLaunches(DecisionId id, DecisionId decidedId) {
    for (Decision launch : listLaunches(id)) {
      if (launch.getId().isDateImplicit() || launch.getId().equals(decidedId)) {
        closeLaunch(launch);
      }
    }
  }

  /** Counts as a use of each launch. */
  List<Decision> listLaunches(DecisionId id) {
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

  private Usage getUsage(Decision launch) {
    return Objects.requireNonNull(usages.get(launch));
  }

  private void ensureCapacity(long byteCount) {
    while (usedBytes + byteCount > maxBytes) {
      if (evictableLaunches.isEmpty()) {
        throw Problem.fromCode(
            "RESOURCE_EXHAUSTED",
            "the gateway holds its limit of " + maxBytes + " bytes of live launches");
      }
      closeLaunch(evictableLaunches.getFirst());
    }
  }

  /** Hashes the client's encoding, which is equal for equal effects and contains no date. */
  private static ByteString computeEffectDigest(Decision launch) {
    MessageDigest digest = Digests.startDigest(Digests.Domain.PART);
    for (BranchId branchId : launch.getBranchIds()) {
      EffectList effects = EffectList.copyOf(launch.getBranch(branchId).effects());
      appendWithLength(digest, effects.getPartIndexes());
      for (byte[] part : effects.getParts()) {
        appendWithLength(digest, part);
      }
    }
    return ByteString.copyFrom(digest.digest());
  }

  private static void appendWithLength(MessageDigest digest, byte[] bytes) {
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array());
    digest.update(bytes);
  }

  private static DecisionId getKey(Decision launch) {
    DecisionId id = launch.getId();
    return id.isDateImplicit() ? id.withDate(IMPLICIT_DATE) : id;
  }

  private void markUsed(DecisionId id, Entry entry) {
    entry.lastUseNanos = scheduler.getMonotonicNanos();
    entries.putLast(id, entry);
  }

  private Decision markSelected(Decision launch) {
    selectionNanos.putLast(launch, scheduler.getMonotonicNanos());
    return launch;
  }

  private void expireIdleLaunches() {
    scheduler.schedule(TimeUnit.SECONDS.toNanos(1), this::expireIdleLaunches);
    long oldestUseNanos = scheduler.getMonotonicNanos() - IDLE_TIMEOUT.toNanos();
    while (!entries.isEmpty()
        && entries.firstEntry().getValue().lastUseNanos - oldestUseNanos < 0) {
      entries.pollFirstEntry().getValue().launches.forEach(this::closeLaunch);
    }
    while (!selectionNanos.isEmpty()
        && selectionNanos.firstEntry().getValue() - oldestUseNanos < 0) {
      Decision launch = selectionNanos.pollFirstEntry().getKey();
      Entry entry = Objects.requireNonNull(entries.get(getKey(launch)));
      if (entry.launches.size() > MAX_IDLE_LAUNCHES_PER_DECISION) {
        closeLaunch(launch);
      }
    }
  }
}
