package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.fenceline.cli.verify.CertificateFiles;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.server.storage.backup.BackupState;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import picocli.CommandLine;

/**
 * Three engines and the external service's record of each, as the operator reaches them. Zone
 * {@code T01/zN} is in group N.
 */
class EngineCluster implements RecoveryAccess {
  /** What a run of the acceptance has printed and reported. */
  record Acceptance(boolean hasResumed, String summary, Set<String> missingNames) {
    List<String> listWaiverIds() {
      return Pattern.compile("--accept-loss (\\S+)")
          .matcher(summary)
          .results()
          .map(match -> match.group(1))
          .toList();
    }
  }

  static final int GROUP_COUNT = 3;
  static final long RETENTION_SECONDS = 3_600;
  private static final int PAGE_BLOCK_COUNT = 7;
  static final Principal LEDGER = Principal.ofConsumer(0);

  final ClusterConfig config;
  final List<EngineGroup> groups = new ArrayList<>();
  final Map<ByteString, byte[]> partsByDigest = new HashMap<>();

  /** By group, the blocks that the external service has recorded. */
  final Map<Integer, List<BlockResults>> records = new HashMap<>();

  /** The fields of the shard's status other than its position. */
  final LedgerStatus.Builder ledgerStatus = LedgerStatus.newBuilder();

  long timeMs = 1_800_000_000_000L;

  /** Selects the steps that time out. */
  BiPredicate<Integer, RestoreRequest> isStepLost = (_, _) -> false;

  /** Whether the record of a group's original history has only effects, as release 0.1.0's does. */
  boolean hasLegacyRecords;

  /** So many blocks at the start of each record have only effects. */
  int legacyBlockCount;

  /** The records have pruned the earlier blocks. */
  long firstRetainedSequence;

  boolean isLedgerDown;

  /** The only shard was removed from its groups. */
  boolean isLedgerRemoved;

  /** Whether the operator repeats a refused command with each waiver that it has printed. */
  boolean acceptsLosses;

  /** The backups of group 0 that the operator supplies. */
  final List<BackupState> backups = new ArrayList<>();

  Set<Integer> forkedGroups = Set.of();
  Set<Integer> excludedGroups = Set.of();

  boolean isMembershipLocked;

  /** The consumers with a key in the operator's directory. */
  List<Principal> consumersWithKeys = List.of(LEDGER);

  private CertificateVerifier verifier;

  EngineCluster() {
    this(ProtocolVersion.LATEST);
  }

  EngineCluster(ProtocolVersion version) {
    this(version, Map.of());
  }

  EngineCluster(ProtocolVersion version, Map<Principal, ClusterConfig.Member> addedMembers) {
    config = createConfig(addedMembers).withInitialProtocolVersion(version);
    verifier = new CertificateVerifier(config, new DigestKeyring(Principal.OPERATOR));
    for (int group = 0; group < GROUP_COUNT; group++) {
      groups.add(new EngineGroup(config, group));
      records.put(group, List.of());
    }
  }

  List<EngineGroup.Reply> executeRequest(int group, Principal sender, Request.Builder request) {
    return groups.get(group).executeRequest(sender, request.build(), ++timeMs, partsByDigest);
  }

  /** Replaces the operator's cluster file, but not the configuration of the groups. */
  void setClusterFile(ClusterConfig file) {
    verifier = verifier.withConfig(file);
  }

  /** Lets the external service record and acknowledge every block of a running group. */
  void recordBlocks(int group) {
    EngineGroup source = groups.get(group);
    if (!source.isSuspended() && !source.blocks.isEmpty()) {
      records.put(group, List.copyOf(source.blocks));
      Request.Builder request = Request.newBuilder();
      request
          .getAcknowledgeBuilder()
          .setEpoch(source.engine.getLastReceipt().getEpoch())
          .setSequence(source.blocks.size());
      executeRequest(group, LEDGER, request);
    }
  }

