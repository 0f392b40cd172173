package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.wire.Receipt;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinkedReceiptsTest {
  private final LinkedReceipts receipts = new LinkedReceipts();

  @Test
  void linksOnlyTheAncestorsOfAPinOrOfAValidProof() {
    addExpiredReceipt(2, false);
    assertThat(listLinkedSequences()).isEmpty();

    addExpiredReceipt(3, true);
    addExpiredReceipt(4, false);
    assertThat(listLinkedSequences()).containsExactly(2L, 3L);

    receipts.addReceipt(createReceipt(5), createHash(5), false, false);
    assertThat(listLinkedSequences()).containsExactly(2L, 3L, 4L);
    assertThat(receipts.isLinked(2, createHash(3))).isFalse();
  }

  @Test
  void linksTheAncestorsOfAHeadThatSavedReceiptsLink() {
    addExpiredReceipt(2, false);
    addExpiredReceipt(3, false);
    assertThat(receipts.findUnlinkedHead()).contains(createHash(3));

    receipts.linkHead();

    assertThat(listLinkedSequences()).containsExactly(2L, 3L);
    assertThat(receipts.findUnlinkedHead()).isEmpty();
  }

  @Test
  void linksNothingAcrossAGap() {
    addExpiredReceipt(1, false);
    receipts.addReceipt(createReceipt(3), createHash(3), false, false);
    assertThat(listLinkedSequences()).isEmpty();

    addExpiredReceipt(5, true);
    assertThat(listLinkedSequences()).containsExactly(5L);
  }

  @Test
  void linksNoReceiptThatIsNotTheParentOfThePin() {
    ByteString forgedHash = createHash(100);
    addExpiredReceipt(3, true);

    receipts.addReceipt(createReceipt(2), forgedHash, true, false);
    assertThat(receipts.isLinked(2, forgedHash)).isFalse();

    addExpiredReceipt(3, true);
    assertThat(receipts.isLinked(2, forgedHash)).isFalse();
  }

  private static Receipt createReceipt(long sequence) {
    return Receipt.newBuilder()
        .setSequence(sequence)
        .setParentReceiptHash(createHash(sequence - 1))
        .build();
  }

  private void addExpiredReceipt(long sequence, boolean isPinned) {
    receipts.addReceipt(createReceipt(sequence), createHash(sequence), true, isPinned);
  }

  private LongStream listLinkedSequences() {
    return LongStream.range(0, 8)
        .filter(sequence -> receipts.isLinked(sequence, createHash(sequence)));
  }

  private static ByteString createHash(long sequence) {
    return ByteString.copyFromUtf8("hash-" + sequence);
  }
}
