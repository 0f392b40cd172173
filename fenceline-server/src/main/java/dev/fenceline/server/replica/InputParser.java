package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.ByteStrings;
import dev.fenceline.protocol.limit.MessageLimits;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.BlockPayload;
import dev.fenceline.protocol.wire.SignedBatch;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses batches and block payloads. While a prepared frame is handled, it returns the results that
 * {@link InputPreparer} has computed for the same input. Each parse method throws {@link
 * IllegalArgumentException} if its input is malformed.
 */
final class InputParser {
  /** A block's payload, and what it holds. */
  record ParsedPayload(ByteString bytes, BlockPayload message, List<ParsedBatch> batches) {}

  /** The results for one frame. */
  static final class Prepared {

    @Nullable ParsedBatch batch;
    @Nullable ParsedPayload payload;
  }

  private static final MessageLimits PAYLOAD_LIMITS =
      MessageLimits.compileType(BlockPayload.getDescriptor());

  private static final int RECENT_BATCH_COUNT = 256;

  /**
   * A batch that has timed out reaches a leader 8 times and a follower twice, just when they are
   * short of CPU time. The references are weak, so the table retains no memory of its own.
   */
  private final List<WeakReference<ParsedBatch>> recentBatches =
      new ArrayList<>(Collections.nCopies(RECENT_BATCH_COUNT, new WeakReference<>(null)));

  private final Membership membership;
  private final int group;
  private @Nullable Prepared prepared;

  InputParser(Environment environment) {
    this.membership = environment.membership();
    this.group = environment.keyring().getPrincipal().group();
  }

  void runWithPrepared(Prepared results, Runnable frameHandler) {
    prepared = results;
    try {
      frameHandler.run();
    } finally {
      prepared = null;
    }
  }

  ParsedBatch parseBatch(SignedBatch signed) {
    int slot =
        (signed.getSignature().hashCode() + signed.getBody().size()) & (RECENT_BATCH_COUNT - 1);
    ParsedBatch parsed =
        prepared == null || prepared.batch == null ? recentBatches.get(slot).get() : prepared.batch;
    if (parsed == null || !parsed.signed().equals(signed)) {
      parsed = ParsedBatch.parseBatch(membership.getConfig(), group, signed);
      recentBatches.set(slot, new WeakReference<>(parsed));
    }
    return parsed;
  }

  /** A certified block is exempt from the limits, which may have changed since it was proposed. */
  ParsedPayload parsePayload(ByteString bytes, boolean isCertified) {
    ParsedPayload parsed = prepared == null ? null : prepared.payload;
    // Unlike ByteString.equals, this comparison is vectorized.
    if (parsed != null
        && Arrays.equals(ByteStrings.getArray(parsed.bytes), ByteStrings.getArray(bytes))) {
      return parsed;
    }
    if (!isCertified) {
      return parseProposedPayload(bytes);
    }
    BlockPayload message = BlockContent.parsePayload(bytes);
    return new ParsedPayload(
        bytes, message, BlockContent.parseBatches(membership.getConfig(), group, message));
  }

  private ParsedPayload parseProposedPayload(ByteString bytes) {
    try {
      PAYLOAD_LIMITS.checkMessage(
          bytes.newCodedInput(), membership.getConfig().getProtocolVersion());
      BlockPayload message = BlockContent.parsePayload(bytes);
      List<ParsedBatch> batches = new ArrayList<>(message.getBatchesCount());
      BlockSize size = new BlockSize();
      for (SignedBatch signed : message.getBatchesList()) {
        ParsedBatch batch = parseBatch(signed);
        batch.checkRequestKinds(group);
        size.addBatch(batch);
        size.checkLimits();
        batches.add(batch);
      }
      return new ParsedPayload(bytes, message, batches);
    } catch (InvalidProtocolBufferException | RefusalException exception) {
      throw new IllegalArgumentException("invalid payload: " + exception.getMessage(), exception);
    }
  }
}
