package dev.fenceline.protocol.config;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.AcceptedRestore;
import dev.fenceline.protocol.wire.CommandReconciliation;
import dev.fenceline.protocol.wire.GroupActivation;
import dev.fenceline.protocol.wire.MemberChange;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.RecoveryRecord;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreStart;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.ZoneMoveEnd;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's changes to a cluster, in order, and the keys that they retire. Immutable. */
public final class MembershipLog {

  /** This many retired keys and the keys of 2 faulty members are a quorum. */
  public static final int EXPIRY_KEY_COUNT = Quorums.QUORUM - Quorums.MAX_FAULTY;

  private final List<SignedChange> changes;
  private final Set<ByteString> retiredKeys;
  private final Map<Integer, List<KeyReplacement>> replacementsByGroup;
  private final Map<Integer, List<Restore>> restoresByGroup = new HashMap<>();
  private final Map<Integer, Long> startedEpochsByGroup = new HashMap<>();
  private final List<RecoveryRecord> recoveries = new ArrayList<>();
  private final BitSet excludedGroups = new BitSet();
  private List<ZoneMove> zoneMoves = List.of();
  private final Map<Integer, Long> timestampFloorsByGroup = new HashMap<>();
  private int addedGroupCount;
  private int recoveryGeneration;

  private final ProtocolVersion initialVersion;
  private ProtocolVersion protocolVersion;

  private MembershipLog(
      ProtocolVersion initialVersion,
      List<SignedChange> changes,
      Set<ByteString> retiredKeys,
      Map<Integer, List<KeyReplacement>> replacementsByGroup) {
    this.initialVersion = initialVersion;
    this.protocolVersion = initialVersion;
    this.changes = changes;
    this.retiredKeys = retiredKeys;
    this.replacementsByGroup = replacementsByGroup;
  }

  /** Returns the log of a cluster that was created with {@code initialVersion}. */
  public static MembershipLog createEmpty(ProtocolVersion initialVersion) {
    return new MembershipLog(initialVersion, List.of(), Set.of(), Map.of());
  }

  /** Returns the log whose {@code changes} have led to {@code protocolVersion}. */
  static MembershipLog restoreLog(ProtocolVersion protocolVersion, List<SignedChange> changes) {
    int raiseCount =
        (int) changes.stream().filter(change -> parseChange(change).hasVersion()).count();
    return createEmpty(ProtocolVersion.fromNumber(protocolVersion.getNumber() - raiseCount))
        .appendChanges(changes);
  }

  public ProtocolVersion getProtocolVersion() {
    return protocolVersion;
  }

  /** Returns the number of changes. */
  public int getGeneration() {
    return changes.size();
  }

  /** Returns the {@code parent_digest} of the next change. */
  public ByteString computeHeadDigest() {
    return computeDigestAt(changes.size());
  }

  /** Returns the digest of the change with {@code generation}, or no bytes if there is none. */
  public ByteString computeDigestAt(int generation) {
    SignedChange change = findChange(generation);
    return change == null ? ByteString.EMPTY : computeDigest(change.getChange());
  }

  static ByteString computeDigest(ByteString change) {
    return Digests.computeDigest(Digests.Domain.MEMBERSHIP_CHANGE, change);
  }

  /** Throws {@link ConfigException} if {@code signed} is malformed. */
  public static MembershipChange parseChange(SignedChange signed) {
    try {
      return MembershipChange.parseFrom(signed.getChange());
    } catch (InvalidProtocolBufferException exception) {
      throw new ConfigException("malformed membership change: " + exception.getMessage());
    }
  }

  public List<SignedChange> listChangesAfter(int generation) {
    return Collections.unmodifiableList(
        changes.subList(Math.min(generation, changes.size()), changes.size()));
  }

  /** Throws {@link ConfigException} if the log has another change with the same generation. */
  public boolean containsChange(SignedChange signed) {
    int generation = parseChange(signed).getGeneration();
    SignedChange known = findChange(generation);
    if (known != null && !known.equals(signed)) {
      throw new ConfigException("two different membership changes have generation=" + generation);
    }
    return known != null;
  }

  public @Nullable SignedChange findChange(int generation) {
    return generation < 1 || generation > changes.size() ? null : changes.get(generation - 1);
  }

  /** Returns whether a change has added, edited or removed {@code member}. */
  public boolean hasChangeOf(Principal member) {
    return countChangesOf(member) > 0;
  }

  public long countChangesOf(Principal member) {
    return streamChanges()
        .filter(
            change ->
                change.hasMember()
                    && Principal.decode(change.getMember().getPrincipal()).equals(member))
        .count();
  }

