package dev.fenceline.gateway.http;

import io.netty.channel.DefaultFileRegion;
import io.netty.channel.FileRegion;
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

  private ResponseFiles() {}

  /** Releasing the region deletes its file. */
  static CompletableFuture<FileRegion> writeFile(ByteBuffer body) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return createRegion(body);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        },
        EXECUTOR);
  }

  private static FileRegion createRegion(ByteBuffer body) throws IOException {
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
    return new DefaultFileRegion(file, 0, body.remaining());
  }
}
