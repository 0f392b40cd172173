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
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.FailoverState;
import dev.fenceline.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the commands that equipment has seen with the groups' chains and their lookups. No
 * command starts twice or out of order, each starts unless a lost epoch had claimed it, and each
 * result is true.
 */
public final class CommandOracle {
  /**
   * A command of the chain.
   *
   * @param mayBeAbandoned a takeover has found it claimed and unfinished, or it precedes a restore
   */
  public record ChainCommand(
      CommandId id, DecisionId decision, String resource, boolean mayBeAbandoned) {}

  /** What the equipment sees of a command. A retry after a restore has another id. */
  private record Content(DecisionId decision, String resource, String text) {}

  /** The claims that a takeover has found. */
  private record LostClaims(FailoverState state, Set<String> returnedResources) {
    /** Must be called for each command, in stream order. */
    boolean visitCommand(long cursor, String resource) {
      if (state.getReturnedCursorsList().contains(cursor)) {
        returnedResources.add(resource);
      }
      return cursor > state.getFinishedCursor()
          && cursor <= state.getClaimedCursor()
          && !returnedResources.contains(resource);
    }
  }

  /** {@code later} has started, or was running, when {@code earlier} should have ended. */
  private record Disorder(ClaimedCommand earlier, ClaimedCommand later) {}

  /** {@code committed} has the commands of all groups when the operator confirmed the restore. */
  private record Reconciliation(int group, long restartEpoch, Set<CommandId> committed) {
    /** The simulated operator stops no planner, so a later commit may repeat a lost command. */
    boolean permitsRetry(ClaimedCommand lost, ClaimedCommand retry) {
      return lost.id().group() == group
          && lost.token().restartEpoch() < restartEpoch
          && !committed.contains(lost.id())
          && !committed.contains(retry.id());
    }
  }

  private static final Comparator<CommandId> COMMIT_ORDER =
      Comparator.comparingLong(CommandId::commitTimestamp).thenComparingInt(CommandId::effectIndex);

  private final Violations violations;
  private final Map<CommandId, FencingToken> startTokens = new HashMap<>();
  private final Map<Content, ClaimedCommand> startsByContent = new HashMap<>();
  private final Map<String, ClaimedCommand> lastStarts = new HashMap<>();
  private final Map<CommandId, CommandResult> results = new HashMap<>();
  private final Set<CommandId> endedCommands = new HashSet<>();
  private final Set<CommandId> refusedCommands = new HashSet<>();
  private final List<Disorder> disorders = new ArrayList<>();
  private final List<Reconciliation> reconciliations = new ArrayList<>();

  public CommandOracle(Violations violations) {
    this.violations = violations;
  }

  public void observeReconciliation(int group, long restartEpoch, Set<CommandId> committed) {
    reconciliations.add(new Reconciliation(group, restartEpoch, committed));
  }

  /** The equipment checks no token, so the oracle sees every late start. */
  public void observeStart(ClaimedCommand command, CommandResult result) {
    CommandId id = command.id();
    FencingToken earlier = startTokens.put(id, command.token());
    violations.check(
        earlier == null,
        Violations.Invariant.AT_MOST_ONCE,
        "command %s started with the tokens %s and %s",
        id,
        earlier,
        command.token());
    violations.check(
        !refusedCommands.contains(id),
        Violations.Invariant.COMMAND_FAILOVER,
        "command %s started after a lookup had shown it as refused",
        id);
    var content = new Content(command.decision(), command.resource(), command.text());
    ClaimedCommand first = startsByContent.put(content, command);
    violations.check(
        first == null
            || (first.id().group() == id.group()
                && first.id().commitTimestamp() == id.commitTimestamp())
            || reconciliations.stream()
                .anyMatch(
                    reconciliation ->
                        reconciliation.permitsRetry(first, command)
                            || reconciliation.permitsRetry(command, first)),
        Violations.Invariant.AT_MOST_ONCE,
        "%s started as %s and as %s",
        content,
        first,
        id);
    results.put(id, result);

    ClaimedCommand last = lastStarts.get(command.resource());
    if (last != null && COMMIT_ORDER.compare(id, last.id()) < 0) {
      disorders.add(new Disorder(command, last));
      return;
    }
    if (last != null && !endedCommands.contains(last.id())) {
      disorders.add(new Disorder(last, command));
    }
    lastStarts.put(command.resource(), command);
  }

  public void observeEnd(CommandId id) {
    endedCommands.add(id);
  }

  /** Lists the commands of {@code chain}, which starts at the group's first block. */
  public static List<ChainCommand> listCommands(int group, List<BlockResults> chain) {
    List<LostClaims> lostClaims = new ArrayList<>();
    FailoverState previous = FailoverState.getDefaultInstance();
    for (FailoverState state : listStates(chain)) {
      if (state.getEpoch() > previous.getEpoch()) {
        lostClaims.add(new LostClaims(previous, new HashSet<>()));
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
            boolean mayBeAbandoned = branch.commitTimestamp() <= previous.getMaxRestoredTimestamp();
            for (LostClaims claims : lostClaims) {
              mayBeAbandoned |= claims.visitCommand(cursor, command.resource());
            }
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

  /**
   * Only a command of a lost epoch or history may be overtaken. It needs every group's commands.
   */
  public void checkOrder(List<ChainCommand> commands) {
    Set<CommandId> orderedCommands =
        commands.stream()
            .filter(command -> !command.mayBeAbandoned())
            .map(ChainCommand::id)
            .collect(Collectors.toSet());
    for (Disorder disorder : disorders) {
      violations.check(
          !orderedCommands.contains(disorder.earlier().id()),
          Violations.Invariant.COMMAND_FAILOVER,
          "%s started before the end of %s",
          disorder.later(),
          disorder.earlier());
    }
  }

  /** Checks the group's answer at any time. Without a report, the simulated ledger would answer. */
  public void checkLookup(ChainCommand command, CommandReport report) {
    CommandResult result = results.get(command.id());
    boolean isTrue =
        switch (report.getState()) {
          case COMMAND_PENDING, COMMAND_UNKNOWN, COMMAND_EXPIRED -> true;
          default ->
              result == null
                  ? report.getState() == CommandState.COMMAND_REFUSED
                  : report.getState().name().equals("COMMAND_" + result.state())
                      && report.getResult().equals(result.text());
        };
    if (result == null && report.getState() == CommandState.COMMAND_REFUSED) {
      refusedCommands.add(command.id());
    }
    violations.check(
        isTrue,
        Violations.Invariant.COMMAND_FAILOVER,
        "%s has the report %s, but the result %s",
        command,
        report,
        result);
  }

  /** Checks the group's answer for a finished command. */
  public void checkReport(ChainCommand command, CommandReport report) {
    checkLookup(command, report);
    boolean isAdmissible =
        switch (report.getState()) {
          case COMMAND_PENDING, COMMAND_EXPIRED -> false;
          case COMMAND_UNKNOWN -> command.mayBeAbandoned();
          default -> command.mayBeAbandoned() || results.containsKey(command.id());
        };
    violations.check(
        isAdmissible,
        Violations.Invariant.COMMAND_FAILOVER,
        "%s is finished, and has the report %s",
        command,
        report);
  }

  public static List<FailoverState> listStates(List<BlockResults> chain) {
    return chain.stream()
        .flatMap(block -> block.getResultsList().stream())
        .filter(result -> StreamBlock.getKind(result) == Result.KindCase.FAILOVER)
        .map(result -> StreamBlock.parseResult(result).getFailover().getState())
        .toList();
  }
}