  /** Lets more than the retention period pass, so that every group prunes its blocks so far. */
  void pruneBlocks() {
    for (int group = 0; group < GROUP_COUNT; group++) {
      appendBlock(group);
    }
    for (int round = 0; round < 5; round++) {
      timeMs += RETENTION_SECONDS * 1000 / 2;
      for (int group = 0; group < GROUP_COUNT; group++) {
        reportTime(group);
        recordBlocks(group);
      }
    }
    assertThat(groups).allMatch(group -> group.engine.getPrunedSequence() > 0);
  }

  void reportTime(int group) {
    for (int index = 0; index < Quorums.QUORUM; index++) {
      Request.Builder request = Request.newBuilder();
      request.getAdvanceClockBuilder().setReportedTimeMs(timeMs);
      executeRequest(group, Principal.ofReplica(group, index), request);
    }
    timeMs += 100;
  }

  /** Restarts a group from a backup of {@code source}, after every attempt has expired. */
  void restoreGroup(EngineGroup source, int keptSequence) {
    timeMs += 5_000;
    groups.set(source.group, source.createRestored(keptSequence, timeMs));
    appendBlock(source.group);
  }

  /**
   * Executes a block, continues {@code group} without it in the next epoch, and returns the deposed
   * leader that still has it.
   */
  EngineGroup dropPreparedBlock(int group) {
    EngineGroup deposedLeader = groups.get(group);
    EngineGroup majority = deposedLeader.createCopy(deposedLeader.blocks.size());
    appendBlock(group);
    majority.epoch++;
    groups.set(group, majority);
    return deposedLeader;
  }

  /** Executes a block whose request changes nothing. */
  void appendBlock(int group) {
    submitStep(
            group,
            RestoreRequest.newBuilder().setInspect(RestoreInspection.getDefaultInstance()).build())
        .join();
  }

  /** Returns the group, whose store then has all of its blocks. */
  EngineGroup storeCheckpoint(int group) {
    timeMs += 100;
    appendBlock(group);
    return groups.get(group);
  }

  MembershipLog getLog() {
    return verifier.getConfig().log();
  }

  static CertificateFiles parseFiles(List<String> fileOptions) {
    return CommandLine.populateCommand(new CertificateFiles(), fileOptions.toArray(String[]::new));
  }

  Acceptance acceptRestores(Path directory, List<String> fileOptions) throws IOException {
    Acceptance first = acceptRestores(directory, fileOptions, Set.of());
    return acceptsLosses && !first.listWaiverIds().isEmpty()
        ? acceptRestores(directory, fileOptions, Set.copyOf(first.listWaiverIds()))
        : first;
  }

  Acceptance acceptRestores(Path directory, List<String> fileOptions, Set<String> waiverIds)
      throws IOException {
    RecoveryReport report =
        new RestoreAcceptance(this, directory, parseFiles(fileOptions))
            .acceptRestores(waiverIds, excludedGroups);
    StringWriter summary = new StringWriter();
    report.printSummary(new PrintWriter(summary));
    Set<String> missingNames = new HashSet<>();
    ObjectMapper mapper = new ObjectMapper();
    for (Receipt head : report.listRestoredGroups()) {
      assertThat(groups.get(head.getGroup()).isSuspended()).isEqualTo(report.isRefused());
      String fileName =
          "restores/group-%d-%d-accept.jsonl"
              .formatted(head.getGroup(), Restores.getRestartEpoch(head));
      for (String line : Files.readAllLines(directory.resolve(fileName))) {
        JsonNode fields = mapper.readTree(line);
        if (fields.path("type").asText().equals("missing_effects")) {
          missingNames.add(fields.path("name").asText());
        } else if (fields.path("type").asText().equals("unimported_outcome")) {
          assertHomeLacksOutcome(fields);
        }
      }
    }
    return new Acceptance(!report.isRefused(), summary.toString(), missingNames);
  }

