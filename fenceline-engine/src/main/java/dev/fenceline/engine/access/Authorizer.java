package dev.fenceline.engine.access;

import com.google.protobuf.ByteString;
import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.protocol.InvalidInputException;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Checks what belongs to this group, and what each principal may do in it. */
public final class Authorizer {
  private static final BitSet NO_GRANTS = new BitSet();

  private final Supplier<ClusterConfig> clusterFile;
  private final int group;
  private final RestoreState restores;
  private final Map<String, Integer> terminalIndexes = new HashMap<>();
  private final Map<Principal, BitSet> grantedTerminalIndexes = new HashMap<>();
  private final Map<Principal, BitSet> grantedGroups = new HashMap<>();

  /** The cluster file, with the terminals, grants and consumers of the replicated state. */
  private ClusterConfig config;

  private CertificateVerifier verifier;
  private List<Integer> applications = List.of();

  /** Of the batch that is executing. */
  private boolean isTimestampProofUnknown;

  public Authorizer(
      ClusterConfig clusterFile, int group, CertificateVerifier verifier, RestoreState restores) {
    this.restores = restores;
    this.clusterFile = verifier::getConfig;
    this.config = clusterFile;
    this.group = group;
    this.verifier = verifier;

    indexGrants();
  }

  /** Throws {@link ConfigException} if the cluster file contradicts {@code groupConfig}. */
  public void applyConfig(GroupConfig groupConfig) {
    config = GroupConfigs.applyConfig(getClusterFile(), group, groupConfig);
    verifier = verifier.withConfig(config);
    indexGrants();
  }

  /** Returns the cluster file with the changes that the process has learned, ordered or not. */
  public ClusterConfig getClusterFile() {
    return clusterFile.get();
  }

  public boolean hasExpiredKeys(Certificate certificate) {
    return verifier.hasExpiredKeys(certificate.getProof());
  }

  /**
   * Returns whether a refused {@code certificate} may still be that of a commit: it needs a change
   * that is not applied yet, or its key set has expired. A restore's loss is owed no order.
   */
  public boolean mayProveCommit(Certificate certificate) {
    try {
      CertificateVerifier.CertifiedResult certified =
          verifier.withoutPins().verifyCertificate(certificate);
      return hasExpiredKeys(certificate)
          && !restores.isVoid(certified.receipt())
          && !certified.result().getVerdict().hasRelease();
    } catch (InvalidCertificateException exception) {
      return true;
    }
  }

  public void setTimestampProofUnknown(boolean isUnknown) {
    isTimestampProofUnknown = isUnknown;
  }

  /** Throws if an attempt of this batch could be ordered before its sender's last commit. */
  public void checkTimestampProof() throws RefusalException {
    if (isTimestampProofUnknown) {
      throw new RefusalException(ErrorCode.INVALID_ARGUMENT, ReasonCode.TIMESTAMP_PROOF_UNKNOWN);
    }
  }

  public ClusterConfig getAppliedConfig() {
    return config;
  }

  /** Returns the membership changes that this group has ordered. */
  public MembershipLog getAppliedLog() {
    return config.log();
  }

  ShardMap getShardMap() {
    return config.getShardMap();
  }

  public long getKeyEpoch() {
    return config.log().getKeyEpoch(group);
  }

  public List<Integer> listConsumers() {
    return GroupConfigs.listConsumers(config, group);
  }

  /** It needs rules version 5. */
  public boolean hasLedgerShard() {
    return listConsumers().size() > applications.size();
  }

  /** Lists the consumers that are no ledger shards. It needs rules version 5. */
  public List<Integer> listApplications() {
    return applications;
  }

  /** Verifies a proof that a request carries, and returns its first receipt. */
  public Receipt verifyProof(CommitProof proof) throws RefusalException {
    try {
      return verifier.verifyProof(proof);
    } catch (InvalidCertificateException exception) {
      throw createProofRefusal(ReasonCode.FIELD_PROOF, exception);
    }
  }

