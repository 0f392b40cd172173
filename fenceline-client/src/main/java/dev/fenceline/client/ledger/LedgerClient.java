package dev.fenceline.client.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.ClusterOperations;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Fragments;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.wire.CommandAnswer;
import dev.fenceline.protocol.wire.CommandQuery;
import dev.fenceline.protocol.wire.CommandState;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.LedgerClockQuery;
import dev.fenceline.protocol.wire.LedgerEntry;
import dev.fenceline.protocol.wire.LedgerRecordPage;
import dev.fenceline.protocol.wire.LedgerRecordQuery;
import dev.fenceline.protocol.wire.LedgerReply;
import dev.fenceline.protocol.wire.LedgerRequest;
import dev.fenceline.protocol.wire.LedgerResultsPage;
import dev.fenceline.protocol.wire.LedgerResultsQuery;
import dev.fenceline.protocol.wire.LedgerRole;
import dev.fenceline.protocol.wire.LedgerStatus;
import dev.fenceline.protocol.wire.LedgerStatusQuery;
import dev.fenceline.protocol.wire.Outage;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Access to the lease-and-ledger service. It is thread-safe. Futures complete on its network
 * thread, and fail with {@link RefusalException}, or with {@link IOException} after the timeout.
 */
public final class LedgerClient implements AutoCloseable {
  /** Receives one branch's delivery in one group. A branch can have several in one group. */
  public interface DeliveryVisitor {
    void visitDelivery(long branchIdPrefix, long deliveredAtMicros);
  }

  private record ClockSample(long roundTripMicros, long offsetMicros) {}

  private static final int CLOCK_SAMPLE_COUNT = 8;

  /** With several shards, for one of them. It exceeds the 2 s for which a shard awaits a claim. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(2_500);

  private final NettyNode node;
  private final LedgerChannel channel;
  private final ClusterDirectory directory;

  private final Duration timeout;
  private final CommandWaits commandWaits = new CommandWaits();
  private final ShardSelector shards = new ShardSelector(this::sendToShard);
  private final Map<Integer, CompletableFuture<Principal>> recordShards = new ConcurrentHashMap<>();
  private final Map<Principal, CompletableFuture<ClockSample>> clockSamples =
      new ConcurrentHashMap<>();

  // Guarded by this.
  private @Nullable ClusterOperations replicas;
  private @Nullable FencelineClient ownedClient;
  private Runnable stopFollowing = () -> {};
  private boolean isClosed;

  /** {@code timeout} applies to each request. */
  public LedgerClient(ClusterDirectory directory, Principal principal, Duration timeout) {
    this(directory, principal, timeout, null);
  }

  /**
   * Follows the membership changes that {@code replicas} learn. Without them, the first {@link
   * #readCommandState} opens a client.
   */
  public LedgerClient(
      ClusterDirectory directory,
      Principal principal,
      Duration timeout,
      @Nullable ClusterOperations replicas) {
    this.directory = directory;
    this.timeout = timeout;
    node = new NettyNode(directory, principal);
    shards.indexShards(getConfig());
    node.getEnvironment().membership().addListener(shards::indexShards);
    if (replicas == null) {
      // The cluster file may lack a shard, and nothing else would connect to a current process.
      node.fetchChanges();
    }
    channel = node.start(LedgerChannel::new);
    if (replicas != null) {
      followReplicas(replicas);
    }
  }

  ClusterConfig getConfig() {
    return node.getEnvironment().config();
  }

  /** A shard sends only the changes that it knows, and only while it is connected. */
  private synchronized void followReplicas(ClusterOperations operations) {
    replicas = operations;
    stopFollowing =
        operations.followConfig(
            current -> {
              synchronized (this) {
                if (!isClosed) {
                  node.execute(
                      () ->
                          node.getEnvironment()
                              .membership()
                              .restoreChanges(current.log().listChangesAfter(0)));
                }
              }
            });
  }

