package dev.fenceline.cli.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Calls the gateway that the output of {@code cluster status --json} names. */
record GatewayCaller(HttpClient http, String url, String token) {
  static GatewayCaller fromStatus(JsonNode status) throws IOException {
    return new GatewayCaller(
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
        status.get("gateway_url").asText(),
        Files.readString(Path.of(status.get("gateway_token_file").asText())).strip());
  }

  JsonNode getJson(String path) throws IOException, InterruptedException {
    return sendRequest(startRequest(path), 200);
  }

  JsonNode postJson(String path, JsonNode body, int expectedStatus)
      throws IOException, InterruptedException {
    return sendRequest(
        startRequest(path).POST(HttpRequest.BodyPublishers.ofString(body.toString())),
        expectedStatus);
  }

  Stream<String> openStream(String path) throws IOException, InterruptedException {
    return http.send(startRequest(path).build(), HttpResponse.BodyHandlers.ofLines()).body();
  }

  private HttpRequest.Builder startRequest(String path) {
    return HttpRequest.newBuilder(URI.create(url + path))
        .header("Authorization", "Bearer " + token);
  }

  private JsonNode sendRequest(HttpRequest.Builder request, int expectedStatus)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    JsonNode body = Json.parseValue(response.body());
    if (response.statusCode() != expectedStatus) {
      throw new AssertionError(
          "status=" + response.statusCode() + ", expected " + expectedStatus + ": " + body);
    }
    return body;
  }
}
