package dev.fenceline.ledger;

import static dev.fenceline.protocol.wire.CommandState.COMMAND_EXECUTED;
import static dev.fenceline.protocol.wire.CommandState.COMMAND_REFUSED;
import static dev.fenceline.protocol.wire.CommandState.COMMAND_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveredBlock;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.client.stream.StateCopier;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.VerifiedBlock;
import dev.fenceline.ledger.LedgerDirectory.RecoveryRequest;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.LedgerResultsPage;
import dev.fenceline.protocol.wire.LedgerResultsQuery;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two shards of one group, which lose their data in turn. Block N has either a list of outages, or
 * a command on one crane with the commit timestamp N.
 */
final class ReplacedStandbyTest {
  private static final String CRANE = "T01/quay/crane";

  private final List<DeliveredBlock> blocks = new ArrayList<>();
  private final Map<Long, CommandState> expectedStates = new TreeMap<>();
  private FailoverState replicated = FailoverState.getDefaultInstance();
  private ClusterDirectory directory;
  private boolean isPeerReachable = true;
  private int pageCount;

  @BeforeEach
  void formatShards(@TempDir Path root) throws IOException {
    directory =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 15_900), Map.of())
            .writeTo(root.resolve("cluster"));
    var members = new HashMap<>(directory.getConfig().members());
    members.put(Principal.ofConsumer(1), members.get(Principal.ofConsumer(0)));
    directory = directory.withConfig(directory.getConfig().withMembers(members));
    openDirectory(0).format();
    openDirectory(1).format();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void judgesNoCommandByALaterOutage(boolean copiesState) throws IOException {
    isPeerReachable = false;
    commitCommand();
    long racingCommand = commitCommand();
    setOutage(true);
    long laterCommand = commitCommand();

    replaceShard(1, 1, copiesState);

    assertThat(readAnswer(1, racingCommand).getState()).isEqualTo(COMMAND_UNKNOWN);
    assertThat(readAnswer(1, laterCommand).getState()).isEqualTo(COMMAND_REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsUnclaimedCommandsOfSoleShard(boolean copiesState) throws IOException {
    var members = new HashMap<>(directory.getConfig().members());
    members.remove(Principal.ofConsumer(1));
    directory = directory.withConfig(directory.getConfig().withMembers(members));
    isPeerReachable = false;
    commitCommand();
    long unclaimedCommand = commitCommand();
    setOutage(false);

    replaceShard(0, 1, copiesState);

    assertThat(readAnswer(0, unclaimedCommand).getState()).isEqualTo(COMMAND_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void keepsEveryResultWhileTheShardsAreReplacedInTurn(int seed) throws IOException {
    var random = new Random(seed);
    for (int round = 0; round < 6; round++) {
      for (int count = 0; count < 8; count++) {
        if (random.nextInt(3) == 0) {
          setOutage(random.nextBoolean());
        }
        commitCommand();
      }
      replaceShard(round % 2, blocks.size() - random.nextInt(5), random.nextBoolean());

      for (var expected : expectedStates.entrySet()) {
        CommandAnswer answer = readAnswer(round % 2, expected.getKey());
        assertThat(answer.getState()).as("%s", expected).isEqualTo(expected.getValue());
        assertThat(answer.getRefusalsList()).hasSize(answer.getState() == COMMAND_REFUSED ? 1 : 0);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritsNoResultThatThePeerLacks(boolean copiesState) throws IOException {
    setOutage(true);
    long lostCommand = commitCommand();
    isPeerReachable = false;
    replaceShard(0, blocks.size(), copiesState);
    long laterCommand = commitCommand();
    isPeerReachable = true;

    for (int shard : List.of(1, 0)) {
      replaceShard(shard, blocks.size(), copiesState);

      assertThat(readAnswer(shard, lostCommand).getState()).isEqualTo(COMMAND_UNKNOWN);
      assertThat(readAnswer(shard, laterCommand).getState()).isEqualTo(COMMAND_REFUSED);
    }
  }

  @Test
  void inheritsRefusalsFromSeveralPages() throws IOException {
    setOutage(true);
    while (blocks.size() < 2_000) {
      commitCommand();
    }

    replaceShard(1, blocks.size(), false);

    assertThat(pageCount).isGreaterThan(1);
    try (GroupLedger ledger = openLedger(1)) {
      for (long sequence : expectedStates.keySet()) {
        assertThat(ledger.getDurableState().answerQuery(createQuery(sequence)).getRefusalsList())
            .hasSize(1);
      }
    }
  }

  /** {@code sequence} is the position of the copy, or the last claimed block. */
  private void replaceShard(int shard, int sequence, boolean copiesState) throws IOException {
    if (!copiesState) {
      Receipt head = Receipt.newBuilder().setSequence(blocks.size()).build();
      openDirectory(shard)
          .recoverGroup(0, new RecoveryRequest(true, sequence, head, false, List.of(), replicated));
      return;
    }
    long version = expectedStates.keySet().stream().filter(block -> block <= sequence).count();
    var copy =
        new StateCopier.Copy(
            blocks.get(sequence - 1).getPosition(), sequence, 0, 0, 0, Optional.empty());
    try (GroupState state = openDirectory(shard).createCopyStore(0)) {
      state.openResource(CRANE).setState(version, 0);
      openDirectory(shard).installCopy(copy, state, List.of(), replicated);
    }
  }

  private LedgerDirectory openDirectory(int shard) {
    return new LedgerDirectory(
        directory,
        Principal.ofConsumer(shard),
        (_, query) -> isPeerReachable ? readResults(1 - shard, query) : List.of());
  }

  private List<LedgerResultsPage> readResults(int shard, LedgerResultsQuery query) {
    List<LedgerResultsPage> pages = new ArrayList<>();
    try (GroupLedger ledger = openLedger(shard)) {
      long timestamp = 0;
      do {
        pages.add(
            ledger
                .getDurableState()
                .answerQuery(query.toBuilder().setAfterTimestamp(timestamp).build()));
        timestamp = pages.getLast().getNextTimestamp();
      } while (timestamp > 0);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    pageCount = pages.size();
    return pages;
  }

  /** Starts the shard, and delivers the blocks that it lacks. */
  private GroupLedger openLedger(int shard) throws IOException {
    GroupLedger ledger =
        openDirectory(shard)
            .openGroup(0, new GroupLedger.Options(Duration.ofDays(1)), Runnable::run);
    int sequence = Math.toIntExact(ledger.getDurableState().getRecordedSequence());
    if (sequence < blocks.size()) {
      ledger.applyDelivery(
          new Delivery(blocks.subList(sequence, blocks.size()), blocks.getLast().getPosition()));
    }
    return ledger;
  }

  private CommandAnswer readAnswer(int shard, long sequence) throws IOException {
    try (GroupLedger ledger = openLedger(shard)) {
      assertThat(ledger.getDurableState().getStatus().getViolationsList()).isEmpty();
      return ledger.getDurableState().answerQuery(createQuery(sequence));
    }
  }

  private static CommandQuery createQuery(long sequence) {
    return CommandQuery.newBuilder()
        .setResource(CRANE)
        .setDecision(DecisionKey.newBuilder().setHome("T01/quay").setName("lift-" + sequence))
        .setCommitTimestamp(sequence)
        .setSequence(sequence)
        .build();
  }

  private long commitCommand() {
    long sequence = blocks.size() + 1L;
    boolean isDown = replicated.getOutages().getOutagesCount() > 0;
    expectedStates.put(sequence, isDown ? COMMAND_REFUSED : COMMAND_EXECUTED);
    byte[] part = PartCodec.encodePart(List.of(new Effect.ExternalCommand(CRANE, "lift")));
    Result.Builder result = Result.newBuilder();
    result
        .getAppliedBuilder()
        .setDecision(createQuery(sequence).getDecision())
        .setBranchId(ByteString.copyFrom(new byte[32]))
        .setCommitTimestamp(sequence)
        .setPart(ByteString.copyFrom(part))
        .addVersions(expectedStates.size());
    appendBlock(result);
    return sequence;
  }

  private void setOutage(boolean isDown) {
    var state = FailoverState.newBuilder().setSharedConsumer(CommandCursors.LEDGER_CONSUMER);
    state.getOutagesBuilder().setSequence(blocks.size() + 1).setIsShared(true);
    if (isDown) {
      state
          .getOutagesBuilder()
          .addOutagesBuilder()
          .setResource(CRANE)
          .setIsDown(true)
          .setReason("x".repeat(200));
    }
    replicated = state.build();
    Result.Builder result = Result.newBuilder();
    result.getFailoverBuilder().setHasReplacedOutages(true).setState(replicated);
    appendBlock(result);
  }

  private void appendBlock(Result.Builder result) {
    Receipt receipt = Receipt.newBuilder().setSequence(blocks.size() + 1).build();
    var block =
        new StreamBlock(receipt, receipt.toByteString(), List.of(result.build().toByteString()));
    blocks.add(new VerifiedBlock(block, 0, null));
  }
}
