package dev.fenceline.testkit.simulation.invariant;

import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.testkit.simulation.invariant.ResourceHistory.Version;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that each snapshot holds exactly the commits up to its timestamp, also the later ones. */
public final class SnapshotMonitor {
  private record Snapshot(
      ResourceSelection selection, SnapshotCursor cursor, Map<String, Long> versions) {}

  private final CommittedState state;
  private final Violations violations;
  private final ClientMonitor clients;
  private final List<Snapshot> snapshots = new ArrayList<>();

  SnapshotMonitor(CommittedState state, Violations violations, ClientMonitor clients) {
    this.state = state;
    this.violations = violations;
    this.clients = clients;
  }

  public int getSnapshotCount() {
    return snapshots.size();
  }

  /** Checks all pages of a snapshot that was opened at {@code start}. */
  public void checkSnapshot(
      ClientMonitor.Start start,
      ResourceSelection selection,
      SnapshotCursor cursor,
      List<ResourceState> resources) {
    Map<String, Long> versions = new TreeMap<>();
    for (ResourceState resource : resources) {
      clients.checkResourceRead(start, resource);
      violations.check(
          versions.put(resource.resource(), resource.version()) == null,
          Invariant.VISIBILITY,
          "a snapshot lists %s twice",
          resource.resource());
    }
    Snapshot snapshot = new Snapshot(selection, cursor, versions);
    for (String omitted : listSelectedResources(snapshot)) {
      if (!versions.containsKey(omitted)) {
        clients.checkVersionRead(start, omitted, 0);
      }
    }
    cursor.positions().forEach(position -> checkPosition(position, cursor.timestamp()));
    checkVersions(snapshot);
    snapshots.add(snapshot);
  }

  /** Finds a commit that has come after a snapshot, with a timestamp that the snapshot covers. */
  void checkFinalState() {
    snapshots.forEach(this::checkVersions);
  }

  private List<String> listSelectedResources(Snapshot snapshot) {
    return switch (snapshot.selection()) {
      case ResourceSelection.Resources named -> named.resources();
      case ResourceSelection.Prefix selection ->
          snapshot.cursor().positions().stream()
              .flatMap(position -> state.listResources(position.getGroup()).stream())
              .filter(name -> name.startsWith(selection.prefix()))
              .toList();
    };
  }

  private void checkVersions(Snapshot snapshot) {
    long timestamp = snapshot.cursor().timestamp();
    for (String resource : listSelectedResources(snapshot)) {
      long expected =
          state.getResource(resource).getVersions().stream()
              .filter(version -> version.commitTimestamp() <= timestamp)
              .mapToLong(Version::number)
              .max()
              .orElseThrow();
      long listed = snapshot.versions().getOrDefault(resource, 0L);
      violations.check(
          listed == expected,
          Invariant.SNAPSHOT,
          "the snapshot at timestamp=%d has version=%d of %s; expected %d",
          timestamp,
          listed,
          resource,
          expected);
    }
  }

  /** A watch would miss an effect above the timestamp that precedes its position. */
  private void checkPosition(Position position, long timestamp) {
    state.getChain(position.getGroup()).stream()
        .limit(position.getSequence())
        .flatMap(block -> block.getResultsList().stream())
        .map(StreamBlock::parseResult)
        .forEach(
            result ->
                violations.check(
                    result.getApplied().getCommitTimestamp() <= timestamp,
                    Invariant.SNAPSHOT,
                    "position %s of the snapshot at timestamp=%d follows a later commit",
                    position,
                    timestamp));
  }
}
