package dev.fenceline.gateway.effects;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.delivery.DeliveryStatus;
import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.gateway.http.EventStream;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.gateway.http.Response;
import dev.fenceline.protocol.json.Json;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the selected effects of some groups to one HTTP client. It has at most one write pending,
 * and reads no block meanwhile. Use it on the streams' thread.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Watch {
  /** After this time the stream begins anyway, so that one group cannot withhold the others. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(10);

  /** Other watches run after this many bytes, or after {@link #MAX_BLOCKS_PER_WRITE}. */
  private static final int MAX_WRITE_BYTES = 32 << 10;

  private static final int MAX_BLOCKS_PER_WRITE = 256;

  /** A block whose event is incomplete, so that no other event may follow. */
  private record PartialBlock(Follower follower, Position position) {}

  private record Connection(EventStream output, BlockEventWriter writer) {}

  private final EventLoop eventLoop;
  private final EffectFilter filter;
  private final GroupSelection selection;
  private final IntFunction<GroupFeeds> getFeeds;
  private final CompletableFuture<Response> response = new CompletableFuture<>();
  private final CompletableFuture<Void> closure = new CompletableFuture<>();
  private final long startNanos = System.nanoTime();

  /** By group. */
  private final List<Follower> followers = new ArrayList<>();

  private @Nullable Connection connection;
  private @Nullable PartialBlock partialBlock;
  private @Nullable Problem failure;
  private int nextFollowerIndex;
  private boolean isWritePending;

  private long writeNanos;
  private long heartbeatNanos;

  Watch(
      EventLoop eventLoop,
      EffectFilter filter,
      GroupSelection selection,
      IntFunction<GroupFeeds> getFeeds) {
    this.selection = selection;
    this.getFeeds = getFeeds;
    this.eventLoop = eventLoop;
    this.filter = filter;
  }

  /** Completes once the groups have accepted the positions, so a refusal has its own status. */
  CompletableFuture<Response> getResponse() {
    return response;
  }

  /** Completes once the watch is refused or its connection is closed. */
  CompletableFuture<Void> getClosure() {
    return closure;
  }

  void followGroups(List<Position> positions) {
    if (failure == null) {
      addFollowers(positions);
      sendEvents();
    }
  }

  boolean isWritePending() {
    return isWritePending;
  }

  /** Returns for how long the client has not taken the pending events. */
  Duration getBlockedTime() {
    if (connection != null && connection.output().isReaderUnreachable()) {
      return ChronoUnit.FOREVER.getDuration();
    }
    return Duration.ofNanos(isWritePending ? System.nanoTime() - writeNanos : 0);
  }

  /** Sends what the feeds have, as far as the client takes it. */
  void sendEvents() {
    Connection open = connection;
    if (followers.isEmpty() || isWritePending) {
      return;
    }
    if (open == null) {
      respondIfConfirmed();
      return;
    }
    try {
      flushEvents(open.output(), /* hasMore= */ !writeBlocks(open));
    } catch (RuntimeException exception) {
      endWithFailure(exception);
    }
  }

  /**
   * Reports each group that has stalled or resumed. A heartbeat keeps the connection alive, and
   * advances the cursor past blocks without an event. It is a {@code position} only without a
   * stall.
   */
  void onTick() {
    if (!followers.isEmpty()) {
      try {
        addFollowers(selection.pollNewGroups());
      } catch (RuntimeException exception) {
        endWithFailure(exception);
      }
    }
    sendEvents();
    if (connection == null || followers.isEmpty() || isWritePending || partialBlock != null) {
      return;
    }
    writeStatus(connection.output());
    flushEvents(connection.output(), /* hasMore= */ false);
  }

  void endWithFailure(Throwable cause) {
    if (failure != null) {
      return;
    }
    Problem problem = StreamFailures.createProblem(cause, filter.snapshot() != null);
    failure = problem;
    leaveGroups();
    response.completeExceptionally(problem);
    if (response.isCompletedExceptionally()) {
      closure.complete(null);
    } else if (connection != null) {
      connection.output().closeWithProblem(problem);
    }
  }

  /** Closes the connection without a further event. */
  void abortConnection() {
    if (connection != null) {
      connection.output().abortConnection();
    }
    onConnectionClosed();
  }

  private void addFollowers(List<Position> positions) {
    for (Position position : positions) {
      followers.add(getFeeds.apply(position.getGroup()).addFollower(this, position));
    }
    followers.sort(Comparator.comparingInt(follower -> follower.position.getGroup()));
  }

  private void respondIfConfirmed() {
    followers.forEach(Follower::selectFeed);
    if (followers.stream().allMatch(Follower::isConfirmed)
        || System.nanoTime() - startNanos >= CONFIRMATION_TIMEOUT.toNanos()) {
      response.complete(new Response.Events(eventLoop, this::startEvents));
    }
  }

  private void startEvents(EventStream output) {
    connection = new Connection(output, new BlockEventWriter(output, filter));
    output.addCloseListener(this::onConnectionClosed);
    if (failure != null) {
      output.closeWithProblem(failure);
      return;
    }
    heartbeatNanos = System.nanoTime();
    addEvent(output, "position", Json.MAPPER.createObjectNode());
    flushEvents(output, /* hasMore= */ true);
  }

  /** Takes the groups in turn. Returns true if none of them has another block. */
  private boolean writeBlocks(Connection open) {
    int idleCount = 0;
    for (int step = 0; step < MAX_BLOCKS_PER_WRITE + followers.size(); step++) {
      PartialBlock partial = partialBlock;
      Follower follower = partial == null ? selectNextFollower() : partial.follower();
      FormattedBlock block = follower.readNextBlock();
      if (block == null || (partial == null && isBeforeSeal(block))) {
        if (partial != null || ++idleCount == followers.size()) {
          return true;
        }
        continue;
      }
      idleCount = 0;
      if (partial != null && !partial.position().equals(block.position())) {
        throw Problem.fromCode("UNAVAILABLE", "a restore has replaced a block during its event");
      }
      if (filter.snapshot() != null) {
        new SnapshotCursor(filter.snapshot().timestamp(), List.of(follower.position))
            .checkBlock(follower.position.getGroup(), block.source());
      }
      if (!open.writer().writeBlock(block, () -> formatCursor(block.position()), MAX_WRITE_BYTES)) {
        partialBlock = new PartialBlock(follower, block.position());
        return false;
      }
      partialBlock = null;
      follower.position = block.position();
      if (open.output().getPendingByteCount() >= MAX_WRITE_BYTES / 2) {
        break;
      }
    }
    // A reader that is behind may never be idle at a tick.
    writeStatus(open.output());
    return false;
  }

  /** A moved zone's effects in its new group follow those in its source. */
  private boolean isBeforeSeal(FormattedBlock block) {
    return !block.zoneMoves().isEmpty()
        && selection.isBeforeSeal(
            block.zoneMoves(), followers.stream().map(follower -> follower.position).toList());
  }

  private Follower selectNextFollower() {
    nextFollowerIndex = (nextFollowerIndex + 1) % followers.size();
    return followers.get(nextFollowerIndex);
  }

  private void writeStatus(EventStream output) {
    boolean isHeartbeatDue = System.nanoTime() - heartbeatNanos >= HEARTBEAT_INTERVAL.toNanos();
    if (isHeartbeatDue) {
      heartbeatNanos = System.nanoTime();
    }
    boolean hasStall = false;
    for (Follower follower : followers) {
      Optional<DeliveryStatus> status = follower.findStatus();
      boolean isStalled =
          status.map(each -> each.stallCause().isPresent()).orElse(follower.isStalled);
      if (status.isPresent()
          && (isStalled != follower.isStalled || (isStalled && isHeartbeatDue))) {
        addEvent(output, isStalled ? "stalled" : "resumed", formatStatus(follower, status.get()));
      }
      follower.isStalled = isStalled;
      hasStall |= isStalled;
    }
    if (isHeartbeatDue && !hasStall) {
      addEvent(output, "position", Json.MAPPER.createObjectNode());
    }
  }

  private static ObjectNode formatStatus(Follower follower, DeliveryStatus status) {
    ObjectNode data = Json.MAPPER.createObjectNode().put("group", follower.position.getGroup());
    status
        .stallCause()
        .ifPresent(cause -> data.put("lag_ms", status.lag().toMillis()).put("detail", cause));
    status.awaitedGroup().ifPresent(group -> data.put("awaited_group", group));
    return data;
  }

  private void addEvent(EventStream output, String type, ObjectNode data) {
    output.addEvent(type, formatCursor(followers.getFirst().position), data);
  }

  /** Returns the followers' positions, with {@code latest} for its group. */
  private String formatCursor(Position latest) {
    List<Position> positions = new ArrayList<>(followers.size());
    for (Follower follower : followers) {
      positions.add(follower.position.getGroup() == latest.getGroup() ? latest : follower.position);
    }
    return Cursor.formatCursor(positions, filter.snapshot());
  }

  private void flushEvents(EventStream output, boolean hasMore) {
    if (output.getPendingByteCount() == 0 && !hasMore) {
      return;
    }
    ChannelFuture write = output.flush();
    if (hasMore || !write.isDone()) {
      isWritePending = true;
      writeNanos = System.nanoTime();
      // A timer runs after the loop's I/O, so a reader with a backlog cannot starve the others.
      write.addListener(_ -> eventLoop.schedule(this::onWritten, 0, TimeUnit.SECONDS));
    }
  }

  private void onWritten() {
    isWritePending = false;
    sendEvents();
  }

  private void onConnectionClosed() {
    leaveGroups();
    closure.complete(null);
  }

  private void leaveGroups() {
    followers.forEach(Follower::close);
    followers.clear();
  }
}
