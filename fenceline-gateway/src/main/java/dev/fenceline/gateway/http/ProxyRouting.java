package dev.fenceline.gateway.http;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request back to the shipped nginx, before it has any effect, if the other gateway may
 * reach more groups or the proxy's timeout is too short. The names are those of the locations in
 * deploy/nginx/fenceline.conf. See journal/proxy-routing.md.
 */
final class ProxyRouting {
  /** {@code first}, {@code second N}, {@code last} or {@code wait}. Only the proxy sends it. */
  static final String HOP_HEADER = "Fenceline-Hop";

  private static final String SECOND_HOP_PREFIX = "second ";

  /** The longest calls that the proxy's timeouts of 12 s and 42 s cover. */
  private static final Duration MAX_SHORT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration MAX_MEDIUM_TIMEOUT = Duration.ofSeconds(40);

  /** During an outage a stream ends after this time, since the other gateway may have recovered. */
  private static final Duration STREAM_RETRY_INTERVAL = Duration.ofMinutes(1);

  /** Ends a handler that has done nothing yet. */
  static final class Redirect extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String location;
    private final String nextHop;

    private Redirect(String location, String nextHop) {
      super(location, null, false, false);
      this.location = location;
      this.nextHop = nextHop;
    }

    Response.Complete toResponse() {
      return Response.ofBytes(421, "text/plain", new byte[0])
          .withHeader("X-Accel-Redirect", location)
          .withHeader(HOP_HEADER, nextHop);
    }
  }

  private final IntSupplier unreachableGroupCount;

  ProxyRouting(IntSupplier unreachableGroupCount) {
    this.unreachableGroupCount = unreachableGroupCount;
  }

  /**
   * Throws {@link Redirect} unless this gateway should serve the request. The second one serves it
   * only if it lacks fewer groups than the first, so a group's own outage moves no launch.
   */
  void checkGateway(Request request) {
    String hop = request.getHeader(HOP_HEADER);
    if (hop == null) {
      return;
    }
    int count = unreachableGroupCount.getAsInt();
    if (hop.equals("first") && count > 0) {
      throw new Redirect("@second", SECOND_HOP_PREFIX + count);
    }
    if (hop.startsWith(SECOND_HOP_PREFIX)
        && count >= Integer.parseInt(hop.substring(SECOND_HOP_PREFIX.length()))) {
      throw new Redirect("@last", "last");
    }
  }

  /** Throws {@link Redirect} if the proxy would not wait for {@code timeout}. */
  static void checkTimeout(@Nullable String hop, Duration timeout) {
    if (hop != null && !hop.equals("wait") && timeout.compareTo(MAX_SHORT_TIMEOUT) > 0) {
      throw new Redirect(
          timeout.compareTo(MAX_MEDIUM_TIMEOUT) > 0 ? "@wait_612s" : "@wait_42s", "wait");
    }
  }

  /** Returns whether a stream that starts now should later end, so that it is routed again. */
  BooleanSupplier createStreamCheck(Request request) {
    if (request.getHeader(HOP_HEADER) == null) {
      return () -> false;
    }
    // The first hop has had no outage when it was routed.
    int startCount =
        "first".equals(request.getHeader(HOP_HEADER)) ? 0 : unreachableGroupCount.getAsInt();
    long retryNanos = System.nanoTime() + STREAM_RETRY_INTERVAL.toNanos();
    return () ->
        unreachableGroupCount.getAsInt() > (System.nanoTime() - retryNanos < 0 ? startCount : 0);
  }
}
