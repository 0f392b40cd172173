package dev.fenceline.client.stream;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Frame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams groups' committed results from any one replica each, and delivers a block only once a
 * 5-of-7 proof covers it and all of its results. Deterministic; use it only on the scheduler's
 * thread. It ignores frames that are not its own, so it can share a node with a client.
 * Applications use {@link dev.fenceline.client.delivery.EffectConsumer}, which is built on it.
 */
public final class StreamConsumer implements Endpoint {
  private static final long TICK_MS = 50;
  private static final int RECEIPT_WINDOW = 1024;

  // A page costs 5 signature checks and 2 messages however many blocks it covers, so the interval
  // between a group's polls grows with the number of groups; see journal/external-service.md.
  private static final long MIN_POLL_INTERVAL_MS = 10;
  private static final long MAX_POLL_INTERVAL_MS = 100;
  private static final long POLL_INTERVAL_PER_GROUP_MS = 2;

  /** Exceeds the results between two checkpoints, which an honest source may send unproven. */
  static final long DEFAULT_MAX_UNPROVEN_BYTES = 256L << 20;

  private final StreamContext context;
  private final Consumer<Fork> onFork;
  private final FailoverChannel failoverChannel;
  private final long maxUnprovenBytes;
  private final Map<Integer, GroupStream> streams = new TreeMap<>();
  private final List<HeadQuery> headQueries = new ArrayList<>();
  private final Map<Integer, Fork> suspicions = new TreeMap<>();
  private boolean isTicking;

  /** Calls {@code onFork} once for each group that forks; the caller saves the evidence. */
  public StreamConsumer(Environment environment, Consumer<Fork> onFork) {
    this(environment, onFork, DEFAULT_MAX_UNPROVEN_BYTES);
  }

  /** {@code maxUnprovenBytes} bounds the blocks that await a proof, over all groups. */
  public StreamConsumer(Environment environment, Consumer<Fork> onFork, long maxUnprovenBytes) {
    this(environment, onFork, maxUnprovenBytes, new AtomicLong());
  }

  /** The consumers that share {@code unprovenByteCount} have one limit. */
  StreamConsumer(
      Environment environment,
      Consumer<Fork> onFork,
      long maxUnprovenBytes,
      AtomicLong unprovenByteCount) {
    CertificateVerifier verifier = environment.createVerifier();
    this.onFork = onFork;
    this.maxUnprovenBytes = maxUnprovenBytes;
    this.context =
        new StreamContext(
            environment,
            verifier,
            new ForkDetector(verifier, this::handleFork, RECEIPT_WINDOW, 0),
            new TreeMap<>(),
            unprovenByteCount);
    this.failoverChannel = new FailoverChannel(context);
  }

  public FailoverChannel getFailoverChannel() {
    return failoverChannel;
  }

  /**
   * Streams the blocks after {@code position}, and closes the group's previous stream: a connection
   * carries one stream at a time.
   *
   * @throws IllegalArgumentException if the group is unknown
   */
  public GroupStream subscribe(int group, StreamPosition position, StreamListener listener) {
    return openStream(position.toPosition(group), StreamMode.BLOCKS, listener);
  }

  GroupStream openStream(Position position, StreamMode mode, StreamListener listener) {
    int group = position.getGroup();
    checkGroup(group);
    GroupStream stream =
        new GroupStream(context, group, position, mode, listener, this::computePollIntervalMs);
    CommitProof proof = stream.getPosition().proof();
    if (proof != null) {
      observePosition(proof);
    }
    GroupStream previous = streams.put(group, stream);
    if (previous != null) {
      previous.close();
    }
    context.environment().scheduler().execute(() -> startStream(group, stream));
    if (!isTicking) {
      isTicking = true;
      context.schedule(TICK_MS, this::onTick);
    }
    return stream;
  }

  /** Stops the stream of the group of a fork that was verified when it was saved. */
  public void addSavedFork(Fork fork) {
    context.forkDetector().addFork(fork);
  }

  /** Stops the streams of a group that may have caused a fork, and does not call {@code onFork}. */
  public void distrustGroup(int group, Fork fork) {
    suspicions.putIfAbsent(group, fork);
    GroupStream stream = streams.get(group);
    if (stream != null) {
      stream.onFork(fork.formatAlarm());
    }
  }

