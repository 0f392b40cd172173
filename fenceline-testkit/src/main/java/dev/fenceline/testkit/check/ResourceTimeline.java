package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.ledger.state.LedgerResource;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.testkit.check.GroupHistory.VersionRead;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one resource's reads and real-time order as its versions are replayed. Each rule has the
 * form "nothing that was certified before X started comes after X", so it keeps only the latest
 * start so far.
 */
final class ResourceTimeline {
  private final String name;
  private final CheckReport report;
  private final Deque<ResourceRead> resourceReads;
  private final Deque<VersionRead> versionReads;

  /** The commit timestamp of each replayed version. */
  private final LongArrayList timestamps = new LongArrayList(0);

  private @Nullable HistoryInstant latestLaunch;
  private @Nullable HistoryInstant latestRead;
  private @Nullable HistoryInstant latestCommit;
  private final Int2ObjectMap<HistoryInstant> latestCommitByClient = new Int2ObjectArrayMap<>();

  ResourceTimeline(String name, GroupHistory history, CheckReport report) {
    this.name = name;
    this.report = report;
    resourceReads =
        sortReads(history.resourceReads.get(name), Comparator.comparingLong(ResourceRead::version));
    versionReads =
        sortReads(history.versionReads.get(name), Comparator.comparingLong(VersionRead::version));
  }

  /**
   * Checks a new version while {@code resource} has the previous one.
   *
   * @param hasAllCalls whether the histories hold the call that committed {@code decision}
   */
  void addVersion(
      LedgerResource resource,
      long version,
      Applied applied,
      @Nullable DecisionRecord decision,
      boolean hasAllCalls) {
    checkReadsBelow(resource, version);
    timestamps.add(applied.getCommitTimestamp());
    if (decision != null) {
      checkRealTimeOrder(version, decision);
      if (hasAllCalls) {
        addStarts(decision);
      }
    }
    while (!versionReads.isEmpty() && versionReads.getFirst().version() <= version) {
      VersionRead read = versionReads.removeFirst();
      if (read.version() < version) {
        report.addCount(CheckReport.Counter.SKIPPED_AS_PRUNED, 1);
      } else if (read.recordFingerprint()
          != Fingerprints.computeFingerprint(createRecord(version, applied))) {
        addViolation(Promise.P3, version, "a history read shows a record that was not committed");
      } else {
        checkVisibility(version, read.end());
      }
    }
  }

  /** Checks the reads that remain after the last version. */
  void finishReads(LedgerResource resource, boolean isPrefixMissing) {
    if (isPrefixMissing && timestamps.isEmpty()) {
      report.addCount(
          CheckReport.Counter.SKIPPED_AS_PRUNED, (long) resourceReads.size() + versionReads.size());
      return;
    }
    checkReadsBelow(resource, resource.getVersion() + 1);
    LongStream.concat(
            // A history read from beyond the last version is empty, and shows no version.
            resourceReads.stream()
                .filter(read -> read.query() != null)
                .mapToLong(ResourceRead::version),
            versionReads.stream().mapToLong(VersionRead::version))
        .forEach(
            version ->
                addViolation(
                    Promise.P3, version, "a read shows this version, which no commit created"));
  }

  /** Returns the number of versions with a commit timestamp below {@code timestamp}. */
  long countVersionsBefore(long timestamp) {
    int index = Arrays.binarySearch(timestamps.elements(), 0, timestamps.size(), timestamp);
    return index >= 0 ? index : -index - 1;
  }

  private void checkReadsBelow(LedgerResource resource, long version) {
    while (!resourceReads.isEmpty() && resourceReads.getFirst().version() < version) {
      ResourceRead read = resourceReads.removeFirst();
      ResourceQuery query = read.query();
      if (resource.isPartial() && (query == null || read.version() < version - 1)) {
        report.addCount(CheckReport.Counter.SKIPPED_AS_PRUNED, 1);
        continue;
      }
      report.addCount(CheckReport.Counter.READS, 1);
      latestRead = HistoryInstant.selectLatest(latestRead, read.start());
      checkVisibility(read.version(), read.end());
      if (query != null
          && !resource.isPartial()
          && read.answerFingerprint()
              != Fingerprints.computeFingerprint(resource.answerQuery(query))) {
        addViolation(
            Promise.P3,
            read.version(),
            "a read shows leases or a balance that this version does not have");
      }
    }
  }

  private void checkVisibility(long version, HistoryInstant readEnd) {
    if (latestCommit != null && readEnd.precedes(latestCommit)) {
      addViolation(Promise.P3, version, "a read showed it before a commit in it was requested");
    }
  }

  private void checkRealTimeOrder(long version, DecisionRecord decision) {
    HistoryInstant returned = decision.outcomeReturn;
    if (returned != null) {
      checkPrecedence(version, decision, returned, latestRead, "a read that does not show it");
      checkPrecedence(
          version, decision, returned, latestLaunch, "the launch of an earlier version");
      checkPrecedence(
          version,
          decision,
          returned,
          latestCommitByClient.get(decision.outcomeClient),
          "the same client's commit of an earlier version");
    }
  }

  private void checkPrecedence(
      long version,
      DecisionRecord decision,
      HistoryInstant returned,
      @Nullable HistoryInstant start,
      String event) {
    if (start != null && returned.precedes(start)) {
      addViolation(
          Promise.P4,
          version,
          "the outcome of %s was returned before the start of %s".formatted(decision, event));
    }
  }

  private void addStarts(DecisionRecord decision) {
    if (decision.launchStart != null && decision.commitStart != null) {
      latestLaunch = HistoryInstant.selectLatest(latestLaunch, decision.launchStart);
      latestCommit = HistoryInstant.selectLatest(latestCommit, decision.commitStart);
      int client = decision.commitClient;
      if (client != DecisionRecord.NO_CLIENT) {
        latestCommitByClient.put(
            client,
            HistoryInstant.selectLatest(latestCommitByClient.get(client), decision.commitStart));
      }
    }
  }

  private HistoryRecord createRecord(long version, Applied applied) {
    List<Effect> effects =
        PartCodec.decodePart(applied.getPart().toByteArray()).stream()
            .filter(effect -> effect.resource().equals(name))
            .toList();
    return HistoryRecord.newBuilder()
        .setVersion(version)
        .setDecision(applied.getDecision())
        .setBranchId(applied.getBranchId())
        .setCommitTimestamp(applied.getCommitTimestamp())
        .setEffects(ByteString.copyFrom(PartCodec.encodePart(effects)))
        .build();
  }

  private void addViolation(Promise promise, long version, String problem) {
    report.addViolation(
        promise, "resource=%s version=%d: %s".formatted(Names.quote(name), version, problem));
  }

  private static <T> Deque<T> sortReads(@Nullable List<T> reads, Comparator<T> order) {
    return reads == null
        ? new ArrayDeque<>(0)
        : new ArrayDeque<>(reads.stream().sorted(order).toList());
  }
}
