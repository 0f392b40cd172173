package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.ledger.state.Recoveries;
import dev.fenceline.ledger.storage.Journal;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LedgerRecovery;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A lost shard has run commands 1 to 4, and the operator skips commands on an empty journal. No
 * sequence of operations may run one of them again. Each restore keeps the delivered blocks.
 */
final class SkipSequencesTest {
  private static final int COMMAND_COUNT = 4;
  private static final int OPERATION_COUNT = 8;

  private enum Operation {
    RESTORE,
    ACCEPT,
    SKIP,
    /** Also the recovery after a move of the journal. */
    EXECUTE,
    RESTART,
    DELIVER
  }

  private final List<DeliveredBlock> history = new ArrayList<>();
  private final List<List<DeliveredBlock>> backups = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();

  /** Has the epoch, the restores and the suspension of the next block. */
  private Receipt.Builder nextReceipt = Receipt.newBuilder();

  private long restartEpoch;
  private int deliveredCount;
  private boolean isVerified;
  private boolean shortensSkips;
  private Path directory;
  private GroupLedger ledger;

  static LongStream listSeeds() {
    return LongStream.range(0, 400);
  }

  @AfterEach
  void closeLedger() throws IOException {
    ledger.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void runsOnlyThatCommandIfEachInterruptedSkipIsShortened(long seed, @TempDir Path root)
      throws IOException {
    shortensSkips = true;
    runsOnlyTheCommandThatFollowsTheSkip(seed, root);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void runsOnlyTheCommandThatFollowsTheSkip(long seed, @TempDir Path root) throws IOException {
    directory = root.resolve("group-0");
    Journal.format(directory);
    openLedger();
    appendMissingCommands();
    var random = new Random(seed);
    for (int index = random.nextInt(3); index > 0; index--) {
      applyOperation(random.nextBoolean() ? Operation.RESTORE : Operation.ACCEPT, random);
    }
    applyOperation(Operation.SKIP, random);
    for (int index = 0; index < OPERATION_COUNT; index++) {
      applyOperation(Operation.values()[random.nextInt(Operation.values().length)], random);
    }
    acceptRestore();
    while (deliveredCount < history.size()) {
      deliverBlock();
    }
    assertThat(readLastCommandSequence()).as("%s", trace).isZero();

    appendBlock(createCommand(restartEpoch + COMMAND_COUNT + 1));
    while (deliveredCount < history.size()) {
      deliverBlock();
    }
    assertThat(readLastCommandSequence()).as("%s", trace).isEqualTo(history.size());
  }

  private void applyOperation(Operation operation, Random random) throws IOException {
    trace.add(operation.name());
    switch (operation) {
      case RESTORE -> restoreGroup(random);
      case ACCEPT -> acceptRestore();
      case SKIP -> addRecovery(true);
      case EXECUTE -> addRecovery(false);
      case RESTART -> restartShard();
      case DELIVER -> deliverBlock();
    }
  }

  /** Chooses a backup of any history. */
  private void restoreGroup(Random random) {
    List<DeliveredBlock> delivered = List.copyOf(history.subList(0, deliveredCount));
    List<List<DeliveredBlock>> candidates =
        backups.stream()
            .filter(backup -> backup.size() >= deliveredCount)
            .filter(backup -> backup.subList(0, deliveredCount).equals(delivered))
            .toList();
    history.clear();
    history.addAll(candidates.get(random.nextInt(candidates.size())));
    restartEpoch += 1_000;
    nextReceipt = getBlock(history.getLast()).receipt().toBuilder();
    nextReceipt.setEpoch(restartEpoch).setIsSuspended(true);
    nextReceipt.addRestoresBuilder().setRestartEpoch(restartEpoch).setKeptSequence(history.size());
    trace.add(
        "kept_sequence=%d kept_restart_epoch=%d"
            .formatted(
                history.size(), Restores.getRestartEpoch(getBlock(history.getLast()).receipt())));
    appendBlock(Result.getDefaultInstance());
  }

  private void acceptRestore() {
    if (nextReceipt.getIsSuspended()) {
      appendMissingCommands();
      nextReceipt.setIsSuspended(false);
      Result.Builder resumption = Result.newBuilder();
      resumption.getRestoreBuilder().setResumeTimestamp(restartEpoch);
      appendBlock(resumption.build());
    }
  }

  /** Like {@link LedgerDirectory#recoverGroup}, refuses to execute during an unfinished skip. */
  private void addRecovery(boolean skipsCommands) throws IOException {
    restartShard();
    Recoveries recoveries = ledger.getDurableState().getRecoveries();
    if (skipsCommands || recoveries.getSkipEndSequence() == 0) {
      OptionalLong shortestEnd =
          shortensSkips
              ? recoveries.findInterruptedSkipEnd(getBlock(history.getLast()).receipt())
              : OptionalLong.empty();
      ledger.addRecovery(
          LedgerRecovery.newBuilder()
              .setThroughSequence(shortestEnd.orElse(history.size()))
              .setEndEpoch(restartEpoch + 1)
              .setSkipsCommands(skipsCommands)
              .build());
    }
  }

  /** The operator answers {@code COMMANDS_UNCERTAIN} with {@code --commands execute}. */
  private void deliverBlock() throws IOException {
    if (!isVerified) {
      isVerified = true;
      ledger.onPositionVerified(restartEpoch);
    }
    if (deliveredCount < history.size()) {
      DeliveredBlock block = history.get(deliveredCount);
      try {
        ledger.applyDelivery(new Delivery(List.of(block), block.getPosition()));
        deliveredCount++;
      } catch (DeliveryPlan.UncertainCommandException exception) {
        assertThat(ledger.getDurableState().getRecoveries().getSkipEndSequence())
            .as("an unfinished skip refuses the advice, after %s", trace)
            .isZero();
        addRecovery(false);
      }
    }
  }

  private void restartShard() throws IOException {
    ledger.close();
    openLedger();
    isVerified = false;
  }

  private void openLedger() throws IOException {
    ledger =
        new GroupLedger(directory, 0, new GroupLedger.Options(Duration.ofDays(1)), Runnable::run);
  }

  private long readLastCommandSequence() throws IOException {
    return ledger.getDurableState().getStatus().getLastCommandSequence();
  }

  private void appendMissingCommands() {
    for (long timestamp = 1; timestamp <= COMMAND_COUNT; timestamp++) {
      Result command = createCommand(timestamp);
      if (history.stream()
          .noneMatch(block -> getBlock(block).results().contains(command.toByteString()))) {
        appendBlock(command);
      }
    }
  }

  private void appendBlock(Result result) {
    Receipt receipt = nextReceipt.setSequence(history.size() + 1).build();
    var block = new StreamBlock(receipt, receipt.toByteString(), List.of(result.toByteString()));
    history.add(new VerifiedBlock(block, 0, null));
    backups.add(List.copyOf(history));
  }

  private static StreamBlock getBlock(DeliveredBlock block) {
    return ((VerifiedBlock) block).block();
  }

  private static Result createCommand(long timestamp) {
    Result.Builder result = Result.newBuilder();
    var command = new Effect.ExternalCommand("T01/quay/crane-" + timestamp, "lift");
    result
        .getAppliedBuilder()
        .setDecision(DecisionKey.newBuilder().setHome("T01/quay").setName("lift-" + timestamp))
        .setBranchId(ByteString.copyFrom(new byte[32]))
        .setCommitTimestamp(timestamp)
        .setPart(ByteString.copyFrom(PartCodec.encodePart(List.of(command))))
        .addVersions(1);
    return result.build();
  }
}