  private void assertHomeLacksOutcome(JsonNode line) {
    DecisionKey decision =
        DecisionKey.newBuilder()
            .setHome(line.path("home").asText())
            .setDate(line.path("date").asLong())
            .setName(line.path("name").asText())
            .build();
    DecisionOutcome outcome = groups.get(config.getGroup(decision.getHome())).readOutcome(decision);
    assertThat(List.of(outcome.getKind().name(), outcome.getCommitTimestamp()))
        .as("%s; the home has %s", line, outcome)
        .isNotEqualTo(
            List.of(line.path("outcome").asText(), line.path("commit_timestamp").asLong()));
  }

  @Override
  public CertificateVerifier getVerifier() {
    return verifier;
  }

  @Override
  public CertificateVerifier.CertifiedResult verifySavedCertificate(Certificate certificate)
      throws InvalidCertificateException {
    return VoteCertificates.readAnyFormat(certificate, verifier::verifyCertificate);
  }

  @Override
  public CompletableFuture<Certificate> submitStep(int group, RestoreRequest step) {
    if (isStepLost.test(group, step)) {
      return CompletableFuture.failedFuture(
          new FencelineException(FencelineException.Code.UNAVAILABLE, "timeout"));
    }
    return submitRequest(group, Request.newBuilder().setRestore(step));
  }

  @Override
  public CompletableFuture<Certificate> submitZoneMoveStep(int group, ZoneMoveRequest step) {
    return submitRequest(group, Request.newBuilder().setZoneMove(step));
  }

  private CompletableFuture<Certificate> submitRequest(int group, Request.Builder request) {
    EngineGroup.Reply reply = executeRequest(group, Principal.OPERATOR, request).getFirst();
    Refusal refusal = reply.result().getRefused().getRefusal();
    return reply.result().hasRefused()
        ? CompletableFuture.failedFuture(
            new FencelineException(
                FencelineException.Code.valueOf(refusal.getCode().name()),
                Reason.fromRefusal(refusal).formatText(),
                refusal.getReasonsCount() == 0 ? "" : refusal.getReasons(0).getCode().name()))
        : CompletableFuture.completedFuture(reply.certificate());
  }

  @Override
  public void awaitMembership(int group) {
    EngineGroup target = groups.get(group);
    for (SignedChange change :
        getLog().listChangesAfter(target.engine.getGroupConfig().getGeneration())) {
      executeRequest(
          group, Principal.ofReplica(group, 0), Request.newBuilder().setMembershipChange(change));
    }
  }

  @Override
  public void fetchMembership() {}

  @Override
  public void finalizeUpgrade() throws IOException {
    for (ProtocolVersion version :
        getLog().getProtocolVersion().listUpgradesTo(ProtocolVersion.LATEST)) {
      publishChange(
          MembershipChanges.createVersionChange(version), getLog().getRecoveryGeneration());
    }
  }

  @Override
  public int publishChange(MembershipChange.Builder change, int recoveryGeneration)
      throws IOException {
    if (isMembershipLocked) {
      throw new IOException("too few replicas grant the membership lock");
    }
    if (getLog().getRecoveryGeneration() != recoveryGeneration) {
      throw new IOException("another command has started a recovery; run this command again");
    }
    ClusterConfig file = verifier.getConfig();
    setClusterFile(
        MembershipChanges.applyChanges(
            file, List.of(MembershipChanges.signChange(file, verifier.getKeyring(), change))));
    return getLog().getGeneration();
  }

  @Override
  public boolean hasForkEvidence(int group) {
    return forkedGroups.contains(group);
  }

  @Override
  public long createNonce() {
    return timeMs;
  }

  @Override
  public Page readPage(int group, long afterSequence) throws IOException {
    EngineGroup source = groups.get(group);
    if (afterSequence < source.engine.getPrunedSequence()) {
      return new Page(List.of(), source.engine.getPrunedSequence());
    }
    int lastSequence = Math.min(source.blocks.size(), (int) afterSequence + PAGE_BLOCK_COUNT);
    List<StreamBlock> blocks = new ArrayList<>();
    for (BlockResults block : source.blocks.subList((int) afterSequence, lastSequence)) {
      blocks.add(
          new StreamBlock(
              Receipt.parseFrom(block.getReceipt()), block.getReceipt(), block.getResultsList()));
    }
    return new Page(blocks, lastSequence);
  }

