package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.BlockVote;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated service, as consensus sees it. Consensus treats payloads as opaque. */
public interface Application {
  /**
   * A validated payload. Attachments are data that the payload names by digest. They are logged
   * with the block and served on request, but a proposal omits them.
   */
  interface Content {
    ByteString getPayload();

    List<ByteString> getAttachments();
  }

  /** The result of validating a block's payload. */
  sealed interface Validation {
    /** The block may be voted for and executed. */
    record Valid(Content content) implements Validation {}

    /** Fetch the block's attachments from a peer, and validate again. */
    record MissingAttachments() implements Validation {}

    /** No honest leader proposes this payload, or the supplied attachments are not its own. */
    record Invalid(String reason) implements Validation {}
  }

  /** Returns whether this replica, as leader, has requests that no block of this epoch holds. */
  boolean hasPendingRequests();

  /** Returns whether a pending request asks for a block before the block interval ends. */
  default boolean hasUrgentRequests() {
    return false;
  }

  /** Returns the time until the pending requests' senders flush again, or 0 if none has said. */
  default long getNextFlushDelayNanos() {
    return 0;
  }

  /** Takes the next block's requests. The payload is empty if none is pending. */
  Content createContent(long epoch);

  /** Returns the content of a block without requests. The pending ones stay pending. */
  Content createEmptyContent();

  /**
   * Validates a block independently of the replicated state.
   *
   * @param attachments all of the block's attachments, or null to use local copies
   * @param isTrusted true for a block from the own log or under a verified certificate, whose
   *     client signatures need no check
   */
  Validation validateBlock(Block block, @Nullable List<ByteString> attachments, boolean isTrusted);

  /**
   * Returns whether this replica has the data to execute a valid block. If not, the block stays out
   * of the chain, as if it were lost. A true result holds until a snapshot is installed.
   */
  default boolean canExecute(Content content) {
    return true;
  }

  /** Returns the sequence below which this replica may lack results, or 0 if it lacks none. */
  default long getHistoryBoundary() {
    return 0;
  }

  /** Returns whether this replica refuses new requests for lack of space, and should not lead. */
  default boolean isDiskNearlyFull() {
    return false;
  }

  /**
   * Starts to execute the next block in the background, or returns false if that is not worthwhile.
   * {@link Consensus#onExecutionFinished} follows. Unless a snapshot is installed first, {@link
   * #executeBlock} is called for this block before any rollback and any other block.
   */
  default boolean startExecution(Block block, ByteString blockHash, Content content) {
    return false;
  }

  /** Returns whether {@link #executeBlock} would wait for the block of {@link #startExecution}. */
  default boolean isExecuting() {
    return false;
  }

  /** Executes the next block tentatively, or awaits its execution, and returns its receipt. */
  ByteString executeBlock(Block block, ByteString blockHash, Content content);

  /** Discards every executed block above {@code sequence}; none of them is committed. Slow. */
  void rollBackTo(long sequence);

  /**
   * Commits every executed block up to and including the proof's last receipt.
   *
   * @param proof one receipt, equal to the one that {@link #executeBlock} returned, and signatures
   */
  void commitBlocks(long sequence, CommitProof proof);

  /** Tells the leader that the block which it proposed at {@code proposalNanos} is certified. */
  default void onBlockPrepared(long sequence, long proposalNanos) {}

  /** Adds MACs to this replica's commit vote for an executed block. */
  default BlockVote authenticateVote(BlockVote vote, ByteString receipt) {
    return vote;
  }

  /** Gives the leader an unverified commit vote of its epoch. */
  default void onCommitVote(int signerIndex, BlockVote vote) {}

  /** Lists the MACs that the signers of a proof for {@code sequence} have made for this group. */
  default List<ByteString> listAuthenticators(long sequence, CommitProof proof) {
    return List.of();
  }

  /**
   * Offers a follower the leader's unverified proof for an executed block. If it is authentic, the
   * block can no longer be rolled back, and the application may answer reads from it.
   *
   * @return whether it is authentic and {@link #commitBlocks} may wait for up to one tick
   */
  default boolean acceptAuthenticProof(
      long sequence, CommitProof proof, List<ByteString> authenticators) {
    return false;
  }

  /** Called when the replica enters an epoch, and when {@link Consensus#isActive} changes. */
  void onStatusChanged();

  /** Reports a leader change and its cause, before the state changes. */
  default void onEnteringEpoch(long epoch, String cause) {}

  /**
   * Asks for a snapshot, because peers have discarded blocks that this replica lacks. Repeated
   * calls are harmless. It ends with {@link Consensus#onSnapshotInstalled}.
   */
  void requestSnapshot();

  /** Reports a verified proof that contradicts the block committed at its sequence. */
  void onConflictingProof(CommitProof proof);
}
