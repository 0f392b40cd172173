package dev.fenceline.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/**
 * The resources that a {@link ResourceTable} has evicted from the heap. The database is temporary:
 * the snapshot and the journal hold all of its content, so it starts empty and needs no log. A
 * failure is an {@link UncheckedIOException}.
 */
final class SpilledResources implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTES = 4 << 20;
  private static final int FILTER_BITS_PER_KEY = 10;

  /** The content at one point, for another thread. Close it before the database. */
  final class View implements AutoCloseable {
    private final RocksIterator iterator = database.newIterator();

    /** Writes each resource as a snapshot holds it, except those with {@code omittedNames}. */
    void writeTo(DataOutput output, Set<String> omittedNames) throws IOException {
      for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
        String name = new String(iterator.key(), UTF_8);
        if (!omittedNames.contains(name)) {
          byte[] value = iterator.value();
          output.writeUTF(name);
          output.write(value, Integer.BYTES, value.length - Integer.BYTES);
        }
      }
      try {
        iterator.status();
      } catch (RocksDBException exception) {
        throw createFailure(exception);
      }
    }

    @Override
    public void close() {
      iterator.close();
    }
  }

  private final String directory;
  private final BloomFilter filter;
  private final Options options;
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
    writeOptions = new WriteOptions().setDisableWAL(true);
    try {
      RocksDB.destroyDB(this.directory, options);
      database = RocksDB.open(options, this.directory);
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  void writeResource(LedgerResource resource) {
    var value = new ByteArrayOutputStream();
    try {
      var output = new DataOutputStream(value);
      output.writeInt(resource.getIndex());
      resource.writeTo(output);
      database.put(writeOptions, resource.getName().getBytes(UTF_8), value.toByteArray());
    } catch (IOException | RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  /** Returns the resource as it was last written, or null. */
  @Nullable LedgerResource readResource(String name) {
    try {
      byte[] value = database.get(name.getBytes(UTF_8));
      if (value == null) {
        return null;
      }
      var input = new DataInputStream(new ByteArrayInputStream(value));
      var resource = new LedgerResource(name, input.readInt());
      resource.readFrom(input);
      return resource;
    } catch (IOException | RocksDBException exception) {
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
        writeOptions) {
      if (database.isOwningHandle()) {
        database.close();
        RocksDB.destroyDB(directory, options);
      }
    } catch (RocksDBException exception) {
      throw createFailure(exception);
    }
  }

  private UncheckedIOException createFailure(Exception cause) {
    return new UncheckedIOException(new IOException(directory + ": " + cause.getMessage(), cause));
  }
}
