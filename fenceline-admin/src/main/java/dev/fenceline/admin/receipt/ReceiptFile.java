package dev.fenceline.admin.receipt;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.LockFile;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Receipt;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's saved receipts: a version line, and then one receipt in Base64 on each line, in order.
 * After a restore, the new history follows the lost one, which may hold a pin. Nothing in it is
 * trusted, because only a hash chain that ends at a pin counts.
 */
public final class ReceiptFile {
  static final String DIRECTORY_NAME = "receipts";

  private static final String HEADER = "fenceline-receipts 1";

  /** Holds two lines of the largest receipt. */
  private static final int TAIL_BYTES = 4096;

  record SavedReceipt(ByteString bytes, Receipt receipt) {
    ByteString computeHash() {
      return Digests.computeDigest(Digests.Domain.RECEIPT, bytes);
    }
  }

  private static final Comparator<SavedReceipt> BY_POSITION =
      Comparator.comparingLong((SavedReceipt saved) -> Restores.getRestartEpoch(saved.receipt()))
          .thenComparingLong(saved -> saved.receipt().getSequence());

  private final ClusterDirectory directory;
  private final int group;

  /** The line after the position that {@link #prepareAppending} returned. It is not repeated. */
  private ByteString savedChild = ByteString.EMPTY;

  public ReceiptFile(ClusterDirectory directory, int group) {
    this.directory = directory;
    this.group = group;
  }

  public Path getPath() {
    return directory.getRoot().resolve(DIRECTORY_NAME).resolve("group-" + group + ".txt");
  }

  /** Returns whether the saved receipts lead from {@code receipt} to a pinned one. */
  public boolean linksToPin(ByteString receipt) throws IOException {
    return linksHashToPin(Digests.computeDigest(Digests.Domain.RECEIPT, receipt));
  }

  /** Like {@link #linksToPin}, for the hash of a receipt. */
  public boolean linksHashToPin(ByteString receiptHash) throws IOException {
    return linksHashes(receiptHash, directory.getConfig().log().collectPinnedHashes(group));
  }

  /**
   * Returns whether the receipt {@code fromHash} is in {@code toHashes}, or has a saved descendant
   * there.
   */
  boolean linksHashes(ByteString fromHash, Set<ByteString> toHashes) throws IOException {
    if (toHashes.contains(fromHash)) {
      return true;
    }
    if (!Files.exists(getPath())) {
      return false;
    }
    Set<ByteString> branchingHashes = collectBranchingHashes();
    Set<ByteString> linkedHashes = new HashSet<>(List.of(fromHash));
    try (BufferedReader reader = openReader()) {
      for (SavedReceipt next = readReceipt(reader); next != null; next = readReceipt(reader)) {
        ByteString parentHash = next.receipt().getParentReceiptHash();
        if (branchingHashes.contains(parentHash)
            ? linkedHashes.contains(parentHash)
            : linkedHashes.remove(parentHash)) {
          if (toHashes.contains(next.computeHash())) {
            return true;
          }
          linkedHashes.add(next.computeHash());
        }
      }
    }
    return false;
  }

  /**
   * Returns the parents that do not directly precede their child, as after a restore or a damaged
   * line. Only they can have several children, so a search may forget any other.
   */
  private Set<ByteString> collectBranchingHashes() throws IOException {
    Set<ByteString> hashes = new HashSet<>();
    ByteString previousHash = ByteString.EMPTY;
    try (BufferedReader reader = openReader()) {
      for (SavedReceipt next = readReceipt(reader); next != null; next = readReceipt(reader)) {
        if (!next.receipt().getParentReceiptHash().equals(previousHash)) {
          hashes.add(next.receipt().getParentReceiptHash());
        }
        previousHash = next.computeHash();
      }
    }
    return hashes;
  }

  /** Visits the intact receipts in the order of the file. */
  void visitReceipts(Consumer<SavedReceipt> visitor) throws IOException {
    if (DurableFiles.isPresent(getPath())) {
      try (BufferedReader reader = openReader()) {
        for (SavedReceipt saved = readReceipt(reader); saved != null; saved = readReceipt(reader)) {
          visitor.accept(saved);
        }
      }
    }
  }

  /** Returns the default instance unless the receipt with {@code hash} is saved. */
  Receipt findReceipt(ByteString hash) throws IOException {
    if (Files.exists(getPath())) {
      try (BufferedReader reader = openReader()) {
        for (SavedReceipt saved = readReceipt(reader); saved != null; saved = readReceipt(reader)) {
          if (saved.computeHash().equals(hash)) {
            return saved.receipt();
          }
        }
      }
    }
    return Receipt.getDefaultInstance();
  }