  /** Returns the last restart epoch of {@code group} whose commands are reconciled, or 0. */
  public long getReconciledRestartEpoch(int group) {
    return streamChanges()
        .map(MembershipChange::getCommandReconciliation)
        .filter(reconciliation -> reconciliation.getGroup() == group)
        .mapToLong(CommandReconciliation::getRestartEpoch)
        .max()
        .orElse(0);
  }

  Stream<MembershipChange> streamChanges() {
    return changes.stream().map(MembershipLog::parseChange);
  }

  public boolean isRetired(ByteString publicKey) {
    return retiredKeys.contains(publicKey);
  }

  /** Returns the first key that each member has retired after {@code generation}. */
  public Map<Principal, ByteString> collectKeysRetiredAfter(int generation) {
    Map<Principal, ByteString> keys = new HashMap<>();
    for (SignedChange signed : listChangesAfter(generation)) {
      MemberChange change = parseChange(signed).getMember();
      if (!change.getRetiredPublicKey().isEmpty()) {
        keys.putIfAbsent(Principal.decode(change.getPrincipal()), change.getRetiredPublicKey());
      }
    }
    return keys;
  }

  /** Lists the replacements in ascending {@code startEpoch}. */
  public List<KeyReplacement> listReplacements(int group) {
    return replacementsByGroup.getOrDefault(group, List.of());
  }

  public @Nullable KeyReplacement findLastReplacement(int group) {
    List<KeyReplacement> replacements = listReplacements(group);
    return replacements.isEmpty() ? null : replacements.get(replacements.size() - 1);
  }

  public Set<ByteString> collectPinnedHashes(int group) {
    return listReplacements(group).stream()
        .map(KeyReplacement::pin)
        .filter(Objects::nonNull)
        .map(ReceiptPin::getReceiptHash)
        .collect(Collectors.toSet());
  }

  /** Returns each {@code lost_receipts_digest} of the replacements in {@code group}. */
  public Set<ByteString> collectLostReceiptsDigests(int group) {
    return changes.stream()
        .map(signed -> parseChange(signed).getMember())
        .filter(change -> !change.getLostReceiptsDigest().isEmpty())
        .filter(change -> Principal.decode(change.getPrincipal()).isReplicaOf(group))
        .map(MemberChange::getLostReceiptsDigest)
        .collect(Collectors.toSet());
  }

  /** Lists the accepted restores of {@code group}, without their hashes and signatures. */
  public List<Restore> listRestores(int group) {
    return restoresByGroup.getOrDefault(group, List.of());
  }

  /**
   * Returns the highest restart epoch of the group's started and accepted restores, or 0. No
   * history of a lower epoch may continue.
   */
  public long getRestartEpoch(int group) {
    return Math.max(getAcceptedRestartEpoch(group), startedEpochsByGroup.getOrDefault(group, 0L));
  }

  /** Returns the highest restart epoch of the group's accepted restores, or 0. */
  public long getAcceptedRestartEpoch(int group) {
    long restartEpoch = 0;
    for (Restore restore : listRestores(group)) {
      restartEpoch = Math.max(restartEpoch, restore.getRestartEpoch());
    }
    return restartEpoch;
  }

  /** Lists the records of the recovery plans, oldest first. */
  public List<RecoveryRecord> listRecoveries() {
    return Collections.unmodifiableList(recoveries);
  }

  /** Returns the generation of the last change that starts a recovery or records its plan, or 0. */
  public int getRecoveryGeneration() {
    return recoveryGeneration;
  }

  /**
   * Returns the record of the last plan, or null if there is none or a later recovery has started.
   */
  public @Nullable RecoveryRecord findCurrentRecovery() {
    SignedChange change = findChange(recoveryGeneration);
    return change != null && parseChange(change).hasRecovery()
        ? recoveries.get(recoveries.size() - 1)
        : null;
  }

  /** Lists the zone moves in ascending id. */
  public List<ZoneMove> listZoneMoves() {
    return zoneMoves;
  }

  public @Nullable ZoneMove findOpenZoneMove() {
    ZoneMove last = zoneMoves.isEmpty() ? null : zoneMoves.get(zoneMoves.size() - 1);
    return last != null && last.state() == ZoneMove.State.OPEN ? last : null;
  }

  /** Returns the seal of the move {@code id}, or null unless it is completed. */
  public @Nullable ZoneSeal findZoneSeal(int id) {
    for (SignedChange signed : listChangesAfter(id)) {
      MembershipChange change = parseChange(signed);
      if (change.hasZoneMoveEnd() && change.getZoneMoveEnd().getMoveId() == id) {
        return change.getZoneMoveEnd().hasSeal() ? change.getZoneMoveEnd().getSeal() : null;
      }
    }
    return null;
  }

