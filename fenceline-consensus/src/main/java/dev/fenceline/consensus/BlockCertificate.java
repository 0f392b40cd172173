package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.PrepareCertificate;
import dev.fenceline.protocol.wire.Receipt;
import java.util.List;

/** A prepare certificate or a commit proof, parsed but not necessarily verified. */
sealed interface BlockCertificate {
  /** Fits a receipt with 8 restores, and bounds the padding in what others log and relay. */
  int MAX_BYTES = 2048;

  Rank rank();

  ByteString hash();

  /** Five prepare votes. */
  record Prepared(Rank rank, ByteString hash, PrepareCertificate message)
      implements BlockCertificate {}

  /** Five commit votes, with their MACs if the leader has sent them. */
  record Committed(Rank rank, ByteString hash, CommitProof message, List<ByteString> authenticators)
      implements BlockCertificate {
    Committed(Rank rank, ByteString hash, CommitProof message) {
      this(rank, hash, message, List.of());
    }

    Committed withAuthenticators(List<ByteString> macs) {
      return new Committed(rank, hash, message, macs);
    }
  }

  static Prepared parsePrepared(PrepareCertificate message) throws InvalidMessageException {
    checkSize(message);
    return new Prepared(
        Rank.fromBlockId(message.getBlock()), message.getBlock().getHash(), message);
  }

  static Committed parseCommitted(CommitProof message) throws InvalidMessageException {
    checkSize(message);
    if (message.getReceiptsCount() != 1) {
      throw new InvalidMessageException(
          "receipt count=" + message.getReceiptsCount() + "; expected 1");
    }
    try {
      Receipt receipt = Receipt.parseFrom(message.getReceipts(0));
      return new Committed(
          new Rank(receipt.getEpoch(), receipt.getSequence()), receipt.getBlockHash(), message);
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidMessageException("malformed receipt: " + exception.getMessage());
    }
  }

  private static void checkSize(MessageLite message) throws InvalidMessageException {
    if (message.getSerializedSize() > MAX_BYTES) {
      throw new InvalidMessageException(
          "certificate size=%d exceeds %d".formatted(message.getSerializedSize(), MAX_BYTES));
    }
  }
}
