package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.Proposal;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A follower's proposals of one epoch, from their arrival until they join the chain. */
final class ProposalQueue {
  /** A follower accepts no block further above its committed one, except an epoch's first. */
  static final int MAX_UNCOMMITTED_BLOCKS = 32;

  private static final int MAX_PENDING_COUNT = 64;
  private static final int ATTACHMENT_RESEND_TICKS = 3;

  /** How a block's time compares with this replica's clock when the proposal is read. */
  private enum Timeliness {
    TIMELY,
    /** Too old, but it may have been timely when it arrived. */
    READ_LATE,
    UNTIMELY
  }

  private static final class PendingProposal {
    final HashedBlock hashed;
    final List<EpochReport> reports;
    final Timeliness timeliness;
    Application.@Nullable Content content;
    boolean hasRequestedAttachments;
    int ticksSinceRequest;
    int resendTickCount = ATTACHMENT_RESEND_TICKS;
    private long attachmentByteCount;

    PendingProposal(HashedBlock hashed, Proposal proposal, Timeliness timeliness) {
      this.hashed = hashed;
      this.reports = proposal.getReportsList();
      this.timeliness = timeliness;
    }

    /** Sums the attachments on demand, because most proposals leave the queue at once. */
    long getByteCount() {
      if (content != null && attachmentByteCount == 0) {
        attachmentByteCount = content.getAttachments().stream().mapToLong(ByteString::size).sum();
      }
      return hashed.bytes().size() + attachmentByteCount;
    }
  }

  private final NodeContext context;
  private final Voter voter;
  private final LeaderMonitor monitor;
  private final long clockToleranceMillis;
  private final NavigableMap<Long, PendingProposal> pendingProposals = new TreeMap<>();
  private long acceptedSequence;

  ProposalQueue(NodeContext context, Voter voter, LeaderMonitor monitor) {
    this.context = context;
    this.voter = voter;
    this.monitor = monitor;
    clockToleranceMillis = context.config.getSetting(Setting.CLOCK_TOLERANCE_MS);
    if (context.state.getLastVote().getEpoch() == context.getEpoch()) {
      acceptedSequence = context.state.getLastVote().getSequence();
      monitor.onBlockSeen(acceptedSequence);
    }
  }

  boolean hasAcceptedProposal() {
    return acceptedSequence > 0;
  }

  /**
   * Returns whether the epoch's first block waits for the block {@code hash} or its certificate.
   */
  boolean isAwaitingParent(ByteString hash) {
    PendingProposal first = getFirstPending();
    return first != null
        && !first.reports.isEmpty()
        && first.hashed.block().getParentHash().equals(hash);
  }

  /** Returns whether the next block is missing only attachments that are expected soon. */
  boolean isAwaitingAttachments() {
    PendingProposal first = getFirstPending();
    return first != null
        && first.hasRequestedAttachments
        && first.ticksSinceRequest < ATTACHMENT_RESEND_TICKS - 1
        && context.chain.findBlock(first.hashed.block().getParentHash()) != null;
  }

  void addProposal(Proposal proposal) throws InvalidMessageException {
    HashedBlock hashed = HashedBlock.parseBlock(proposal.getData().getBlock());
    Block block = hashed.block();
    if (block.getGroup() != context.group || block.getEpoch() != context.getEpoch()) {
      throw new InvalidMessageException(
          "the proposal has group=%d and epoch=%d".formatted(block.getGroup(), block.getEpoch()));
    }
    if (block.getSequence() <= getSettledSequence()) {
      return;
    }
    PendingProposal pending =
        pendingProposals.computeIfAbsent(
            block.getSequence(), _ -> new PendingProposal(hashed, proposal, classifyTime(block)));
    if (proposal.getHasAttachments()
        && pending.hasRequestedAttachments
        && pending.content == null) {
      validateProposal(pending, proposal.getData().getAttachmentsList());
    }
    evictProposals();
  }

  /** Moves the proposals that are ready to the chain, and returns whether there were any. */
  boolean acceptProposals() throws InvalidMessageException {
    pendingProposals.headMap(getSettledSequence(), true).clear();
    long previousSequence = acceptedSequence;
    Iterator<PendingProposal> iterator = pendingProposals.values().iterator();
    try {
      while (iterator.hasNext()) {
        if (acceptProposal(iterator.next())) {
          iterator.remove();
        } else if (getPendingByteCount() > BlockLimits.PENDING_BYTES) {
          break;
        }
      }
    } catch (InvalidMessageException exception) {
      pendingProposals.clear();
      throw exception;
    }
    evictProposals();
    return acceptedSequence > previousSequence;
  }

