package dev.fenceline.admin.restore;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.ledger.GroupAssignments;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Combines the records of a suspended group's shards. The longest one supplies the blocks, and the
 * others supply a prefix that it lacks. The order is fixed once, so all reads of a run agree.
 */
final class ShardRecords {
  /**
   * Until a rewind ends, a shard's status and record show the earlier history, with every effect.
   *
   * @param lastReceipt unverified; the default instance if the shard has no receipt
   */
  record ShardState(Principal shard, LedgerStatus status, Receipt lastReceipt) {
    long getRestartEpoch() {
      return Restores.getRestartEpoch(lastReceipt);
    }

    /** Throws if the shard may have delivered more than its record shows. */
    void checkRecordComplete(Receipt head) throws IncompleteRecordException {
      if (status.hasEvidence()) {
        throw new IncompleteRecordException("it has stopped at a fork of the group");
      }
      if (status.getRecoveriesCount() > 0 && mayLackBlocks(status, head)) {
        throw new IncompleteRecordException(
            ("its recovery is unfinished, so it may have delivered blocks after sequence=%d. Start"
                    + " the shard on the data on which it last ran, if that survives. If it has that"
                    + " data, stop it, run `fenceline external recover --directory D --index I --group"
                    + " %d --commands execute`, and start it. That has no effect if the unfinished recovery"
                    + " skips commands or has lost entries")
                .formatted(status.getSequence(), head.getGroup()));
      }
      String streamError = status.getStreamError();
      if (!streamError.isEmpty()
          && !streamError.startsWith(DeliveryException.Code.RESTORE_PENDING.name())
          && !streamError.startsWith(DeliveryException.Code.UNAVAILABLE.name())) {
        throw new IncompleteRecordException("its delivery has stopped with " + streamError);
      }
      if (status.getIsPositionUnverified() && !isDeclaredCurrent(status, head)) {
        throw new IncompleteRecordException(
            ("group=%d has not confirmed the shard's position since the shard started, so its data"
                    + " may be an old copy that lacks delivered blocks after sequence=%d. If the shard"
                    + " has the data on which it last ran, stop it, run `fenceline external recover"
                    + " --directory D --index I --group %1$d --commands execute`, and start it")
                .formatted(head.getGroup(), status.getSequence()));
      }
    }
  }

  private final RecoveryAccess access;
  private final Receipt head;

  /** The shards that have answered, in descending order of their positions. */
  private final List<ShardState> states = new ArrayList<>();

  ShardRecords(RecoveryAccess access, Receipt head) {
    this.access = access;
    this.head = head;
  }

  /** Selects the longest record, and reports each other shard that may have delivered more. */
  void openShards(RecoveryReport report) {
    List<Principal> shards = access.listShards(head.getGroup());
    if (shards.isEmpty() && GroupAssignments.mayHaveHadShard(access.getVerifier().getConfig())) {
      report.addIncomplete(
          RecoverySource.LEDGER,
          "group=%d has no shard, but an earlier one may have delivered lost blocks. Give the group to a shard that has the earlier one's group-%1$d directory"
              .formatted(head.getGroup()),
          Waiver.ofExternalService(head.getGroup()));
    }
    for (Principal shard : shards) {
      try {
        states.add(readState(shard));
      } catch (IOException exception) {
        reportFailure(
            report,
            shards.size() == 1 ? RecoverySource.LEDGER : RecoverySource.ofShard(shard),
            shard,
            exception);
      }
    }
    states.sort(
        Comparator.comparingLong(ShardState::getRestartEpoch)
            .thenComparingLong(state -> state.status().getSequence())
            .reversed());

    for (ShardState state : listShorterShards()) {

      try {
        new RestoreLineage(access, head).checkReceipt(state.lastReceipt());
        state.checkRecordComplete(head);
        checkImportFinished(states.getFirst(), state);
      } catch (IOException exception) {
        reportFailure(report, RecoverySource.ofShard(state.shard()), state.shard(), exception);
      }
    }
  }

  /** Reports the failure of a read of the longest record. */
  void reportFailure(RecoveryReport report, IOException failure) {
    reportFailure(report, RecoverySource.LEDGER, states.getFirst().shard(), failure);
  }

  /** A record that was not read may be intact, so that failure has no waiver. */
  private void reportFailure(
      RecoveryReport report, RecoverySource source, Principal shard, IOException failure) {
    switch (failure) {
      case RestoreLineage.ConflictException conflict -> report.addConflict(source, conflict);
      case IncompleteRecordException _ ->
          report.addIncomplete(
              source, String.valueOf(failure.getMessage()), Waiver.ofShard(head.getGroup(), shard));
      default ->
          report.addUnreachable(
              source,
              "its record was not read: %s. Start %s. If its data is lost for good, replace it as in docs/external-service.md, or remove it with `fenceline member revoke %2$s`"
                  .formatted(failure.getMessage(), shard));
    }
  }

