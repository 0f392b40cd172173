package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.engine.export.ZoneKeyRanges;
import dev.fenceline.engine.provisional.ProvisionalStore;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaState;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.protocol.wire.WaitingReservation;
import dev.fenceline.server.snapshot.SnapshotTransfer;
import dev.fenceline.server.storage.StateStore;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reports a replica's status. */
final class StatusService {
  private static final int STATUS_LIST_SIZE = 10;

  // These keep a reply within the limits of its frame. The own group's evidence comes first.
  private static final int MAX_EVIDENCE_COUNT = 256;
  private static final int MAX_EVIDENCE_BYTES = 4 << 20;

  private static final long MIN_WAITING_RESERVATION_AGE_MS = 250;

  private final Environment environment;
  private final Consensus consensus;
  private final ExecutionChain chain;
  private final RestoreStatus restoreStatus;
  private final SnapshotTransfer snapshots;
  private final StateStore store;
  private final DiskReserve diskReserve;
  private final ProvisionalStore provisional;
  private final ForkDetector forkDetector;
  private final SubmitService submitService;
  private final SpeculationService speculationService;
  private final StreamService streamService;
  private final ConfigService configService;
  private final Set<Connection> clientConnections = new LinkedHashSet<>();

  StatusService(
      Environment environment,
      Consensus consensus,
      ExecutionChain chain,
      ProvisionalStore provisional,
      ForkDetector forkDetector,
      SubmitService submitService,
      SpeculationService speculationService,
      StreamService streamService,
      ConfigService configService,
      RestoreStatus restoreStatus,
      SnapshotTransfer snapshots,
      StateStore store,
      DiskReserve diskReserve) {
    this.diskReserve = diskReserve;
    this.store = store;
    this.snapshots = snapshots;
    this.restoreStatus = restoreStatus;
    this.environment = environment;
    this.consensus = consensus;
    this.chain = chain;
    this.provisional = provisional;
    this.forkDetector = forkDetector;
    this.submitService = submitService;
    this.speculationService = speculationService;
    this.streamService = streamService;
    this.configService = configService;
  }

  QuotaUse getQuotaUse() {
    return new QuotaUse(chain.getEngine().getQuotaUse(), provisional.getQuotaUse());
  }

  ReplicaStatus getStatus(boolean includeDetails) {
    StateMachine engine = chain.getEngine();
    long missingBlockCount = snapshots.countMissingHistoryBlocks();
    String stallCause = consensus.getStallCause();
    boolean isDiskNearlyFull = store.isNearlyFull();
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setState(consensus.isActive() ? ReplicaState.ACTIVE : ReplicaState.RECOVERING)
            .setRecoveryCause(describeUnreadiness(stallCause, missingBlockCount, isDiskNearlyFull))
            .setIsStalled(!stallCause.isEmpty())
            .setIsDiskNearlyFull(isDiskNearlyFull)
            .setIsDiskQuotaExceeded(diskReserve.isAnyQuotaExceeded())
            .setEpoch(consensus.getEpoch())
            .setIsLeader(consensus.isLeader())
            .setCommittedSequence(chain.getCommittedSequence())
            .setExecutedSequence(chain.getExecutedSequence())
            .setMissingHistoryBlockCount(missingBlockCount)
            .setProvisionalEntryCount(provisional.getEntryCount())
            .setProvisionalByteCount(provisional.getByteCount())
            .setFencedEntryCount(provisional.getFencedEntryCount())
            .setReservationCount(engine.getReservationCount())
            .addAllVoidedHistories(engine.listVoidedHistories())
            .addAllConsumers(engine.listConsumerPositions())
            .setPruningPausedAtSequence(engine.getPruningPausedAtSequence())
            .setCommittedDecisionCount(chain.getCommittedDecisionCount())
            .setLastAppliedSequence(chain.findLastAppliedSequence())
            .setStaleEpochCount(chain.getStaleEpochCount())
            .setConfigGeneration(configService.getGeneration())
            .setConfigDigest(configService.computeAppliedDigest())
            .setIsConfigChangePending(configService.isChangePending())
            .setPin(configService.getCommittedPin())
            .setRefusalCount(
                submitService.getRefusalCount() + speculationService.getRefusalCount());
    if (engine.getHeldSequence() != Long.MAX_VALUE) {
      status.setHeldSequence(engine.getHeldSequence());
    }
    engine.findImportedPageCount().ifPresent(status::setImportedPageCount);
    submitService.addLatencies(status);
    ClusterConfig config = environment.config();
    if (config.getActiveGroupCount() < config.groupCount()) {
      status.setTimestamp(engine.getTimestamp());
    }
    Restore pendingRestore = restoreStatus.findPendingRestore();
    if (pendingRestore != null) {
      status.setPendingRestore(pendingRestore);
    }
    addEvidence(status);
    CommitProof head = chain.findProof(chain.getCommittedSequence());
    if (head != null) {
      status.setHead(head);
    }
    if (includeDetails) {
      status.addAllHotResources(provisional.listHotResources(STATUS_LIST_SIZE));
      for (StateMachine.Reservation reservation :
          engine.listReservations(
              environment.scheduler().getWallClockMillis(),
              MIN_WAITING_RESERVATION_AGE_MS,
              STATUS_LIST_SIZE)) {
        status.addWaitingReservations(
            WaitingReservation.newBuilder()
                .setDecision(reservation.attempt().attempt().getDecision())
                .setHomeGroup(reservation.attempt().homeGroup())
                .setAwaitedGroup(reservation.awaitedGroups().getFirst())
                .setAgeMs(reservation.ageMs())
                .addAllResources(reservation.resources()));
      }
    }
    return status.build();
  }

