package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.StreamPage;
import dev.fenceline.protocol.wire.StreamRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  private final StreamContext context;
  private final int group;
  private final StreamListener listener;
  private final LongSupplier pollIntervalMs;
  private final PageVerifier pages;
  private final HeadTracker heads;
  private final SourceSelector source;
  private final Acknowledger acknowledger;

  private StreamPosition position;
  private boolean isPaused;
  private boolean isClosed;

  /** The from_sequence of the request that awaits its page, or 0. */
  private long requestedSequence;

  /** The proven head when that request was sent. A page that ends below it leaves a backlog. */
  private long requestHeadSequence;

  private long requestTimeMs;
  private Scheduler.@Nullable Timer requestTimer;
  private long nextHeadPollMs;
  private boolean isProbeArmed;

  /** The latest non-retryable refusal of each replica at the current position. */
  private final Map<Integer, StreamPage> refusals = new TreeMap<>();

  GroupStream(
      StreamContext context,
      int group,
      StreamPosition position,
      StreamListener listener,
      LongSupplier pollIntervalMs) {
    this.pollIntervalMs = pollIntervalMs;
    this.context = context;
    this.group = group;
    this.position = position;
    this.listener = listener;
    this.pages = new PageVerifier(context.verifier(), group);
    this.heads = new HeadTracker(context, group, this::onHeadPollCompleted);
    this.source = new SourceSelector(context, group);
    this.acknowledger = new Acknowledger(context, group, position.sequence());
    this.nextHeadPollMs = context.getTimeMs();
  }

  /** Returns the last delivered block. */
  public StreamPosition getPosition() {
    return position;
  }

  /** Returns the highest sequence that a replica has proven. */
  public long getHeadSequence() {
    return Math.max(heads.getHeadSequence(), position.sequence());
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
    acknowledger.setDurableSequence(sequence);
  }

  /** Polls the heads now; {@link StreamListener#onHead} follows once 5 replicas have answered. */
  public void pollHeads() {
    nextHeadPollMs = context.getTimeMs() + HEAD_POLL_INTERVAL_MS;
    heads.pollHeads();
  }

  public void close() {
    isClosed = true;
    pages.clear();
  }

  boolean isClosed() {
    return isClosed;
  }

  long getUnprovenByteCount() {
    return pages.getUnprovenByteCount();
  }

  void onTick() {
    boolean isSilent =
        isProbeArmed
            && requestedSequence != 0
            && context.getTimeMs() - requestTimeMs >= SILENCE_PROBE_MS;
    if (isSilent || context.getTimeMs() >= nextHeadPollMs) {
      isProbeArmed &= !isSilent;
      pollHeads();
    }
    if (!isPaused
        && position.sequence() >= 0
        && source.checkStarvation(position.sequence(), heads.getHeadSequence())) {
      changeSource("it is behind the proven head");
    }
    requestPage();
    acknowledger.sendIfDue(source.getLeaderIndex());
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
    if (frame.hasStatusReply()) {
      heads.onStatus(replicaIndex, frame.getStatusReply());
    } else if (frame.hasSubmitReply()) {
      acknowledger.onSubmitReply(frame.getSubmitReply());
    } else if (frame.hasStreamPage()
        && replicaIndex == source.getSourceIndex()
        && requestedSequence != 0
        && frame.getStreamPage().getFromSequence() == requestedSequence) {
      requestedSequence = 0;
      onPage(frame.getStreamPage());
    }
  }

  void onFork(String description) {
    if (!isClosed) {
      close();
      listener.onFork(description);
    }
  }

  /** Discards the source's unproven blocks. The next tick asks the new source. */
  void changeSource(String reason) {
    LOGGER.debug("group={} leaves source={}: {}", group, source.getSourceIndex(), reason);
    pages.clear();
    requestedSequence = 0;
    source.onSourceFailed();
  }

  private void onHeadPollCompleted(long headSequence) {
    if (position.equals(StreamPosition.HEAD)) {
      position = StreamPosition.afterSequence(headSequence);
      requestPage();
    }
    if (!isClosed) {
      listener.onHead(headSequence);
    }
  }

  private void requestPage() {
    if (isClosed
        || isPaused
        || requestedSequence != 0
        || requestTimer != null
        || position.sequence() < 0) {
      return;
    }
    if (!source.getConnection().isConnected()) {
      changeSource("it is not connected");
    }
    long sequence = position.sequence() + pages.getUnprovenBlockCount() + 1;
    Frame request =
        Frame.newBuilder().setStream(StreamRequest.newBuilder().setFromSequence(sequence)).build();
    if (source.getConnection().send(request)) {
      requestedSequence = sequence;
      requestTimeMs = context.getTimeMs();
      requestHeadSequence = heads.getHeadSequence();
    }
  }

  private void onPage(StreamPage page) {
    if (page.hasRefusal()) {
      onRefusal(page);
      return;
    }
    List<StreamBlock> blocks;
    try {
      blocks = pages.addPage(page, position.sequence());
    } catch (InvalidPageException exception) {
      changeSource(String.valueOf(exception.getMessage()));
      return;
    }
    if (!blocks.isEmpty()) {
      deliverBlocks(blocks, page.getProof());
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

  private void onRequestTimer() {
    requestTimer = null;
    requestPage();
  }

  private void deliverBlocks(List<StreamBlock> blocks, CommitProof proof) {
    Receipt first = blocks.get(0).receipt();
    Receipt last = blocks.get(blocks.size() - 1).receipt();
    observeBlocks(blocks, proof);
    CommitProof previous = position.proof();
    if (previous != null
        && !Digests.computeDigest(Digests.Domain.RECEIPT, previous.getReceipts(0))
            .equals(first.getParentReceiptHash())) {
      List<ByteString> ancestors =
          blocks.stream().limit(blocks.size() - 1L).map(StreamBlock::receiptBytes).toList();
      context
          .forkDetector()
          .observeEvidence(EvidenceVerifier.createEvidence(previous, ancestors, proof));
    }
    if (isClosed) {
      return;
    }
    position = new StreamPosition(last.getSequence(), proof);
    refusals.clear();
    isProbeArmed = true;
    source.onProgress(last);
    blocks.forEach(acknowledger::onBlock);
    listener.onBlocks(blocks, position);
  }

  /** Extends the proof backward over the blocks, so that each can be compared with a head. */
  private void observeBlocks(List<StreamBlock> blocks, CommitProof proof) {
    int lastIndex = blocks.size() - 1;
    int firstIndex =
        Math.max(0, lastIndex - (Limits.MAX_RECEIPTS_PER_PROOF - proof.getReceiptsCount()));
    CommitProof.Builder extended = proof.toBuilder().clearReceipts();
    blocks
        .subList(firstIndex, lastIndex)
        .forEach(block -> extended.addReceipts(block.receiptBytes()));
    extended.addAllReceipts(proof.getReceiptsList());
    context.forkDetector().observeProof(extended.build(), blocks.get(firstIndex).receipt());
  }

  private void onRefusal(StreamPage page) {
    ErrorCode code = page.getRefusal().getCode();
    if (code != ErrorCode.UNAVAILABLE && code != ErrorCode.RESOURCE_EXHAUSTED) {
      refusals.put(source.getSourceIndex(), page);
    }
    changeSource(Names.quote(page.getRefusal().getMessage()));
    if (refusals.size() >= Quorums.WEAK_QUORUM) {
      // The lowest of 3 claims is at most an honest replica's.
      StreamPage lowest =
          Collections.min(
              refusals.values(), Comparator.comparingLong(StreamPage::getPrunedSequence));
      refusals.clear();
      listener.onRefusal(lowest.getRefusal(), Math.max(0, lowest.getPrunedSequence()));
    }
  }
}