  /** Returns whether the record follows the last earlier restore, and starts at the cut. */
  boolean hasWholeHistory() throws IOException {
    Restore restore = Restores.getLastRestore(head);
    return hasRecord()
        && access.getVerifier().getConfig().log().listRestores(head.getGroup()).stream()
            .map(Restore::getRestartEpoch)
            .allMatch(
                epoch ->
                    epoch >= restore.getRestartEpoch()
                        || epoch <= states.getFirst().getRestartEpoch())
        && readPage(
                    LedgerRecordQuery.newBuilder()
                        .setFromSequence(restore.getKeptSequence() + 1)
                        .build())
                .getFirstRetainedSequence()
            <= restore.getKeptSequence() + 1;
  }

  boolean hasRecord() {
    return !states.isEmpty();
  }

  /** Returns nothing if no shard has answered. */
  Optional<ShardState> readLongestShard() throws IOException {
    return states.isEmpty() ? Optional.empty() : Optional.of(readState(states.getFirst().shard()));
  }

  /** Returns the page that starts closest to {@code query.from_sequence}. */
  LedgerRecordPage readPage(LedgerRecordQuery query) throws IOException {
    ShardState longest = states.getFirst();
    LedgerRecordPage page = access.readRecordPage(longest.shard(), head.getGroup(), query);
    for (ShardState state : listShorterShards()) {
      if (page.getFirstRetainedSequence() > query.getFromSequence()
          && state.getRestartEpoch() == longest.getRestartEpoch()) {
        LedgerRecordPage other = access.readRecordPage(state.shard(), head.getGroup(), query);
        if (other.getFirstRetainedSequence() < page.getFirstRetainedSequence()
            && other.getNextSequence() > query.getFromSequence()) {
          page = other.toBuilder().setHasMore(true).build();
        }
      }
    }
    return page;
  }

  private List<ShardState> listShorterShards() {
    return states.stream().skip(1).toList();
  }

  /** A later history has every block of an earlier one only once its import has finished. */
  private void checkImportFinished(ShardState longest, ShardState other) throws IOException {
    if (longest.lastReceipt().getIsSuspended()
        && other.getRestartEpoch() < longest.getRestartEpoch()
        && other.getRestartEpoch() >= Restores.getKeptRestartEpoch(head)
        && other.status().getSequence() > Restores.getLastRestore(head).getKeptSequence()) {
      throw new IncompleteRecordException(
          "the record of %s ends in the unfinished import of restart_epoch=%d, and may lack blocks that this shard has. Remove the shard that had delivered less before that restore from the group, with `fenceline member edit --groups` or `member revoke`"
              .formatted(longest.shard(), longest.getRestartEpoch()));
    }
  }

  private ShardState readState(Principal shard) throws IOException {
    LedgerStatus status = access.readLedgerStatus(shard, head.getGroup());
    return new ShardState(shard, status, readLastReceipt(shard, status));
  }

  /** Only the last recovery can be in progress, and none ends while the group is suspended. */
  private static boolean mayLackBlocks(LedgerStatus status, Receipt head) {
    return !status.getRecoveriesList().getLast().getIsComplete()
        && !isDeclaredCurrent(status, head);
  }

  /**
   * Returns whether the last recovery has kept every entry, executes commands and covers the
   * restore in {@code head}.
   */
  private static boolean isDeclaredCurrent(LedgerStatus status, Receipt head) {
    if (status.getRecoveriesCount() == 0) {
      return false;
    }
    LedgerRecovery recovery = status.getRecoveriesList().getLast();
    return !recovery.getHasLostEntries()
        && !recovery.getSkipsCommands()
        && recovery.getEndEpoch() > Restores.getRestartEpoch(head);
  }

  /** Returns the default instance if the shard has no receipt. It is unverified. */
  private Receipt readLastReceipt(Principal shard, LedgerStatus status) throws IOException {
    if (status.getProof().getReceiptsCount() > 0) {
      return Receipt.parseFrom(status.getProof().getReceipts(0));
    }
    // The shard is in the middle of a large delivery, or before its first block.
    LedgerRecordQuery query =
        LedgerRecordQuery.newBuilder()
            .setIncludeBlocks(true)
            .setFromSequence(status.getSequence())
            .build();
    ByteString receipt = ByteString.EMPTY;
    for (LedgerEntry entry :
        access.readRecordPage(shard, head.getGroup(), query).getEntriesList()) {
      receipt =
          entry.getBlocksCount() == 0 ? receipt : entry.getBlocksList().getLast().getReceipt();
    }
    return Receipt.parseFrom(receipt);
  }
}