  /** Returns the first 8 bytes of a branch id, big-endian, by which the record names the branch. */
  public static long getPrefix(ByteString branchId) {
    long prefix = 0;
    for (int index = 0; index < Math.min(Long.BYTES, branchId.size()); index++) {
      prefix = prefix << 8 | (branchId.byteAt(index) & 0xff);
    }
    return prefix;
  }

  /** Returns whether the cluster file assigns {@code group} to a shard of the service. */
  public boolean isConsumed(int group) {
    return !shards.listShards(group).isEmpty();
  }

  /** Lists those of several shards that answer within the timeout. A sole shard is not asked. */
  public CompletableFuture<List<Principal>> listAnsweringShards(int group) {
    List<Principal> candidates = listShards(group);
    return candidates.size() == 1
        ? CompletableFuture.completedFuture(candidates)
        : shards
            .readRoles(group, timeout, role -> {})
            .thenApply(roles -> candidates.stream().filter(roles::containsKey).toList());
  }

  /** Lists those of several shards that could not take over now. A sole shard is not asked. */
  public CompletableFuture<List<Principal>> listUnhealthyShards(int group) {
    List<Principal> candidates = shards.listShards(group);
    if (candidates.size() < 2) {
      return CompletableFuture.completedFuture(List.of());
    }
    Duration probeTimeout = timeout.compareTo(ATTEMPT_TIMEOUT) < 0 ? timeout : ATTEMPT_TIMEOUT;
    return shards
        .readRoles(group, probeTimeout, role -> {})
        .thenApply(
            roles ->
                candidates.stream()
                    .filter(
                        shard ->
                            !roles
                                .getOrDefault(shard, LedgerRole.getDefaultInstance())
                                .getIsHealthy())
                    .toList());
  }

  /** Like {@link #readStatus(int)}, from the shard whose record this client reads. */
  public CompletableFuture<LedgerStatus> readRecordStatus(int group) {
    return getRecordShard(group).thenCompose(shard -> readStatus(shard, group));
  }

  /** Asks only {@code shard}, whether or not it is active. */
  public CompletableFuture<LedgerStatus> readStatus(Principal shard, int group) {
    LedgerRequest.Builder request =
        LedgerRequest.newBuilder().setStatus(LedgerStatusQuery.getDefaultInstance());
    return sendToShard(shard, group, request, timeout).thenApply(LedgerReply::getStatus);
  }

  public CompletableFuture<LedgerStatus> readStatus(int group) {
    return sendRequest(
            group, LedgerRequest.newBuilder().setStatus(LedgerStatusQuery.getDefaultInstance()))
        .thenApply(LedgerReply::getStatus);
  }

  /** Reads the service's own leases and balance of a resource. */
  public CompletableFuture<ResourceAnswer> readResource(ResourceQuery query) {
    Names.checkResource(query.getResource());
    int group = getConfig().getGroup(query.getResource());
    return readResource(group, query)
        .thenCompose(answer -> preferActivatedTarget(query, answer))
        .exceptionallyCompose(
            // A shard sends the end of a zone move before its refusal.
            failure ->
                getConfig().getGroup(query.getResource()) == group
                    ? CompletableFuture.failedFuture(failure)
                    : readResource(query));
  }

  private CompletableFuture<ResourceAnswer> readResource(int group, ResourceQuery query) {
    return sendRequest(group, LedgerRequest.newBuilder().setResource(query))
        .thenApply(LedgerReply::getResource);
  }

  /** The target of an open move may already serve the zone. */
  private CompletableFuture<ResourceAnswer> preferActivatedTarget(
      ResourceQuery query, ResourceAnswer answer) {
    List<Integer> owners = getConfig().listOwnersAt(query.getResource(), Long.MAX_VALUE);
    ZoneMove move = getConfig().getShardMap().findOpenMove();
    if (move == null || owners.size() == 1 || !isConsumed(move.target())) {
      return CompletableFuture.completedFuture(answer);
    }
    if (getConfig().getProtocolVersion().refusesImportingZoneInLedger()) {
      return readResource(move.target(), query)
          .exceptionallyCompose(
              failure ->
                  failure.getCause() instanceof RefusalException
                      ? CompletableFuture.completedFuture(answer)
                      : CompletableFuture.failedFuture(failure));
    }
    return readStatus(move.target())
        .thenCompose(
            status ->
                status.getZoneImport().getActivatedMoveId() == move.id()
                    ? readResource(move.target(), query)
                    : CompletableFuture.completedFuture(answer));
  }

