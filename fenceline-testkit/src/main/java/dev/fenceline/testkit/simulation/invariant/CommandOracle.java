package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.delivery.ClaimedCommand;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.CommandResult;
import dev.fenceline.client.delivery.DeliveredBranch;
import dev.fenceline.client.delivery.DeliveredEffect;
import dev.fenceline.client.delivery.FencingToken;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.CommandCursors;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the commands that equipment has seen with a group's chain and its replicated results. No
 * command starts twice, each starts unless a lost epoch had claimed it, and each result is true.
 */
public final class CommandOracle {
  /**
   * A command of the chain.
   *
   * @param mayBeAbandoned a takeover has found it claimed and unfinished, or it precedes a restore
   */
  public record ChainCommand(
      CommandId id, DecisionId decision, String resource, boolean mayBeAbandoned) {}

  private record CursorRange(long finished, long claimed) {}

  private final Violations violations;
  private final Map<CommandId, FencingToken> startTokens = new HashMap<>();
  private final Map<CommandId, CommandResult> results = new HashMap<>();

  public CommandOracle(Violations violations) {
    this.violations = violations;
  }

  public void observeStart(ClaimedCommand command) {
    FencingToken earlier = startTokens.put(command.id(), command.token());
    violations.check(
        earlier == null,
        Violations.Invariant.AT_MOST_ONCE,
        "command %s started with the tokens %s and %s",
        command.id(),
        earlier,
        command.token());
  }

  public void observeResult(CommandId id, CommandResult result) {
    results.put(id, result);
  }

  /** Lists the commands of {@code chain}, which starts at the group's first block. */
  public static List<ChainCommand> listCommands(int group, List<BlockResults> chain) {
    List<CursorRange> abandoned = new ArrayList<>();
    FailoverState previous = FailoverState.getDefaultInstance();
    for (FailoverState state : listStates(chain)) {
      if (state.getEpoch() > previous.getEpoch()) {
        abandoned.add(new CursorRange(previous.getFinishedCursor(), previous.getClaimedCursor()));
      }
      previous = state;
    }
    List<ChainCommand> commands = new ArrayList<>();
    for (int index = 0; index < chain.size(); index++) {
      int commandIndex = 0;
      for (ByteString result : StreamBlock.selectApplied(chain.get(index).getResultsList())) {
        DeliveredBranch branch =
            AppliedCursor.decodeBranch(StreamBlock.parseResult(result).getApplied());
        for (DeliveredEffect effect : branch.effects()) {
          if (effect.effect() instanceof Effect.ExternalCommand command) {
            long cursor = CommandCursors.createCursor(index + 1, commandIndex++);
            boolean mayBeAbandoned =
                branch.commitTimestamp() <= previous.getMaxRestoredTimestamp()
                    || abandoned.stream()
                        .anyMatch(range -> cursor > range.finished() && cursor <= range.claimed());
            var id =
                new CommandId(group, branch.commitTimestamp(), branch.branchId(), effect.index());
            commands.add(
                new ChainCommand(id, branch.decision(), command.resource(), mayBeAbandoned));
          }
        }
      }
    }
    return commands;
  }

  /** Returns whether the finished cursor of {@code chain} covers its last applied result. */
  public static boolean isFinished(List<BlockResults> chain) {
    int sequence = chain.size();
    while (sequence > 0
        && StreamBlock.selectApplied(chain.get(sequence - 1).getResultsList()).isEmpty()) {
      sequence--;
    }
    List<FailoverState> states = listStates(chain);
    return !states.isEmpty()
        && states.getLast().getInstanceId() != 0
        && CommandCursors.getCoveredSequence(states.getLast().getFinishedCursor()) >= sequence;
  }

  /** Requires that the command is finished. */
  public void checkStart(ChainCommand command) {
    violations.check(
        command.mayBeAbandoned() || startTokens.containsKey(command.id()),
        Violations.Invariant.COMMAND_FAILOVER,
        "%s has not started, although no lost epoch had claimed it",
        command);
  }

  /** Checks the group's answer for a finished command. */
  public void checkReport(ChainCommand command, CommandReport report) {
    CommandResult result = results.get(command.id());
    boolean isTrue =
        result != null
            && report.getState().name().equals("COMMAND_" + result.state())
            && report.getResult().equals(result.text());
    boolean isAdmissible =
        switch (report.getState()) {
          case COMMAND_UNKNOWN -> command.mayBeAbandoned();
          case COMMAND_REFUSED ->
              command.mayBeAbandoned() && !startTokens.containsKey(command.id());
          default -> false;
        };
    violations.check(
        isTrue || isAdmissible,
        Violations.Invariant.COMMAND_FAILOVER,
        "%s has the report %s, but the result %s",
        command,
        report,
        result);
  }

  private static List<FailoverState> listStates(List<BlockResults> chain) {
    return chain.stream()
        .flatMap(block -> block.getResultsList().stream())
        .filter(result -> StreamBlock.getKind(result) == Result.KindCase.FAILOVER)
        .map(result -> StreamBlock.parseResult(result).getFailover().getState())
        .toList();
  }
}
