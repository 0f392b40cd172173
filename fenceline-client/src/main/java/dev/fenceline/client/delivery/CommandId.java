package dev.fenceline.client.delivery;

import dev.fenceline.client.BranchId;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.wire.CommandReport;

/**
 * Identifies one command of a commit. It is the same on every instance, and after a restore.
 *
 * @param effectIndex the command's index among the branch's effects in {@code group}
 */
public record CommandId(int group, long commitTimestamp, BranchId branchId, int effectIndex) {
  /** {@code group} is that of the report's {@code CommandAnswer}, also after a zone move. */
  public static CommandId fromReport(int group, CommandReport report) {
    return new CommandId(
        group,
        report.getCommitTimestamp(),
        new BranchId(report.getBranchId()),
        report.getEffectIndex());
  }

  /** Parses the result of {@link #toString}. */
  public static CommandId parseText(String text) {
    if (!text.matches("[0-9]{1,5}-[0-9]{1,18}-[0-9a-f]{64}-[0-9]{1,4}")) {
      throw new IllegalArgumentException(
          "command id " + Names.quote(text) + " is not of the form group-timestamp-branch-index");
    }
    String[] fields = text.split("-", -1);
    return new CommandId(
        Integer.parseInt(fields[0]),
        Long.parseLong(fields[1]),
        BranchId.parseHex(fields[2]),
        Integer.parseInt(fields[3]));
  }

  @Override
  public String toString() {
    return group + "-" + commitTimestamp + "-" + branchId + "-" + effectIndex;
  }
}
