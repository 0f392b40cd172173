package dev.fenceline.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteOptions;

/**
 * The resources and lease chunks that a {@link ResourceTable} has evicted from the heap. The
 * database is temporary: the snapshot and the journal hold all of its content, so it starts empty
 * and needs no log. A failure is an {@link UncheckedIOException}.
 */
final class SpilledResources implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 4 << 20;
  private static final int FILTER_BITS_PER_KEY = 10;

  /** It occurs in no UTF-8 text, so the chunks follow the resources, whose keys are their names. */
  private static final byte CHUNK_KEY_PREFIX = (byte) 0xff;

  private interface ResourceVisitor {
    void visitResource(LedgerResource resource) throws IOException;
  }

  /** The content at one point, for another thread. Close it before the database. */
  final class View implements AutoCloseable {
    private final Snapshot snapshot = database.getSnapshot();
    private final ReadOptions snapshotOptions = new ReadOptions().setSnapshot(snapshot);

    /** Writes each resource as a snapshot holds it, except those with {@code omittedNames}. */
    void writeTo(DataOutput output, Set<String> omittedNames) throws IOException {
      visitResources(
          snapshotOptions,
          resource -> {
            if (!omittedNames.contains(resource.getName())) {
              resource.writeTo(output, this);
            }
          });
    }

    LeaseChunk readChunk(int resourceIndex, long chunkEnd) {
      return SpilledResources.this.readChunk(snapshotOptions, resourceIndex, chunkEnd);
    }

    @Override
    public void close() {
      if (snapshotOptions.isOwningHandle()) {
        snapshotOptions.close();
        database.releaseSnapshot(snapshot);
      }
    }
  }

  private final String directory;
  private final BloomFilter filter;
  private final Options options;
  private final ReadOptions readOptions;
  private final WriteOptions writeOptions;
  private final RocksDB database;

  /** Deletes what an earlier process has left in {@code directory}. */
  SpilledResources(Path directory) {
    RocksDB.loadLibrary();
    this.directory = directory.toString();
    filter = new BloomFilter(FILTER_BITS_PER_KEY);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setErrorIfExists(true)
            .setAvoidFlushDuringShutdown(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setNoBlockCache(true).setFilterPolicy(filter));
    readOptions = new ReadOptions();
    writeOptions = new WriteOptions().setDisableWAL(true);
    try {
      RocksDB.destroyDB(this.directory, options);
      database = RocksDB.open(options, this.directory);
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  /** Requires that the chunks of {@code resource} are on disk. */
  void writeResource(LedgerResource resource) {
    var value = new ByteArrayOutputStream();
    try {
      var output = new DataOutputStream(value);
      output.writeInt(resource.getIndex());
      resource.writeHeader(output);
      resource.calendar.writeChunkEnds(output);
      database.put(writeOptions, resource.getName().getBytes(UTF_8), value.toByteArray());
    } catch (IOException | RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  /** Returns the resource as it was last written, or null. */
  @Nullable LedgerResource readResource(String name, @Nullable LeaseCache cache) {
    try {
      byte[] value = database.get(name.getBytes(UTF_8));
      return value == null ? null : decodeResource(name, value, cache);
    } catch (IOException | RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  /** Lists the names of the resources that match {@code predicate} as they were last written. */
  List<String> listNames(Predicate<LedgerResource> predicate) {
    List<String> names = new ArrayList<>();
    try {
      visitResources(
          readOptions,
          resource -> {
            if (predicate.test(resource)) {
              names.add(resource.getName());
            }
          });
    } catch (IOException exception) {
      throw createFailure(exception);
    }
    return names;
  }

  private void visitResources(ReadOptions version, ResourceVisitor visitor) throws IOException {
    try (RocksIterator iterator = database.newIterator(version)) {
      for (iterator.seekToFirst();
          iterator.isValid() && iterator.key()[0] != CHUNK_KEY_PREFIX;
          iterator.next()) {
        visitor.visitResource(
            decodeResource(new String(iterator.key(), UTF_8), iterator.value(), null));
      }
      iterator.status();
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  void writeChunk(int resourceIndex, long chunkEnd, LeaseChunk chunk) {
    var value = new ByteArrayOutputStream(chunk.getCapacity());
    try {
      chunk.writeTo(new DataOutputStream(value));
      database.put(writeOptions, createChunkKey(resourceIndex, chunkEnd), value.toByteArray());
    } catch (IOException | RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  LeaseChunk readChunk(int resourceIndex, long chunkEnd) {
    return readChunk(readOptions, resourceIndex, chunkEnd);
  }

  private LeaseChunk readChunk(ReadOptions version, int resourceIndex, long chunkEnd) {
    try {
      byte[] value = database.get(version, createChunkKey(resourceIndex, chunkEnd));
      if (value == null) {
        throw new IOException(
            "resource_index=%d has no lease chunk with end=%d".formatted(resourceIndex, chunkEnd));
      }
      return LeaseChunk.readFrom(new DataInputStream(new ByteArrayInputStream(value)));
    } catch (IOException | RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  void deleteChunk(int resourceIndex, long chunkEnd) {
    try {
      database.delete(writeOptions, createChunkKey(resourceIndex, chunkEnd));
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  View createView() {
    return new View();
  }

  /** Deletes the database. */
  @Override
  public void close() {
    try (filter;
        options;
        readOptions;
        writeOptions) {
      if (database.isOwningHandle()) {
        database.close();
        RocksDB.destroyDB(directory, options);
      }
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  private static LedgerResource decodeResource(
      String name, byte[] value, @Nullable LeaseCache cache) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(value));
    var resource = new LedgerResource(name, input.readInt(), cache);
    resource.readHeader(input);
    resource.calendar.readChunkEnds(input);
    return resource;
  }

  private static byte[] createChunkKey(int resourceIndex, long chunkEnd) {
    return ByteBuffer.allocate(1 + Integer.BYTES + Long.BYTES)
        .put(CHUNK_KEY_PREFIX)
        .putInt(resourceIndex)
        .putLong(chunkEnd)
        .array();
  }

  private UncheckedIOException createFailure(Exception cause) {
    return new UncheckedIOException(new IOException(directory + ": " + cause.getMessage(), cause));
  }
}
