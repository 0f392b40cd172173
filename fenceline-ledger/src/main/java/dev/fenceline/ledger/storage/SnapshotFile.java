package dev.fenceline.ledger.storage;

import dev.fenceline.ledger.state.GroupState;
import dev.fenceline.protocol.file.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A group's state at the start of a journal segment: a version, the keys of the segments at that
 * time, the state and a checksum.
 */
public final class SnapshotFile {
  private static final int FORMAT_VERSION = 3;
  private static final int FORMAT_VERSION_WITHOUT_KEYS = 2;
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
    return Files.notExists(file) ? 0 : Files.size(file);
  }

  /** Fills {@code state}, which stays the initial one if there is no snapshot. */
  public void readState(GroupState state) throws IOException {
    if (Files.notExists(file)) {
      return;
    }
    if (!hasValidChecksum()) {
      throw new IOException(file + " fails its checksum");
    }
    try (DataInputStream input = openInput()) {
      readHeader(input);
      state.readFrom(input);
    }
  }

  /** Returns the segments that existed at the snapshot. {@link #readState} verifies the file. */
  public List<Long> readSegmentKeys() throws IOException {
    if (Files.notExists(file)) {
      return List.of();
    }
    try (DataInputStream input = openInput()) {
      return readHeader(input);
    }
  }

  private DataInputStream openInput() throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
  }

  private List<Long> readHeader(DataInputStream input) throws IOException {
    int formatVersion = input.readInt();
    if (formatVersion != FORMAT_VERSION && formatVersion != FORMAT_VERSION_WITHOUT_KEYS) {
      throw new IOException(file + " has the unsupported format_version=" + formatVersion);
    }
    List<Long> keys = new ArrayList<>();
    for (int count = formatVersion == FORMAT_VERSION ? input.readInt() : 0; count > 0; count--) {
      keys.add(input.readLong());
    }
    return keys;
  }

  /**
   * Links the snapshot into {@code target} unless it is damaged, and returns the key of the segment
   * at which a replay there starts.
   */
  long linkIfIntact(Path target) throws IOException {
    GroupState state = new GroupState();
    if (!Files.notExists(file) && hasValidChecksum()) {
      Files.createLink(new SnapshotFile(target).file, file);
      try (DataInputStream input = openInput()) {
        readHeader(input);
        state.readStatusFrom(input);
      }
    }
    return Segments.getNextKey(state);
  }

  private boolean hasValidChecksum() throws IOException {
    try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue() == CHECKSUM_RESIDUE;
    }
  }

  /** Replaces the snapshot atomically and durably. */
  public void writeState(GroupState state, List<Long> segmentKeys) throws IOException {
    Path temporaryFile = directory.resolve("snapshot.tmp");
    try (FileOutputStream stream = new FileOutputStream(temporaryFile.toFile())) {
      var checked = new CheckedOutputStream(stream, new CRC32C());
      var output = new DataOutputStream(new BufferedOutputStream(checked, BUFFER_BYTES));
      output.writeInt(FORMAT_VERSION);
      output.writeInt(segmentKeys.size());
      for (long key : segmentKeys) {
        output.writeLong(key);
      }
      state.writeTo(output);
      output.flush();
      output.writeInt(Integer.reverseBytes((int) checked.getChecksum().getValue()));
      output.flush();
      stream.getChannel().force(false);
    }
    DurableFiles.renameFile(temporaryFile, file);
  }
}
