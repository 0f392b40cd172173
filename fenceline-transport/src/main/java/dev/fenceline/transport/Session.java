package dev.fenceline.transport;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.SenderRole;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One socket: the TLS handshake, the exchange of greetings, and then frames in both directions. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Session extends ByteToMessageDecoder {
  /** Receives a session's events. None is delivered inside {@link #send} or {@link #close}. */
  interface Owner {
    /** The peer has proved that it holds the certificate with {@code peerName}. */
    void onHandshake(Session session, String peerName);

    /** The peer has also proved that it holds that member's key in the cluster file. */
    void onGreeting(Session session);

    void onFrame(Session session, Frame frame);

    void onClosed(Session session);
  }

  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  // Timeouts count ticks, so that a pause of this process does not expire them.
  private static final int KEEPALIVE_TICKS = 4;
  private static final int SETUP_TIMEOUT_TICKS = 8;
  private static final int READ_TIMEOUT_TICKS = 12;

  static final int MAX_QUEUED_BYTES = 8 << 20;
  private static final int WRITABLE_QUEUED_BYTES = 1 << 20;
  private static final int MAX_READ_BYTES = 64 << 10;
  private static final byte[] KEEPALIVE = new byte[FrameCodec.HEADER_BYTES];

  private final NodeLoop loop;
  private final Channel channel;
  private final SslHandler tls;
  private final Consumer<String> warningLog;
  private final PeerAuthenticator authenticator;
  private final ChangeExchange changes;
  private final List<Runnable> closeListeners = new ArrayList<>();
  private final List<byte[]> deferredFrames = new ArrayList<>();
  private Owner owner;
  private @Nullable ByteBuf output;
  private @Nullable Throwable failure;
  private @Nullable BufferBudget budget;
  private @Nullable InputQueue inputQueue;
  private long queuedBytes;
  private long incompleteInputBytes;
  private long chargedBytes;
  private SenderRole peerRole = SenderRole.SENDER_ROLE_UNSPECIFIED;
  private ProtocolVersion supportedVersion = ProtocolVersion.V3;
  private TimeSlice timeSlice;
  private boolean isInputPaused;
  private int ticksSinceRead;
  private int ticksSinceWrite;
  private @Nullable ByteString peerSignature;

  /**
   * The signature of a greeting that awaits the membership changes which the peer has announced.
   */
  private @Nullable ByteString unverifiedSignature;

  private boolean isAuxiliary;
  private boolean hasSentGreeting;
  private boolean isClosed;

  Session(
      NodeLoop loop,
      Channel channel,
      SslHandler tls,
      PeerAuthenticator authenticator,
      ChangeExchange changes,
      Owner owner,
      Consumer<String> warningLog) {
    this.warningLog = warningLog;
    this.loop = loop;
    this.channel = channel;
    this.tls = tls;
    this.authenticator = authenticator;
    this.changes = changes;
    this.owner = owner;
    timeSlice = new TimeSlice(loop);
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(4 << 10, 16 << 10, MAX_READ_BYTES));
    setReadsPerIteration(1);
  }

  void setOwner(Owner newOwner) {
    owner = newOwner;
  }

  void setInputQueue(InputQueue queue) {
    inputQueue = queue;
  }

  /** Until this call, the peer may send no frame. */
  void setPeerLimits(SenderRole role, TimeSlice peerSlice, @Nullable BufferBudget sharedBudget) {
    peerRole = role;
    timeSlice = peerSlice;
    budget = sharedBudget;
  }

  /** Like {@link FrameCodec#parseFrame}, for this peer. Any thread may call it. */
  Frame parseFrame(byte[] content) {
    return FrameCodec.parseFrame(content, peerRole, changes.getProtocolVersion());
  }

  /** Returns whether a frame may be delivered now. If not, reading pauses until a later slice. */
  boolean tryContinueInput() {
    if (timeSlice.isExhausted() && !isInputPaused) {
      isInputPaused = true;
      channel.config().setAutoRead(false);
      timeSlice.addPausedSession(this);
    }
    return !isInputPaused;
  }

  /** Accounts for a frame whose delivery began at {@code startNanos}. */
  void onFrameDelivered(long startNanos) {
    timeSlice.chargeTime(startNanos);
    loop.flushOverdueOutput();
  }

  void resumeInput() {
    isInputPaused = false;
    if (inputQueue != null) {
      inputQueue.deliverReadyEntries();
    }
    ChannelHandlerContext tlsContext = channel.pipeline().context(tls);
    if (tlsContext != null && !isClosed) {
      tlsContext.fireChannelRead(Unpooled.EMPTY_BUFFER);
      channel.config().setAutoRead(!isInputPaused);
    }
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  /** Bounds this socket's share of a loop iteration, in reads of at most 64 KiB. */
  void setReadsPerIteration(int readCount) {
    AdaptiveRecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
    allocator.maxMessagesPerRead(readCount);
  }

  void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  /** Returns the name in the peer's certificate, or null during the handshake. */
  @Nullable String getPeerName() {
    return authenticator.getPeerName();
  }

  ProtocolVersion getSupportedVersion() {
    return supportedVersion;
  }

  boolean lacksProtocolVersion() {
    return getPeerName() != null && !supportedVersion.isAtLeast(changes.getProtocolVersion());
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns the error that closed this session, if any. */
  @Nullable Throwable getFailure() {
    return failure;
  }

  /** Returns whether the session serves only membership changes and status requests. */
  boolean isAuxiliary() {
    return isAuxiliary;
  }

  /** Call it before {@link #sendGreeting}, on the side that dials. */
  void markAuxiliary() {
    isAuxiliary = true;
  }

  /** Returns whether it is an open session with a member, other than an auxiliary one. */
  boolean isEstablished() {
    return !isClosed && peerSignature != null && !isAuxiliary;
  }

  boolean isOpen() {
    return !isClosed;
  }

  boolean isWritable() {
    return !isClosed && queuedBytes < WRITABLE_QUEUED_BYTES;
  }

  void sendGreeting() {
    if (!hasSentGreeting) {
      hasSentGreeting = true;
      enqueueGreeting();
      sendMissingChanges();
    }
  }

  /** Ignores the limit of the queue, because the peer cannot use a change after a missing one. */
  void sendMissingChanges() {
    if (hasSentGreeting && !isClosed) {
      changes.takeMissingChanges().forEach(frame -> enqueueBytes(FrameCodec.encodeFrame(frame)));
    }
  }

  boolean send(Frame frame) {
    return enqueueFrame(frame, false);
  }

  boolean sendDeferred(Frame frame) {
    return enqueueFrame(frame, true);
  }

  private boolean enqueueFrame(Frame frame, boolean isDeferred) {
    if (isClosed || loop.isStopped() || queuedBytes >= MAX_QUEUED_BYTES) {
      return false;
    }
    if (FrameLimits.isOversized(frame)) {
      warningLog.accept(
          "Dropped a %s frame of %d bytes, which exceeds the limit of its kind"
              .formatted(frame.getKindCase(), frame.getSerializedSize()));
      return false;
    }
    byte[] bytes = loop.encodeFrame(frame);
    if (isDeferred) {
      if (deferredFrames.isEmpty()) {
        loop.requestDeferredFlush(this);
      }
      deferredFrames.add(bytes);
      queuedBytes += bytes.length;
    } else {
      enqueueBytes(bytes);
    }
    updateCharge();
    return !isClosed;
  }

  /**
   * Passes all queued frames to TLS as one buffer, so that they share records and a system call.
   */
  void flush() {
    if (!deferredFrames.isEmpty()) {
      loop.cancelDeferredFlush(this);
      deferredFrames.forEach(this::appendOutput);
      deferredFrames.clear();
    }
    ByteBuf buffer = output;
    if (buffer != null) {
      output = null;
      int byteCount = buffer.readableBytes();
      channel
          .writeAndFlush(buffer)
          .addListener(
              future -> {
                queuedBytes -= byteCount;
                updateCharge();
              });
    }
  }

  /** Closes the socket without waiting for a TLS close_notify to reach an unresponsive peer. */
  void close() {
    if (!isClosed) {
      isClosed = true;
      updateCharge();
      flush();
      ChannelHandlerContext tlsContext = channel.pipeline().context(tls);
      if (tlsContext != null) {
        tlsContext.close();
      }
    }
  }

  void closeWithFailure(Throwable cause) {
    if (!isClosed) {
      failure = cause;
      close();
    }
  }

  /** Checks the peer's greeting, if it has sent one, against the current cluster file. */
  void closeUnlessMember() {
    if (peerSignature != null && !authenticator.isMemberSignature(peerSignature)) {
      closeWithFailure(new PeerRefusedException("its signing key is not in the cluster file"));
    }
  }

  void onTick() {
    if (++ticksSinceRead >= (peerSignature != null ? READ_TIMEOUT_TICKS : SETUP_TIMEOUT_TICKS)) {
      closeWithFailure(new SocketTimeoutException("read timeout"));
    } else if (peerSignature != null && ++ticksSinceWrite >= KEEPALIVE_TICKS && isWritable()) {
      enqueueBytes(KEEPALIVE);
    }
  }

  void updateCharge() {
    if (budget != null) {
      long inputBytes = incompleteInputBytes + (inputQueue == null ? 0 : inputQueue.getByteCount());
      long change = (isClosed ? 0 : queuedBytes + inputBytes) - chargedBytes;
      chargedBytes += change;
      budget.addBytes(change);
    }
  }

  private void enqueueBytes(byte[] bytes) {
    if (output == null) {
      loop.requestFlush(this);
    }
    appendOutput(bytes);
    queuedBytes += bytes.length;
  }

  private void appendOutput(byte[] bytes) {
    if (output == null) {
      output = channel.alloc().directBuffer(Math.max(bytes.length, 2 << 10));
    }
    output.writeBytes(bytes);
    ticksSinceWrite = 0;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    if (peerSignature == null && !isClosed && !readGreeting(input)) {
      return;
    }
    ticksSinceRead = 0;
    while (!isClosed && input.isReadable() && tryContinueInput()) {
      byte[] content = FrameCodec.readContent(input, peerRole);
      if (content == null) {
        break;
      }
      if (FrameCodec.isMembershipChange(content)) {
        receiveChange(content);
      } else if (inputQueue == null || !inputQueue.offerContent(content)) {
        long startNanos = System.nanoTime();
        owner.onFrame(this, parseFrame(content));
        onFrameDelivered(startNanos);
      }
    }
    if (isClosed) {
      input.skipBytes(input.readableBytes());
    }
    // One unread byte retains the whole buffer.
    incompleteInputBytes = input.isReadable() ? input.capacity() : 0;
    updateCharge();
  }

  /** Returns false if it needs more input to accept or refuse the peer's key. */
  private boolean readGreeting(ByteBuf input) {
    if (unverifiedSignature == null) {
      FrameCodec.Greeting greeting = getPeerName() == null ? null : FrameCodec.readGreeting(input);
      if (greeting == null) {
        return false;
      }
      changes.setPeerGeneration(greeting.generation());
      unverifiedSignature = greeting.signature();
      isAuxiliary |= greeting.isAuxiliary() && !tls.engine().getUseClientMode();
      if (!changes.isPeerAhead()
          || (!isAuxiliary && authenticator.isMemberSignature(greeting.signature()))) {
        finishGreeting();
        return true;
      }
      sendGreeting();
    }
    while (changes.isPeerAhead()) {
      byte[] content = FrameCodec.readContent(input, peerRole);
      if (content == null) {
        return false;
      }
      receiveChange(content);
    }
    finishGreeting();
    return true;
  }

  private void finishGreeting() {
    peerSignature = Objects.requireNonNull(unverifiedSignature);
    if (isAuxiliary && !authenticator.isMemberSignature(peerSignature)) {
      sendRetirement();
    }
    closeUnlessMember();
    if (!isClosed) {
      sendMissingChanges();
      owner.onGreeting(this);
    }
  }

  /** Tells a peer that was off when its key was retired. It gets no later change. */
  private void sendRetirement() {
    Principal peer = Principal.parseName(Objects.requireNonNull(getPeerName()));
    List<Frame> frames = peer == null ? List.of() : changes.listChangesThroughRetirement(peer);
    if (!frames.isEmpty() && !hasSentGreeting) {
      enqueueGreeting();
    }
    frames.forEach(frame -> enqueueBytes(FrameCodec.encodeFrame(frame)));
  }

  private void enqueueGreeting() {
    enqueueBytes(
        FrameCodec.encodeGreeting(
            new FrameCodec.Greeting(
                changes.getOwnGeneration(), authenticator.createSignature(), isAuxiliary)));
  }

  private void receiveChange(byte[] content) {
    changes.receiveChange(parseFrame(content).getMembershipChange());
  }

  /** The superclass would request another read from a paused socket. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  /** The last frames of a closed socket get one slice of their own, and the rest is dropped. */
  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    timeSlice = new TimeSlice(loop);
    isInputPaused = false;
    super.channelInactive(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent completion && !isClosed) {
      if (completion.isSuccess()) {
        supportedVersion = TlsContext.getSupportedVersion(tls);
        owner.onHandshake(this, authenticator.finishHandshake(tls.engine()));
      } else {
        closeWithFailure(completion.cause());
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeWithFailure(cause);
    if (cause instanceof Error) {
      loop.reportFailure(cause);
    }
  }

  /** Follows both a failed connect and the end of an established connection. */
  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (inputQueue != null) {
      inputQueue.deliverAllEntries();
    }
    isClosed = true;
    updateCharge();
    flush();
    closeListeners.forEach(Runnable::run);
    owner.onClosed(this);
  }
}
