package dev.fenceline.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.Result;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class LedgerJsonTest {
  private static final String CRANE = "T01/quay/crane";

  @Test
  void listsASkippedCommandOnlyAsSkippedAfterARestore() {
    DecisionKey decision = DecisionKey.newBuilder().setHome("T01/quay").setName("call").build();
    List<Effect> effects =
        List.of(
            new Effect.ExternalCommand(CRANE, "lift"), new Effect.PostLedgerLine(CRANE, 1, 0, ""));
    Result.Builder result = Result.newBuilder();
    result
        .getAppliedBuilder()
        .setDecision(decision)
        .setBranchId(ByteString.copyFrom(new byte[32]))
        .setPart(ByteString.copyFrom(PartCodec.encodePart(effects)))
        .addAllVersions(List.of(1L, 1L));
    LedgerEntry.Builder replaced = LedgerEntry.newBuilder();
    replaced
        .addSkippedCommandsBuilder()
        .setDecision(decision)
        .setResource(CRANE)
        .setCommand("lift");
    LedgerEntry reinstated =
        LedgerEntry.newBuilder()
            .addResults(result.build().toByteString())
            .setRepeatedBranchCount(1)
            .build();
    Set<CommandRefusal> skips = new HashSet<>();

    assertThat(LedgerJson.formatEntry(replaced.build(), 0, skips))
        .map(line -> line.get("type").asText())
        .containsExactly("skipped_command");
    assertThat(LedgerJson.formatEntry(reinstated, 0, skips).getFirst().findValuesAsText("op"))
        .containsExactly("post_ledger_line");
  }
}
