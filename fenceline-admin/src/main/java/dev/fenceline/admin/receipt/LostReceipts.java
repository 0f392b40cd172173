package dev.fenceline.admin.receipt;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Restore;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The hashes of a group's verified receipts that restores have discarded. No chain leads from them
 * to a pin. So the operator's directory records them while their signatures count, and each later
 * key replacement names the digest of a copy, which a verifier needs once their key set expires.
 */
public final class LostReceipts implements Closeable {
  private static final String RESTORE_PREFIX = "restart_epoch=";

  private final int group;
  private final Path file;

  /** Unbuffered, so that the lines of simultaneous commands do not interleave. */
  private final OutputStream recordOutput;

  /** Opens the record of {@code group} for appending. It is as trusted as the operator's key. */
  public LostReceipts(Path clusterRoot, int group) throws IOException {
    this.group = group;
    file = getRecordPath(clusterRoot, group);
    DurableFiles.createDirectories(Objects.requireNonNull(file.getParent()));
    recordOutput =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  public void addHash(ByteString receiptHash) throws IOException {
    appendLine(Digests.formatHex(receiptHash));
  }

  /** Records that the preceding lines have what the holders have shown of a restore's loss. */
  public void addRestore(long restartEpoch) throws IOException {
    syncFile();
    appendLine(RESTORE_PREFIX + restartEpoch);
  }

  /** Returns whether {@link #addRestore} has run in this directory. */
  static boolean hasRestore(Path clusterRoot, int group, long restartEpoch) throws IOException {
    Path recorded = getRecordPath(clusterRoot, group);
    if (!DurableFiles.isPresent(recorded)) {
      return false;
    }
    try (Stream<String> lines = Files.lines(recorded, ISO_8859_1)) {
      return lines.anyMatch((RESTORE_PREFIX + restartEpoch)::equals);
    }
  }

  /** The newline comes first, so that an interrupted write damages no later line. */
  private void appendLine(String line) throws IOException {
    recordOutput.write(("\n" + line).getBytes(ISO_8859_1));
  }

  /**
   * Records the blocks of a verified {@code certificate} that a restore of {@code head} lost. A
   * kept block counts too if its proof ends in a lost one, which leads to no pin.
   *
   * @return the restart epoch of the restore that lost each of them
   */
  public List<Long> addCertificate(Receipt head, Certificate certificate) throws IOException {
    List<Long> restartEpochs = new ArrayList<>();
    for (Certificate part : VoteCertificates.splitCertificate(certificate)) {
      ByteString bytes = part.getProof().getReceipts(0);
      Receipt receipt = Receipt.parseFrom(bytes);
      Receipt signed = Restores.parseSignedReceipt(part.getProof());
      Receipt decisive = Restores.isProvisional(signed) ? receipt : signed;
      Restore loss = Restores.findLoss(head, decisive.getEpoch(), decisive.getSequence());
      if (receipt.getGroup() == group && loss != null) {
        addHash(Digests.computeDigest(Digests.Domain.RECEIPT, bytes));
        restartEpochs.add(loss.getRestartEpoch());
      }
    }
    return restartEpochs;
  }

  public void syncFile() throws IOException {
    DurableFiles.syncFile(file);
    DurableFiles.syncFile(Objects.requireNonNull(file.getParent()));
  }

  @Override
  public void close() throws IOException {
    try (recordOutput) {
      syncFile();
    }
  }

  /**
   * Copies the record of {@code group} beside the saved receipts, and returns the copy's digest, or
   * no bytes if nothing is recorded. The caller holds the directory's membership lock.
   */
  public static ByteString publishRecord(Path clusterRoot, int group) throws IOException {
    Path recorded = getRecordPath(clusterRoot, group);
    if (!DurableFiles.isPresent(recorded) || Files.size(recorded) == 0) {
      return ByteString.EMPTY;
    }
    Path temporary = clusterRoot.resolve(ReceiptFile.DIRECTORY_NAME).resolve("lost.tmp");
    DurableFiles.createDirectories(Objects.requireNonNull(temporary.getParent()));
    MessageDigest digest = Digests.startDigest(Digests.Domain.LOST_RECEIPTS);
    try (var input = new DigestInputStream(Files.newInputStream(recorded), digest);
        OutputStream output = Files.newOutputStream(temporary)) {
      input.transferTo(output);
    }
    ByteString listDigest = ByteString.copyFrom(digest.digest());
    DurableFiles.syncFile(temporary);
    DurableFiles.renameFile(temporary, getListPath(clusterRoot, listDigest));
    return listDigest;
  }

  /** Returns whether a list that a key replacement in {@code group} names has {@code receipt}. */
  public static boolean isListed(ClusterDirectory directory, int group, ByteString receipt)
      throws IOException {
    String hash = Digests.formatHex(Digests.computeDigest(Digests.Domain.RECEIPT, receipt));
    for (ByteString listDigest : directory.getConfig().log().collectLostReceiptsDigests(group)) {
      Path list = getListPath(directory.getRoot(), listDigest);
      if (DurableFiles.isPresent(list) && containsLine(list, listDigest, hash)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if {@code list} does not have {@code expectedDigest}. */
  private static boolean containsLine(Path list, ByteString expectedDigest, String expectedLine)
      throws IOException {
    MessageDigest digest = Digests.startDigest(Digests.Domain.LOST_RECEIPTS);
    boolean hasLine = false;
    try (var input = new DigestInputStream(Files.newInputStream(list), digest);
        var reader = new BufferedReader(new InputStreamReader(input, ISO_8859_1))) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        hasLine |= line.equals(expectedLine);
      }
    }
    return hasLine && ByteString.copyFrom(digest.digest()).equals(expectedDigest);
  }

  private static Path getRecordPath(Path clusterRoot, int group) {
    return clusterRoot.resolve("restores").resolve("group-" + group + "-lost-receipts.txt");
  }

  private static Path getListPath(Path clusterRoot, ByteString digest) {
    return clusterRoot
        .resolve(ReceiptFile.DIRECTORY_NAME)
        .resolve("lost-" + Digests.formatHex(digest) + ".txt");
  }
}
