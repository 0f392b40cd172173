package dev.fenceline.transport;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.FramePreparer;
import dev.fenceline.protocol.wire.SenderRole;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sockets of one node, and what its connections share. */
@SuppressWarnings("FutureReturnValueIgnored")
final class NodeContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNode.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 3_500;

  /** Ends a connection with unacknowledged data before TCP's retransmission backoff grows long. */
  private static final int ACKNOWLEDGEMENT_TIMEOUT_MILLIS = 6_000;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Executor HANDSHAKE_EXECUTOR =
      createSharedExecutor(
          "fenceline-handshake", Math.min(4, Runtime.getRuntime().availableProcessors()));
  private static final Executor FILE_EXECUTOR = createSharedExecutor("fenceline-files", 4);
  private static final HostResolver RESOLVER = HostResolver.createSystemResolver();

  final Principal principal;
  final boolean isAuxiliary;
  final NodeLoop loop;
  InputQueue.@Nullable Worker worker;
  private final EventLoop eventLoop;
  private final Keyring keyring;
  private final TlsContext tls;
  private final Membership membership;
  private final ByteString ownKey;
  private final MembershipFiles files;
  private final Set<Session> sessions = new HashSet<>();
  private final Map<Principal, TimeSlice> timeSlices = new HashMap<>();
  private final BufferBudget budget;
  private @Nullable Endpoint endpoint;
  private long nextWarningNanos = System.nanoTime();

  NodeContext(
      Keyring keyring,
      EventLoop eventLoop,
      TlsContext tls,
      Membership membership,
      ClusterDirectory directory,
      boolean isAuxiliary) {
    this.isAuxiliary = isAuxiliary;
    this.principal = keyring.getPrincipal();
    this.keyring = keyring;
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.membership = membership;
    ownKey = membership.getConfig().getPublicKey(principal);
    loop = new NodeLoop(eventLoop);
    budget = new BufferBudget(principal);
    files = new MembershipFiles(directory, membership, loop);
    membership.addListener(config -> applyMembership());
  }

  void start(Endpoint newEndpoint) {
    endpoint = newEndpoint;
    loop.schedule(Session.TICK_NANOS, this::onTick);
  }

  void enableWorker(FramePreparer preparer) {
    worker =
        new InputQueue.Worker(
            createExecutor("frame-worker", 1, Thread.currentThread().getThreadGroup()), preparer);
  }

  void stop() {
    files.savePendingChanges();
    loop.stop();
    List.copyOf(sessions).forEach(Session::close);
  }

  Endpoint getEndpoint() {
    return Objects.requireNonNull(endpoint, "the node is not started");
  }

  /** Returns null unless a membership change has retired this node's key. */
  @Nullable String describeRetirement() {
    ClusterConfig config = membership.getConfig();
    if (!config.log().isRetired(ownKey)) {
      return null;
    }
    return config.members().containsKey(principal)
        ? "the key of " + principal + " is retired; start it with its new keys"
        : principal + " is revoked";
  }

  boolean hasEstablishedSession() {
    return sessions.stream().anyMatch(Session::isEstablished);
  }

  boolean isGroupPeer(Principal peer) {
    return FrameLimits.getRole(peer, principal, false) == SenderRole.GROUP_PEER;
  }

  /** Applies the limits of {@code peer}. A group peer has one session, which needs no budget. */
  void limitSession(Session session, Principal peer, boolean isServer) {
    boolean hasBudget = !isGroupPeer(peer) || session.isAuxiliary();
    if (hasBudget) {
      budget.addSession(peer, session);
    }
    session.setPeerLimits(
        FrameLimits.getRole(peer, principal, isServer),
        timeSlices.computeIfAbsent(peer, key -> new TimeSlice(loop)),
        hasBudget ? budget : null);
  }

  @Nullable Principal findMember(String name) {
    Principal peer = Principal.parseName(name);
    return peer != null && membership.getConfig().members().containsKey(peer) ? peer : null;
  }

  /**
   * Passes the address of {@code peer}, or null, to {@code callback}. DNS never blocks the loop.
   */
  void resolveAddress(Principal peer, Consumer<@Nullable InetSocketAddress> callback) {
    ClusterConfig.Member member = membership.getConfig().members().get(peer);
    if (member == null) {
      callback.accept(null);
    } else if (NetUtil.isValidIpV4Address(member.host())) {
      callback.accept(new InetSocketAddress(member.host(), member.port()));
    } else {
      RESOLVER
          .resolveHost(member.host())
          .thenAcceptAsync(
              address -> {
                if (address.isEmpty()) {
                  logWarning("Cannot resolve " + member.host() + ", the host of " + peer);
                }
                callback.accept(
                    address.map(ip -> new InetSocketAddress(ip, member.port())).orElse(null));
              },
              loop::execute)
          .exceptionally(
              failure -> {
                loop.reportFailure(failure);
                return null;
              });
    }
  }

  /** Starts to connect. Returns null if the process cannot open another socket. */
  @Nullable Session connect(InetSocketAddress address, Session.Owner owner) {
    Channel channel;
    try {
      channel = new EpollSocketChannel();
    } catch (ChannelException exception) {
      logWarning("Cannot open a socket: " + exception.getMessage());
      return null;
    }
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    Session session = createSession(channel, true, owner);
    eventLoop
        .register(channel)
        .addListener(
            registration ->
                channel
                    .connect(address)
                    .addListener(
                        attempt -> {
                          if (!attempt.isSuccess()) {
                            session.closeWithFailure(attempt.cause());
                          }
                        }));
    return session;
  }

  Session createSession(Channel channel, boolean isClient, Session.Owner owner) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, ACKNOWLEDGEMENT_TIMEOUT_MILLIS);
    SslHandler tlsHandler = tls.createHandler(isClient, HANDSHAKE_EXECUTOR);
    var session =
        new Session(
            loop,
            channel,
            tlsHandler,
            new PeerAuthenticator(keyring, tls),
            new ChangeExchange(membership, keyring),
            owner,
            this::logWarning);
    channel.pipeline().addLast(tlsHandler, session);
    sessions.add(session);
    session.addCloseListener(() -> sessions.remove(session));
    return session;
  }

  /** Warns of protocol and identity errors. A peer that is merely down is not worth a warning. */
  void logClosure(String peer, Session session) {
    Throwable failure = session.getFailure();
    if (failure instanceof DecoderException
        || failure instanceof SSLException
        || failure instanceof PeerRefusedException) {
      logWarning("Closed the connection to " + peer + ": " + failure.getMessage());
    } else {
      LOGGER.debug("{}: the connection to {} ended", principal, peer, failure);
    }
  }

  /** Logs at most one warning every 10 seconds, so that a peer cannot fill the log. */
  void logWarning(String message) {
    if (System.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
      LOGGER.warn("{}: {}", principal, message);
    } else {
      LOGGER.debug("{}: {}", principal, message);
    }
  }

  private void onTick() {
    loop.schedule(Session.TICK_NANOS, this::onTick);
    List.copyOf(sessions).forEach(Session::onTick);
    files.savePendingChanges();
    FILE_EXECUTOR.execute(files::reloadIfModified);
  }

  /** A peer whose key is retired gets that change before its connection closes. */
  private void applyMembership() {
    for (Session session : List.copyOf(sessions)) {
      session.sendMissingChanges();
      session.closeUnlessMember();
    }
  }

  /** Its threads serve every node of the JVM, so they stay out of one node's thread group. */
  private static Executor createSharedExecutor(String name, int threadCount) {
    ThreadGroup group = Thread.currentThread().getThreadGroup();
    while (group.getParent() != null) {
      group = group.getParent();
    }
    return createExecutor(name, threadCount, group);
  }

  private static Executor createExecutor(String name, int threadCount, ThreadGroup group) {
    var executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            30,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true, Thread.NORM_PRIORITY, group));
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}
