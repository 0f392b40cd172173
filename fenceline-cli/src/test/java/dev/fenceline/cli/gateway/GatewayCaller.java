package dev.fenceline.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Calls the gateway that the output of {@code cluster status --json} names. Its calls block the
 * caller's thread, so that a measurement includes no hand-off inside an HTTP library.
 */
public record GatewayCaller(String url, String token) {
  static GatewayCaller fromStatus(JsonNode status) throws IOException {
    return new GatewayCaller(
        status.get("gateway_url").asText(),
        Files.readString(Path.of(status.get("gateway_token_file").asText())).strip());
  }

  public JsonNode getJson(String path) throws IOException {
    return getJson(path, 200);
  }

  JsonNode getJson(String path, int expectedStatus) throws IOException {
    return readResponse(openConnection(path), expectedStatus);
  }

  /** Returns the body of a successful response. */
  String getText(String path) throws IOException {
    try (InputStream input = openConnection(path).getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  JsonNode postJson(String path, JsonNode body, int expectedStatus) throws IOException {
    HttpURLConnection connection = openConnection(path);
    connection.setDoOutput(true);
    Json.MAPPER.writeValue(connection.getOutputStream(), body);
    return readResponse(connection, expectedStatus);
  }

  Stream<String> openStream(String path) throws IOException {
    HttpURLConnection connection = openConnection(path);
    return new BufferedReader(
            new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8))
        .lines()
        .onClose(connection::disconnect);
  }

  private HttpURLConnection openConnection(String path) throws IOException {
    var connection = (HttpURLConnection) URI.create(url + path).toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }

  private static JsonNode readResponse(HttpURLConnection connection, int expectedStatus)
      throws IOException {
    int status = connection.getResponseCode();
    try (InputStream input =
        status == 200 ? connection.getInputStream() : connection.getErrorStream()) {
      JsonNode body = Json.parseValue(input.readAllBytes());
      if (status != expectedStatus) {
        throw new AssertionError("status=" + status + ", expected " + expectedStatus + ": " + body);
      }
      return body;
    }
  }
}
