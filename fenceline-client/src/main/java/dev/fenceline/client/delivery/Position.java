package dev.fenceline.client.delivery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The point after one block of one group. It names the block's receipt hash, so a subscription from
 * it fails if the group has another history. Save it as {@link #toString}, and load it with {@link
 * #parseText}.
 */
public final class Position {
  private static final Pattern TEXT =
      Pattern.compile("([0-9]{1,5}):([0-9]{1,18})(?::([0-9]{1,18}):([0-9a-f]{64}|))?");

  private final int group;
  private final long sequence;
  private final long epoch;
  private final String receiptHash;
  private final ByteString proof;

  /** An empty {@code receiptHash} makes a position that cannot detect another history. */
  public Position(int group, long sequence, long epoch, String receiptHash) {
    this(group, sequence, epoch, receiptHash, ByteString.EMPTY);
  }

  private Position(int group, long sequence, long epoch, String receiptHash, ByteString proof) {
    if (group < 0 || sequence < 0 || epoch < 0) {
      throw new IllegalArgumentException(
          "group=%d, sequence=%d or epoch=%d is negative".formatted(group, sequence, epoch));
    }
    this.group = group;
    this.sequence = sequence;
    this.epoch = epoch;
    this.receiptHash = receiptHash;
    this.proof = proof;
  }

  /** Returns the position before the first block of {@code group}. */
  public static Position createStart(int group) {
    return new Position(group, 0, 0, "");
  }

  /** Parses {@code group:sequence:epoch:hash}, or {@code group:sequence} without a hash. */
  public static Position parseText(String text) {
    Matcher matcher = TEXT.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "position " + Names.quote(text) + " is not of the form group:sequence:epoch:hash");
    }
    int group = Integer.parseInt(matcher.group(1));
    long sequence = Long.parseLong(matcher.group(2));
    return matcher.group(3) == null
        ? new Position(group, sequence, 0, "")
        : new Position(group, sequence, Long.parseLong(matcher.group(3)), matcher.group(4));
  }

  /** Returns the position after the block of a serialized receipt. */
  public static Position parseReceipt(byte[] receipt) {
    return parseReceipt(ByteString.copyFrom(receipt), ByteString.EMPTY);
  }

  private static Position parseReceipt(ByteString bytes, ByteString proof) {
    try {
      Receipt receipt = Receipt.parseFrom(bytes);
      String hash = Digests.formatHex(Digests.computeDigest(Digests.Domain.RECEIPT, bytes));
      return new Position(
          receipt.getGroup(), receipt.getSequence(), receipt.getEpoch(), hash, proof);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed receipt: " + exception.getMessage(), exception);
    }
  }

  /** Parses the result of {@link #getProof}. A subscription verifies its signatures. */
  public static Position parseProof(byte[] proof) {
    try {
      List<ByteString> receipts = CommitProof.parseFrom(proof).getReceiptsList();
      if (receipts.isEmpty()) {
        throw new IllegalArgumentException("the proof has no receipt");
      }
      return parseReceipt(receipts.get(0), ByteString.copyFrom(proof));
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalArgumentException("malformed proof: " + exception.getMessage(), exception);
    }
  }

  public int getGroup() {
    return group;
  }

  /** Returns the block's sequence, or 0 before the first block. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the block's epoch, which tells the histories before and after a restore apart. */
  public long getEpoch() {
    return epoch;
  }

  /** Returns the block's receipt hash in hexadecimal. */
  public Optional<String> getReceiptHash() {
    return receiptHash.isEmpty() ? Optional.empty() : Optional.of(receiptHash);
  }

  /**
   * Returns the block's serialized 5-of-7 proof, if it was delivered with one. A subscription that
   * resumes from it turns a conflicting history into fork evidence. It is not part of the text form
   * or of equality.
   */
  public Optional<byte[]> getProof() {
    return proof.isEmpty() ? Optional.empty() : Optional.of(proof.toByteArray());
  }

  /** Compares two positions of one group. A restored history is after the one that it replaces. */
  public boolean isAfter(Position other) {
    return epoch != other.epoch ? epoch > other.epoch : sequence > other.sequence;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Position position
        && group == position.group
        && sequence == position.sequence
        && epoch == position.epoch
        && receiptHash.equals(position.receiptHash);
  }

  @Override
  public int hashCode() {
    return Objects.hash(group, sequence, epoch, receiptHash);
  }

  @Override
  public String toString() {
    return group
        + ":"
        + sequence
        + (epoch == 0 && receiptHash.isEmpty() ? "" : ":" + epoch + ":" + receiptHash);
  }
}