  /**
   * Tells whether a committed decision's commands on {@code resource} ran or were refused. The
   * group that applied them says whether they exist and what applications have reported, and only
   * without such a consumer does the shard answer. The group's failure is a {@link
   * FencelineException}.
   */
  public CompletableFuture<CommandAnswer> readCommandState(
      String resource, DecisionKey decision, long commitTimestamp) {
    Names.checkResource(resource);
    ClusterOperations operations = getReplicas();
    if (operations == null) {
      return CompletableFuture.failedFuture(LedgerChannel.createClosedFailure());
    }
    CommandQuery query =
        CommandQuery.newBuilder()
            .setResource(resource)
            .setDecision(decision)
            .setCommitTimestamp(commitTimestamp)
            .build();
    return new CommandLookup(query, this::getConfig, operations, this::readShardAnswer)
        .readAnswer();
  }

  /**
   * Like {@link #readCommandState}, but it waits up to {@code waitTime} for a state other than
   * {@code COMMAND_PENDING}.
   */
  public CompletableFuture<CommandAnswer> awaitCommandState(
      String resource, DecisionKey decision, long commitTimestamp, Duration waitTime) {
    return commandWaits.pollUntilSettled(
        () -> readCommandState(resource, decision, commitTimestamp), waitTime);
  }

  /**
   * Like {@link #awaitCommandState(String, DecisionKey, long, Duration)}, for a commit's outcome.
   */
  public CompletableFuture<CommandAnswer> awaitCommandState(
      Outcome.Committed commit, String resource, Duration waitTime) {
    return awaitCommandState(
        resource, commit.decision().toKey(), commit.commitTimestamp(), waitTime);
  }

  /** A recovered shard does not know what became of earlier commands, but its peer may. */
  private CompletableFuture<CommandAnswer> readShardAnswer(int group, CommandQuery query) {
    if (getConfig().listLedgerShards().isEmpty()) {
      return CompletableFuture.failedFuture(new NoExternalServiceException());
    }
    if (!isConsumed(group)) {
      // The group may be moving to another shard.
      return CompletableFuture.failedFuture(new IOException(describeMissingShard(group)));
    }
    LedgerRequest.Builder request = LedgerRequest.newBuilder().setCommand(query);
    CompletableFuture<CommandAnswer> best =
        sendRequest(group, request).thenApply(LedgerReply::getCommand);
    List<Principal> candidates = listShards(group);
    for (Principal shard : candidates.size() > 1 ? candidates : List.<Principal>of()) {
      best =
          best.thenCompose(
              answer ->
                  answer.getState() != CommandState.COMMAND_UNKNOWN
                      ? CompletableFuture.completedFuture(answer)
                      : sendToShard(shard, group, request, ATTEMPT_TIMEOUT)
                          .thenApply(LedgerReply::getCommand)
                          .handle(
                              (other, failure) ->
                                  failure == null && isDefinite(other) ? other : answer));
    }
    return best;
  }

  private static boolean isDefinite(CommandAnswer answer) {
    return answer.getState() == CommandState.COMMAND_EXECUTED
        || answer.getState() == CommandState.COMMAND_REFUSED;
  }

  /**
   * As the operator, makes the service refuse a resource's commands, or accept them again. The
   * change applies at once on a sole shard, and through the group on several. The future fails
   * unless the group then confirms it within 20 s.
   */
  public CompletableFuture<LedgerStatus> setOutage(String resource, boolean isDown, String reason) {
    Names.checkResource(resource);
    Names.checkText("reason", reason, 0, Limits.MAX_TEXT_BYTES);
    Outage outage =
        Outage.newBuilder().setResource(resource).setIsDown(isDown).setReason(reason).build();
    int group = getConfig().getGroup(resource);
    return setOutage(group, outage)
        .thenCompose(
            status -> {
              // The shard has sent its membership changes before its reply.
              List<ShardMap> versions = getConfig().getShardMap().listVersions();
              int nextGroup = versions.get(versions.size() - 1).getGroup(resource);
              return nextGroup == group || !isConsumed(nextGroup)
                  ? CompletableFuture.completedFuture(status)
                  : setOutage(nextGroup, outage).thenApply(unused -> status);
            });
  }

