package dev.fenceline.client.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.MerkleTree;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.StreamPage;
import java.util.ArrayList;
import java.util.List;

/** Checks one source's pages, and holds their blocks until a proof covers them. */
public final class PageVerifier {
  /** An estimate of a held block's memory beyond its serialized size. */
  private static final int OBJECT_OVERHEAD_BYTES = 64;

  private final CertificateVerifier verifier;
  private final int group;
  private final List<StreamBlock> unprovenBlocks = new ArrayList<>();
  private long unprovenByteCount;

  public PageVerifier(CertificateVerifier verifier, int group) {
    this.verifier = verifier;
    this.group = group;
  }

  /**
   * Adds the next page after {@code provenSequence} and the held blocks. Returns the blocks that
   * its proof covers, or none if it has no proof.
   */
  public List<StreamBlock> addPage(StreamPage page, long provenSequence)
      throws InvalidPageException {
    if (page.getBlocksCount() == 0) {
      throw new InvalidPageException("the page has no block");
    }
    for (BlockResults block : page.getBlocksList()) {
      addBlock(block, provenSequence + unprovenBlocks.size() + 1);
    }
    if (!page.hasProof()) {
      return List.of();
    }
    try {
      verifier.verifyProof(page.getProof());
    } catch (InvalidCertificateException exception) {
      throw new InvalidPageException("invalid proof: " + exception.getMessage());
    }
    if (!page.getProof().getReceipts(0).equals(getLastBlock().receiptBytes())) {
      throw new InvalidPageException("the proof is not for the page's last block");
    }
    List<StreamBlock> proven = List.copyOf(unprovenBlocks);
    clear();
    return proven;
  }

  void clear() {
    unprovenBlocks.clear();
    unprovenByteCount = 0;
  }

  public int getUnprovenBlockCount() {
    return unprovenBlocks.size();
  }

  long getUnprovenByteCount() {
    return unprovenByteCount;
  }

  private void addBlock(BlockResults block, long sequence) throws InvalidPageException {
    Receipt receipt;
    try {
      receipt = Receipt.parseFrom(block.getReceipt());
    } catch (InvalidProtocolBufferException exception) {
      throw new InvalidPageException("malformed receipt at sequence=" + sequence);
    }
    if (receipt.getGroup() != group || receipt.getSequence() != sequence) {
      throw new InvalidPageException(
          "receipt has group=%d sequence=%d; expected group=%d sequence=%d"
              .formatted(receipt.getGroup(), receipt.getSequence(), group, sequence));
    }
    if (!unprovenBlocks.isEmpty()
        && !Digests.computeDigest(Digests.Domain.RECEIPT, getLastBlock().receiptBytes())
            .equals(receipt.getParentReceiptHash())) {
      throw new InvalidPageException("the receipt chain breaks at sequence=" + sequence);
    }
    if (receipt.getResultCount() != block.getResultsCount()
        || !new MerkleTree(block.getResultsList()).getRoot().equals(receipt.getResultsRoot())) {
      throw new InvalidPageException("the results do not match the root at sequence=" + sequence);
    }
    try {
      for (ByteString result : block.getResultsList()) {
        Restores.checkResult(receipt, StreamBlock.getKind(result));
      }
    } catch (InvalidCertificateException exception) {
      throw new InvalidPageException("sequence=" + sequence + ": " + exception.getMessage());
    }
    unprovenBlocks.add(new StreamBlock(receipt, block.getReceipt(), block.getResultsList()));
    unprovenByteCount +=
        block.getSerializedSize() + OBJECT_OVERHEAD_BYTES * (8L + block.getResultsCount());
  }

  private StreamBlock getLastBlock() {
    return unprovenBlocks.get(unprovenBlocks.size() - 1);
  }
}
