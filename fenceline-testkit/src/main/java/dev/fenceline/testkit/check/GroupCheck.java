package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.LedgerResource;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Verdict;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks one group's stream, reads and deliveries against the histories. One thread at a time. */
final class GroupCheck {

  private final CheckContext context;
  private final int group;
  private final GroupHistory history;
  private final GroupParts parts;
  private final OutcomeLog outcomes;
  private final RepairCheck repairs;
  private final @Nullable MovedZoneCheck movedZones;
  private final Map<String, Long> movedVersions = new HashMap<>();
  private boolean isDelivered;
  private final LongArrayList receiptFingerprints = new LongArrayList();
  private long firstSequence = 1;
  private long lastSequence;
  private Receipt head = Receipt.getDefaultInstance();

  /** These two hold most of the memory, and exist only during {@link #checkGroup}. */
  private @Nullable EffectReplay replay;

  private @Nullable DeliveryCheck deliveries;

  GroupCheck(CheckContext context, int group, MovedZoneCheck movedZones) {
    this.movedZones = movedZones.involvesGroup(group) ? movedZones : null;
    this.context = context;
    this.group = group;
    this.history = context.index().getGroup(group);
    this.parts = new GroupParts(context.config());
    this.outcomes = new OutcomeLog(context.index(), context.report());
    this.repairs = new RepairCheck(group, history, parts, context.report());
  }

  int getGroup() {
    return group;
  }

  GroupParts getParts() {
    return parts;
  }

  void checkGroup() throws IOException, InterruptedException {
    var samples = new SampleReader(context, history);
    samples.readResources();
    Map<DecisionRecord, DecisionOutcome> answers = samples.readOutcomes();
    replay = createReplay();
    boolean isOwner = context.options().isOwner(group, context.config().groupCount());
    deliveries =
        isOwner && context.cluster().isConsumed(group)
            ? new DeliveryCheck(group, context.cluster(), context.report())
            : null;
    long deadlineNanos = System.nanoTime() + context.options().settleTimeout().toNanos();
    readNewBlocks();
    while (lastSequence < history.lastCertifiedSequence
        && Restores.findLoss(head, history.lastCertifiedEpoch, history.lastCertifiedSequence)
            == null
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(200);
      readNewBlocks();
    }
    Objects.requireNonNull(replay).finishReplay();
    outcomes.checkDecisions(history.decisions, firstSequence);
    answers.forEach((decision, answer) -> outcomes.checkAnswer(decision, answer, firstSequence));
    checkReceipts();
    if (deliveries != null) {
      checkDeliveries(deliveries, Objects.requireNonNull(replay));
    }
    replay = null;
    deliveries = null;
  }

  /** After {@link #checkGroup}, further blocks only add outcomes and parts. */
  void readNewBlocks() throws IOException, InterruptedException {
    context.cluster().readBlocks(group, lastSequence, this::addBlock);
  }

  CheckSummary.Group createSummary() {
    return new CheckSummary.Group(
        group,
        firstSequence,
        lastSequence,
        receiptFingerprints.isEmpty() ? 0 : receiptFingerprints.topLong(),
        Restores.getRestartEpoch(head),
        outcomes.createSummary(),
        computeDigests(parts.committed),
        computeDigests(parts.applied));
  }

  private void addBlock(StreamBlock block) {
    long sequence = block.receipt().getSequence();
    if (lastSequence == 0 && sequence > 1) {
      firstSequence = sequence;
      parts.minimumTimestamp = Long.MAX_VALUE;
      replay = replay == null ? null : createReplay();
      context
          .report()
          .addNote(
              "groups have pruned blocks; what depends on those is counted as skipped_as_pruned");
    }
    lastSequence = sequence;
    head = block.receipt();
    receiptFingerprints.add(Fingerprints.computeFingerprint(block.receiptBytes()));
    context.report().addCount(CheckReport.Counter.BLOCKS, 1);
    for (ByteString result : block.results()) {
      switch (StreamBlock.getKind(result)) {
        case VERDICT -> addVerdict(StreamBlock.parseResult(result).getVerdict());
        case APPLIED -> addApplied(result);
        case RESTORE ->
            repairs.addMissingPart(
                StreamBlock.parseResult(result).getRestore().getRecordedMissingPart());
        default -> {}
      }
    }
  }

  private void addVerdict(Verdict verdict) {
    if (verdict.hasOutcome()
        && movedZones != null
        && context.index().hasMoved(verdict.getDecision().getHome())) {
      movedZones.addOutcome(verdict, lastSequence);
      if (verdict.hasRecordingGroup() && verdict.getRecordingGroup() != group) {
        return;
      }
    }
    if (verdict.hasOutcome()
        && outcomes.addOutcome(verdict, head, firstSequence)
        && verdict.getOutcome().getKind() == OutcomeKind.COMMITTED) {
      parts.addCommit(verdict.getDecision(), verdict.getOutcome());
      repairs.addCommit(verdict.getDecision(), verdict.getOutcome());
    }
  }

  private void addApplied(ByteString result) {
    Applied applied = StreamBlock.parseResult(result).getApplied();
    parts.addApplied(applied);
    repairs.addApplied(applied);
    if (replay != null) {
      replay.replayBranch(
          movedZones == null ? applied : movedZones.takeMovedEffects(applied, movedVersions));
    }
    if (deliveries != null) {
      deliveries.addApplied(lastSequence, result);
    }
  }

  private EffectReplay createReplay() {
    return new EffectReplay(context, history, firstSequence > 1);
  }

  private void checkReceipts() {
    for (int index = 0; index < history.receipts.size(); index += 3) {
      long sequence = history.receipts.getLong(index + 1);
      if (Restores.findLoss(head, history.receipts.getLong(index), sequence) != null) {
        // A restore has discarded the block. Its outcome must still be in the stream.
        continue;
      }
      if (sequence > lastSequence) {
        context
            .report()
            .addViolation(
                Promise.P2,
                "group=%d ends at sequence=%d, but a certificate is for sequence=%d"
                    .formatted(group, lastSequence, sequence));
      } else if (sequence >= firstSequence
          && receiptFingerprints.getLong((int) (sequence - firstSequence))
              != history.receipts.getLong(index + 2)) {
        context
            .report()
            .addViolation(
                Promise.P6,
                "group=%d has a receipt for sequence=%d other than a certificate's; run `fenceline audit`"
                    .formatted(group, sequence));
      }
    }
  }

  private void checkDeliveries(DeliveryCheck check, EffectReplay effects)
      throws IOException, InterruptedException {
    isDelivered = check.awaitDelivery(head, context.options().settleTimeout());
    if (isDelivered) {
      check.compareRecord(firstSequence, lastSequence);
      compareDeliveredResources(
          history.sampledResources.stream().map(effects::getResource).toList());
    }
  }

  /** Compares replayed resources with the external service's, if that has this group's blocks. */
  void compareDeliveredResources(List<LedgerResource> resources)
      throws IOException, InterruptedException {
    var check = new DeliveryCheck(group, context.cluster(), context.report());
    for (LedgerResource resource : isDelivered ? resources : List.<LedgerResource>of()) {
      check.compareResource(resource, SampleReader.createResourceQuery(resource.getName()));
    }
  }

  private static Map<Integer, PartSet.Digest> computeDigests(Map<Integer, PartSet> sets) {
    Map<Integer, PartSet.Digest> digests = new TreeMap<>();
    sets.forEach((otherGroup, set) -> digests.put(otherGroup, set.getDigest()));
    return digests;
  }
}
