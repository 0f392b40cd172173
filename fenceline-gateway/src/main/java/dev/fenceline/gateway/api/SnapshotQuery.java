package dev.fenceline.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ReadSnapshot;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.ResourceState;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.delivery.SnapshotCursor;
import dev.fenceline.protocol.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One kind of query of a snapshot and its JSON form, for the gateway and the command line.
 *
 * @param listName the field that holds the items
 */
public record SnapshotQuery<T>(
    String listName,
    BiFunction<ReadSnapshot, PageRequest, CompletableFuture<SnapshotPage<T>>> pageReader,
    Function<T, JsonNode> itemFormatter) {

  /** A page, and the cursor of its snapshot. */
  public record Result<T>(SnapshotCursor cursor, SnapshotPage<T> page) {}

  public static SnapshotQuery<ResourceState> ofResources(TimeWindow window) {
    return new SnapshotQuery<>(
        "resources",
        (snapshot, page) -> snapshot.listResources(window, page),
        ResultJson::formatResource);
  }

  public static SnapshotQuery<ReadSnapshot.FreeWindows> ofFreeWindows(
      TimeWindow window, Duration minimumLength) {
    return new SnapshotQuery<>(
        "resources",
        (snapshot, page) -> snapshot.findFreeWindows(window, minimumLength, page),
        ResultJson::formatFreeWindows);
  }

  public static SnapshotQuery<ReadSnapshot.HeldLease> ofLeases(String holder, TimeWindow window) {
    return new SnapshotQuery<>(
        "leases",
        (snapshot, page) -> snapshot.listLeasesByHolder(holder, window, page),
        ResultJson::formatHeldLease);
  }

  /** Reads the first page of a new snapshot, or the page of the request's token. */
  public CompletableFuture<Result<T>> readPage(
      FencelineClient client, ResourceSelection selection, PageRequest request) {
    return readPage(client, selection, request, _ -> {});
  }

  /** {@code callTracker} gets the future of each call, and may fail it to end that call. */
  CompletableFuture<Result<T>> readPage(
      FencelineClient client,
      ResourceSelection selection,
      PageRequest request,
      Consumer<CompletableFuture<?>> callTracker) {
    CompletableFuture<ReadSnapshot> opening =
        request
            .token()
            .map(token -> client.resumeReadSnapshot(selection, token))
            .map(CompletableFuture::completedFuture)
            .orElseGet(() -> client.openReadSnapshot(selection));
    callTracker.accept(opening);
    return opening.thenCompose(
        snapshot -> {
          CompletableFuture<SnapshotPage<T>> reading = pageReader.apply(snapshot, request);
          callTracker.accept(reading);
          return reading.thenApply(page -> new Result<>(snapshot.getCursor(), page));
        });
  }

  /** Formats the items of several pages: sorted by name, and with one item for each resource. */
  public ObjectNode formatJoinedResult(Result<T> result) {
    ObjectNode json = formatResult(result);
    List<JsonNode> items = new ArrayList<>();
    json.get(listName).forEach(items::add);
    items.sort(Comparator.comparing(item -> item.get("resource").asText()));
    ArrayNode joined = json.putArray(listName);
    for (JsonNode item : items) {
      if (listName.equals("resources")
          && joined.get(joined.size() - 1) instanceof ObjectNode previous
          && previous.get("resource").equals(item.get("resource"))) {
        String partialListName = item.has("leases") ? "leases" : "windows";
        previous.withArrayProperty(partialListName).addAll((ArrayNode) item.get(partialListName));
        if (item.has("has_more_leases")) {
          previous.set("has_more_leases", item.get("has_more_leases"));
        }
      } else {
        joined.add(item);
      }
    }
    return json;
  }

  public ObjectNode formatResult(Result<T> result) {
    ObjectNode json =
        Json.MAPPER
            .createObjectNode()
            .put("snapshot_timestamp", result.cursor().timestamp())
            .put("cursor", result.cursor().toString())
            .put("next_page_token", result.page().nextPageToken().orElse(null));
    return json.set(listName, ResultJson.formatList(result.page().items(), itemFormatter));
  }
}
