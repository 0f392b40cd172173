package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.protocol.wire.StreamRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One group's verified stream of committed blocks. Use it only on the scheduler's thread. */
public final class GroupStream {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupStream.class);

  /** A page of this size amortizes its fixed cost, so the next poll follows at once. */
  private static final int LARGE_PAGE_BYTES = 256 << 10;

  private static final long HEAD_POLL_INTERVAL_MS = 1_000;

  /** A source that is silent this long after a page causes one early poll of the heads. */
  private static final long SILENCE_PROBE_MS = 150;

  /** Unproven blocks count as a higher head after this time, so that they cannot stay for ever. */
  private static final long PROOF_TIMEOUT_MS = 10_000;

  /** How long a closing stream waits for the confirmation of its last acknowledgement. */
  static final long CLOSE_TIMEOUT_MS = 3_000;

  private final StreamContext context;
  private final int group;
  private final StreamMode mode;
  private final StreamListener listener;
  private final LongSupplier pollIntervalMs;
  private final PageVerifier pages;
  private final FragmentAssembler fragments = new FragmentAssembler();
  private final HeadTracker heads;
  private final SourceSelector source;
  private final Acknowledger acknowledger;
  private final PositionCheck positionCheck;
  private final RefusalCheck refusalCheck;

  private StreamPosition position;
  private @Nullable PageConfirmation confirmation;
  private boolean isPaused;
  private boolean isClosed;
  private final CompletableFuture<Void> closure = new CompletableFuture<>();

  /** Set while the stream stays open only for its last acknowledgement. */
  private boolean isClosing;

  /** This stream's share of the context's count. */
  private long unprovenByteCount;

  private long proofDeadlineMs;
  private long polledSequence;

  /** The from_sequence of the request that awaits its page, or 0. */
  private long requestedSequence;

  /** The proven head when that request was sent. A page that ends below it leaves a backlog. */
  private long requestHeadSequence;

  private long requestTimeMs;
  private Scheduler.@Nullable Timer requestTimer;
  private long nextHeadPollMs;
  private boolean isProbeArmed;

  GroupStream(
      StreamContext context,
      int group,
      Position start,
      StreamMode mode,
      StreamListener listener,
      LongSupplier pollIntervalMs) {
    this.pollIntervalMs = pollIntervalMs;
    this.context = context;
    this.group = group;
    this.mode = mode;
    this.position = StreamPosition.fromPosition(start);
    Principal principal = context.environment().keyring().getPrincipal();
    this.positionCheck = new PositionCheck(principal, start, mode);
    this.refusalCheck = new RefusalCheck(principal);
    this.listener = listener;
    this.pages = new PageVerifier(context.verifier().withExpiredKeys(), group);
    this.source = new SourceSelector(context, group);
    this.heads = new HeadTracker(context, group, new HeadListener());
    this.acknowledger = new Acknowledger(context, group, position.sequence());
    this.nextHeadPollMs = context.getTimeMs();
    this.polledSequence = position.sequence();
  }

  /** Returns the last delivered block. */
  public StreamPosition getPosition() {
    return position;
  }

  /** Stops or resumes requesting pages. A page that is already requested is still delivered. */
  public void setPaused(boolean isPaused) {
    boolean isResumed = this.isPaused && !isPaused;
    this.isPaused = isPaused;
    if (isResumed) {
      source.extendDeadline();
      requestPage();
    }
  }

  /** Allows the group to prune up to {@code sequence}. Only a registered consumer may call it. */
  public void acknowledge(long sequence) {
    acknowledger.setDurableBlock(positionCheck.getPosition().getEpoch(), sequence);
  }

  void acknowledgePosition(Position saved) {
    if (!isLost(saved.getEpoch(), saved.getSequence())) {
      acknowledger.setDurableBlock(saved.getEpoch(), saved.getSequence());
      if (acknowledger.isUrgent()) {
        updateAcknowledgement();
      }
    }
  }

  CompletableFuture<Void> confirmPosition(Position saved) {
    if (isClosed || isLost(saved.getEpoch(), saved.getSequence())) {
      return CompletableFuture.failedFuture(createConfirmationFailure());
    }
    acknowledgePosition(saved);
    CompletableFuture<Void> confirmed = acknowledger.requestConfirmation(saved.getSequence());
    updateAcknowledgement();
    return confirmed;
  }

  /** Polls the heads now; {@link StreamListener#onHead} follows once 5 replicas have answered. */
  public void pollHeads() {
    nextHeadPollMs = context.getTimeMs() + HEAD_POLL_INTERVAL_MS;
    // An answer is compared with the position at the time of its request.
    if (heads.isPollComplete() && polledSequence != position.sequence()) {
      polledSequence = position.sequence();
      positionCheck.onPollStarted();
      heads.discardPendingAnswers();
    }
    heads.pollHeads();
  }

  public void close() {
    if (!isClosed && mayAcknowledge()) {
      acknowledger.sendIfNeeded(/* isBroadcast= */ true);
    }
    markClosed();
  }

  /** Closes once the last acknowledgement is confirmed, or after {@link #CLOSE_TIMEOUT_MS}. */
  CompletableFuture<Void> closeAfterAcknowledgement() {
    if (!isClosed && !isClosing) {
      isClosing = true;
      if (mayAcknowledge()) {
        acknowledger.sendIfNeeded(/* isBroadcast= */ true);
      }
      context.schedule(CLOSE_TIMEOUT_MS, this::markClosed);
      updateAcknowledgement();
    }
    return closure;
  }

  boolean isClosed() {
    return isClosed;
  }

  long getUnprovenByteCount() {
    return unprovenByteCount;
  }

  void onTick() {
    if (confirmation != null) {
      confirmation.requestReceipts(context);
    }
    boolean isSilent =
        isProbeArmed
            && requestedSequence != 0
            && context.getTimeMs() - requestTimeMs >= SILENCE_PROBE_MS;
    if (isSilent || context.getTimeMs() >= nextHeadPollMs) {
      isProbeArmed &= !isSilent;
      pollHeads();
    }
    boolean isProofDue = unprovenByteCount > 0 && context.getTimeMs() >= proofDeadlineMs;
    long expectedSequence =
        Math.max(getHead().getSequence(), position.sequence() + (isProofDue ? 1 : 0));
    source.limitTarget(expectedSequence);
    if (needsPages()
        && positionCheck.isReady()
        && source.checkStarvation(position.sequence(), expectedSequence)) {
      changeSource("it is behind the proven head");
    }
    requestPage();
    updateAcknowledgement();
    if (!isClosing && !isClosed) {
      listener.onTick(getHead().getSequence(), position.sequence());
    }
  }

  void onConnected(int replicaIndex) {
    heads.onConnected(replicaIndex);
    requestPage();
  }

  void onDisconnected(int replicaIndex) {
    if (replicaIndex == source.getSourceIndex()) {
      changeSource("it is disconnected");
      requestPage();
    }
  }

  void onFrame(int replicaIndex, Frame frame) {
    try {
      dispatchFrame(replicaIndex, frame);
    } catch (DeliveryException failure) {
      closeWithFailure(failure);
    }
  }

  void onFork(String description) {
    closeWithFailure(
        new DeliveryException(DeliveryException.Code.GROUP_DISTRUSTED, group, description));
  }

  private void dispatchFrame(int replicaIndex, Frame frame) {
    if (frame.hasStatusReply()) {
      heads.onStatus(replicaIndex, frame.getStatusReply());
    } else if (frame.hasSubmitReply()) {
      acknowledger.onSubmitReply(replicaIndex, frame.getSubmitReply());
      updateAcknowledgement();
    } else if (!frame.getStreamPage().getReceipt().isEmpty()) {
      onReceipt(replicaIndex, frame.getStreamPage().getReceipt());
    } else if (frame.hasStreamPage()
        && replicaIndex == source.getSourceIndex()
        && requestedSequence != 0
        && frame.getStreamPage().getFromSequence() == requestedSequence) {
      requestedSequence = 0;
      onPage(frame.getStreamPage());
    } else if (frame.getStreamPage().getFromSequence() > position.sequence()
        && !frame.getStreamPage().hasRefusal()) {
      source.onUnusedData(replicaIndex);
    }
  }

  private void closeWithFailure(DeliveryException failure) {
    if (!isClosed) {
      markClosed();
      listener.onFailure(failure);
    }
  }

  private void markClosed() {
    isClosed = true;
    discardUnprovenData();
    acknowledger.failConfirmations(createConfirmationFailure());
    closure.complete(null);
  }

  private DeliveryException createConfirmationFailure() {
    return new DeliveryException(
        DeliveryException.Code.UNAVAILABLE,
        group,
        "the subscription has ended, or a restore has discarded the acknowledged position");
  }

  private void updateAcknowledgement() {
    if (isClosing && !acknowledger.isAcknowledgementNeeded()) {
      markClosed();
    } else if (!isClosed && mayAcknowledge()) {
      if (isClosing) {
        acknowledger.skipInterval();
      }
      acknowledger.sendIfDue();
    }
  }

  /** A closing stream may need the next block to confirm its position. */
  private boolean needsPages() {
    return isClosing ? !positionCheck.isConfirmed() : !isPaused;
  }

  /** Discards the source's unproven blocks. The next tick asks the new source. */
  void changeSource(String reason) {
    LOGGER.debug("group={} leaves source={}: {}", group, source.getSourceIndex(), reason);
    discardUnprovenData();
    requestedSequence = 0;
    source.onSourceFailed();
  }

  private Receipt getHead() {
    return context.getHead(group);
  }

  private boolean mustAwaitHeads() {
    return positionCheck.isSuspended(getHead()) || context.getGroupHead(group).isUndecided();
  }

  private boolean isLost(long epoch, long sequence) {
    return Restores.findLoss(getHead(), epoch, sequence) != null;
  }

  /**
   * A position from another history would let the group prune blocks that were never delivered, and
   * one that has not passed its checks may be from an outdated store.
   */
  private boolean mayAcknowledge() {
    return positionCheck.isConfirmed() && positionCheck.isReady();
  }

  private void discardUnprovenData() {
    confirmation = null;
    pages.clear();
    fragments.reset();
    updateUnprovenByteCount();
  }

  private void updateUnprovenByteCount() {
    long byteCount = pages.getUnprovenByteCount() + fragments.getOffset();
    if (unprovenByteCount == 0) {
      proofDeadlineMs = context.getTimeMs() + PROOF_TIMEOUT_MS;
    }
    context.unprovenByteCount().addAndGet(byteCount - unprovenByteCount);
    unprovenByteCount = byteCount;
  }

  private void requestPage() {
    if (isClosed
        || !needsPages()
        || requestedSequence != 0
        || requestTimer != null
        || confirmation != null
        || !positionCheck.isReady()
        || mustAwaitHeads()) {
      return;
    }
    if (!source.getConnection().isConnected()) {
      changeSource("it is not connected");
    }
    long sequence = position.sequence() + pages.getUnprovenBlockCount() + 1;
    Frame request =
        Frame.newBuilder()
            .setStream(
                StreamRequest.newBuilder()
                    .setFromSequence(sequence)
                    .setFragmentOffset(fragments.getOffset()))
            .build();
    if (source.getConnection().send(request)) {
      requestedSequence = sequence;
      requestTimeMs = context.getTimeMs();
      requestHeadSequence = getHead().getSequence();
    }
  }

  private void onPage(StreamPage page) {
    if (page.hasRefusal()) {
      refusalCheck.checkRefusal(
          source.getSourceIndex(), page, positionCheck.getPosition(), getHead());
      changeSource("it refuses with " + page.getRefusal().getCode());
      return;
    }
    List<StreamBlock> blocks;
    try {
      StreamPage whole = fragments.addPage(page);
      blocks = whole == null ? List.of() : pages.addPage(whole, position.sequence());
    } catch (InvalidPageException | RuntimeException exception) {
      changeSource(String.valueOf(exception.getMessage()));
      return;
    }
    updateUnprovenByteCount();
    if (!blocks.isEmpty() && context.verifier().hasExpiredKeys(page.getProof())) {
      confirmation = new PageConfirmation(blocks, page.getProof());
      confirmation.requestReceipts(context);
    } else if (!blocks.isEmpty()) {
      deliverBlocks(blocks, page.getProof());
    } else {
      source.onUnusedData(source.getSourceIndex());
    }
    long delayMs = requestTimeMs + pollIntervalMs.getAsLong() - context.getTimeMs();
    if (delayMs > 0
        && requestedSequence == 0
        && page.hasProof()
        && requestHeadSequence <= position.sequence()
        && page.getSerializedSize() < LARGE_PAGE_BYTES) {
      requestTimer = context.schedule(delayMs, this::onRequestTimer);
    }
    requestPage();
  }

  private void onReceipt(int replicaIndex, ByteString receipt) {
    PageConfirmation page = confirmation;
    if (page != null && page.addReceipt(replicaIndex, receipt)) {
      confirmation = null;
      deliverBlocks(page.blocks, page.proof);
      requestPage();
    }
  }

  private void onRequestTimer() {
    requestTimer = null;
    requestPage();
  }

  private void deliverBlocks(List<StreamBlock> blocks, CommitProof proof) {
    Receipt first = blocks.get(0).receipt();
    Receipt last = blocks.get(blocks.size() - 1).receipt();
    context.observeBlocks(position.proof(), blocks, proof);
    if (isClosed || !checkHistory(last, Restores.parseSignedReceipt(proof))) {
      return;
    }
    StreamPosition next = new StreamPosition(last.getSequence(), proof);
    Position start = positionCheck.getPosition();
    positionCheck.advancePosition(first, next.toPosition(group));
    // The listener may resume the stream, which then requests the page after `next`.
    position = next;
    refusalCheck.clearRefusals();
    isProbeArmed = true;
    source.onProgress(last);
    blocks.forEach(acknowledger::onBlock);
    try {
      listener.onBlocks(blocks, next);
    } catch (RuntimeException | Error failure) {
      positionCheck.rewindPosition(start);
      position = StreamPosition.fromPosition(start);
      requestedSequence = 0;
      throw failure;
    }
  }

  /** Returns whether the blocks up to the proven receipt {@code last} can be delivered now. */
  private boolean checkHistory(Receipt last, Receipt signed) {
    boolean isProvisional = mode.isSubscription() && Restores.isProvisional(signed);
    context.observeReceipt(isProvisional ? signed : last);
    if (mustAwaitHeads()
        || getHead().getEpoch() < context.verifier().getConfig().log().getRestartEpoch(group)) {
      // Only a poll can tell whether the group has resumed since, and which blocks it has kept.
      pollHeads();
      return false;
    }
    positionCheck.checkRestores(getHead());
    if (isLost(last.getEpoch(), last.getSequence())) {
      changeSource("it sent blocks that a restore has discarded");
      return false;
    }
    if (context.getGroupHead(group).isAbandoned(signed)
        || (isProvisional && !Restores.mayShareCut(getHead(), signed))) {
      changeSource("its proof is from a restore that was never accepted");
      return false;
    }
    return true;
  }

  private final class HeadListener implements HeadTracker.Listener {
    @Override
    public boolean needsSettlement() {
      return mode.isSubscription();
    }

    @Override
    public boolean needsWaitingReservations() {
      return listener.needsWaitingReservations();
    }

    @Override
    public void onActiveStatus(int replicaIndex, ReplicaStatus status, Position head) {
      if (Readiness.isVoting(status)) {
        listener.onVotingReplica(replicaIndex, status);
      }
      if (positionCheck.isSuspended(getHead()) || isLost(head.getEpoch(), head.getSequence())) {
        return;
      }
      if (mode.isSubscription() && status.hasPendingRestore()) {
        // A restored replica has lost acknowledgements, and the group's next block proves that.
        return;
      }
      boolean wasReady = positionCheck.isReady();
      positionCheck.checkRestores(getHead());
      positionCheck.checkStatus(replicaIndex, status, head);
      if (!wasReady && positionCheck.isReady()) {
        listener.onPositionVerified(Restores.getRestartEpoch(getHead()));
        requestPage();
      }
      if (mayAcknowledge()) {
        listener.onPositionConfirmed();
      }
      if (positionCheck.checkForeignAcknowledgement(acknowledger.getSentSequence())) {
        listener.onForeignAcknowledgement();
      }
    }

    @Override
    public void onPollCompleted() {
      if (positionCheck.isSuspended(getHead())) {
        // A later block may have resumed the group.
        if (heads.isLastCertified(getHead().getSequence())) {
          throw positionCheck.createSuspensionFailure(getHead());
        }
      } else if (!isClosed) {
        listener.onHead(getHead().getSequence());
      }
    }
  }
}
