package dev.fenceline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.client.ledger.CommandPacker;
import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LedgerResultsQuery;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group's shard keeps at most 65,536 refusals and 32 MiB of them. */
final class RefusalLimitTest {
  private static final String CRANE = "T01/quay/crane";
  private static final int REFUSAL_COUNT = 66_000;

  @ParameterizedTest
  @CsvSource({"1, 65536, 65536", Limits.MAX_TEXT_BYTES + ", 15500, 16384"})
  void evictsTheOldestRefusals(int textLength, int minKeptCount, int maxKeptCount) {
    String text = "x".repeat(textLength);
    var packer = new CommandPacker();
    for (int timestamp = 1; timestamp <= REFUSAL_COUNT; timestamp++) {
      packer.addCommand(
          CommandRefusal.newBuilder()
              .setDecision(createDecision(timestamp))
              .setCommitTimestamp(timestamp)
              .setResource(CRANE)
              .setCommand(text)
              .setReason(text)
              .build());
    }
    try (var state = new GroupState()) {
      state.inheritRefusals(packer.encodeCommands());

      long evictedTimestamp =
          state
              .answerQuery(LedgerResultsQuery.getDefaultInstance())
              .getSummary()
              .getEvictedRefusalTimestamp();
      assertThat((int) (REFUSAL_COUNT - evictedTimestamp)).isBetween(minKeptCount, maxKeptCount);
      CommandQuery oldestKept =
          CommandQuery.newBuilder()
              .setResource(CRANE)
              .setDecision(createDecision(evictedTimestamp + 1))
              .build();
      assertThat(state.answerQuery(oldestKept).getState()).isEqualTo(CommandState.COMMAND_REFUSED);
    }
  }

  private static DecisionKey createDecision(long number) {
    return DecisionKey.newBuilder().setHome("T01/quay").setName("lift-" + number).build();
  }
}
