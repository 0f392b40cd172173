package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.BlockData;
import dev.fenceline.protocol.wire.Receipt;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A validated, logged block in the tree of uncommitted blocks, or that tree's committed root. */
final class ChainBlock {
  /** What is needed to execute and serve a block. */
  record Body(HashedBlock hashed, Application.Content content, ConsensusLog.Location location) {}

  final Rank rank;
  final ByteString hash;

  /** Null once the block is committed. */
  @Nullable ChainBlock parent;

  /** True if it is committed, or it or a descendant in the same epoch has a certificate. */
  boolean isCertified;

  /** Empty until the block is executed. */
  ByteString receipt = ByteString.EMPTY;

  /** When this replica proposed the block, if it did. */
  long proposalNanos;

  private final @Nullable Body body;

  ChainBlock(ChainBlock parent, Body body) {
    this.rank = body.hashed().getRank();
    this.hash = body.hashed().hash();
    this.parent = parent;
    this.body = body;
  }

  /** Creates the root at the application's state. */
  ChainBlock(Receipt base) {
    rank = new Rank(base.getEpoch(), base.getSequence());
    hash = base.getBlockHash();
    body = null;
    isCertified = true;
    receipt = base.toByteString();
  }

  long getSequence() {
    return rank.sequence();
  }

  /** Returns false for the application's base, whose time is unknown. */
  boolean hasTimeAtMost(long timeMs) {
    return body != null && body.hashed().block().getTimeMs() <= timeMs;
  }

  Body getBody() {
    return Objects.requireNonNull(body, "the application's base has no body");
  }

  BlockData toBlockData() {
    return ConsensusLog.createBlockData(getBody().hashed(), getBody().content());
  }
}
