package dev.fenceline.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.fenceline.client.delivery.CommandId;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.gateway.api.RequestJson;
import dev.fenceline.protocol.json.JsonFields;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mutates valid input for the parsers that a token's holder reaches. Each must accept it or throw
 * {@link IllegalArgumentException}, within caps on its thread's CPU time and allocation.
 */
final class ParserFuzzTest {
  private static final int INPUT_COUNT = 3_000;

  /** A quadratic parser needs minutes for the largest input. */
  private static final long MAX_CPU_NANOS = 5_000_000_000L;

  private static final long MAX_ALLOCATED_BYTES = 64 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final List<String> FRAGMENTS =
      List.of(
          "{},",
          "[],",
          "[",
          "{\"a\":",
          "0,",
          "9",
          "1e999999999",
          "e-999999999",
          "-",
          ".",
          ":",
          ",",
          "@",
          "/",
          "%",
          "%ff",
          "%00",
          "&a=",
          "\\ud800",
          "\u00e9",
          "\"\",",
          "null",
          "+1000000000",
          "\"start_exact\":\"1\",",
          "99999999999999999999");

  record Target(String sample, int maxLength, Consumer<String> parser) {}

  static Stream<Named<Target>> listTargets() {
    String hash = "ab".repeat(32);
    return Stream.of(
        Named.of(
            "body",
            new Target(
                """
                {"date":"2030-01-31","timeout_ms":5,"branches":[{"effects":[
                {"op":"acquire_lease","resource":"T01/a/b","start":"2030-01-31T00:00:00Z","end":2000000000,"holder":"h"},
                {"op":"post_ledger_line","resource":"T01/a/c","amount":1,"amount_exact":"1","memo":"m"},
                {"op":"external_command","resource":"T01/a/d","command":"lift"}]}]}""",
                HttpServer.MAX_BODY_BYTES,
                ParserFuzzTest::parseBody)),
        Named.of(
            "target",
            new Target(
                "/v1/resources/T01/a/b%C3%A9?date=2030-01-31&from=2030-01-31T00:00:00%2B01:00&to=2000000000&limit=5",
                128 << 10, ParserFuzzTest::parseTarget)),
        Named.of(
            "cursor",
            new Target("0:41:0:" + hash + ",1:7@5", 128 << 10, SnapshotCursor::parseText)),
        Named.of("command id", new Target("1-2-" + hash + "-3", 128 << 10, CommandId::parseText)));
  }

  @ParameterizedTest
  @MethodSource("listTargets")
  void parsesOrRefusesMutatedInputWithinItsCaps(Target target) {
    target.parser().accept(target.sample());
    var random = new Random(1);
    for (int index = 0; index < INPUT_COUNT; index++) {
      checkInput(target, mutateText(target, random));
    }
    // A long run of a fragment keeps the input well-formed only at the start of a list.
    int listStart = target.sample().indexOf('[') + 1;
    for (String fragment : FRAGMENTS) {
      String run = fragment.repeat((target.maxLength() - 1000) / (2 * fragment.length()));
      checkInput(target, new StringBuilder(target.sample()).insert(listStart, run).toString());
    }
  }

  private static void checkInput(Target target, String input) {
    String description = input.substring(0, Math.min(400, input.length()));
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    try {
      target.parser().accept(input);
    } catch (IllegalArgumentException _) {
      // A refusal is a valid result.
    }
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .as("allocation for %s", description)
        .isLessThan(MAX_ALLOCATED_BYTES);
    assertThat(THREADS.getCurrentThreadCpuTime() - startNanos)
        .as("CPU time for %s", description)
        .isLessThan(MAX_CPU_NANOS);
  }

  private static String mutateText(Target target, Random random) {
    var text = new StringBuilder(target.sample());
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int start = random.nextInt(text.length() + 1);
      int end = Math.min(text.length(), start + random.nextInt(12));
      String piece =
          random.nextBoolean()
              ? FRAGMENTS.get(random.nextInt(FRAGMENTS.size()))
              : text.substring(start, end);
      int maxCount = target.maxLength() / 8 / (piece.length() + 1);
      int repeatCount = random.nextInt(20) == 0 ? random.nextInt(maxCount) : random.nextInt(3);
      text.replace(start, random.nextBoolean() ? start : end, piece.repeat(repeatCount));
    }
    return text.toString();
  }

  private static void parseBody(String text) {
    Request request = createRequest("/");
    request.setBody(text.getBytes(StandardCharsets.UTF_8));
    JsonFields body = request.parseBody();
    RequestJson.parseDate(body);
    RequestJson.parseTimeout(body);
    RequestJson.parseBranches(body);
  }

  private static void parseTarget(String text) {
    JsonFields query = createRequest(text).parseQuery("limit");
    RequestJson.parseDate(query);
    RequestJson.parseWindow(query);
    RequestJson.parseBoundedLong(query, "limit", 1, 1, 10);
  }

  private static Request createRequest(String target) {
    return new Request(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target));
  }
}