  /**
   * As the operator, gives the target's shard the source's outages in the zones of an open move.
   */
  public CompletableFuture<Void> synchronizeOutages(ZoneMove move) {
    if (!isConsumed(move.source()) || !isConsumed(move.target())) {
      return CompletableFuture.allOf();
    }
    // This client may not have learned the move yet.
    ShardMap known = getConfig().getShardMap();
    List<ZoneMove> moves =
        Stream.concat(
                known.moves().stream().filter(other -> other.id() < move.id()), Stream.of(move))
            .toList();
    return new OutageTransfer(this, new ShardMap(known.terminals(), moves), move).copyOutages();
  }

  /**
   * As the operator, removes from a group's shard the outages of the zones that the group neither
   * holds nor is receiving. {@code known} may be newer than this client's configuration.
   */
  public CompletableFuture<Void> removeStaleOutages(int group, ClusterConfig known) {
    return isConsumed(group)
        ? OutageTransfer.removeStaleOutages(this, group, known)
        : CompletableFuture.allOf();
  }

  CompletableFuture<LedgerStatus> setOutage(int group, Outage outage) {
    LedgerRequest.Builder confirmation =
        LedgerRequest.newBuilder().setConfirmOutages(LedgerStatusQuery.getDefaultInstance());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    return selectShard(group)
        .thenCompose(
            shard ->
                sendOutageChange(shard, group, outage, deadlineNanos)
                    .thenCompose(unused -> sendToShard(shard, group, confirmation, timeout)))
        .thenCompose(reply -> checkConfirmation(group, outage, reply.getStatus()));
  }

  /** Only this call repeats a change, so a copy that outlives it cannot undo a later change. */
  private CompletableFuture<LedgerReply> sendOutageChange(
      Principal shard, int group, Outage outage, long deadlineNanos) {
    LedgerRequest.Builder change = LedgerRequest.newBuilder().setSetOutage(outage);
    // A stale cluster file has an earlier version until the shard has answered once.
    boolean includesRole = getConfig().getProtocolVersion().fencesOutageChanges();
    return sendToShard(shard, group, ShardSelector.createRoleRequest(includesRole), timeout)
        .thenCompose(
            observed -> {
              if (!getConfig().getProtocolVersion().fencesOutageChanges()) {
                return sendToShard(shard, group, change, timeout);
              }
              return includesRole
                  ? sendToShard(shard, group, change.setObservedRole(observed.getRole()), timeout)
                  : sendOutageChange(shard, group, outage, deadlineNanos);
            })
        .thenCompose(
            reply ->
                reply.getIsRoleOutdated() && mayRetry(deadlineNanos)
                    ? sendOutageChange(shard, group, outage, deadlineNanos)
                    : CompletableFuture.completedFuture(reply));
  }

  private static CompletableFuture<LedgerStatus> checkConfirmation(
      int group, Outage change, LedgerStatus status) {
    boolean isDown = change.getIsDown();
    List<Outage> outages =
        status.getOutagesList().stream()
            .filter(outage -> outage.getResource().equals(change.getResource()))
            .toList();
    if (!outages.equals(isDown ? List.of(change) : List.of())) {
      return CompletableFuture.failedFuture(
          new IOException(
              "this change to is_down=%s is not, or no longer in effect: a later change has replaced it, the connection has lost it, or the shard has restarted on an older copy of its directory. Check `external status` before you repeat it"
                  .formatted(isDown)));
    }
    if (status.getIsOutageUnconfirmed()) {
      return CompletableFuture.failedFuture(
          new IOException(
              "is_down=%s is in effect on the shard, but group=%d has not confirmed it, so an older copy of the shard's directory would undo it unreported. Repeat the change once the group has a quorum and `external status` shows no stream_error"
                  .formatted(isDown, group)));
    }
    return CompletableFuture.completedFuture(status);
  }