  private String describeUnreadiness(
      String stallCause, long missingBlockCount, boolean isDiskNearlyFull) {
    return Stream.of(
            consensus.getRecoveryCause(),
            stallCause,
            consensus.isActive() && missingBlockCount > 0
                ? "it votes, but counts as faulty until it has fetched the results of %d blocks"
                    .formatted(missingBlockCount)
                : "",
            isDiskNearlyFull
                ? "it refuses new commits, because its free space, less what a backlog needs, is"
                    + " below min_free_disk_bytes"
                : "")
        .filter(cause -> !cause.isEmpty())
        .collect(Collectors.joining("; "));
  }

  private void addEvidence(ReplicaStatus.Builder status) {
    int ownGroup = environment.keyring().getPrincipal().group();
    List<Fork> forks =
        forkDetector.listForks().stream()
            .sorted(Comparator.comparing(fork -> fork.group() != ownGroup))
            .limit(MAX_EVIDENCE_COUNT)
            .toList();
    long byteCount = 0;
    for (Fork fork : forks) {
      byteCount += fork.evidence().getSerializedSize();
      if (byteCount <= MAX_EVIDENCE_BYTES) {
        status.addEvidence(fork.evidence());
      }
    }
  }

  void onConnected(Connection connection) {
    if (connection.getPeer().role() != Principal.Role.REPLICA) {
      clientConnections.add(connection);
    }
  }

  void onDisconnected(Connection connection) {
    clientConnections.remove(connection);
  }

  private void addPeerVersions(ReplicaStatus.Builder status) {
    Map<Integer, Integer> versions = new TreeMap<>();
    for (Connection client : clientConnections) {
      versions.merge(
          client.getPeer().encode(), client.getSupportedVersion().getNumber(), Math::min);
    }
    versions.forEach(
        (peer, version) -> status.addPeerVersionsBuilder().setPrincipal(peer).setVersion(version));
  }

  /** The details name resources and decisions, so they need the grants that a stream needs. */
  void sendStatus(Connection connection, StatusRequest request) {
    ReplicaStatus.Builder status =
        getStatus(request.getIncludeDetails() && streamService.mayReadGroup(connection.getPeer()))
            .toBuilder();
    if (request.getIncludeSettlement()) {
      status.setSettlement(chain.getEngine().getSettlementProgress());
    }
    if (request.getIncludePeerVersions() && connection.getPeer().equals(Principal.OPERATOR)) {
      addPeerVersions(status);
    }
    if (!request.getMeasuredSelector().isEmpty()
        && connection.getPeer().equals(Principal.OPERATOR)) {
      status
          .setSpareDiskBytes(
              store.getAvailableDiskBytes()
                  - environment.config().getSetting(Setting.MIN_FREE_DISK_BYTES))
          .setMeasuredBytes(
              ZoneKeyRanges.listRanges(request.getMeasuredSelector()).stream()
                  .mapToLong(range -> store.estimateBytes(range.fromKey(), range.toKey()))
                  .sum());
    }
    if (request.getIncludeTerminals() && connection.getPeer().equals(Principal.OPERATOR)) {
      ClusterConfig config = environment.config();
      for (String name : config.terminals().keySet()) {
        status.addTerminalEntries(GroupConfigs.createTerminalEntry(config, name));
      }
    }
    connection.send(
        Frame.newBuilder()
            .setStatusReply(
                status
                    .setRequestId(request.getRequestId())
                    .setHasMembershipLock(
                        request.getAcquireMembershipLock()
                            && configService.tryAcquireLock(connection)))
            .build());
  }
}
