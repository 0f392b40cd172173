package dev.fenceline.client.ledger;

import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.CommandReport;
import dev.fenceline.protocol.wire.CommandState;
import java.util.Comparator;
import java.util.List;

/** Summarizes the reports of a decision's commands on one resource. */
final class CommandAnswers {

  /** The summary is the first of these that any command has. */
  private static final List<CommandState> PRECEDENCE =
      List.of(
          CommandState.COMMAND_PENDING,
          CommandState.COMMAND_REFUSED,
          CommandState.COMMAND_FAILED,
          CommandState.COMMAND_UNKNOWN,
          CommandState.COMMAND_EXPIRED,
          CommandState.COMMAND_EXECUTED);

  private CommandAnswers() {}

  static CommandAnswer summarizeReports(List<CommandReport> reports) {
    CommandAnswer.Builder answer = CommandAnswer.newBuilder().addAllReports(reports);
    for (CommandReport report : reports) {
      if (report.getState() == CommandState.COMMAND_REFUSED) {
        answer.addRefusals(
            CommandRefusal.newBuilder()
                .setCommitTimestamp(report.getCommitTimestamp())
                .setCommand(report.getCommand())
                .setReason(report.getResult()));
      }
    }
    return answer
        .setState(
            reports.stream()
                .map(CommandReport::getState)
                .min(Comparator.comparingInt(PRECEDENCE::indexOf))
                .orElseThrow())
        .build();
  }
}
