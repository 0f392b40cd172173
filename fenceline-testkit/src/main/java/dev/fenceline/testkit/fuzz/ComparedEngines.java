package dev.fenceline.testkit.fuzz;

import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.engine.HistoryReads;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.block.BlockOutput;
import dev.fenceline.engine.retention.StoredHistory;
import dev.fenceline.engine.state.Checkpoint;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.server.storage.MemoryRows;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Three engines that start from one checkpoint and must agree on every result and live row. The
 * first stores each checkpoint at once, and the second none. The third restarts at some
 * checkpoints, half of the time without its history, as a replica that rebuilds does.
 */
final class ComparedEngines {
  private final Function<StateReader, StateMachine> createEngine;
  private final Violations violations;
  private final OutcomeCheck outcomes;
  private final RandomGenerator random;
  private final MemoryRows rows;
  private final MemoryRows laggingRows;
  private final StateMachine engine;
  private final StateMachine laggingEngine;
  private final List<Checkpoint> laggingCheckpoints = new ArrayList<>();
  private MemoryRows restartedRows;
  private StateMachine restartedEngine;

  ComparedEngines(
      Function<StateReader, StateMachine> createEngine,
      MemoryRows checkpointRows,
      Violations violations,
      OutcomeCheck outcomes,
      RandomGenerator random) {
    this.createEngine = createEngine;
    this.violations = violations;
    this.outcomes = outcomes;
    this.random = random;
    rows = checkpointRows.copyRows();
    laggingRows = checkpointRows.copyRows();
    restartedRows = checkpointRows.copyRows();
    engine = createEngine.apply(rows);
    laggingEngine = createEngine.apply(laggingRows);
    restartedEngine = createEngine.apply(restartedRows);
  }

  StateMachine getEngine() {
    return engine;
  }

  long readPrunedBeforeDate() {
    return KeySpace.loadEngineRow(rows).getRetention().getPrunedBeforeDate();
  }

  /** Returns whether the restarted replica would vote for a block with {@code batch}. */
  boolean canExecute(ParsedBatch batch) {
    return HistoryReads.canExecute(
        batch, () -> StoredHistory.readBoundary(restartedRows), () -> restartedEngine);
  }

  /** Executes a block whose batches have passed {@link #canExecute}. */
  BlockResults executeBlock(BlockInput block) {
    boolean hasCurrentRules = engine.getRulesVersion() == RulesVersion.CURRENT;
    BlockOutput output = executeAndStore(engine, rows, block);
    if (hasCurrentRules) {
      outcomes.checkBlock(block, output.results(), engine.getGroupClockMs(block.timeMs()));
    }
    BlockOutput laggingOutput = laggingEngine.executeBlock(block);
    checkResults(violations, "without its latest checkpoints", output.results(), laggingOutput);
    checkResults(
        violations,
        "after a restart",
        output.results(),
        executeAndStore(restartedEngine, restartedRows, block));
    if (laggingOutput.checkpoint() != null) {
      laggingCheckpoints.add(laggingOutput.checkpoint());
    }
    return output.results();
  }

  /** Sometimes restarts the third engine, if the last block had a checkpoint. */
  void restartAtRandom() {
    if (KeySpace.loadEngineRow(rows).getLastReceipt().equals(engine.getLastReceipt())
        && random.nextInt(3) == 0) {
      checkLiveRows(restartedRows);
      restartedRows = rows.copyRows();
      if (random.nextBoolean()) {
        long boundary = StoredHistory.readFirstLiveSequence(rows);
        restartedRows.deleteRange(
            new byte[] {StateReader.OUTBOX_SPACE},
            StateReader.createSequenceKey(StateReader.OUTBOX_SPACE, boundary));
        StoredHistory.writeBoundary(restartedRows, boundary);
      }
      restartedEngine = createEngine.apply(restartedRows);
    }
  }

  /** Must be the last call. */
  void checkFinalRows() {
    laggingCheckpoints.forEach(checkpoint -> checkpoint.writeTo(laggingRows));
    checkLiveRows(laggingRows);
    checkLiveRows(restartedRows);
  }

  static BlockOutput executeAndStore(StateMachine target, MemoryRows store, BlockInput block) {
    BlockOutput output = target.executeBlock(block);
    if (output.checkpoint() != null) {
      output.checkpoint().writeTo(store);
      target.onCheckpointStored(block.sequence());
    }
    return output;
  }

  static void checkResults(
      Violations violations, String condition, BlockResults expected, BlockOutput output) {
    BlockResults actual = output.results();
    if (!actual.equals(expected)) {
      int index =
          Math.max(
              0,
              Arrays.mismatch(
                  expected.getResultsList().toArray(), actual.getResultsList().toArray()));
      violations.check(
          false,
          Violations.Invariant.AGREEMENT,
          "an engine %s has the result %s instead of %s in the block %s",
          condition,
          findResult(actual, index),
          findResult(expected, index),
          BlockRecorder.parseMessage(Receipt.parser(), expected.getReceipt()));
      violations.throwFirst();
    }
  }

  private static Result findResult(BlockResults block, int index) {
    return index < block.getResultsCount()
        ? StreamBlock.parseResult(block.getResults(index))
        : Result.getDefaultInstance();
  }

  private void checkLiveRows(MemoryRows other) {
    byte[][] expected = listLiveRows(rows);
    byte[][] actual = listLiveRows(other);
    int index = Arrays.mismatch(expected, actual, Arrays::compare);
    if (index >= 0) {
      violations.check(
          false,
          Violations.Invariant.AGREEMENT,
          "an engine has the row %s instead of %s at sequence=%d",
          formatRow(actual, index),
          formatRow(expected, index),
          engine.getLastReceipt().getSequence());
      violations.throwFirst();
    }
  }

  /** Returns the keys and the values in turn. */
  private static byte[][] listLiveRows(StateReader reader) {
    List<byte[]> content = new ArrayList<>();
    reader.scan(
        new byte[0],
        new byte[] {StateReader.OUTBOX_SPACE},
        (key, value) -> content.add(key) && content.add(value));
    return content.toArray(byte[][]::new);
  }

  private static List<String> formatRow(byte[][] content, int index) {
    return Arrays.stream(content).skip(index & ~1).limit(2).map(HexFormat.of()::formatHex).toList();
  }
}
