package dev.fenceline.gateway.http;

import io.netty.channel.DefaultFileRegion;
import io.netty.handler.stream.ChunkedNioFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Moves response bodies to temporary files, so that clients that read slowly or not at all cannot
 * use up the memory for bodies. The files have no name, so none outlives its response.
 */
final class ResponseFiles {
  private static final Executor EXECUTOR =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("response-files").daemon().factory());

  /** A write copies its heap bytes to a direct buffer, which the thread then keeps. */
  private static final int MAX_WRITE_BYTES = 256 << 10;

  private static final int TLS_RECORD_BYTES = 16 << 10;

  private ResponseFiles() {}

  /**
   * Returns a message for the channel, whose write deletes the file.
   *
   * @param isEncrypted whether the channel has TLS, which rules out sendfile
   */
  static CompletableFuture<Object> writeFile(ByteBuffer body, boolean isEncrypted) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            FileChannel file = createFile(body);
            return isEncrypted
                ? new ChunkedNioFile(file, 0, body.remaining(), TLS_RECORD_BYTES)
                : new DefaultFileRegion(file, 0, body.remaining());
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        },
        EXECUTOR);
  }

  private static FileChannel createFile(ByteBuffer body) throws IOException {
    FileChannel file =
        FileChannel.open(
            Files.createTempFile("fenceline-response-", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    try {
      for (int offset = body.position(); offset < body.limit(); ) {
        offset += file.write(body.slice(offset, Math.min(MAX_WRITE_BYTES, body.limit() - offset)));
      }
    } catch (IOException exception) {
      file.close();
      throw exception;
    }
    return file;
  }
}
