package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.BlockId;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.SignedPrepareVote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Syncs and sends the votes of one epoch. A prepare vote is signed once it is synced or under the
 * durable {@link VoteCeiling}. {@link CommitVoter} signs the commit votes.
 */
final class Voter {
  private static final int RESEND_TICKS = 2;

  /** A block of this size is executed while its confirmations are in flight. */
  private static final int EAGER_EXECUTION_BYTES = 2 << 10;

  private final NodeContext context;
  private final VoteCollector collector;
  private final Consumer<SignedPrepareVote> onPrepareVote;
  private final VoteCeiling ceiling;
  private final CertificateConfirmation confirmation;
  private final CommitVoter commitVoter;
  private final long epoch;

  /** Accepted proposals that await a prepare vote, in order. */
  private final Deque<ChainBlock> candidates = new ArrayDeque<>();

  private final List<BlockId> unsyncedVotes = new ArrayList<>();
  private long syncRequestedSequence;

  private @Nullable BlockVote lastPrepareVote;
  private int ticksSinceSend;

  Voter(
      NodeContext context,
      VoteCollector collector,
      TokenKeyExchange keyExchange,
      Consumer<SignedPrepareVote> onPrepareVote) {
    this.context = context;
    this.collector = collector;
    this.onPrepareVote = onPrepareVote;
    ceiling = new VoteCeiling(context);
    confirmation = new CertificateConfirmation(context);
    commitVoter = new CommitVoter(context, keyExchange, confirmation);
    epoch = context.getEpoch();
    if (hasVoted()) {
      // The vote may have been logged but not sent before a restart.
      unsyncedVotes.add(context.state.getLastVote());
    }
  }

  /**
   * Adds a validated proposal. If its parent is from an earlier epoch, its reports are verified.
   */
  void addCandidate(ChainBlock block) {
    candidates.add(block);
  }

  /**
   * Logs the prepare votes that are due, and sends them with the commit votes after at most one
   * sync.
   */
  void castVotes() {
    candidates.removeIf(block -> block.isCertified || !context.chain.containsBlock(block));
    if (!context.isActive) {
      return;
    }
    while (!candidates.isEmpty() && mayPrepare(candidates.getFirst())) {
      ChainBlock block = candidates.removeFirst();
      BlockId vote = block.rank.toBlockId(block.hash);
      context.state.raiseLastVote(vote);
      context.log.appendVote(vote);
      unsyncedVotes.add(vote);
    }
    ChainBlock highest = context.chain.getHighest();
    boolean hasNewCertificate =
        highest.rank.epoch() == epoch
            && highest.getSequence() > Math.max(syncRequestedSequence, getCommittedSequence());
    if (hasNewCertificate) {
      syncRequestedSequence = highest.getSequence();
    } else if (unsyncedVotes.isEmpty()) {
      return;
    }
    List<BlockId> prepareVotes = List.copyOf(unsyncedVotes);
    unsyncedVotes.clear();
    long preparedSequence = syncRequestedSequence;
    if (!hasNewCertificate && ceiling.coversLastVote()) {
      signVotes(prepareVotes);
      return;
    }
    long startNanos = context.getNowNanos();
    ceiling.raiseAndSync(
        () -> {
          if (context.getEpoch() == epoch && context.isActive) {
            confirmation.confirmCertificate(preparedSequence);
            signVotes(prepareVotes);
            context.timeouts.recordDelay(context.getNowNanos() - startNanos);
          }
        });
  }

  /** Records that a peer has synced this epoch's certificates through {@code sequence}. */
  void addConfirmation(int senderIndex, long sequence) {
    if (confirmation.addConfirmation(senderIndex, sequence)) {
      castCommitVotes();
    }
  }

  /** Sends the commit votes that have waited only for execution or for confirmations. */
  void castCommitVotes() {
    if (context.isActive) {
      signVotes(List.of());
    }
  }

  /** Seals the uncommitted blocks' votes again if a key has changed. */
  void replaceStaleVotes() {
    if (commitVoter.hasStaleVotes()) {
      castCommitVotes();
    }
  }

  /**
   * Executes the certified blocks. Reads and launches wait from a block's execution to its commit
   * proof, so with direct confirmations a lone small block is executed only once it is confirmed,
   * or at the next tick.
   */
  void advanceExecution() {
    ChainBlock highest = context.chain.getHighest();
    boolean isDeferred =
        context.isActive
            && !context.sealsVotes()
            && highest.rank.epoch() == epoch
            && highest.getSequence() == getCommittedSequence() + 1
            && highest.getSequence() > confirmation.getConfirmedSequence()
            && highest.getBody().location().byteCount() < EAGER_EXECUTION_BYTES;
    if (!isDeferred) {
      context.chain.advanceExecution();
    }
  }

  /** Repeats the latest votes while they are undecided. They imply the earlier ones. */
  void onTick() {
    ceiling.onTick();
    confirmation.onTick();
    context.chain.advanceExecution();
    if (++ticksSinceSend < RESEND_TICKS || !context.isActive) {
      return;
    }
    ConsensusMessage.Builder message = ConsensusMessage.newBuilder();
    if (lastPrepareVote != null && !isCertified(lastPrepareVote.getSequence())) {
      message.addPrepareVotes(lastPrepareVote);
    }
    commitVoter.repeatVotes(message);
    sendVotes(message);
  }

  /**
   * Returns whether a vote for {@code block} keeps this epoch's certificates on one chain: it must
   * extend the last vote, or a certified block at or above that vote.
   */
  private boolean mayPrepare(ChainBlock block) {
    if (!hasVoted() && block.parent != null && block.parent.rank.epoch() < epoch) {
      return true;
    }
    BlockId lastVote = context.state.getLastVote();
    ChainBlock parent = block.parent;
    return parent != null
        && parent.rank.epoch() == epoch
        && context.state.isAboveAllVotes(block.rank)
        && (parent.isCertified || parent.hash.equals(lastVote.getHash()));
  }

  private void signVotes(List<BlockId> prepareVotes) {
    ConsensusMessage.Builder message = ConsensusMessage.newBuilder();
    for (BlockId vote : prepareVotes) {
      if (!isCertified(vote.getSequence())) {
        ByteString statement = ConsensusEncoding.encodePrepareVote(context.group, vote);
        lastPrepareVote =
            BlockVote.newBuilder()
                .setSequence(vote.getSequence())
                .setSignature(context.signatures.sign(Keyring.Domain.PREPARE, statement))
                .build();
        message.addPrepareVotes(lastPrepareVote);
        onPrepareVote.accept(
            SignedPrepareVote.newBuilder()
                .setBlock(vote)
                .setSignature(lastPrepareVote.getSignature())
                .build());
      }
    }
    advanceExecution();
    commitVoter.addVotes(message);
    sendVotes(message);
  }

  private void sendVotes(ConsensusMessage.Builder message) {
    if (message.getPrepareVotesCount() + message.getCommitVotesCount() == 0) {
      return;
    }
    ticksSinceSend = 0;
    message.setEpoch(epoch);
    if (!context.isLeader()) {
      context.getPeer(context.getLeaderIndex()).send(message);
    } else {
      collector.addVotes(context.ownIndex, message.build());
      context.scheduleStep();
    }
  }

  private boolean hasVoted() {
    BlockId lastVote = context.state.getLastVote();
    return lastVote.getEpoch() == epoch && lastVote.getSequence() > 0;
  }

  private boolean isCertified(long sequence) {
    return !new Rank(epoch, sequence).isAbove(context.chain.getHighest().rank);
  }

  private long getCommittedSequence() {
    return context.chain.getCommitted().getSequence();
  }
}
