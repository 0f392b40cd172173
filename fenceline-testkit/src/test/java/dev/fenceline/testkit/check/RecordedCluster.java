package dev.fenceline.testkit.check;

import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.fixture.SigningGroup;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** A cluster whose streams a test writes. Its external service follows them, unless altered. */
final class RecordedCluster implements ClusterAccess {
  UnaryOperator<List<LedgerEntry>> recordFilter = entries -> entries;
  UnaryOperator<LedgerStatus> statusFilter = status -> status;
  long prunedSequence;

  /** Reads do not return the outcomes of the blocks up to this one. */
  long forgottenSequence;

  private final ClusterConfig config;
  private final List<SigningGroup> groups;

  RecordedCluster(ClusterConfig config, List<SigningGroup> groups) {
    this.config = config;
    this.groups = groups;
  }

  @Override
  public void awaitSettled(Collection<Integer> groupNumbers) {}

  @Override
  public void readBlocks(int group, long afterSequence, Consumer<StreamBlock> consumer) {
    listBlocks(group).stream().skip(Math.max(afterSequence, prunedSequence)).forEach(consumer);
  }

  @Override
  public Answer runQuery(int group, Query query) {
    Answer.Builder answer = Answer.newBuilder();
    switch (query.getKindCase()) {
      case RESOURCE -> answer.setResource(readLedgerResource(query.getResource()));
      case HISTORY -> answer.getHistoryBuilder().setHasMore(true);
      default ->
          listBlocks(group).stream()
              .skip(forgottenSequence)
              .flatMap(block -> block.results().stream())
              .map(result -> StreamBlock.parseResult(result).getVerdict())
              .filter(verdict -> verdict.getDecision().equals(query.getOutcome()))
              .limit(1)
              .forEach(verdict -> answer.getOutcomeBuilder().setOutcome(verdict.getOutcome()));
    }
    return answer.build();
  }

  @Override
  public List<Fork> listForks() {
    return List.of();
  }

  @Override
  public boolean isConsumed(int group) {
    return true;
  }

  @Override
  public LedgerStatus readLedgerStatus(int group) {
    return statusFilter.apply(
        LedgerStatus.newBuilder().setSequence(groups.get(group).getHeadSequence()).build());
  }

  @Override
  public LedgerRecordPage readLedgerRecord(int group, long fromSequence) {
    return LedgerRecordPage.newBuilder()
        .addAllEntries(
            recordFilter.apply(listEntries(group)).stream()
                .filter(entry -> entry.getSequence() >= fromSequence)
                .toList())
        .setFirstRetainedSequence(1)
        .build();
  }

  @Override
  public ResourceAnswer readLedgerResource(ResourceQuery query) {
    GroupState state = new GroupState();
    for (StreamBlock block : listBlocks(config.getGroup(query.getResource()))) {
      state.applyEntry(
          LedgerEntry.newBuilder()
              .addBlocks(BlockResults.newBuilder().addAllResults(block.results()))
              .build());
    }
    return state.answerQuery(query);
  }

  private List<StreamBlock> listBlocks(int group) {
    return LongStream.rangeClosed(1, groups.get(group).getHeadSequence())
        .mapToObj(groups.get(group)::getBlock)
        .toList();
  }

  private List<LedgerEntry> listEntries(int group) {
    return listBlocks(group).stream()
        .map(
            block ->
                LedgerEntry.newBuilder()
                    .setSequence(block.receipt().getSequence())
                    .addAllResults(
                        block.results().stream()
                            .filter(
                                result -> StreamBlock.getKind(result) == Result.KindCase.APPLIED)
                            .toList())
                    .build())
        .toList();
  }
}