  /**
   * As a shard of {@code group}, reads all pages of {@code query} from {@code peer}. It fails after
   * a short timeout if that shard does not answer at all.
   */
  public CompletableFuture<List<LedgerResultsPage>> readResults(
      Principal peer, int group, LedgerResultsQuery query) {
    return sendToShard(
            peer, group, ShardSelector.createRoleRequest(false), ATTEMPT_TIMEOUT.multipliedBy(2))
        .thenCompose(unused -> readResults(peer, group, query, new ArrayList<>()));
  }

  private CompletableFuture<List<LedgerResultsPage>> readResults(
      Principal peer, int group, LedgerResultsQuery query, List<LedgerResultsPage> pages) {
    return sendToShard(peer, group, LedgerRequest.newBuilder().setResults(query), timeout)
        .thenCompose(
            reply -> {
              pages.add(reply.getResults());
              long next = reply.getResults().getNextTimestamp();
              return next == 0
                  ? CompletableFuture.completedFuture(pages)
                  : readResults(
                      peer, group, query.toBuilder().setAfterTimestamp(next).build(), pages);
            });
  }

  /** Returns a page that has all entries of its last sequence. */
  public CompletableFuture<LedgerRecordPage> readRecordPage(int group, LedgerRecordQuery query) {
    return getRecordShard(group).thenCompose(shard -> readRecordPage(shard, group, query));
  }

  /** Like {@link #readRecordPage(int, LedgerRecordQuery)}, from {@code shard}. */
  public CompletableFuture<LedgerRecordPage> readRecordPage(
      Principal shard, int group, LedgerRecordQuery query) {
    return readRecordPage(shard, group, query, ByteString.EMPTY)
        .thenApply(LedgerClient::unpackCommands)
        .thenCompose(page -> completeRecordPage(shard, group, query, page));
  }

  /**
   * Visits a group's deliveries since a time, on the network thread. Both times are on this
   * machine's wall clock, within half of the shortest round trip to the shard.
   */
  public CompletableFuture<Void> readDeliveries(
      int group, long sinceMicros, DeliveryVisitor visitor) {
    return getRecordShard(group)
        .thenCompose(shard -> readDeliveries(shard, group, sinceMicros, visitor));
  }

  /** Like {@link #readDeliveries(int, long, DeliveryVisitor)}, from {@code shard}. */
  public CompletableFuture<Void> readDeliveries(
      Principal shard, int group, long sinceMicros, DeliveryVisitor visitor) {
    return clockSamples
        .compute(
            shard,
            (unused, known) ->
                known == null || known.isCompletedExceptionally()
                    ? sampleClock(shard, group, CLOCK_SAMPLE_COUNT)
                    : known)
        .thenCompose(
            clock -> {
              LedgerRecordQuery.Builder query =
                  LedgerRecordQuery.newBuilder()
                      .setOmitResults(true)
                      .setFromTimeUs(sinceMicros + clock.offsetMicros() - clock.roundTripMicros());
              return visitDeliveries(shard, group, query, clock.offsetMicros(), visitor);
            });
  }

  /** As the operator, makes the shard of the forked group stop its delivery. Best effort. */
  public CompletableFuture<LedgerStatus> reportFork(Fork fork) {
    return reportEvidence(fork.group(), fork.evidence());
  }

  /** Like {@link #reportFork}, to the shard of any group that the evidence suspects. */
  public CompletableFuture<LedgerStatus> reportEvidence(int group, Evidence evidence) {
    Frame frame = Frame.newBuilder().setEvidence(evidence).build();
    // Each answer shows that its shard is connected.
    return (listShards(group).size() == 1 ? readStatus(group) : listUnhealthyShards(group))
        .thenCompose(
            unused -> {
              node.execute(
                  () ->
                      shards
                          .listShards(group)
                          .forEach(shard -> node.getConnection(shard).send(frame)));
              return readStatus(group);
            });
  }

