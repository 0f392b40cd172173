package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.limit.MessageLimits;
import dev.fenceline.protocol.wire.GroupActivation;
import dev.fenceline.protocol.wire.GroupAddition;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.TerminalAddition;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import java.util.List;
import java.util.stream.Stream;

/** Checks an untrusted membership change against the configuration that it extends. */
final class ChangeValidator {
  private static final MessageLimits LIMITS =
      MessageLimits.compileType(SignedChange.getDescriptor());

  private final ClusterConfig config;

  ChangeValidator(ClusterConfig config) {
    this.config = config;
  }

  /** Throws {@link ConfigException}. {@link MembershipLog} checks the order of the changes. */
  void checkChange(SignedChange signed, Keyring keyring) {
    try {
      LIMITS.checkMessage(signed.toByteString().newCodedInput(), config.getProtocolVersion());
    } catch (InvalidProtocolBufferException exception) {
      throw new ConfigException("invalid membership change: " + exception.getMessage());
    }
    checkCondition(signed.getUnknownFields().asMap().isEmpty(), "it has unsigned fields");
    checkCondition(
        keyring.verifyWithKey(
            Principal.OPERATOR,
            config.getPublicKey(Principal.OPERATOR),
            Keyring.Domain.MEMBERSHIP,
            MembershipLog.computeDigest(signed.getChange()),
            signed.getSignature()),
        "it lacks a valid signature of the operator");
    MembershipChange change = MembershipLog.parseChange(signed);
    switch (change.getKindCase()) {
      case MEMBER -> checkMemberChange(change.getMember());
      case TERMINAL -> checkTerminal(change.getTerminal());
      case SITE -> {}
      case PIN -> checkGroup(change.getPin().getGroup());
      case RESTORE -> checkGroup(change.getRestore().getGroup());
      case RECOVERY -> {
        change.getRecovery().getRestoresList().forEach(restore -> checkGroup(restore.getGroup()));
        change.getRecovery().getExcludedGroupsList().forEach(this::checkGroup);
      }
      case RESTORE_START -> checkGroup(change.getRestoreStart().getGroup());
      case RESTORE_RESUMPTION -> checkGroup(change.getRestoreResumption().getRestore().getGroup());
      case ZONE_MOVE_START -> checkZoneMove(change.getZoneMoveStart());
      case COMMAND_RECONCILIATION -> checkGroup(change.getCommandReconciliation().getGroup());
      case VERSION, ZONE_MOVE_END -> {}
      case GROUP_ADDITION -> checkGroupAddition(change.getGroupAddition());
      case GROUP_ACTIVATION -> checkGroupActivation(change.getGroupActivation());

      case KIND_NOT_SET -> checkCondition(false, "its kind is unknown to this release");
    }
  }

  private void checkMemberChange(MemberChange change) {
    Principal principal = Principal.decode(change.getPrincipal());
    ByteString key = change.getEntry().getPublicKey();
    // A host's file may lack the key of a coordinator or a consumer, and must accept the same
    // changes.
    if (principal.role() == Principal.Role.REPLICA || principal.role() == Principal.Role.OPERATOR) {
      ByteString previousKey = config.getPublicKey(principal);
      checkCondition(change.hasEntry(), principal + " cannot be removed; replace its key");
      checkCondition(!previousKey.isEmpty(), principal + " is not a member");
      checkCondition(
          change
              .getRetiredPublicKey()
              .equals(key.equals(previousKey) ? ByteString.EMPTY : previousKey),
          "retired_public_key is not the key that " + principal + " gives up");
    }
    checkCondition(!config.log().isRetired(key), "the new key of " + principal + " is retired");
    change.getEntry().getGroupsList().forEach(this::checkGroup);
    for (String terminal : change.getEntry().getTerminalsList()) {
      checkCondition(
          config.terminals().containsKey(terminal), "unknown terminal " + Names.quote(terminal));
    }
  }

  private void checkTerminal(TerminalAddition terminal) {
    // A backup may precede the edit by which release 0.1.0 added a terminal to the file.
    ClusterConfig.Terminal existing = config.terminals().get(terminal.getName());
    checkCondition(
        existing == null
            || (existing.equals(MembershipChanges.createTerminal(terminal))
                && !MembershipChanges.isTerminalSigned(config, terminal.getName())),
        "terminal " + Names.quote(terminal.getName()) + " exists");
    checkCondition(terminal.getGroupsCount() > 0, "the terminal has no group");
    terminal.getGroupsList().forEach(this::checkActiveGroup);
    terminal.getZoneOverridesList().forEach(zone -> checkActiveGroup(zone.getGroup()));
  }

  private void checkGroupAddition(GroupAddition addition) {
    checkActiveGroup(config.groupCount() - 1);
    checkCondition(
        addition.getGroup() == config.groupCount()
            && addition.getGroup() <= ClusterFileReader.MAX_INDEX,
        "group=%d is not the next group, or exceeds %d"
            .formatted(addition.getGroup(), ClusterFileReader.MAX_INDEX));
    checkCondition(
        addition.getReplicasCount() == Quorums.GROUP_SIZE,
        "the group has %d replicas; expected %d"
            .formatted(addition.getReplicasCount(), Quorums.GROUP_SIZE));
    List<MemberChange> shards = GroupAdditions.listShards(addition);
    for (MemberChange shard : shards) {
      checkCondition(
          Principal.decode(shard.getPrincipal()).role() == Principal.Role.CONSUMER
              && shard.getEntry().getGroupsList().equals(List.of(addition.getGroup())),
          "the ledger shard is not a consumer of only the new group");
    }
    checkCondition(
        Stream.concat(
                addition.getReplicasList().stream(), shards.stream().map(MemberChange::getEntry))
            .noneMatch(entry -> config.log().isRetired(entry.getPublicKey())),
        "a key of the new group is retired");
  }

  private void checkGroupActivation(GroupActivation activation) {
    checkGroup(activation.getGroup());
    checkCondition(
        activation.getGroup() == config.getActiveGroupCount(),
        "group=%d is already active".formatted(activation.getGroup()));
  }

  private void checkActiveGroup(int group) {
    checkGroup(group);
    checkCondition(
        group < config.getActiveGroupCount(),
        "the addition of group=%d is unfinished; run `fenceline group add` again".formatted(group));
  }

  private void checkZoneMove(ZoneMoveStart start) {
    checkGroup(start.getSource());
    checkActiveGroup(start.getTarget());
    checkCondition(start.getSource() != start.getTarget(), "the source is the target");
    String selector = start.getSelector();
    try {
      Names.checkZone(selector);
      ShardMap shardMap = config.getShardMap();
      checkCondition(
          selector.endsWith("/*")
              ? shardMap.listGroups(Names.getTerminal(selector)).contains(start.getSource())
              : shardMap.getGroup(selector) == start.getSource(),
          "group=%d does not hold %s".formatted(start.getSource(), Names.quote(selector)));
    } catch (InvalidInputException exception) {
      checkCondition(false, String.valueOf(exception.getMessage()));
    }
  }

  private void checkGroup(int group) {
    checkCondition(
        group >= 0 && group < config.groupCount(),
        "group=%d is not between 0 and %d".formatted(group, config.groupCount() - 1));
  }

  private static void checkCondition(boolean isMet, String problem) {
    if (!isMet) {
      throw new ConfigException("invalid membership change: " + problem);
    }
  }
}