  /** Verifies a certificate that a request carries in {@code field}. */
  public CertificateVerifier.CertifiedResult verifyCertificate(
      ReasonCode field, Certificate certificate) throws RefusalException {
    try {
      CertificateVerifier.CertifiedResult certified = verifier.verifyCertificate(certificate);
      admitReceipt(certified.receipt());
      return certified;
    } catch (InvalidCertificateException exception) {
      throw createProofRefusal(field, exception);
    }
  }

  /** Requires the first receipt of a proof that the block's validation has checked. */
  public CertificateVerifier.ResultVerifier createResultVerifier(
      CommitProof proof, Receipt receipt) {
    return verifier.createResultVerifier(proof, receipt);
  }

  public Result verifyResult(CertificateVerifier.ResultVerifier block, IncludedResult included)
      throws RefusalException {
    try {
      admitReceipt(block.getReceipt());
      return block.verifyResult(included);
    } catch (InvalidCertificateException exception) {
      throw createProofRefusal(ReasonCode.FIELD_RESULT, exception);
    }
  }

  /**
   * Throws if a recovery has voided {@code receipt}, and otherwise raises its group's watermark.
   */
  private void admitReceipt(Receipt receipt) throws InvalidCertificateException {
    if (config.log().isExcluded(receipt.getGroup())) {
      throw new InvalidCertificateException(ReasonCode.GROUP_EXCLUDED, receipt.getGroup());
    }
    if (restores.isVoid(receipt)) {
      throw new InvalidCertificateException(ReasonCode.BLOCK_DISCARDED, receipt.getGroup());
    }
    restores.observeReceipt(receipt);
  }

  /**
   * Returns a number for the resource's terminal, which has a meaning only in this instance.
   *
   * @throws IllegalArgumentException if this group can have no copy of {@code name}. {@link
   *     ZoneOwnership} tells whether it serves one.
   */
  public int checkResource(String name) {
    Names.checkResource(name);
    if (!getShardMap().mayCertify(name, group)) {
      throw new InvalidInputException(
          ReasonCode.RESOURCE_IN_OTHER_GROUP, name, config.getGroup(name), group);
    }
    return Objects.requireNonNull(terminalIndexes.get(Names.getTerminal(name)));
  }