  @Override
  public void close() {
    FencelineClient client;
    synchronized (this) {
      isClosed = true;
      client = ownedClient;
      stopFollowing.run();
    }
    node.execute(channel::failRequests);
    node.close();
    if (client != null) {
      client.close();
    }
  }

  /** Returns null after {@link #close}. */
  private synchronized @Nullable ClusterOperations getReplicas() {
    if (isClosed) {
      return null;
    }
    if (replicas == null) {
      ownedClient =
          FencelineClient.open(
              directory.getRoot(),
              node.getEnvironment().keyring().getPrincipal(),
              ClientOptions.DEFAULTS.withTimeout(timeout));
      followReplicas(ownedClient.getOperations());
    }
    return replicas;
  }

  private static LedgerRecordPage unpackCommands(LedgerRecordPage page) {
    return page.toBuilder()
        .clearEntries()
        .addAllEntries(page.getEntriesList().stream().map(CommandPacker::unpackEntry).toList())
        .build();
  }

  private CompletableFuture<LedgerRecordPage> completeRecordPage(
      Principal shard, int group, LedgerRecordQuery query, LedgerRecordPage page) {
    if (page.getNextEntryIndex() == 0) {
      return CompletableFuture.completedFuture(page);
    }
    LedgerRecordQuery next =
        query.toBuilder()
            .setFromSequence(page.getNextSequence())
            .setEntryIndex(page.getNextEntryIndex())
            .build();
    return readRecordPage(shard, group, next)
        .thenApply(
            rest ->
                rest.toBuilder()
                    .clearEntries()
                    .addAllEntries(page.getEntriesList())
                    .addAllEntries(rest.getEntriesList())
                    .setNextSequence(Math.max(rest.getNextSequence(), page.getNextSequence() + 1))
                    .build());
  }

  /** Repeats the query until it has all fragments of an oversized first entry. */
  private CompletableFuture<LedgerRecordPage> readRecordPage(
      Principal shard, int group, LedgerRecordQuery query, ByteString fragments) {
    return sendToShard(
            shard,
            group,
            LedgerRequest.newBuilder()
                .setRecord(query.toBuilder().setFragmentOffset(fragments.size())),
            timeout)
        .thenApply(LedgerReply::getRecord)
        .thenCompose(
            page -> {
              if (!page.hasEntryFragment()) {
                return CompletableFuture.completedFuture(page);
              }
              ByteString entry = fragments.concat(page.getEntryFragment().getData());
              if (!Fragments.isLast(page.getEntryFragment())) {
                return readRecordPage(shard, group, query, entry);
              }
              try {
                return CompletableFuture.completedFuture(
                    page.toBuilder()
                        .clearEntryFragment()
                        .addEntries(0, LedgerEntry.parseFrom(entry))
                        .build());
              } catch (InvalidProtocolBufferException exception) {
                return CompletableFuture.failedFuture(exception);
              }
            });
  }

  private CompletableFuture<Void> visitDeliveries(
      Principal shard,
      int group,
      LedgerRecordQuery.Builder query,
      long offsetMicros,
      DeliveryVisitor visitor) {
    return readRecordPage(shard, group, query.build())
        .thenCompose(
            page -> {
              for (LedgerEntry entry : page.getEntriesList()) {
                for (long prefix : entry.getBranchIdPrefixesList()) {
                  visitor.visitDelivery(prefix, entry.getDeliveredAtUs() - offsetMicros);
                }
              }
              return page.getHasMore()
                  ? visitDeliveries(
                      shard,
                      group,
                      query.setFromSequence(page.getNextSequence()),
                      offsetMicros,
                      visitor)
                  : CompletableFuture.completedFuture(null);
            });
  }