  void checkGroup(int group) {
    if (group < 0 || group >= context.environment().config().groupCount()) {
      throw new IllegalArgumentException("group=" + group + " is not in the cluster file");
    }
  }

  void readHead(int group, HeadKind kind, Duration timeout, CompletableFuture<Position> result) {
    HeadQuery query = new HeadQuery(context, group, kind, timeout, result);
    headQueries.add(query);
    query.pollUntilDone();
  }

  void failHeadQueries(DeliveryException.Code code, String message) {
    List.copyOf(headQueries).forEach(query -> query.failQuery(code, message));
  }

  @Override
  public void onConnected(Connection connection) {
    failoverChannel.onConnected(connection);
    visitHeadQueries(connection, heads -> heads.onConnected(connection.getPeer().index()));
    GroupStream stream = findStream(connection);
    if (stream != null) {
      stream.onConnected(connection.getPeer().index());
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    if (frame.hasSubmitReply()) {
      failoverChannel.onSubmitReply(connection.getPeer(), frame.getSubmitReply());
    }
    if (frame.hasStatusReply()) {
      visitHeadQueries(
          connection,
          heads -> heads.onStatus(connection.getPeer().index(), frame.getStatusReply()));
    }
    GroupStream stream = findStream(connection);
    if (stream != null) {
      stream.onFrame(connection.getPeer().index(), frame);
      if (frame.hasStreamPage() && stream.getUnprovenByteCount() > 0) {
        limitUnprovenBytes();
      }
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    GroupStream stream = findStream(connection);
    if (stream != null) {
      stream.onDisconnected(connection.getPeer().index());
    }
  }

  private long computePollIntervalMs() {
    return Math.max(
        MIN_POLL_INTERVAL_MS,
        Math.min(MAX_POLL_INTERVAL_MS, POLL_INTERVAL_PER_GROUP_MS * streams.size()));
  }

  private void visitHeadQueries(Connection connection, Consumer<HeadTracker> visitor) {
    headQueries.removeIf(HeadQuery::isDone);
    for (HeadQuery query : headQueries) {
      if (connection.getPeer().isReplicaOf(query.getGroup())) {
        visitor.accept(query.getHeads());
      }
    }
  }

  private void observePosition(CommitProof proof) {
    try {
      context
          .forkDetector()
          .observeProof(proof, context.verifier().withExpiredKeys().verifyProof(proof));
    } catch (InvalidCertificateException exception) {
      // Its keys may be in a change that this process has yet to learn. The stream still checks
      // that the next block extends the position's receipt.
    }
  }

  private void startStream(int group, GroupStream stream) {
    Fork suspicion = suspicions.get(group);
    if (suspicion != null) {
      stream.onFork(suspicion.formatAlarm());
    }
    for (Fork fork : context.forkDetector().listForks()) {
      if (fork.group() == group) {
        stream.onFork(fork.formatAlarm());
      }
    }
    if (!stream.isClosed()) {
      stream.onTick();
    }
  }

  private @Nullable GroupStream findStream(Connection connection) {
    Principal peer = connection.getPeer();
    GroupStream stream = peer.role() == Principal.Role.REPLICA ? streams.get(peer.group()) : null;
    return stream == null || stream.isClosed() ? null : stream;
  }

  private void limitUnprovenBytes() {
    if (context.unprovenByteCount().get() > maxUnprovenBytes) {
      Collections.max(streams.values(), Comparator.comparingLong(GroupStream::getUnprovenByteCount))
          .changeSource("it sent too many blocks without a proof");
    }
  }

  private void handleFork(Fork fork) {
    try {
      onFork.accept(fork);
    } finally {
      GroupStream stream = streams.get(fork.group());
      if (stream != null) {
        stream.onFork(fork.formatAlarm());
      }
    }
  }

  private void onTick() {
    streams.values().removeIf(GroupStream::isClosed);
    List.copyOf(streams.values()).forEach(GroupStream::onTick);
    isTicking = !streams.isEmpty();
    if (isTicking) {
      context.schedule(TICK_MS, this::onTick);
    }
  }
}
