package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.CommitPosition;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.ledger.state.LedgerResource;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;

/** Compares the external service's record and state of one group with that group's stream. */
final class DeliveryCheck {
  private final int group;
  private final ClusterAccess cluster;
  private final CheckReport report;

  /** The block and the fingerprint of each applied result of the stream, in order. */
  private final LongArrayList sequences = new LongArrayList();

  private final LongArrayList fingerprints = new LongArrayList();

  /** The first result that is not compared yet. */
  private int nextIndex;

  DeliveryCheck(int group, ClusterAccess cluster, CheckReport report) {
    this.group = group;
    this.cluster = cluster;
    this.report = report;
  }

  void addApplied(long sequence, ByteString result) {
    sequences.add(sequence);
    fingerprints.add(Fingerprints.computeFingerprint(result));
  }

  /** Waits while the service catches up, and returns whether it has. */
  boolean awaitDelivery(Receipt head, Duration timeout) throws IOException, InterruptedException {
    long targetSequence = sequences.isEmpty() ? 0 : sequences.topLong();
    LedgerStatus status = cluster.readLedgerStatus(group);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!hasDelivered(status, head, targetSequence)
        && !status.hasEvidence()
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(100);
      LedgerStatus previous = status;
      status = cluster.readLedgerStatus(group);
      if (status.getSequence() != previous.getSequence()
          || !status.getRewind().equals(previous.getRewind())) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
      }
    }
    status
        .getViolationsList()
        .forEach(text -> addViolation(Promise.P4, "reports " + Names.quote(text)));
    if (status.hasEvidence()) {
      addViolation(Promise.P6, "holds evidence of a fork; run `fenceline audit`");
    }
    boolean isDelivered = hasDelivered(status, head, targetSequence);
    if (!isDelivered) {
      addViolation(
          Promise.P2,
          "stays at sequence=%d, but effects up to sequence=%d are committed. %s"
              .formatted(status.getSequence(), targetSequence, status.getStreamError()));
    }
    return isDelivered;
  }

  /** A position that a restore in {@code head} has discarded covers no block of the new history. */
  private boolean hasDelivered(LedgerStatus status, Receipt head, long targetSequence) {
    long epoch = GroupState.parsePosition(group, status).getEpoch();
    return status.getSequence() >= targetSequence
        && Restores.findLoss(head, epoch, status.getSequence()) == null;
  }

  /** Requires that the record has the stream's results once each, in the same order. */
  void compareRecord(long firstSequence, long lastSequence)
      throws IOException, InterruptedException {
    LedgerRecordPage page = cluster.readLedgerRecord(group, firstSequence);
    // After a pruned prefix, the first entry can start in blocks that only one side retains.
    boolean skipsEntry = firstSequence > 1 || page.getFirstRetainedSequence() > 1;
    while (true) {
      for (LedgerEntry entry : page.getEntriesList()) {
        if (skipsEntry) {
          skipResultsThrough(entry.getSequence());
          skipsEntry = false;
        } else if (!compareEntry(entry, lastSequence)) {
          return;
        }
      }
      if (!page.getHasMore() || page.getNextSequence() > lastSequence) {
        break;
      }
      long fromSequence = page.getNextSequence();
      page = cluster.readLedgerRecord(group, fromSequence);
      skipsEntry = page.getFirstRetainedSequence() > fromSequence;
    }
    skipResultsThrough(page.getFirstRetainedSequence() - 1);
    if (nextIndex < sequences.size()) {
      addViolation(
          Promise.P2, "has no record of the effects from sequence=" + sequences.getLong(nextIndex));
    }
  }

  void compareResource(LedgerResource resource, ResourceQuery query)
      throws IOException, InterruptedException {
    ResourceAnswer answer = cluster.readLedgerResource(query);
    // Under other load the service can be ahead of the replay.
    if (answer.getVersion() <= resource.getVersion()
        && !resource.isPartial()
        && !answer.equals(resource.answerQuery(query))) {
      addViolation(
          Promise.P3,
          "has a state of resource=%s that is not the committed version=%d"
              .formatted(Names.quote(resource.getName()), resource.getVersion()));
    }
  }

  private boolean compareEntry(LedgerEntry entry, long lastSequence) {
    for (ByteString result : entry.getResultsList()) {
      if (nextIndex == sequences.size() && entry.getSequence() > lastSequence) {
        break;
      }
      if (nextIndex == sequences.size()
          || fingerprints.getLong(nextIndex) != Fingerprints.computeFingerprint(result)) {
        addViolation(
            Promise.P3,
            "delivered %s at sequence=%d, which is not the next applied branch of the stream"
                .formatted(
                    CommitPosition.formatDecision(
                        StreamBlock.parseResult(result).getApplied().getDecision()),
                    entry.getSequence()));
        return false;
      }
      nextIndex++;
      report.addCount(CheckReport.Counter.DELIVERED_PARTS, 1);
    }
    return true;
  }

  private void skipResultsThrough(long sequence) {
    for (; nextIndex < sequences.size() && sequences.getLong(nextIndex) <= sequence; nextIndex++) {
      report.addCount(CheckReport.Counter.SKIPPED_AS_PRUNED, 1);
    }
  }

  private void addViolation(Promise promise, String problem) {
    report.addViolation(promise, "the external service of group=" + group + " " + problem);
  }
}
