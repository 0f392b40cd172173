package dev.fenceline.cli.verify;

import com.google.protobuf.ByteString;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.server.storage.DurableFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.List;
import java.util.Set;

/**
 * A group's saved receipts: a version line, and then one receipt in Base64 on each line, in order.
 * Nothing in it is trusted, because only a hash chain that ends at a pin counts.
 */
final class ReceiptFile {
  private static final String HEADER = "fenceline-receipts 1";

  /** Holds two lines of the largest receipt. */
  private static final int TAIL_BYTES = 4096;

  private final ClusterDirectory directory;
  private final int group;

  ReceiptFile(ClusterDirectory directory, int group) {
    this.directory = directory;
    this.group = group;
  }

  Path getPath() {
    return directory.getRoot().resolve("receipts").resolve("group-" + group + ".txt");
  }

  /** Returns whether the saved receipts lead from {@code receipt} to a pinned one. */
  boolean linksToPin(ByteString receipt) throws IOException {
    if (!Files.exists(getPath())) {
      return false;
    }
    Set<ByteString> pinnedHashes = directory.getConfig().log().collectPinnedHashes(group);
    ByteString hash = Digests.computeDigest(Digests.Domain.RECEIPT, receipt);
    try (BufferedReader reader = openReader()) {
      for (String line = reader.readLine();
          line != null && !pinnedHashes.contains(hash);
          line = reader.readLine()) {
        byte[] next = Base64.getDecoder().decode(line);
        if (Receipt.parseFrom(next).getParentReceiptHash().equals(hash)) {
          hash = Digests.computeDigest(Digests.Domain.RECEIPT, next);
        }
      }
    }
    return pinnedHashes.contains(hash);
  }

  /** Creates the file or removes an incomplete last line, and returns the last saved block. */
  Position prepareAppending() throws IOException {
    if (!Files.exists(getPath())) {
      DurableFiles.createDirectories(directory.getRoot().resolve("receipts"));
      DurableFiles.replaceFile(getPath(), (HEADER + "\n").getBytes(StandardCharsets.US_ASCII));
    }
    openReader().close();
    try (var file = new RandomAccessFile(getPath().toFile(), "rw")) {
      byte[] tail = new byte[(int) Math.min(TAIL_BYTES, file.length())];
      long tailOffset = file.length() - tail.length;
      file.seek(tailOffset);
      file.readFully(tail);
      String text = new String(tail, StandardCharsets.US_ASCII);
      int end = text.lastIndexOf('\n');
      file.setLength(tailOffset + end + 1);
      String line = text.substring(text.lastIndexOf('\n', end - 1) + 1, end);
      return line.equals(HEADER)
          ? Position.createStart(group)
          : Position.parseReceipt(Base64.getDecoder().decode(line));
    }
  }

  void appendReceipts(List<ByteString> receipts) throws IOException {
    List<String> lines =
        receipts.stream()
            .map(receipt -> Base64.getEncoder().encodeToString(receipt.toByteArray()))
            .toList();
    Files.write(getPath(), lines, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
  }

  /**
   * Removes the receipts after {@code sequence}, which a restore has discarded. It keeps those that
   * link earlier certificates to a pin.
   */
  void truncateAfter(long sequence) throws IOException {
    Set<ByteString> pinnedHashes = directory.getConfig().log().collectPinnedHashes(group);
    long offset = HEADER.length() + 1L;
    long keptLength = offset;
    try (BufferedReader reader = openReader();
        var file = new RandomAccessFile(getPath().toFile(), "rw")) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        ByteString receipt = ByteString.copyFrom(Base64.getDecoder().decode(line));
        offset += line.length() + 1;
        if (Receipt.parseFrom(receipt).getSequence() <= sequence
            || pinnedHashes.contains(Digests.computeDigest(Digests.Domain.RECEIPT, receipt))) {
          keptLength = offset;
        }
      }
      file.setLength(keptLength);
    }
  }

  private BufferedReader openReader() throws IOException {
    BufferedReader reader = Files.newBufferedReader(getPath());
    if (!HEADER.equals(reader.readLine())) {
      reader.close();
      throw new IOException(getPath() + " does not start with the line " + Names.quote(HEADER));
    }
    return reader;
  }
}
