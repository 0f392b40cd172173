package dev.fenceline.transport;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.CpuTimes;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.FramePreparer;
import dev.fenceline.protocol.runtime.Network;
import dev.fenceline.protocol.runtime.Scheduler;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Scheduler} and {@link Network} of one principal, on one epoll thread. That thread
 * reads the sockets, runs the {@link Endpoint} and writes its output, with no hand-off in between,
 * except after {@link #enableWorker}.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NettyNode implements Scheduler, Network, AutoCloseable {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);

  /** A replica whose state needs a lost change cannot start without it. */
  private static final Duration REPLICA_FETCH_TIMEOUT = Duration.ofSeconds(10);

  private final Environment environment;
  private final EventLoopGroup eventLoopGroup;
  private final EventLoop eventLoop;
  private final NodeContext context;
  private final Map<Principal, PersistentConnection> connections = new HashMap<>();

  /** Throws {@link ConfigException} if {@code directory} lacks valid keys for {@code principal}. */
  public NettyNode(ClusterDirectory directory, Principal principal) {
    this(directory, principal, false);
  }

  private NettyNode(ClusterDirectory directory, Principal principal, boolean isAuxiliary) {
    var membership = new Membership(directory.getConfig());
    Keyring keyring = directory.loadKeyring(principal, membership);
    var tls = new TlsContext(directory, principal);
    eventLoopGroup =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(principal.toString(), true), EpollIoHandler.newFactory());
    eventLoop = eventLoopGroup.next();
    context = new NodeContext(keyring, eventLoop, tls, membership, directory, isAuxiliary);
    environment = new Environment(membership, keyring, this, this, new SecureRandom());
  }

  /**
   * Returns a node that may send only status requests. It displaces no connection of another
   * process with the same key, so a tool can use the key of a running replica.
   */
  public static NettyNode createAuxiliary(ClusterDirectory directory, Principal principal) {
    return new NettyNode(directory, principal, true);
  }

  /** Returns {@code directory} with the changes that {@link #fetchChanges} finds. */
  public static ClusterDirectory fetchCurrentConfig(
      ClusterDirectory directory, Principal principal) {
    try (var node = new NettyNode(directory, principal)) {
      node.fetchChanges();
      return directory.withConfig(node.environment.config());
    }
  }

  /**
   * Adopts the membership changes that some replicas know, and from then on polls for those that no
   * connection carries. Waits for at most 3 s, or 10 s in a replica. Call it once, off the loop and
   * before {@link #start}.
   */
  public void fetchChanges() {
    Duration timeout =
        context.principal.role() == Principal.Role.REPLICA ? REPLICA_FETCH_TIMEOUT : FETCH_TIMEOUT;
    call(() ->
            new ChangePoller(context, environment.membership(), this::hasFailingConnection).start())
        .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /**
   * Returns where a member with the address {@code host} listens: on that address if it is a
   * loopback address, otherwise on all interfaces, since a host's public address need not be local.
   */
  public static InetSocketAddress getListenAddress(String host, int port) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    boolean isLoopback = address == null ? host.equals("localhost") : address.isLoopbackAddress();
    return isLoopback ? new InetSocketAddress(host, port) : new InetSocketAddress(port);
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Returns the loop, so that other sockets of this process can share its thread. */
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Sets the receiver of whatever a callback throws. The default logs it. */
  public void setFailureHandler(Consumer<Throwable> handler) {
    context.loop.setFailureHandler(handler);
  }

  /**
   * Calls {@code handler} once a change retires this node's key, after the change is saved. Call it
   * before {@link #start}.
   */
  public void addRetirementHandler(Consumer<ConfigException> handler) {
    environment
        .membership()
        .addListener(
            config -> {
              String message = context.describeRetirement();
              if (message != null) {
                execute(() -> handler.accept(new ConfigException(message)));
              }
            });
  }

  /** Creates the endpoint on the node's thread, and delivers all network events to it. */
  public <E extends Endpoint> E start(Function<Environment, E> endpointFactory) {
    return call(
        () -> {
          try {
            E endpoint = endpointFactory.apply(environment);
            context.start(endpoint);
            return endpoint;
          } catch (RuntimeException exception) {
            context.stop();
            throw exception;
          }
        });
  }

  /**
   * Parses and prepares the large frames of later connections on a second thread, which needs a
   * second core. Call it in the factory of {@link #start}.
   */
  public void enableWorker(FramePreparer preparer) {
    context.enableWorker(preparer);
  }

  /** Accepts connections on this principal's port. Call it after {@link #start}, off the loop. */
  public void listen() {
    ClusterConfig.Member member = environment.config().getMember(context.principal);
    InetSocketAddress address = getListenAddress(member.host(), member.port());
    var acceptor = new Acceptor(context, this::getPersistentConnection);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptor.onAccepted(context.createSession(channel, false, acceptor));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          context.principal + " cannot listen on " + address + ": " + binding.cause().getMessage(),
          new IOException(binding.cause()));
    }
  }

  /** Runs {@code task} on the node's thread, waits for it and returns or rethrows its result. */
  public <T> T call(Callable<T> task) {
    if (!isOnLoop()) {
      return eventLoop.submit(task).syncUninterruptibly().getNow();
    }
    return ImmediateEventExecutor.INSTANCE.submit(task).syncUninterruptibly().getNow();
  }

  /** Returns whether the caller is the node's thread, which must never block. */
  @Override
  public boolean isOnLoop() {
    return eventLoop.inEventLoop();
  }

  /** Also reaches a consumer, which listens like a replica. */
  @Override
  public Connection getConnection(Principal replica) {
    return getPersistentConnection(replica);
  }

  @Override
  public long getMonotonicNanos() {
    return context.loop.getMonotonicNanos();
  }

  @Override
  public @Nullable CpuTimes readCpuTimes() {
    return KernelCounters.readCpuTimes();
  }

  @Override
  public long getWallClockMillis() {
    return context.loop.getWallClockMillis();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return context.loop.schedule(delayNanos, task);
  }

  @Override
  public void execute(Runnable task) {
    context.loop.execute(task);
  }

  /**
   * Runs no further callback, and drops every frame sent from now on. Any thread may call it. The
   * sockets stay open until {@link #close}.
   */
  public void abort() {
    context.loop.abort();
  }

  /**
   * Runs {@code handler} on the loop at its end, also after {@link #abort}. No callback follows it.
   * Call this method on the loop.
   */
  public void addCloseHandler(Runnable handler) {
    ((SingleThreadEventExecutor) eventLoop).addShutdownHook(handler);
  }

  /**
   * Runs the tasks submitted so far, flushes, closes every socket and ends the thread. Off the
   * loop, it waits for that.
   */
  @Override
  public void close() {
    execute(
        () -> {
          context.stop();
          eventLoopGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        });
    if (context.loop.isStopped()) {
      eventLoopGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
    if (!isOnLoop()) {
      eventLoopGroup.terminationFuture().awaitUninterruptibly();
    }
  }

  private boolean hasFailingConnection() {
    return connections.values().stream()
        .anyMatch(connection -> connection.getFailureCause() != null);
  }

  private PersistentConnection getPersistentConnection(Principal peer) {
    PersistentConnection connection = connections.get(peer);
    if (connection == null) {
      connection = new PersistentConnection(context, peer, () -> connections.remove(peer));
      connections.put(peer, connection);
    }
    return connection;
  }
}