  /**
   * Repeats requests for attachments, at doubling intervals. A reply in transit holds up the
   * leader's later messages, so nothing is repeated while the leader is silent.
   */
  void onTick() {
    Peer leader = context.getPeer(context.getLeaderIndex());
    boolean isLeaderHeard =
        context.timeouts.getActiveNanos() - leader.lastHeardNanos
            < ATTACHMENT_RESEND_TICKS * context.timeouts.getTickNanos();
    for (PendingProposal pending : pendingProposals.values()) {
      if (pending.hasRequestedAttachments
          && pending.content == null
          && ++pending.ticksSinceRequest >= pending.resendTickCount
          && isLeaderHeard) {
        pending.resendTickCount = 2 * pending.ticksSinceRequest;
        requestAttachments(pending);
      }
    }
  }

  /** A replica that is catching up needs the newest proposals, and fetches the older blocks. */
  private void evictProposals() {
    while (pendingProposals.size() > MAX_PENDING_COUNT
        || getPendingByteCount() > BlockLimits.PENDING_BYTES) {
      pendingProposals.pollFirstEntry();
    }
  }

  /** Returns whether {@code pending} has left the queue. */
  private boolean acceptProposal(PendingProposal pending) throws InvalidMessageException {
    Block block = pending.hashed.block();
    if (context.chain.findBlock(pending.hashed.hash()) != null) {
      return true;
    }
    ChainBlock parent = context.chain.findBlock(block.getParentHash());
    if (parent != null && block.getSequence() != parent.getSequence() + 1) {
      throw new InvalidMessageException(
          "the proposal at sequence=" + block.getSequence() + " has its parent at " + parent.rank);
    }
    boolean isFirst = parent != null && parent.rank.epoch() < block.getEpoch();
    long distance = block.getSequence() - context.chain.getCommitted().getSequence();
    boolean isWindowFull =
        distance > MAX_UNCOMMITTED_BLOCKS
            || context.chain.getUncommittedByteCount() >= BlockLimits.UNCOMMITTED_BYTES;
    if (isWindowFull && (!isFirst || hasAcceptedProposal())) {
      return false;
    }
    if (pending.content == null && !pending.hasRequestedAttachments) {
      monitor.onBlockSeen(block.getSequence());
      validateProposal(pending, null);
    }
    if (pending.content == null
        || parent == null
        || (isFirst && !parent.isCertified)
        || !context.application.canExecute(pending.content)) {
      return false;
    }

    if (isFirst) {
      context.signatures.verifyReports(block.getEpoch(), pending.reports, parent.rank);
    }
    ChainBlock accepted = context.chain.appendBlock(parent, pending.hashed, pending.content);
    acceptedSequence = block.getSequence();
    // An untimely block gets no vote, but is executed if the others certify it.
    // One that was read late must not step back, which the group clock could take for a jump.
    if (pending.timeliness == Timeliness.TIMELY
        || (pending.timeliness == Timeliness.READ_LATE
            && parent.hasTimeAtMost(block.getTimeMs()))) {
      voter.addCandidate(accepted);
    }
    return true;
  }

  private void validateProposal(PendingProposal pending, @Nullable List<ByteString> attachments)
      throws InvalidMessageException {
    switch (context.application.validateBlock(pending.hashed.block(), attachments, false)) {
      case Application.Validation.Valid valid -> pending.content = valid.content();
      case Application.Validation.MissingAttachments _ -> {
        if (attachments == null) {
          requestAttachments(pending);
        }
      }
      case Application.Validation.Invalid invalid ->
          throw new InvalidMessageException("invalid proposal: " + invalid.reason());
    }
  }

  private void requestAttachments(PendingProposal pending) {
    pending.hasRequestedAttachments = true;
    monitor.onAttachmentsRequested(pending.hashed.block().getSequence());
    context
        .getPeer(context.getLeaderIndex())
        .send(
            ConsensusMessage.newBuilder()
                .setEpoch(context.getEpoch())
                .setRequestedAttachmentSequence(pending.hashed.block().getSequence()));
  }

  private Timeliness classifyTime(Block block) {
    long nowMillis = context.scheduler.getWallClockMillis();
    long earliestMillis = nowMillis - clockToleranceMillis;
    long readDelayMillis = context.timeouts.getMaxReadDelayNanos(context.getNowNanos()) / 1_000_000;
    if (block.getTimeMs() < earliestMillis - readDelayMillis
        || block.getTimeMs() > nowMillis + clockToleranceMillis) {
      return Timeliness.UNTIMELY;
    }
    return block.getTimeMs() < earliestMillis ? Timeliness.READ_LATE : Timeliness.TIMELY;
  }

  private long getSettledSequence() {
    return Math.max(acceptedSequence, context.chain.getCommitted().getSequence());
  }

  private long getPendingByteCount() {
    long byteCount = 0;
    for (PendingProposal pending : pendingProposals.values()) {
      byteCount += pending.getByteCount();
    }
    return byteCount;
  }

  private @Nullable PendingProposal getFirstPending() {
    var entry = pendingProposals.higherEntry(getSettledSequence());
    return entry == null ? null : entry.getValue();
  }
}
