package dev.fenceline.ledger.storage;

import dev.fenceline.ledger.state.GroupState;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/** A group's state at the start of a journal segment: a version, the state and a checksum. */
public final class SnapshotFile {
  private static final int FORMAT_VERSION = 2;
  private static final int BUFFER_BYTES = 1 << 16;

  /** The checksum of any bytes that are followed by their own little-endian CRC-32C. */
  private static final long CHECKSUM_RESIDUE = 0x48674bc7L;

  private final Path directory;
  private final Path file;

  public SnapshotFile(Path directory) {
    this.directory = directory;
    this.file = directory.resolve("snapshot");
  }

  public long getSize() throws IOException {
    return Files.exists(file) ? Files.size(file) : 0;
  }

  /** Returns the saved state, or the initial one if there is no snapshot. */
  public GroupState readState() throws IOException {
    if (!Files.exists(file)) {
      return new GroupState();
    }
    if (!hasValidChecksum()) {
      throw new IOException(file + " fails its checksum");
    }
    try (InputStream stream = Files.newInputStream(file)) {
      DataInputStream input = new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTES));
      int formatVersion = input.readInt();
      if (formatVersion != FORMAT_VERSION) {
        throw new IOException(file + " has the unsupported format_version=" + formatVersion);
      }
      return GroupState.readFrom(input);
    }
  }

  /** Links the snapshot into {@code target} unless it is damaged, and returns the state there. */
  GroupState linkIfIntact(Path target) throws IOException {
    SnapshotFile link = new SnapshotFile(target);
    if (Files.exists(file) && hasValidChecksum()) {
      Files.createLink(link.file, file);
    }
    return link.readState();
  }

  private boolean hasValidChecksum() throws IOException {
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue() == CHECKSUM_RESIDUE;
    }
  }

  /** Replaces the snapshot atomically and durably. */
  public void writeState(GroupState state) throws IOException {
    Path temporaryFile = directory.resolve("snapshot.tmp");
    try (FileOutputStream stream = new FileOutputStream(temporaryFile.toFile())) {
      var checked = new CheckedOutputStream(stream, new CRC32C());
      var output = new DataOutputStream(new BufferedOutputStream(checked, BUFFER_BYTES));
      output.writeInt(FORMAT_VERSION);
      state.writeTo(output);
      output.flush();
      output.writeInt(Integer.reverseBytes((int) checked.getChecksum().getValue()));
      output.flush();
      stream.getChannel().force(false);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    Journal.syncDirectory(directory);
  }
}
