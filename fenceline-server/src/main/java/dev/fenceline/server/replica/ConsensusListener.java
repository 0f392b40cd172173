package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Application;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes the events of agreement to the replica's services. */
final class ConsensusListener implements Application {
  private final ReplicaServices services;

  /** The last epoch in which this replica has committed a block as leader, or 0. */
  private long ledEpoch;

  ConsensusListener(ReplicaServices services) {
    this.services = services;
  }

  @Override
  public boolean hasPendingRequests() {
    return services.pool.hasDueBatches() || services.restoreStatus.needsBlock();
  }

  @Override
  public boolean hasUrgentRequests() {
    return services.pool.hasUrgentBatch();
  }

  @Override
  public long getNextFlushDelayNanos() {
    return services.pool.getNextFlushDelayNanos();
  }

  @Override
  public Content createContent(long blockEpoch) {
    services.synchronizeEpoch();
    services.configService.synchronizeConfig();
    BlockContent content =
        services.pool.takeContent(
            services.configService.getBlockConfig(), services.restoreStatus.getRestartEpoch());
    services.submitService.endLinger();

    return content;
  }

  @Override
  public Content createEmptyContent() {
    services.synchronizeEpoch();
    services.configService.synchronizeConfig();
    return RequestPool.createEmptyContent(
        services.configService.getBlockConfig(), services.restoreStatus.getRestartEpoch());
  }

  @Override
  public Validation validateBlock(
      Block block, @Nullable List<ByteString> attachments, boolean isTrusted) {
    services.configService.synchronizeConfig();
    return services.validator.validateBlock(block, attachments, isTrusted);
  }

  /** The changes up to a later checkpoint take the place of a block that cannot be executed. */
  @Override
  public boolean canExecute(Content content) {
    if (!services.chain.lacksHistory()
        || ((BlockContent) content)
            .batches().listBatches().stream().allMatch(services.chain::canExecute)) {
      return true;
    }
    services.snapshots.requestSnapshot(services.chain.getCommittedSequence());
    return false;
  }

  @Override
  public long getHistoryBoundary() {
    return services.chain.getHistoryBoundary();
  }

  @Override
  public boolean isDiskNearlyFull() {
    return services.store.isNearlyFull();
  }

  @Override
  public boolean startExecution(Block block, ByteString blockHash, Content content) {
    services.background.runDeferredTasks();
    return services.chain.startExecution(
        block,
        blockHash,
        (BlockContent) content,
        services.environment.scheduler().getWallClockMillis());
  }

  @Override
  public boolean isExecuting() {
    return services.background.isRunning();
  }

  @Override
  public ByteString executeBlock(Block block, ByteString blockHash, Content content) {
    ByteString receipt = services.chain.executeBlock(block, blockHash, (BlockContent) content);
    services.readBarrier.onBlockExecuted();
    return receipt;
  }

  @Override
  public void rollBackTo(long sequence) {
    if (sequence < services.chain.getExecutedSequence()) {
      services.restartWaiters();
      services.chain.rollBackTo(sequence);
    }
  }

  @Override
  public void commitBlocks(long sequence, CommitProof proof) {
    services.synchronizeEpoch();
    services.snapshots.onBlocksCommitted(sequence);
    if (services.consensus.isLeader()
        && services.consensus.isActive()
        && ledEpoch != services.consensus.getEpoch()) {
      ledEpoch = services.consensus.getEpoch();
      services.resultForwarder.repeatRecentBlocks(services.chain);
      scheduleResolution();
    }
    for (CommittedBlock block : services.chain.commitBlocks(sequence, proof)) {
      services.observer.onBlockCommitted(block.results());
      services.resultForwarder.forwardResults(block);
      services.deliveryAudit.onBlockCommitted(block);
      services.submitService.onBlockCommitted(block);
    }
    services.configService.synchronizeConfig();
    if (services.configService.getDueKeyEpoch() > services.consensus.getEpoch()) {
      services.environment.scheduler().execute(services::advanceMembership);
    }
    services.readBarrier.releaseCommitted();
    services.speculationService.sendReplies();
    services.streamService.servePolls();
  }

  @Override
  public void onBlockPrepared(long sequence, long proposalNanos) {
    services.orderTimer.recordPreparedBlock(sequence, proposalNanos);
  }

  @Override
  public BlockVote authenticateVote(BlockVote vote, ByteString receipt) {
    return services.voteAuthenticators.authenticateVote(vote, receipt);
  }

  @Override
  public void onCommitVote(int signerIndex, BlockVote vote) {
    services.voteAuthenticators.addVote(signerIndex, vote);
  }

  @Override
  public List<ByteString> listAuthenticators(long sequence, CommitProof proof) {
    return services.voteAuthenticators.listAuthenticators(sequence, proof);
  }

  @Override
  public boolean acceptAuthenticProof(
      long sequence, CommitProof proof, List<ByteString> authenticators) {
    if (services.isProofAwaited() || !services.macVerifier.isAuthentic(proof, authenticators)) {
      return false;
    }
    services.chain.markDecided(sequence);
    services.readBarrier.releaseCommitted();
    services.speculationService.sendReplies();
    return true;
  }

  @Override
  public void onStatusChanged() {
    services.synchronizeEpoch();
    if (services.consensus.isActive()) {
      services.environment.scheduler().execute(services::resumeWaiters);
      // A restarted replica orders pending changes before it serves clients.
      services.environment.scheduler().execute(services::advanceMembership);
      scheduleResolution();
    } else {
      services.readBarrier.suspendWaiters();
    }
    services.clients.broadcastEpoch();
  }

  private void scheduleResolution() {
    services
        .environment
        .scheduler()
        .execute(() -> services.background.runWhenIdle(services.resolver::resolveAllReservations));
  }

  @Override
  public void onEnteringEpoch(long newEpoch, String cause) {
    services.observer.onEnteringEpoch(newEpoch, cause);
  }

  @Override
  public void requestSnapshot() {
    services.snapshots.requestSnapshot(services.chain.getCommittedSequence());
  }

  @Override
  public void onConflictingProof(CommitProof proof) {
    try {
      CommitProof own =
          services.chain.findProof(services.verifier.verifyProof(proof).getSequence());
      if (own != null) {
        services.forkDetector.observeEvidence(
            EvidenceVerifier.createEvidence(own, List.of(), proof));
      }
    } catch (InvalidCertificateException exception) {
      throw new IllegalStateException("consensus reported an unverified proof", exception);
    }
  }
}
