package dev.fenceline.client.internal.query;

import dev.fenceline.client.ClusterOperations.QueryResult;
import dev.fenceline.client.FencelineException;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.Query;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Reads one page of a resource's history, from the group that has given its first version. */
final class HistoryReader {
  private final BiFunction<Integer, Query, CompletableFuture<QueryResult>> queryRunner;
  private final ShardMap shardMap;
  private final HistoryQuery query;
  private final List<Integer> owners;

  HistoryReader(
      BiFunction<Integer, Query, CompletableFuture<QueryResult>> queryRunner,
      ShardMap shardMap,
      HistoryQuery query) {
    this.queryRunner = queryRunner;
    this.shardMap = shardMap;
    this.query = query;
    this.owners = shardMap.listOwners(query.getResource());
  }

  CompletableFuture<QueryResult> readPage() {
    return runQuery(getOwner(), query)
        .thenCompose(
            result -> {
              HistoryAnswer answer = result.answer().getHistory();
              if (answer.getForeignVersion() == 0) {
                return CompletableFuture.completedFuture(result);
              }
              return startsAtQuery(answer)
                  ? findLaterVersions(result, answer.getForeignVersion())
                  : readFormerOwners(
                          owners.stream()
                              .distinct()
                              .filter(group -> group != getOwner())
                              .iterator(),
                          answer)
                      .thenCompose(page -> findLaterVersions(page, answer.getForeignVersion()));
            });
  }

  private CompletableFuture<QueryResult> readFormerOwners(
      Iterator<Integer> groups, HistoryAnswer gap) {
    if (!groups.hasNext()) {
      throw createGapFailure(gap);
    }
    return runQuery(groups.next(), query.toBuilder().setAllowsFormerOwner(true).build())
        .thenCompose(
            result ->
                startsAtQuery(result.answer().getHistory())
                    ? CompletableFuture.completedFuture(result)
                    : readFormerOwners(groups, gap));
  }

  /** A client that knows the owner's last move has asked every group that gave a version. */
  private FencelineException createGapFailure(HistoryAnswer gap) {
    String problem =
        "no group that has held %s has version=%d"
            .formatted(Names.quote(query.getResource()), query.getFromVersion());
    boolean knowsEveryOwner =
        shardMap.listMoves(query.getResource()).stream()
            .anyMatch(move -> move.id() == gap.getLastMoveId());
    return knowsEveryOwner
        ? new FencelineException(
            FencelineException.Code.EFFECTS_LOST,
            "%s, because a restore has lost it; the current group's history continues at version=%d"
                .formatted(problem, gap.getForeignVersion() + 1))
        : new FencelineException(FencelineException.Code.UNAVAILABLE, problem);
  }

  /** A group's page ends with its own versions, and a former owner knows of no later ones. */
  private CompletableFuture<QueryResult> findLaterVersions(QueryResult page, long foreignVersion) {
    HistoryAnswer answer = page.answer().getHistory();
    if (answer.getRecordsCount() == 0) {
      return readAfterPruned(answer.getPrunedVersion());
    }
    long lastVersion = answer.getRecords(answer.getRecordsCount() - 1).getVersion();
    if (lastVersion < foreignVersion) {
      return CompletableFuture.completedFuture(setHasMore(page, true));
    }
    return runQuery(
            getOwner(), query.toBuilder().setFromVersion(lastVersion + 1).setLimit(1).build())
        .thenApply(result -> result.answer().getHistory())
        .thenApply(next -> setHasMore(page, startsAtQuery(next) || next.getForeignVersion() > 0));
  }

  /** Each group prunes by itself, so the next one may still have the following versions. */
  private CompletableFuture<QueryResult> readAfterPruned(long prunedVersion) {
    HistoryQuery rest = query.toBuilder().setFromVersion(prunedVersion + 1).build();
    return new HistoryReader(queryRunner, shardMap, rest)
        .readPage()
        .thenApply(
            page -> {
              Answer.Builder answer = page.answer().toBuilder();
              HistoryAnswer.Builder history = answer.getHistoryBuilder();
              history.setPrunedVersion(Math.max(prunedVersion, history.getPrunedVersion()));
              return new QueryResult(answer.build(), page.certificate());
            });
  }

  /** Returns whether the group has the first requested version, or has pruned it. */
  private static boolean startsAtQuery(HistoryAnswer answer) {
    return answer.getRecordsCount() > 0 || answer.getPrunedVersion() > 0;
  }

  private static QueryResult setHasMore(QueryResult result, boolean hasMore) {
    Answer.Builder answer = result.answer().toBuilder();
    answer.getHistoryBuilder().setHasMore(hasMore);
    return new QueryResult(answer.build(), result.certificate());
  }

  private int getOwner() {
    return owners.get(owners.size() - 1);
  }

  private CompletableFuture<QueryResult> runQuery(int group, HistoryQuery history) {
    return queryRunner.apply(group, Query.newBuilder().setHistory(history).build());
  }
}
