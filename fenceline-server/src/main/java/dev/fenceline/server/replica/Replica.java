package dev.fenceline.server.replica;

import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.FramePreparer;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.server.storage.StateStore;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member of a group: it connects agreement, the state machine and the services that clients
 * call. It is deterministic, and runs on its scheduler's thread, except for {@link #prepareFrame}.
 */
public final class Replica implements Endpoint, FramePreparer {
  static final long TICK_NANOS = 100_000_000;

  private final ReplicaServices services;

  public Replica(
      Environment environment, WriteAheadLog log, StateStore store, ReplicaObserver observer) {
    services = new ReplicaServices(environment, log, store, observer, this::onFrame);
  }

  /** Before {@link #start}, declares that the group was restarted from a backup in this epoch. */
  public void setRestartEpoch(long restartEpoch) {
    services.restoreStatus.setDirectoryRestartEpoch(restartEpoch);
  }

  /** See {@link dev.fenceline.consensus.Consensus#setKeyMemory}. */
  public void setKeyMemory(ByteBuffer memory) {
    services.consensus.setKeyMemory(memory);
  }

  /** Frees the native memory. Call it on the replica's thread, after the last callback. */
  public void freeMemory() {
    services.provisional.freeMemory();
  }

  /** Replays the log and starts recovery. */
  public void start() {
    services.keyExchange.start();
    services.consensus.start(services.chain.getEngine().getLastReceipt());
    services.configService.synchronizeConfig();
    services.synchronizeEpoch();
    services.environment.scheduler().schedule(TICK_NANOS, this::onTick);
  }

  /**
   * From now on, executes blocks of at least {@code minRequestCount} requests on {@code executor}.
   */
  public void enableBackgroundExecution(Executor executor, int minRequestCount) {
    services.background.enableExecutor(executor, minRequestCount);
  }

  /** As leader, hands over to the next one. */
  public void startHandover() {
    services.consensus.startHandover();
  }

  public void addSavedFork(Fork fork) {
    services.forkDetector.addFork(fork);
  }

  public ReplicaStatus getStatus(boolean includeDetails) {
    return services.statusService.getStatus(includeDetails);
  }

  public QuotaUse getQuotaUse() {
    return services.statusService.getQuotaUse();
  }

  @Override
  public void onConnected(Connection connection) {
    services.keyExchange.onConnected(connection);
    services.statusService.onConnected(connection);
    Principal peer = connection.getPeer();
    if (isOtherMember(peer)) {
      services.consensus.onPeerConnected(peer.index());

    } else if (peer.role() != Principal.Role.REPLICA) {
      services.clients.addConnection(connection);
    } else {
      services.groupLinks.onConnected(connection);
      services.resolver.onConnected(peer);
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    services.keyExchange.onDisconnected(connection);
    services.statusService.onDisconnected(connection);
    services.clients.removeConnection(connection);
    services.streamService.onDisconnected(connection);
    services.relayService.onDisconnected(connection);
    services.groupLinks.onDisconnected(connection);
    if (isOtherMember(connection.getPeer())) {
      services.consensus.onPeerDisconnected(connection.getPeer().index());
    }
  }

  @Override
  public boolean isPrepared(Frame.@Nullable KindCase kind) {
    return kind == Frame.KindCase.CONSENSUS
        || kind == Frame.KindCase.SUBMIT
        || kind == Frame.KindCase.CERTIFIED_RESULTS;
  }

  @Override
  public Consumer<Connection> prepareFrame(Principal peer, Frame frame) {
    InputParser.Prepared prepared = services.preparer.prepareFrame(peer, frame);
    return connection ->
        services.parser.runWithPrepared(prepared, () -> onFrame(connection, frame));
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    if (frame.hasStream() || frame.hasStatus()) {
      commitDecidedBlocks();
    }
    services.dispatcher.dispatchFrame(connection, frame);
    if (services.isProofAwaited()) {
      commitDecidedBlocks();
    }
  }

  private void commitDecidedBlocks() {
    if (services.chain.getDecidedSequence() > services.chain.getCommittedSequence()) {
      InputFailures.runStateChange(services.consensus::verifyAuthenticProof);
    }
  }

  /** A status query on a replica's own host connects with that replica's identity. */
  private boolean isOtherMember(Principal peer) {
    return peer.isReplicaOf(services.self.group()) && !peer.equals(services.self);
  }

  private void onTick() {
    services.environment.scheduler().schedule(TICK_NANOS, this::onTick);
    long now = services.environment.scheduler().getMonotonicNanos();
    services.provisional.reclaim(now);
    services.relayService.onTick();
    services.keyExchange.onTick();
    services.clients.onTick();
    services.groupLinks.onTick(now, services.consensus.isLeaderOrSuccessor());
    services.resultForwarder.onTick(now);
    services.resultSubscriber.onTick(now);
    services.deliveryReporter.onTick(now);
    services.diskSpace.onTick(now);
    services.readBarrier.onTick(now);
    services.speculationService.onTick(now);
    services.submitService.dispatchBatches();
    services.advanceMembership();
    if (services.consensus.isLeader() && services.restoreStatus.needsBlock()) {
      services.consensus.onRequestsPending();
    }
    services.streamService.servePolls();
    services.background.runWhenIdle(
        () -> {
          services.store.setPendingWriteBytes(services.chain.getEngine().estimateDrainBytes());
          services.resolver.onTick(now);
        });
    services.consensus.releaseBlocksThrough(
        Math.min(
            services.store.getDurableSequence(), services.snapshots.getOldestRetainedSequence()));
  }
}