  /** Parses an attempt with the replicated configuration, which has every added terminal. */
  public ParsedAttempt parseAttempt(ByteString attempt) throws RefusalException {
    try {
      return ParsedAttempt.parseAttempt(config, attempt);
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  /** Validates a decision key and returns its home group. */
  public int checkDecision(DecisionKey decision) throws RefusalException {
    try {
      return ParsedAttempt.checkDecision(config, decision);
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  public void checkHomeGroup(int homeGroup) throws RefusalException {
    if (homeGroup != group) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.HOME_IN_OTHER_GROUP, homeGroup, group);
    }
  }

  public void checkPartGrants(Principal coordinator, ResolvedPart part) throws RefusalException {
    BitSet granted = grantedTerminalIndexes.getOrDefault(coordinator, NO_GRANTS);
    for (ResolvedEffect effect : part.effects) {
      if (!granted.get(effect.resource.terminalIndex)) {
        throw createGrantRefusal(coordinator, effect.resource.getName());
      }
    }
  }

  public void checkGrant(Principal sender, String zoneOrResource) throws RefusalException {
    if (!config.isGranted(sender, Names.getTerminal(zoneOrResource))) {
      throw createGrantRefusal(sender, zoneOrResource);
    }
  }

  /** Checks that the attempt is the sender's own, and that it may act on the home terminal. */
  public void checkAttemptSender(Principal sender, ParsedAttempt attempt) throws RefusalException {
    if (!sender.equals(Principal.ofCoordinator(attempt.getCoordinator()))) {
      throw new RefusalException(
          ErrorCode.PERMISSION_DENIED,
          ReasonCode.ATTEMPT_OF_OTHER_COORDINATOR,
          sender,
          attempt.getCoordinator());
    }
    if (!config.isGranted(sender, attempt.getHomeTerminal())) {
      throw createGrantRefusal(sender, attempt.attempt().getDecision().getHome());
    }
  }

  public boolean isExcluded(int otherGroup) {
    return config.log().isExcluded(otherGroup);
  }

  /** Nothing would end a reservation that awaits an excluded group. */
  public void checkNoExcludedGroup(ParsedAttempt attempt) throws RefusalException {
    for (int index = 0;
        config.log().getRecoveryGeneration() != 0 && index < attempt.attempt().getFencesCount();
        index++) {
      int fencedGroup = attempt.attempt().getFences(index).getGroup();
      if (isExcluded(fencedGroup)) {
        throw new RefusalException(
            ErrorCode.INVALID_ARGUMENT, ReasonCode.GROUP_EXCLUDED, fencedGroup);
      }
    }
  }

  /** The home connects to each voting group, and both the decision and pruning wait for it. */
  public void checkVotingGroups(ParsedAttempt attempt) throws RefusalException {
    Principal coordinator = Principal.ofCoordinator(attempt.getCoordinator());
    BitSet granted = grantedGroups.computeIfAbsent(coordinator, this::collectGrantedGroups);
    for (GroupFence fence : attempt.listVotingFences()) {
      if (!granted.get(fence.getGroup())) {
        throw new RefusalException(
            ErrorCode.PERMISSION_DENIED,
            ReasonCode.NO_GRANT_IN_GROUP,
            coordinator.index(),
            fence.getGroup());
      }
    }
  }

  public boolean hasGrantInGroup(Principal principal) {
    return config.hasGrantInGroup(principal, group);
  }

  private BitSet collectGrantedGroups(Principal coordinator) {
    BitSet groups = new BitSet();
    for (int index = 0; index < config.groupCount(); index++) {
      groups.set(index, config.hasGrantInGroup(coordinator, index));
    }
    return groups;
  }

  /** Admits the readers of the home terminal, and the replicas of the attempt's other groups. */
  public void checkResolveSender(Principal sender, ParsedAttempt attempt) throws RefusalException {
    if (sender.role() == Principal.Role.REPLICA) {
      checkRole(
          sender.group() != group && attempt.findFence(sender.group()) != null,
          sender,
          ReasonCode.ACTION_RESOLVE);
    } else {
      checkReader(sender, attempt.attempt().getDecision().getHome());
    }
  }

  public void checkReader(Principal reader, String zoneOrResource) throws RefusalException {
    if (!reader.equals(Principal.OPERATOR) && !isConsumer(reader)) {
      checkGrant(reader, zoneOrResource);
    }
  }

  /** Returns whether {@code principal} is a registered consumer of this group. */
  public boolean isConsumer(Principal principal) {
    ClusterConfig.Member member = config.members().get(principal);
    return principal.role() == Principal.Role.CONSUMER
        && member != null
        && member.consumedGroups().contains(group);
  }

  public static void checkRole(
      boolean isAllowed, Principal sender, ReasonCode action, Object... values)
      throws RefusalException {
    if (!isAllowed) {
      throw new RefusalException(
          ErrorCode.PERMISSION_DENIED,
          ReasonCode.ACTION_FORBIDDEN,
          sender,
          Reason.create(action, values));
    }
  }

  private void indexGrants() {
    for (String terminal : config.terminals().keySet()) {
      terminalIndexes.putIfAbsent(terminal, terminalIndexes.size());
    }
    grantedTerminalIndexes.clear();
    grantedGroups.clear();
    applications =
        listConsumers().stream()
            .filter(index -> config.getMember(Principal.ofConsumer(index)).port() == 0)
            .toList();
    for (Principal coordinator : config.getPrincipals(Principal.Role.COORDINATOR)) {
      BitSet granted = new BitSet();
      terminalIndexes.forEach(
          (terminal, index) -> granted.set(index, config.isGranted(coordinator, terminal)));
      grantedTerminalIndexes.put(coordinator, granted);
    }
  }

  private static RefusalException createProofRefusal(
      ReasonCode field, InvalidCertificateException cause) {
    return new RefusalException(
        ErrorCode.INVALID_ARGUMENT, ReasonCode.PROOF_INVALID, field, cause.getReason());
  }

  private static RefusalException createGrantRefusal(Principal sender, String zoneOrResource) {
    return new RefusalException(
        ErrorCode.PERMISSION_DENIED,
        ReasonCode.NO_GRANT_FOR_TERMINAL,
        sender,
        Names.getTerminal(zoneOrResource));
  }
}
