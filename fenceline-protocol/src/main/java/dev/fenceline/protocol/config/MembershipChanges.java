package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig.Member;
import dev.fenceline.protocol.config.ClusterConfig.Terminal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.GroupAddition;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MemberEntry;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.SiteAssignment;
import dev.fenceline.protocol.wire.TerminalAddition;
import dev.fenceline.protocol.wire.VersionChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Creates membership changes, and applies them to a configuration. */
public final class MembershipChanges {
  private MembershipChanges() {}

  /** Returns the change that gives {@code principal} a new entry, or removes it for null. */
  public static MembershipChange.Builder createMemberChange(
      ClusterConfig config, Principal principal, @Nullable Member member) {
    MemberChange.Builder change = MemberChange.newBuilder().setPrincipal(principal.encode());
    if (member != null) {
      change.setEntry(createEntry(member));
    }
    ByteString previousKey = config.getPublicKey(principal);
    if (!previousKey.equals(change.getEntry().getPublicKey())) {
      change.setRetiredPublicKey(previousKey);
    }
    return MembershipChange.newBuilder().setMember(change);
  }

  static MemberEntry createEntry(Member member) {
    return MemberEntry.newBuilder()
        .setPublicKey(member.publicKey())
        .setHost(member.host())
        .setSite(member.site())
        .setPort(member.port())
        .setMetricsPort(member.metricsPort())
        .addAllTerminals(new TreeSet<>(member.grantedTerminals()))
        .addAllGroups(member.consumedGroups())
        .build();
  }

  /** Returns the change that records an accepted restore of {@code group}. */
  public static MembershipChange.Builder createRestoreChange(
      int group, long restartEpoch, long keptSequence) {
    return MembershipChange.newBuilder()
        .setRestore(
            AcceptedRestore.newBuilder()
                .setGroup(group)
                .setRestartEpoch(restartEpoch)
                .setKeptSequence(keptSequence));
  }

  /** Returns the change that switches the cluster to {@code version}. */
  public static MembershipChange.Builder createVersionChange(ProtocolVersion version) {
    return MembershipChange.newBuilder()
        .setVersion(VersionChange.newBuilder().setProtocolVersion(version.getNumber()));
  }

  /**
   * Signs {@code change} as the next one of {@code config}. It first sets the fields that depend on
   * that: the generation, the parent, and the ledger shards of the switch to version 5.
   */
  public static SignedChange signChange(
      ClusterConfig config, Keyring operator, MembershipChange.Builder change) {
    if (change.getVersion().getProtocolVersion() == ProtocolVersion.V5.getNumber()) {
      change
          .getVersionBuilder()
          .clearLedgerShards()
          .addAllLedgerShards(config.listLedgerShards().stream().map(Principal::index).toList());
    }
    ByteString bytes =
        change
            .setGeneration(config.getGeneration() + 1)
            .setParentDigest(config.log().computeHeadDigest())
            .build()
            .toByteString();
    return SignedChange.newBuilder()
        .setChange(bytes)
        .setSignature(operator.sign(Keyring.Domain.MEMBERSHIP, MembershipLog.computeDigest(bytes)))
        .build();
  }

  /**
   * Applies those of {@code changes} that {@code config} lacks. It verifies no signature.
   *
   * @throws ConfigException if they contradict its log, or do not extend it
   */
  public static ClusterConfig applyChanges(ClusterConfig config, List<SignedChange> changes) {
    List<SignedChange> missing =
        changes.stream().filter(change -> !config.log().containsChange(change)).toList();
    if (missing.isEmpty()) {
      return config;
    }
    MembershipLog log = config.log().appendChanges(missing);
    Map<Principal, Member> members = new LinkedHashMap<>(config.members());
    Map<String, Terminal> terminals = new LinkedHashMap<>(config.terminals());
    for (SignedChange signed : missing) {
      MembershipChange change = MembershipLog.parseChange(signed);
      if (change.hasMember()) {
        applyMemberChange(change.getMember(), members);
      } else if (change.hasSite()) {
        assignSite(change.getSite(), members);
      } else if (change.hasTerminal()) {
        addTerminal(change.getTerminal(), members, terminals);
      } else if (change.hasGroupAddition()) {
        addGroup(change.getGroupAddition(), members);
      }
    }
    return new ClusterConfig(
        config.clusterId(),
        config.certificateAuthority(),
        config.getOriginalGroupCount() + log.getAddedGroupCount(),
        Collections.unmodifiableMap(members),
        Collections.unmodifiableMap(terminals),
        config.settings(),
        log);
  }

