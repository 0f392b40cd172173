package dev.fenceline.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.HistoryRecord;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
  private static final Call.Span SPAN = new Call.Span(3, 10, 20);
  private static final DecisionKey DECISION =
      DecisionKey.newBuilder().setHome("T01/quay-1").setDate(86_400).setName("a\n\"é").build();
  private static final Call.Branch WINNER =
      new Call.Branch(
          ByteString.copyFromUtf8("winner"),
          List.of(
              new Effect.AcquireLease("T01/quay-1/berth-1", -5, 9, "call"),
              new Effect.ReleaseLease("T01/quay-1/berth-2", 1, "call"),
              new Effect.PostLedgerLine("T01/quay-1/account", Long.MIN_VALUE, 0, "fee"),
              new Effect.ExpectVersion("T01/quay-1/account", 4)));
  private static final Call.Branch LOSER =
      new Call.Branch(
          ByteString.copyFromUtf8("loser"),
          List.of(new Effect.ExternalCommand("T01/quay-1/crane-1", "move")));
  private static final Call.Outcome COMMITTED =
      new Call.Outcome(
          Call.Status.COMMITTED,
          WINNER.id(),
          77,
          Certificate.newBuilder().setFormatVersion(1).build(),
          "");
  private static final Call.Outcome UNKNOWN =
      Call.Outcome.createFailure(Call.Status.UNKNOWN, "timeout");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"history.jsonl", "history.jsonl.gz", "history.bin"})
  void preservesEveryCallTypeAndTheOrder(String name) throws IOException {
    List<Call> calls = createCalls();
    assertThat(readCalls(writeCalls(name, false, calls), true)).isEqualTo(calls);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact.jsonl", "compact.bin"})
  void compactFormKeepsEffectsThatCanHaveCommitted(String name) throws IOException {
    Call unknown = createCommit(LOSER, UNKNOWN);
    Path file = writeCalls(name, true, List.of(createCommit(LOSER, COMMITTED), unknown));
    assertThat(readCalls(file, true))
        .containsExactly(createCommit(new Call.Branch(LOSER.id(), List.of()), COMMITTED), unknown);
  }

  @ParameterizedTest
  @ValueSource(strings = {"history.jsonl", "history.jsonl.gz", "history.bin"})
  void readsThePrefixOfATruncatedFile(String name) throws IOException {
    List<Call> calls = createCalls();
    Path file = writeCalls(name, false, calls);
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length / 2));
    List<Call> prefix = readCalls(file, false);
    assertThat(prefix).isNotEmpty().isEqualTo(calls.subList(0, prefix.size()));
  }

  @Test
  void namesTheMalformedLine() throws IOException {
    Path file = writeCalls("history", false, createCalls());
    Files.writeString(file, Files.readString(file).replaceFirst("\"abort\"", "\"halt\""));
    assertThatThrownBy(() -> readCalls(file, true))
        .hasMessageContaining("line 4: unknown type \"halt\"");
  }

  @Test
  void namesTheMalformedBinaryRecord() throws IOException {
    Path file = writeCalls("history.bin", false, createCalls());
    byte[] content = Files.readAllBytes(file);
    content[2 * Integer.BYTES + ByteBuffer.wrap(content).getInt()] = 99;
    Files.write(file, content);
    assertThatThrownBy(() -> readCalls(file, true))
        .hasMessageContaining("record 2: unknown type 99");
  }

  @Test
  void rejectsJsonLinesWithTheBinarySuffix() throws IOException {
    Path file = Files.move(writeCalls("history", false, List.of()), directory.resolve("json.bin"));
    assertThatThrownBy(() -> readCalls(file, true)).hasMessageContaining("may end in .bin");
  }

  private static Call createCommit(Call.Branch firstBranch, Call.Outcome outcome) {
    return new Call.Commit(SPAN, DECISION, 5, List.of(firstBranch, WINNER), outcome);
  }

  private static List<Call> createCalls() {
    ResourceQuery query = ResourceQuery.newBuilder().setResource("T01/a/b").setTo(9).build();
    HistoryRecord entry =
        HistoryRecord.newBuilder()
            .setVersion(1)
            .setDecision(DECISION.toBuilder().setIsCompensation(true))
            .setEffects(ByteString.copyFrom(PartCodec.encodePart(WINNER.effects())))
            .build();
    LeaseRecord lease = LeaseRecord.newBuilder().setStart(1).setEnd(2).setHolder("call").build();
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      calls.add(new Call.Launch(new Call.Span(0, index, index), DECISION, List.of(LOSER), ""));
      calls.add(createCommit(LOSER, COMMITTED));
      calls.add(new Call.Abort(SPAN, DECISION, UNKNOWN));
      calls.add(new Call.ReadOutcome(SPAN, DECISION, COMMITTED));
      calls.add(new Call.ReadResource(SPAN, query, null, "timeout"));
      calls.add(
          new Call.ReadResource(
              SPAN,
              query,
              ResourceAnswer.newBuilder().setBalance(-1).addLeases(lease).build(),
              ""));
      calls.add(
          new Call.ReadHistory(
              SPAN,
              HistoryQuery.newBuilder().setResource("T01/a/b").setLimit(5).build(),
              HistoryAnswer.newBuilder().addRecords(entry).setHasMore(true).build(),
              ""));
    }
    return calls;
  }

  private Path writeCalls(String name, boolean isCompact, List<Call> calls) throws IOException {
    Path file = directory.resolve(name);
    try (HistoryWriter writer =
        new HistoryWriter(file, new HistoryHeader("run", 1, 2, isCompact))) {
      calls.forEach(writer::writeCall);
    }
    return file;
  }

  private static List<Call> readCalls(Path file, boolean isCompleteExpected) throws IOException {
    List<Call> calls = new ArrayList<>();
    try (HistoryReader reader = new HistoryReader(file)) {
      for (Call call = reader.readCall(); call != null; call = reader.readCall()) {
        calls.add(call);
      }
      assertThat(reader.isComplete()).isEqualTo(isCompleteExpected);
    }
    return calls;
  }
}