  /** Returns whether a recovery has excluded {@code group} because of a fork. */
  public boolean isExcluded(int group) {
    return excludedGroups.get(group);
  }

  int getAddedGroupCount() {
    return addedGroupCount;
  }

  /** Returns the number of added groups that have a {@code GroupActivation}. */
  int getActivatedGroupCount() {
    return timestampFloorsByGroup.size();
  }

  /** Returns the timestamp above which {@code group} commits: 0, unless it was added. */
  public long getTimestampFloor(int group) {
    return timestampFloorsByGroup.getOrDefault(group, 0L);
  }

  /** Returns the first epoch of the group's current key set. */
  public long getKeyEpoch(int group) {
    KeyReplacement last = findLastReplacement(group);
    return last == null ? 0 : last.startEpoch();
  }

  /** Lists the replacements that start after {@code epoch}. The first ends that epoch's key set. */
  public List<KeyReplacement> listReplacementsAfter(int group, long epoch) {
    List<KeyReplacement> replacements = listReplacements(group);
    int index = replacements.size();
    while (index > 0 && Long.compareUnsigned(replacements.get(index - 1).startEpoch(), epoch) > 0) {
      index--;
    }
    return index == replacements.size()
        ? List.of()
        : replacements.subList(index, replacements.size());
  }

  /**
   * Returns whether so many keys of {@code epoch} are retired that their signatures prove nothing.
   */
  public boolean isKeySetExpired(int group, long epoch) {
    return Integer.bitCount(computeRetiredMask(group, epoch)) >= EXPIRY_KEY_COUNT;
  }

  /**
   * Returns whether replacing the key of {@code replica} would expire the keys of {@code epoch}.
   */
  public boolean wouldExpireKeySet(Principal replica, long epoch) {
    int retiredMask = computeRetiredMask(replica.group(), epoch) | 1 << replica.index();
    return !isKeySetExpired(replica.group(), epoch)
        && Integer.bitCount(retiredMask) >= EXPIRY_KEY_COUNT;
  }

  private int computeRetiredMask(int group, long epoch) {
    int retiredMask = 0;
    for (KeyReplacement replacement : listReplacementsAfter(group, epoch)) {
      retiredMask |= 1 << replacement.replica().index();
    }
    return retiredMask;
  }

  public MembershipLog truncateTo(int generation) {
    return generation == changes.size()
        ? this
        : createEmpty(initialVersion).appendChanges(changes.subList(0, generation));
  }

  /** Throws {@link ConfigException} unless each change follows the one before it. */
  MembershipLog appendChanges(List<SignedChange> appended) {
    var log =
        new MembershipLog(
            initialVersion,
            new ArrayList<>(changes),
            new HashSet<>(retiredKeys),
            new HashMap<>(replacementsByGroup));
    log.protocolVersion = protocolVersion;
    log.restoresByGroup.putAll(restoresByGroup);
    log.startedEpochsByGroup.putAll(startedEpochsByGroup);
    log.recoveries.addAll(recoveries);
    log.excludedGroups.or(excludedGroups);
    log.recoveryGeneration = recoveryGeneration;
    log.zoneMoves = zoneMoves;
    log.addedGroupCount = addedGroupCount;
    log.timestampFloorsByGroup.putAll(timestampFloorsByGroup);
    appended.forEach(log::addChange);
    return log;
  }

  private void addChange(SignedChange signed) {
    MembershipChange change = parseChange(signed);
    if (change.getGeneration() != changes.size() + 1
        || !change.getParentDigest().equals(computeHeadDigest())) {
      throw new ConfigException(
          "the membership change with generation=%d does not extend generation=%d"
              .formatted(change.getGeneration(), changes.size()));
    }
    changes.add(signed);
    ByteString retiredKey = change.getMember().getRetiredPublicKey();
    if (!retiredKey.isEmpty()) {
      retiredKeys.add(retiredKey);
      Principal member = Principal.decode(change.getMember().getPrincipal());
      if (member.role() == Principal.Role.REPLICA) {
        addReplacement(
            new KeyReplacement(member, retiredKey, change.getMember().getStartEpoch(), null));
      }
    } else if (change.hasPin()) {
      addPin(change.getPin());
    } else if (change.hasRestore()) {
      addRestore(change.getRestore());
    } else if (change.hasRestoreStart()) {
      RestoreStart start = change.getRestoreStart();
      startedEpochsByGroup.merge(start.getGroup(), start.getRestartEpoch(), Math::max);
      recoveryGeneration = change.getGeneration();
    } else if (change.hasRecovery()) {
      recoveries.add(change.getRecovery());
      change.getRecovery().getExcludedGroupsList().forEach(excludedGroups::set);
      recoveryGeneration = change.getGeneration();
    } else if (change.hasZoneMoveStart()) {
      startZoneMove(change.getGeneration(), change.getZoneMoveStart());
    } else if (change.hasZoneMoveEnd()) {
      endZoneMove(change.getZoneMoveEnd());
    } else if (change.hasGroupAddition()) {
      addedGroupCount++;
    } else if (change.hasGroupActivation()) {
      GroupActivation activation = change.getGroupActivation();
      timestampFloorsByGroup.put(activation.getGroup(), activation.getTimestampFloor());
    } else if (change.hasVersion()) {
      raiseVersion(change.getVersion().getProtocolVersion());
    }
  }