  /** Returns one line of text for an operator. */
  public static String describeChange(SignedChange signed) {
    MembershipChange change = MembershipLog.parseChange(signed);
    return switch (change.getKindCase()) {
      case MEMBER -> describeMemberChange(change.getMember());
      case PIN ->
          "pin sequence %d of group %d"
              .formatted(change.getPin().getSequence(), change.getPin().getGroup());
      case SITE ->
          "assign %d members to site %s"
              .formatted(change.getSite().getPrincipalsCount(), change.getSite().getSite());
      case TERMINAL -> "add terminal " + change.getTerminal().getName();
      case RESTORE ->
          "accept the restore of group %d in epoch %d"
              .formatted(change.getRestore().getGroup(), change.getRestore().getRestartEpoch());
      case RESTORE_START ->
          "start the %s of group %d in epoch %d"
              .formatted(
                  change.getRestoreStart().getStartsImport() ? "import" : "restore",
                  change.getRestoreStart().getGroup(),
                  change.getRestoreStart().getRestartEpoch());
      case RESTORE_RESUMPTION ->
          "resume group %d after its restore in epoch %d"
              .formatted(
                  change.getRestoreResumption().getRestore().getGroup(),
                  change.getRestoreResumption().getRestore().getRestartEpoch());
      case RECOVERY ->
          "sign the recovery plan " + Digests.formatHex(change.getRecovery().getPlanDigest());
      case VERSION -> "switch to protocol version " + change.getVersion().getProtocolVersion();
      case ZONE_MOVE_START ->
          "start the move of %s from group %d to group %d"
              .formatted(
                  change.getZoneMoveStart().getSelector(),
                  change.getZoneMoveStart().getSource(),
                  change.getZoneMoveStart().getTarget());
      case ZONE_MOVE_END ->
          "%s the zone move %d"
              .formatted(
                  change.getZoneMoveEnd().hasSeal() ? "complete" : "cancel",
                  change.getZoneMoveEnd().getMoveId());
      case GROUP_ADDITION -> "add group " + change.getGroupAddition().getGroup();
      case GROUP_ACTIVATION -> "activate group " + change.getGroupActivation().getGroup();
      case COMMAND_RECONCILIATION ->
          "confirm the reconciliation of the commands of group %d after its restore in epoch %d"
              .formatted(
                  change.getCommandReconciliation().getGroup(),
                  change.getCommandReconciliation().getRestartEpoch());
      case KIND_NOT_SET -> "unknown";
    };
  }

  private static String describeMemberChange(MemberChange change) {
    Principal principal = Principal.decode(change.getPrincipal());
    if (!change.hasEntry()) {
      return "revoke " + principal;
    }
    if (change.getRetiredPublicKey().isEmpty()) {
      return "set the entry of " + principal;
    }
    return "replace the key of "
        + principal
        + (change.getStartEpoch() == 0 ? "" : " from epoch " + change.getStartEpoch());
  }

  private static void applyMemberChange(MemberChange change, Map<Principal, Member> members) {
    Principal principal = Principal.decode(change.getPrincipal());
    if (!change.hasEntry()) {
      members.remove(principal);
      return;
    }
    Member previous = members.get(principal);
    List<ByteString> retiredKeys =
        new ArrayList<>(previous == null ? List.of() : previous.retiredPublicKeys());
    if (principal.equals(Principal.OPERATOR) && !change.getRetiredPublicKey().isEmpty()) {
      retiredKeys.add(change.getRetiredPublicKey());
    }
    MemberEntry entry = change.getEntry();
    members.put(
        principal,
        new Member(
            entry.getPublicKey(),
            entry.getHost(),
            entry.getPort(),
            entry.getMetricsPort(),
            Collections.unmodifiableSet(new LinkedHashSet<>(entry.getTerminalsList())),
            List.copyOf(entry.getGroupsList()),
            List.copyOf(retiredKeys),
            entry.getSite()));
  }

  private static void assignSite(SiteAssignment assignment, Map<Principal, Member> members) {
    for (int principal : assignment.getPrincipalsList()) {
      members.computeIfPresent(
          Principal.decode(principal), (unused, member) -> member.withSite(assignment.getSite()));
    }
  }

  /** Returns whether a change in the log of {@code config} adds the terminal {@code name}. */
  public static boolean isTerminalSigned(ClusterConfig config, String name) {
    return config.log().listChangesAfter(0).stream()
        .map(MembershipLog::parseChange)
        .anyMatch(change -> change.hasTerminal() && change.getTerminal().getName().equals(name));
  }

  static Terminal createTerminal(TerminalAddition addition) {
    Map<String, Integer> overrides = new LinkedHashMap<>();
    addition.getZoneOverridesList().forEach(zone -> overrides.put(zone.getZone(), zone.getGroup()));
    return new Terminal(
        List.copyOf(addition.getGroupsList()), Collections.unmodifiableMap(overrides));
  }

  private static void addTerminal(
      TerminalAddition addition, Map<Principal, Member> members, Map<String, Terminal> terminals) {
    terminals.put(addition.getName(), createTerminal(addition));
    for (int index : addition.getCoordinatorsList()) {
      members.computeIfPresent(
          Principal.ofCoordinator(index),
          (coordinator, member) -> {
            Set<String> grants = new LinkedHashSet<>(member.grantedTerminals());
            grants.add(addition.getName());
            return member.withAccess(grants, List.of());
          });
    }
  }

  private static void addGroup(GroupAddition addition, Map<Principal, Member> members) {
    for (int index = 0; index < addition.getReplicasCount(); index++) {
      applyMemberChange(
          MemberChange.newBuilder()
              .setPrincipal(Principal.ofReplica(addition.getGroup(), index).encode())
              .setEntry(addition.getReplicas(index))
              .build(),
          members);
    }
    GroupAdditions.listShards(addition).forEach(shard -> applyMemberChange(shard, members));
    for (int index : addition.getConsumersList()) {
      members.computeIfPresent(
          Principal.ofConsumer(index),
          (consumer, member) -> {
            List<Integer> groups = new ArrayList<>(member.consumedGroups());
            groups.add(addition.getGroup());
            return member.withAccess(Set.of(), List.copyOf(groups));
          });
    }
  }
}
