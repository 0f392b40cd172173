package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.Block;

/** A block with its bytes as sent, their digest and its hash. */
record HashedBlock(Block block, ByteString bytes, ByteString digest, ByteString hash) {
  private static final int MAX_HEADER_BYTES = 1024;

  /** A retained unknown field would take many times its size in memory. */
  private static final Parser<Block> PARSER = DiscardUnknownFieldsParser.wrap(Block.parser());

  static HashedBlock fromBlock(Block block) {
    ByteString bytes = block.toByteString();
    return fromDigest(block, bytes, ConsensusEncoding.computeBlockDigest(bytes));
  }

  static HashedBlock parseBlock(ByteString bytes) throws InvalidMessageException {
    return parseBlock(bytes, ConsensusEncoding.computeBlockDigest(bytes));
  }

  static HashedBlock parseBlock(ByteString bytes, ByteString digest)
      throws InvalidMessageException {
    if (bytes.size() > Limits.MAX_BLOCK_BYTES + MAX_HEADER_BYTES) {
      throw new InvalidMessageException("block size=" + bytes.size() + " exceeds the limit");
    }
    try {
      return fromDigest(PARSER.parseFrom(bytes), bytes, digest);
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidMessageException("malformed block: " + exception.getMessage());
    }
  }

  private static HashedBlock fromDigest(Block block, ByteString bytes, ByteString digest) {
    return new HashedBlock(
        block, bytes, digest, ConsensusEncoding.computeBlockHash(block.getParentHash(), digest));
  }

  Rank getRank() {
    return new Rank(block.getEpoch(), block.getSequence());
  }
}
