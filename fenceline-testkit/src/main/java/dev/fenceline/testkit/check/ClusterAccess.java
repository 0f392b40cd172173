package dev.fenceline.testkit.check;

import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The public interfaces that a check reads. Methods block, and are thread-safe. */
interface ClusterAccess {
  /** Waits, for a bounded time, until the reservations that exist now have ended. */
  void awaitSettled(Collection<Integer> groups) throws InterruptedException;

  /**
   * Delivers the verified blocks after {@code afterSequence}, up to the current head or further. If
   * {@code afterSequence} is 0, it skips the blocks that are pruned.
   */
  void readBlocks(int group, long afterSequence, Consumer<StreamBlock> consumer)
      throws IOException, InterruptedException;

  Answer runQuery(int group, Query query) throws IOException, InterruptedException;

  /** Returns the forks that the streams and the replicas have shown so far. */
  List<Fork> listForks();

  boolean isConsumed(int group);

  LedgerStatus readLedgerStatus(int group) throws IOException, InterruptedException;

  LedgerRecordPage readLedgerRecord(int group, long fromSequence)
      throws IOException, InterruptedException;

  ResourceAnswer readLedgerResource(ResourceQuery query) throws IOException, InterruptedException;
}
