package dev.fenceline.server.process;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.fenceline.consensus.WriteAheadLog;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.ManualScheduler;
import dev.fenceline.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The clock, connections, logs and keys of a {@link WarmUpGroup}. All of them stay in memory. */
final class WarmUpNetwork {
  private static final long DELAY_NANOS = 200_000;

  private record Route(Principal sender, Principal receiver) {}

  private final ManualScheduler scheduler = new ManualScheduler(0);
  private final Map<Principal, Endpoint> endpoints = new HashMap<>();
  private final Map<Route, Connection> connections = new HashMap<>();

  Environment createEnvironment(ClusterConfig config, Principal self) {
    return new Environment(
        config,
        new NullKeyring(self),
        scheduler,
        peer -> getConnection(self, peer),
        new SplittableRandom(self.index()));
  }

  WriteAheadLog createLog() {
    return new MemoryLog();
  }

  void addEndpoint(Principal principal, Endpoint endpoint) {
    endpoints.put(principal, endpoint);
  }

  Connection getConnection(Principal sender, Principal receiver) {
    return connections.computeIfAbsent(new Route(sender, receiver), MemoryConnection::new);
  }

  long getWallClockMillis() {
    return scheduler.getWallClockMillis();
  }

  void runFor(long durationNanos) {
    scheduler.runUntil(() -> false, durationNanos);
  }

  /** Its signatures are zeros, which no real verifier accepts. */
  record NullKeyring(Principal getPrincipal) implements Keyring {
    private static final ByteString SIGNATURE = ByteString.copyFrom(new byte[64]);

    @Override
    public ByteString sign(Domain domain, ByteString message) {
      return SIGNATURE;
    }

    @Override
    public boolean verify(
        Principal signer, Domain domain, ByteString message, ByteString signature) {
      return signature.equals(SIGNATURE);
    }
  }

  private final class MemoryConnection implements Connection {
    private final Route route;

    MemoryConnection(Route route) {
      this.route = route;
    }

    @Override
    public Principal getPeer() {
      return route.receiver();
    }

    /** It serializes the frame, because the parsers are part of the code to load. */
    @Override
    public boolean send(Frame frame) {
      Endpoint receiver = endpoints.get(route.receiver());
      try {
        Frame parsed = Frame.parseFrom(frame.toByteString());
        Connection reverse =
            getConnection(/* sender= */ route.receiver(), /* receiver= */ route.sender());
        if (receiver != null) {
          scheduler.schedule(DELAY_NANOS, () -> receiver.onFrame(reverse, parsed));
        }
      } catch (InvalidProtocolBufferException exception) {
        throw new IllegalStateException(exception);
      }
      return true;
    }

    @Override
    public boolean isConnected() {
      return true;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }

  private final class MemoryLog implements WriteAheadLog {
    private final List<ByteString> records = new ArrayList<>();

    @Override
    public void replay(Visitor visitor) {}

    @Override
    public boolean mayHaveLostRecords() {
      return false;
    }

    @Override
    public void setMayHaveLostRecords(boolean value) {}

    @Override
    public long append(MessageLite record) {
      records.add(record.toByteString());
      return records.size() - 1L;
    }

    @Override
    public void sync(Runnable onDurable) {
      scheduler.schedule(DELAY_NANOS, onDurable);
    }

    @Override
    public ByteString read(long position) {
      return records.get((int) position);
    }

    @Override
    public void discardBefore(long position) {}
  }
}
