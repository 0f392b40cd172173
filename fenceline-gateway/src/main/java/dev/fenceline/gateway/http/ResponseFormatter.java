package dev.fenceline.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Formats large responses on a thread of their own, so that they delay no other request. */
public final class ResponseFormatter {
  private static final Executor EXECUTOR =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("response-formatter").daemon().factory());

  private ResponseFormatter() {}

  /** Returns a response with status 200. The value of {@code page} must be immutable. */
  public static <T> CompletableFuture<Response> formatAsync(
      CompletableFuture<T> page, Function<T, JsonNode> formatter) {
    return page.thenApplyAsync(value -> Response.ofJson(200, formatter.apply(value)), EXECUTOR);
  }
}
