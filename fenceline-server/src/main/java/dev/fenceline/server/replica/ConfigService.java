package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.ReceiptPin;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the membership changes that this process has learned, and follows those that its group has
 * applied. A change is an ordinary request, so a leader that omits it is deposed.
 */
final class ConfigService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConfigService.class);

  /** This many changes of the largest size fit in a batch. */
  private static final int MAX_CHANGES_PER_BATCH = 12;

  /** A group that cannot order a replacement in this time may need the new key for its quorum. */
  private static final long ORDERING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final int group;
  private final Scheduler scheduler;
  private final Membership membership;
  private final FileWithdrawals withdrawals;
  private final Keyring keyring;
  private final ExecutionChain chain;
  private final Consumer<ClusterConfig> onApplied;
  private @Nullable GroupConfig appliedConfig;
  private @Nullable Connection lockHolder;
  private long appliedKeyEpoch;
  private long learnedKeyEpoch;
  private long orderingDeadlineNanos;

  /**
   * {@code onApplied} gets the terminals, grants and consumers of each newly applied generation.
   */
  ConfigService(Environment environment, ExecutionChain chain, Consumer<ClusterConfig> onApplied) {
    this.keyring = environment.keyring();
    this.group = keyring.getPrincipal().group();
    this.membership = environment.membership();
    this.chain = chain;
    this.onApplied = onApplied;
    scheduler = environment.scheduler();
    withdrawals = new FileWithdrawals(membership, group);
    membership.addListener(this::onMembershipChanged);
    onMembershipChanged(membership.getConfig());
  }

  FileWithdrawals getWithdrawals() {
    return withdrawals;
  }

  GroupConfig createFileConfig() {
    return GroupConfigs.createConfig(membership.getConfig(), group);
  }

  /** Returns the configuration that the next block must carry: the group's first, or none. */
  @Nullable GroupConfig getBlockConfig() {
    return chain.getGroupConfig() == null ? createFileConfig() : null;
  }

  /** Adopts the configuration of the last executed block. It is cheap unless that has changed. */
  void synchronizeConfig() {
    GroupConfig previous = appliedConfig;
    GroupConfig applied = chain.getGroupConfig();
    appliedConfig = applied;
    if (!Objects.equals(applied, previous)) {
      GroupConfig effective = Objects.requireNonNullElseGet(applied, this::createFileConfig);
      membership.restoreChanges(effective.getChangesList());
      ClusterConfig config = GroupConfigs.applyConfig(membership.getConfig(), group, effective);
      withdrawals.setAppliedConfig(applied);
      appliedKeyEpoch = config.log().getKeyEpoch(group);
      reportEditedFile();
      onApplied.accept(config);
    }
  }

  int getGeneration() {
    return appliedConfig == null ? 0 : appliedConfig.getGeneration();
  }

  ByteString computeAppliedDigest() {
    return membership.getConfig().log().computeDigestAt(getGeneration());
  }

  /** Gives the lock of {@code StatusRequest} to one open connection of the operator at a time. */
  boolean tryAcquireLock(Connection connection) {
    if (connection.getPeer().equals(Principal.OPERATOR)
        && (lockHolder == null || !lockHolder.isConnected())) {
      lockHolder = connection;
    }
    return connection.equals(lockHolder);
  }

  boolean isChangePending() {
    return membership.getConfig().getGeneration() > getGeneration();
  }

  /** Returns the start epoch of the last replacement that has committed or is overdue, or 0. */
  long getDueKeyEpoch() {
    if (learnedKeyEpoch > 0 && scheduler.getMonotonicNanos() - orderingDeadlineNanos >= 0) {
      return learnedKeyEpoch;
    }
    return appliedConfig != null
            && appliedConfig.getReplacementSequence() <= chain.getCommittedSequence()
        ? appliedKeyEpoch
        : 0;
  }

  /** Returns the default instance until the block after the pinned one has committed. */
  ReceiptPin getCommittedPin() {
    return appliedConfig != null
            && appliedConfig.getPin().getSequence() < chain.getCommittedSequence()
        ? appliedConfig.getPin()
        : ReceiptPin.getDefaultInstance();
  }

  /**
   * Lists the requests for the next changes that the group has not applied. A {@code VersionChange}
   * ends the list, because the changes after it need the rules of a later block.
   */
  List<Request> listPendingRequests() {
    List<SignedChange> pending = membership.getConfig().log().listChangesAfter(getGeneration());
    long earlierCount =
        pending.stream()
            .takeWhile(change -> !MembershipLog.parseChange(change).hasVersion())
            .count();
    return pending.stream()
        .limit(Math.min(earlierCount + 1, MAX_CHANGES_PER_BATCH))
        .map(change -> Request.newBuilder().setMembershipChange(change).build())
        .toList();
  }

  /**
   * Returns whether {@code batch} has the signature of a key whose retirement the group has yet to
   * order. An honest leader may have proposed it before it learned of the change.
   */
  boolean isSignedWithRetiringKey(ParsedBatch batch) {
    ByteString key =
        membership.getConfig().log().collectKeysRetiredAfter(getGeneration()).get(batch.sender());
    return key != null
        && keyring.verifyWithKey(
            batch.sender(),
            key,
            Keyring.Domain.BATCH,
            batch.digest(),
            batch.signed().getSignature());
  }

  /** Adopts the changes of a certified block, on whose terminals the next block may depend. */
  void restoreChanges(List<ParsedBatch> batches) {
    batches.forEach(batch -> membership.restoreChanges(batch.listMembershipChanges()));
  }

  private void onMembershipChanged(ClusterConfig config) {
    if (config.log().getKeyEpoch(group) > learnedKeyEpoch) {
      learnedKeyEpoch = config.log().getKeyEpoch(group);
      orderingDeadlineNanos = scheduler.getMonotonicNanos() + ORDERING_TIMEOUT_NANOS;
    }
    reportEditedFile();
  }

  private void reportEditedFile() {
    if (appliedConfig == null || isChangePending()) {
      return;
    }
    GroupConfig file = createFileConfig();
    if (!file.getTerminalsList().equals(appliedConfig.getTerminalsList())
        || !file.getGrantsList().equals(appliedConfig.getGrantsList())
        || !file.getConsumersList().equals(appliedConfig.getConsumersList())) {
      LOGGER.error(
          "The cluster file has edited grants, consumers or terminals. This replica refuses requests for what it withdraws, but the group ignores the edit. Undo it, and use `fenceline member` or `fenceline terminal`.");
    }
  }
}
