package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.consensus.Application;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates, executes and commits the blocks that consensus orders. */
final class ReplicaApplication implements Application {
  private final ReplicaServices services;

  /** The last epoch in which this replica has committed a block as leader, or 0. */
  private long ledEpoch;

  ReplicaApplication(ReplicaServices services) {
    this.services = services;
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
    services.resultSubscriber.onBlockExecuted((BlockContent) content);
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
      services.resultForwarder.repeatRecentBlocks();
      services.scheduleResolution();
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
  public void requestSnapshot() {
    services.snapshots.requestSnapshot(services.chain.getCommittedSequence());
  }
}
