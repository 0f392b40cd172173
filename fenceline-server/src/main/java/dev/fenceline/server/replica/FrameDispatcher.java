package dev.fenceline.server.replica;

import dev.fenceline.consensus.Consensus;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.InputFailures;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.server.snapshot.SnapshotTransfer;

/**
 * Passes each frame to its service. Agreement and snapshot transfer change durable state while they
 * handle a frame, so any exception in them stops the replica. The other services hold only state
 * that clients send again, so an invalid value there costs the sender its connection.
 */
record FrameDispatcher(
    Principal self,
    KeyExchange keyExchange,
    Consensus consensus,
    SnapshotTransfer snapshots,
    SpeculationService speculationService,
    SubmitService submitService,
    Resolver resolver,
    ResultForwarder resultForwarder,
    ResultReceiver resultReceiver,
    DeliveryReporter deliveryReporter,
    DeliveryAudit deliveryAudit,
    GroupDiskSpace diskSpace,
    ReadService readService,
    ScanService scanService,
    RelayService relayService,
    StreamService streamService,
    StatusService statusService,
    ForkDetector forkDetector) {

  void dispatchFrame(Connection connection, Frame frame) {
    // The transport has checked the role already; a connection in memory has not.
    if (FrameLimits.isKindAllowed(
        FrameLimits.getRole(connection.getPeer(), self, frame.hasSubmitReply()), frame)) {
      InputFailures.runFrameHandler(connection, () -> callService(connection, frame));
    }
  }

  private void callService(Connection connection, Frame frame) {
    Principal peer = connection.getPeer();
    switch (frame.getKindCase()) {
      case CONSENSUS ->
          InputFailures.runStateChange(
              () -> consensus.onMessage(peer.index(), frame.getConsensus()));
      case SNAPSHOT ->
          InputFailures.runStateChange(
              () -> snapshots.onMessage(peer.index(), frame.getSnapshot()));
      case HANDOVER -> {
        if (frame.getHandover().getEpoch() == consensus.getEpoch()) {
          InputFailures.runStateChange(consensus::startHandover);
        }
      }
      case LAUNCH -> {
        speculationService.onLaunchBatch(connection, frame.getLaunch());
        // The followers' acknowledgements wait for the proof of the last block.
        consensus.expediteCommitProof();
      }
      case SUBMIT -> {
        Submit submit = frame.getSubmit();
        if (submit.getVerdictSubscriptionMs() != 0) {
          resultForwarder.addSubscriber(connection, submit.getVerdictSubscriptionMs());
        }
        if (submit.getVerdictSubscriptionMs() == 0 || submit.hasBatch()) {
          submitService.onSubmit(connection, submit);
        }
      }
      case CERTIFIED_RESULTS -> resultReceiver.onResults(connection, frame.getCertifiedResults());
      case DELIVERY_REPORT -> {
        if (peer.isReplicaOf(self.group())) {
          deliveryReporter.onReportRequest(peer, frame.getDeliveryReport().getGroup());
        } else {
          deliveryAudit.onReport(connection, frame.getDeliveryReport());
        }
      }
      case DISK_REPORT -> diskSpace.onReport(peer, frame.getDiskReport());
      case SUBMIT_REPLY -> resolver.onSubmitReply(connection, frame.getSubmitReply());
      case READ -> readService.onRead(connection, frame.getRead());
      case SCAN -> scanService.onScan(connection, frame.getScan());
      case AGREEMENT_KEYS -> keyExchange.onKeys(peer, frame.getAgreementKeys());
      case RELAY_KEY -> relayService.onKey(connection, frame.getRelayKey());
      case RELAY_REQUEST -> relayService.onRequest(connection, frame.getRelayRequest());
      case RELAY_REPLY -> relayService.onReply(connection, frame.getRelayReply());
      case STREAM -> streamService.onStreamRequest(connection, frame.getStream());
      case STATUS -> statusService.sendStatus(connection, frame.getStatus());
      case EVIDENCE -> forkDetector.observeEvidence(frame.getEvidence());
      default -> {}
    }
  }
}