  /** Returns the sample with the shortest round trip among {@code sampleCount} consecutive ones. */
  private CompletableFuture<ClockSample> sampleClock(Principal shard, int group, int sampleCount) {
    long startMicros = getTimeMicros();
    return sendToShard(
            shard,
            group,
            LedgerRequest.newBuilder().setClock(LedgerClockQuery.getDefaultInstance()),
            timeout)
        .thenCompose(
            reply -> {
              long roundTrip = getTimeMicros() - startMicros;
              var sample =
                  new ClockSample(roundTrip, reply.getTimeUs() - startMicros - roundTrip / 2);
              return sampleCount == 1
                  ? CompletableFuture.completedFuture(sample)
                  : sampleClock(shard, group, sampleCount - 1)
                      .thenApply(other -> other.roundTripMicros() < roundTrip ? other : sample);
            });
  }

  /** With several shards, an unanswered request moves to the shard that is selected then. */
  private CompletableFuture<LedgerReply> sendRequest(int group, LedgerRequest.Builder request) {
    List<Principal> candidates = listShards(group);
    return candidates.size() == 1
        ? sendToShard(candidates.get(0), group, request, timeout)
        : sendWithFailover(group, request, System.nanoTime() + timeout.toNanos());
  }

  private CompletableFuture<LedgerReply> sendWithFailover(
      int group, LedgerRequest.Builder request, long deadlineNanos) {
    return selectShard(group, deadlineNanos)
        .thenCompose(
            shard -> {
              long remainingNanos = Math.max(1, deadlineNanos - System.nanoTime());
              Duration attemptTimeout =
                  Duration.ofNanos(Math.min(remainingNanos, ATTEMPT_TIMEOUT.toNanos()));
              return sendToShard(shard, group, request, attemptTimeout);
            })
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof IOException && mayRetry(deadlineNanos)
                    ? sendWithFailover(group, request, deadlineNanos)
                    : CompletableFuture.failedFuture(failure));
  }

  private synchronized boolean mayRetry(long deadlineNanos) {
    return !isClosed && deadlineNanos - System.nanoTime() > 0;
  }

  private CompletableFuture<Principal> selectShard(int group, long deadlineNanos) {
    List<Principal> candidates = listShards(group);
    if (candidates.size() == 1) {
      return CompletableFuture.completedFuture(candidates.get(0));
    }
    return shards
        .selectShard(group)
        .thenCompose(
            selected -> {
              if (selected.isPresent()) {
                return CompletableFuture.completedFuture(selected.get());
              }
              return mayRetry(deadlineNanos)
                  ? selectShard(group, deadlineNanos)
                  : CompletableFuture.failedFuture(
                      new IOException(
                          "none of the external service's shards %s answered within timeout_ms=%d"
                              .formatted(candidates, timeout.toMillis())));
            });
  }

  private CompletableFuture<Principal> selectShard(int group) {
    return selectShard(group, System.nanoTime() + timeout.toNanos());
  }

  /** Shards divide their records into different entries, so all pages come from one of them. */
  private CompletableFuture<Principal> getRecordShard(int group) {
    if (listShards(group).size() == 1) {
      return selectShard(group);
    }
    return recordShards.compute(
        group,
        (unused, known) ->
            known == null || known.isCompletedExceptionally() ? selectShard(group) : known);
  }

  private synchronized CompletableFuture<LedgerReply> sendToShard(
      Principal shard, int group, LedgerRequest.Builder request, Duration requestTimeout) {
    if (isClosed) {
      return CompletableFuture.failedFuture(LedgerChannel.createClosedFailure());
    }
    CompletableFuture<LedgerReply> reply = new CompletableFuture<>();
    node.execute(() -> channel.sendRequest(shard, request.setGroup(group), requestTimeout, reply));
    return reply.copy();
  }

  /** Throws {@link IllegalArgumentException} if no shard consumes {@code group}. */
  public List<Principal> listShards(int group) {
    List<Principal> candidates = shards.listShards(group);
    if (candidates.isEmpty()) {
      throw new IllegalArgumentException(describeMissingShard(group));
    }
    return candidates;
  }

  private static String describeMissingShard(int group) {
    return "no ledger shard in the cluster file consumes group=" + group;
  }

  private static long getTimeMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}
