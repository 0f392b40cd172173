package dev.fenceline.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.ledger.NoExternalServiceException;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.json.Json;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error that the gateway reports as {@code application/problem+json} (RFC 9457). */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(Problem.class);

  private final int status;
  private final String code;
  private final boolean isOutcomeUnknown;

  public Problem(int status, String code, String detail) {
    this(status, code, detail, /* isOutcomeUnknown= */ status == 504);
  }

  private Problem(int status, String code, String detail, boolean isOutcomeUnknown) {
    super(detail, null, false, false);
    this.status = status;
    this.code = code;
    this.isOutcomeUnknown = isOutcomeUnknown;
  }

  /** Returns an error that does not claim that the request's branches have had no effect. */
  public static Problem ofUnknownOutcome(int status, String code, String detail) {
    return new Problem(status, code, detail, /* isOutcomeUnknown= */ true);
  }

  public static Problem fromFailure(Throwable failure) {
    String detail = String.valueOf(failure.getMessage());
    return switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          fromFailure(Objects.requireNonNull(wrapper.getCause()));
      case Problem problem -> problem;
      case IllegalArgumentException _ -> new Problem(400, "INVALID_ARGUMENT", detail);
      case FencelineException exception -> fromCode(exception.getCode().name(), detail);
      case RefusalException exception -> fromCode(exception.getRefusal().getCode().name(), detail);
      case NoExternalServiceException _ -> new Problem(409, "NO_EXTERNAL_SERVICE", detail);
      case IOException _ -> fromCode("UNAVAILABLE", detail);
      case RejectedExecutionException _ -> createStopping();
      default -> {
        LOGGER.error("A request failed", failure);
        yield new Problem(
            500, "INTERNAL", "an internal error occurred; the gateway's log has the cause");
      }
    };
  }

  public static Problem createStopping() {
    return fromCode("UNAVAILABLE", "the gateway is stopping");
  }

  /** Maps the name of a client or protocol error code to its HTTP status. */
  public static Problem fromCode(String code, String detail) {
    int status =
        switch (code) {
          case "INVALID_ARGUMENT" -> 400;
          case "PERMISSION_DENIED" -> 403;
          case "CLOSED" -> 409;
          case "DATE_OUT_OF_RETENTION", "EFFECTS_LOST", "SNAPSHOT_EXPIRED" -> 410;
          case "RESOURCE_EXHAUSTED" -> 429;
          case "GROUP_DISTRUSTED" -> 502;
          case "DISK_FULL" -> 507;
          default -> 503;
        };
    return new Problem(
        status,
        code,
        detail.startsWith(code + ": ") ? detail.substring(code.length() + 2) : detail);
  }

  public ObjectNode formatJson() {
    ObjectNode json = Json.MAPPER.createObjectNode();
    if (isOutcomeUnknown) {
      json.put("outcome", "UNKNOWN").put("reason", getMessage());
    }
    return json.put("title", HttpResponseStatus.valueOf(status).reasonPhrase())
        .put("status", status)
        .put("code", code)
        .put("detail", getMessage())
        .put("retryable", isRetryable());
  }

  String getCode() {
    return code;
  }

  /** A refusal claims that the request had no effect, which is unknown if it {@code isRepeated}. */
  Response.Complete toResponse(boolean isRepeated) {
    return (isRepeated
            ? new Problem(504, "UNAVAILABLE", describeRepetition(code + ": " + getMessage()))
            : this)
        .toResponse();
  }

  /** Explains why {@code result}, which records nothing, does not answer a repeated request. */
  public static String describeRepetition(String result) {
    return "an earlier copy of this request may take effect; its repetition got " + result;
  }

  Response.Complete toResponse() {
    Response.Complete response = Response.ofJson(status, "application/problem+json", formatJson());
    if (status == 401) {
      return response.withHeader("WWW-Authenticate", "Bearer");
    }
    return isRetryable() ? response.withHeader("Retry-After", "1") : response;
  }

  private boolean isRetryable() {
    return status == 429 || status == 503 || status == 504 || status == 507;
  }
}
