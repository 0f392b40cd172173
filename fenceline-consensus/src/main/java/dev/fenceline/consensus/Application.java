package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.Block;
import dev.fenceline.protocol.wire.CommitProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates, executes and commits blocks. Consensus treats payloads as opaque. */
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

  /**
   * Asks for a snapshot, because peers have discarded blocks that this replica lacks. Repeated
   * calls are harmless. It ends with {@link Consensus#onSnapshotInstalled}.
   */
  void requestSnapshot();
}