  private void startZoneMove(int id, ZoneMoveStart start) {
    ZoneMove open = findOpenZoneMove();
    if (open != null) {
      throw new ConfigException(
          "the move of %s to group=%d is unfinished; a cluster has one open move"
              .formatted(open.selector(), open.target()));
    }
    List<ZoneMove> moves = new ArrayList<>(zoneMoves);
    moves.add(
        new ZoneMove(
            id, start.getSelector(), start.getSource(), start.getTarget(), ZoneMove.State.OPEN));
    zoneMoves = List.copyOf(moves);
  }

  private void endZoneMove(ZoneMoveEnd end) {
    ZoneMove open = findOpenZoneMove();
    if (open == null || open.id() != end.getMoveId()) {
      throw new ConfigException("the zone move with id=%d is not open".formatted(end.getMoveId()));
    }
    List<ZoneMove> moves = new ArrayList<>(zoneMoves);
    moves.set(
        moves.size() - 1,
        open.withState(end.hasSeal() ? ZoneMove.State.COMPLETED : ZoneMove.State.CANCELLED));
    zoneMoves = List.copyOf(moves);
  }

  private void raiseVersion(int number) {
    if (number != protocolVersion.getNumber() + 1 || protocolVersion == ProtocolVersion.LATEST) {
      throw new ConfigException(
          "cannot change protocol_version=%d to %d: a change raises it by 1, and this release supports at most %d"
              .formatted(protocolVersion.getNumber(), number, ProtocolVersion.LATEST.getNumber()));
    }
    protocolVersion = ProtocolVersion.fromNumber(number);
  }

  private void addRestore(AcceptedRestore accepted) {
    List<Restore> restores = new ArrayList<>(listRestores(accepted.getGroup()));
    restores.add(
        Restore.newBuilder()
            .setRestartEpoch(accepted.getRestartEpoch())
            .setKeptSequence(accepted.getKeptSequence())
            .build());
    restoresByGroup.put(accepted.getGroup(), List.copyOf(restores));
  }

  private void addReplacement(KeyReplacement replacement) {
    int group = replacement.replica().group();
    KeyReplacement last = findLastReplacement(group);
    if (last != null && last.pin() == null) {
      throw new ConfigException(
          "the replacement of "
              + last.replica()
              + " is unfinished; a group replaces one key at a time");
    }
    long previousEpoch = getKeyEpoch(group);
    if (replacement.startEpoch() <= previousEpoch) {
      throw new ConfigException(
          "start_epoch=%d is not above %d".formatted(replacement.startEpoch(), previousEpoch));
    }
    List<KeyReplacement> replacements = new ArrayList<>(listReplacements(group));
    replacements.add(replacement);
    replacementsByGroup.put(group, List.copyOf(replacements));
  }

  private void addPin(ReceiptPin pin) {
    KeyReplacement last = findLastReplacement(pin.getGroup());
    if (last == null || last.pin() != null || last.startEpoch() != pin.getStartEpoch()) {
      throw new ConfigException(
          "group=%d has no unfinished replacement with start_epoch=%d"
              .formatted(pin.getGroup(), pin.getStartEpoch()));
    }
    List<KeyReplacement> replacements = new ArrayList<>(listReplacements(pin.getGroup()));
    replacements.set(
        replacements.size() - 1,
        new KeyReplacement(last.replica(), last.retiredKey(), last.startEpoch(), pin));
    replacementsByGroup.put(pin.getGroup(), List.copyOf(replacements));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MembershipLog log
        && initialVersion == log.initialVersion
        && changes.equals(log.changes);
  }

  @Override
  public int hashCode() {
    return changes.hashCode();
  }
}
