package dev.fenceline.transport;

import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.wire.Frame;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Records a node's network events for another thread to check. */
final class RecordingEndpoint implements Endpoint {
  final List<Connection> connected = new CopyOnWriteArrayList<>();
  final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
  final AtomicInteger disconnectCount = new AtomicInteger();
  volatile BiConsumer<Connection, Frame> frameHandler = (connection, frame) -> {};

  @Override
  public void onConnected(Connection connection) {
    connected.add(connection);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    frameHandler.accept(connection, frame);
    frames.add(frame);
  }

  @Override
  public void onDisconnected(Connection connection) {
    disconnectCount.incrementAndGet();
  }

  Frame takeFrame() throws InterruptedException {
    return Objects.requireNonNull(frames.poll(30, TimeUnit.SECONDS), "no frame arrived");
  }
}