  @Override
  public List<Principal> listConsumersWithKeys() {
    return consumersWithKeys;
  }

  @Override
  public List<BackupState> listBackups(int group) {
    return group == 0 ? backups : List.of();
  }

  @Override
  public List<Principal> listShards(int group) {
    return isLedgerRemoved ? List.of() : verifier.getConfig().listLedgerShards();
  }

  @Override
  public LedgerStatus readLedgerStatus(Principal shard, int group) throws IOException {
    if (isLedgerDown) {
      throw new IOException("timeout");
    }
    return createStatus(group, records.get(group), ledgerStatus);
  }

  LedgerStatus createStatus(int group, List<BlockResults> record, LedgerStatus.Builder fields) {
    LedgerStatus.Builder status = fields.clone().setSequence(record.size());
    if (!record.isEmpty()) {
      status.setProof(groups.get(group).createProof(record.getLast()));
    }
    return status.build();
  }

  @Override
  public LedgerRecordPage readRecordPage(Principal shard, int group, LedgerRecordQuery query)
      throws IOException {
    return createPage(group, records.get(group), query);
  }

  LedgerRecordPage createPage(int group, List<BlockResults> record, LedgerRecordQuery query)
      throws IOException {
    LedgerRecordPage.Builder page =
        LedgerRecordPage.newBuilder().setFirstRetainedSequence(firstRetainedSequence);
    int sequence = (int) Math.max(Math.max(1, firstRetainedSequence), query.getFromSequence());
    for (; sequence <= record.size() && page.getEntriesCount() < PAGE_BLOCK_COUNT; sequence++) {
      BlockResults block = record.get(sequence - 1);
      LedgerEntry.Builder entry = page.addEntriesBuilder().setSequence(sequence);
      if (isLegacyRecord(group) || sequence <= legacyBlockCount) {
        block.getResultsList().stream()
            .filter(result -> StreamBlock.getKind(result) == Result.KindCase.APPLIED)
            .forEach(entry::addResults);
      } else {
        entry.addBlocks(block).setProof(groups.get(group).createProof(block));
      }
    }
    return page.setNextSequence(sequence).setHasMore(sequence <= record.size()).build();
  }

  boolean isLegacyRecord(int group) throws IOException {
    List<BlockResults> record = records.get(group);
    return hasLegacyRecords
        && !record.isEmpty()
        && Receipt.parseFrom(record.getLast().getReceipt()).getRestoresCount() == 0;
  }

  private static ClusterConfig createConfig(Map<Principal, ClusterConfig.Member> addedMembers) {
    Map<Principal, ClusterConfig.Member> members = new HashMap<>(addedMembers);
    members.putAll(
        Map.of(
            Principal.OPERATOR,
            new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of(), List.of()),
            Principal.ofCoordinator(0),
            new ClusterConfig.Member(ByteString.EMPTY, "", 0, 0, Set.of("T01"), List.of()),
            LEDGER,
            new ClusterConfig.Member(
                ByteString.EMPTY, "localhost", 1, 0, Set.of(), List.of(0, 1, 2))));
    return new ClusterConfig(
        ByteString.copyFromUtf8("restore-cluster!"),
        "",
        GROUP_COUNT,
        members,
        Map.of(
            "T01", new ClusterConfig.Terminal(List.of(0, 1, 2), Map.of("z0", 0, "z1", 1, "z2", 2))),
        Map.of(
            Setting.RETENTION_SECONDS, RETENTION_SECONDS,
            Setting.DATE_GRANULARITY_SECONDS, 60L,
            Setting.CHECKPOINT_INTERVAL_MS, 50L,
            Setting.RESOURCE_FLUSH_INTERVAL_MS, 0L));
  }
}
