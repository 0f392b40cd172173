package dev.fenceline.client.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.wire.CommandRefusal;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.PackedCommands;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes refused or skipped commands as {@link PackedCommands}, which names a decision once for
 * its consecutive commands, and each resource and reason once.
 */
public final class CommandPacker {
  private record OutageKey(String resource, String reason) {}

  private final Map<OutageKey, Integer> outageIndexes = new HashMap<>();

  /** Their concatenation is one message, since a parser appends to repeated fields. */
  private final List<ByteString> encodedParts = new ArrayList<>();

  private final PackedCommands.Branch.Builder branch = PackedCommands.Branch.newBuilder();

  /** Returns {@code entry} with its packed commands in {@code refusals} and its skipped ones. */
  public static LedgerEntry unpackEntry(LedgerEntry entry) {
    return entry.toBuilder()
        .addAllRefusals(unpackCommands(entry.getPackedRefusals()))
        .addAllSkippedCommands(unpackCommands(entry.getPackedSkippedCommands()))
        .clearPackedRefusals()
        .clearPackedSkippedCommands()
        .build();
  }

  public void addCommand(CommandRefusal command) {
    if (command.getCommitTimestamp() != branch.getCommitTimestamp()
        || command.getRefusedAtUs() != branch.getRefusedAtUs()
        || !command.getDecision().equals(branch.getDecision())) {
      flushBranch();
    }
    var key = new OutageKey(command.getResource(), command.getReason());
    if (outageIndexes.putIfAbsent(key, outageIndexes.size()) == null) {
      Outage.Builder outage =
          Outage.newBuilder().setResource(key.resource()).setReason(key.reason());
      encodedParts.add(PackedCommands.newBuilder().addOutages(outage).build().toByteString());
    }
    branch
        .setDecision(command.getDecision())
        .setCommitTimestamp(command.getCommitTimestamp())
        .setRefusedAtUs(command.getRefusedAtUs())
        .addOutageIndexes(outageIndexes.get(key))
        .addCommands(command.getCommand());
  }

  /** Returns no bytes if no command was added. */
  public ByteString encodeCommands() {
    flushBranch();
    return ByteString.copyFrom(encodedParts);
  }

  private void flushBranch() {
    if (branch.getCommandsCount() > 0) {
      encodedParts.add(PackedCommands.newBuilder().addBranches(branch).build().toByteString());
      branch.clear();
    }
  }

  /** The commands share their decisions, resources and reasons in the heap. */
  public static List<CommandRefusal> unpackCommands(ByteString bytes) {
    PackedCommands packed;
    try {
      packed = PackedCommands.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("an entry's packed commands are malformed", exception);
    }
    List<CommandRefusal> commands = new ArrayList<>();
    for (PackedCommands.Branch packedBranch : packed.getBranchesList()) {
      for (int index = 0; index < packedBranch.getCommandsCount(); index++) {
        Outage outage = packed.getOutages(packedBranch.getOutageIndexes(index));
        commands.add(
            CommandRefusal.newBuilder()
                .setDecision(packedBranch.getDecision())
                .setCommitTimestamp(packedBranch.getCommitTimestamp())
                .setResource(outage.getResource())
                .setCommand(packedBranch.getCommands(index))
                .setReason(outage.getReason())
                .setRefusedAtUs(packedBranch.getRefusedAtUs())
                .build());
      }
    }
    return commands;
  }
}