  /**
   * Returns whether another receipt for the block of {@code signed}, after the same restores, leads
   * to a pin. The group has then dropped the block of {@code signed}.
   */
  boolean hasPinnedRival(ByteString signed) throws IOException {
    if (!Files.exists(getPath())) {
      return false;
    }
    Receipt receipt = Receipt.parseFrom(signed);
    try (BufferedReader reader = openReader()) {
      for (SavedReceipt saved = readReceipt(reader); saved != null; saved = readReceipt(reader)) {
        if (saved.receipt().getSequence() == receipt.getSequence()
            && saved.receipt().getRestoresList().equals(receipt.getRestoresList())
            && !saved.bytes().equals(signed)
            && linksToPin(saved.bytes())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Waits until no other command writes the file. Every write needs this lock. */
  public LockFile acquireLock(Duration timeout) throws IOException {
    Path parent = Objects.requireNonNull(getPath().getParent());
    DurableFiles.createDirectories(parent);
    LockFile lock = LockFile.tryAcquire(parent, "group-" + group + ".lock", timeout);
    if (lock == null) {
      throw new IOException("another command is still writing " + getPath());
    }
    return lock;
  }

  /**
   * Creates the file or ends an incomplete last line, and returns the block after which to append.
   * A damaged line may still parse, so that is the last receipt whose hash the next one confirms.
   */
  Position prepareAppending() throws IOException {
    if (!DurableFiles.isPresent(getPath())) {
      DurableFiles.replaceFile(getPath(), (HEADER + "\n").getBytes(StandardCharsets.US_ASCII));
    }
    openReader().close();
    long offset;
    try (var file = new RandomAccessFile(getPath().toFile(), "rw")) {
      file.seek(file.length() - 1);
      if (file.read() != '\n') {
        file.write('\n');
      }
      offset = file.length();
    }
    for (long stepBytes = TAIL_BYTES; offset > 0; stepBytes *= 2) {
      offset = Math.max(0, offset - stepBytes);
      SavedReceipt confirmed = scanTail(offset);
      if (confirmed != null) {
        return Position.parseReceipt(confirmed.bytes().toByteArray());
      }
    }
    return Position.createStart(group);
  }

  /** Returns the last receipt that directly precedes its child, and sets {@link #savedChild}. */
  private @Nullable SavedReceipt scanTail(long offset) throws IOException {
    SavedReceipt confirmed = null;
    SavedReceipt previous = null;
    try (FileChannel channel = FileChannel.open(getPath());
        var reader =
            new BufferedReader(
                Channels.newReader(channel.position(offset), StandardCharsets.ISO_8859_1))) {
      for (SavedReceipt next = readReceipt(reader); next != null; next = readReceipt(reader)) {
        if (previous != null
            && next.receipt().getParentReceiptHash().equals(previous.computeHash())) {
          confirmed = previous;
          savedChild = next.bytes();
        }
        previous = next;
      }
    }
    return confirmed;
  }

  /**
   * Returns whether the line after the position of {@link #prepareAppending} has {@code sequence}.
   */
  boolean hasSavedChild(long sequence) throws IOException {
    return Receipt.parseFrom(savedChild).getSequence() == sequence;
  }

  void appendReceipts(List<ByteString> receipts) throws IOException {
    List<String> lines =
        receipts.stream()
            .filter(receipt -> !receipt.equals(savedChild))
            .map(receipt -> Base64.getEncoder().encodeToString(receipt.toByteArray()))
            .toList();
    Files.write(getPath(), lines, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
  }

  /**
   * Adds the receipts of {@code source}, another host's file for this group, and removes none. The
   * merge keeps the order within each file, on which a search for a chain relies.
   */
  public void importReceipts(Path source, Duration lockTimeout) throws IOException {
    Path merged = getPath().resolveSibling(getPath().getFileName() + DurableFiles.TEMPORARY_SUFFIX);
    try (LockFile _ = acquireLock(lockTimeout)) {
      prepareAppending();
      try (BufferedReader ownReader = openReader();
          BufferedReader sourceReader = openReader(source);
          BufferedWriter writer = Files.newBufferedWriter(merged, StandardCharsets.US_ASCII)) {
        writer.write(HEADER + "\n");
        SavedReceipt own = readReceipt(ownReader);
        SavedReceipt other = readReceipt(sourceReader);
        if (other != null
            && (other.receipt().getGroup() != group
                || !other.receipt().getClusterId().equals(directory.getConfig().clusterId()))) {
          throw new IOException(source + " has the receipts of another cluster or group");
        }
        while (own != null || other != null) {
          SavedReceipt next =
              Objects.requireNonNull(
                  own != null && (other == null || BY_POSITION.compare(own, other) <= 0)
                      ? own
                      : other);
          writer.write(Base64.getEncoder().encodeToString(next.bytes().toByteArray()) + "\n");
          own = next.equals(own) ? readReceipt(ownReader) : own;
          other = next.equals(other) ? readReceipt(sourceReader) : other;
        }
      }
      DurableFiles.syncFile(merged);
      DurableFiles.renameFile(merged, getPath());
    }
  }

  /** Returns the next intact receipt, or null at the end. */
  private static @Nullable SavedReceipt readReceipt(BufferedReader reader) throws IOException {
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      SavedReceipt saved = parseLine(line);
      if (saved != null) {
        return saved;
      }
    }
    return null;
  }

  /** Returns null for a damaged line, which breaks only the chains that need its receipt. */
  private static @Nullable SavedReceipt parseLine(String line) {
    try {
      ByteString bytes = ByteString.copyFrom(Base64.getDecoder().decode(line));
      return new SavedReceipt(bytes, Receipt.parseFrom(bytes));
    } catch (InvalidProtocolBufferException | IllegalArgumentException exception) {
      return null;
    }
  }

  private BufferedReader openReader() throws IOException {
    return openReader(getPath());
  }

  private static BufferedReader openReader(Path file) throws IOException {
    BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1);
    if (!HEADER.equals(reader.readLine())) {
      reader.close();
      throw new IOException(file + " does not start with the line " + Names.quote(HEADER));
    }
    return reader;
  }
}
