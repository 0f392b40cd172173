package dev.fenceline.admin.restore;

import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Reads the groups' streams with the operator's keys. */
public final class NetworkPageReader implements GroupScanner.PageReader, AutoCloseable {
  private final Duration timeout;
  private final NettyNode node;
  private final StreamConsumer consumer;

  /** {@code timeout} applies to each page. */
  public NetworkPageReader(ClusterDirectory directory, Duration timeout) {
    this.timeout = timeout;
    node = new NettyNode(directory, Principal.OPERATOR);
    consumer = node.start(environment -> new StreamConsumer(environment, _ -> {}));
  }

  @Override
  public RecoveryAccess.Page readPage(int group, long afterSequence) throws IOException {
    PageListener listener = new PageListener(afterSequence);
    GroupStream stream =
        node.call(
            () -> consumer.subscribe(group, StreamPosition.afterSequence(afterSequence), listener));
    try {
      return listener.getPage().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new IOException(
          cause instanceof TimeoutException
              ? "group=%d served no block after sequence=%d within %d ms"
                  .formatted(group, afterSequence, timeout.toMillis())
              : cause.getMessage(),
          cause);
    } finally {
      node.execute(stream::close);
    }
  }

  @Override
  public void close() {
    node.close();
  }
}
