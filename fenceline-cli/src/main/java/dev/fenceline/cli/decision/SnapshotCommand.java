package dev.fenceline.cli.decision;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.PageRequest;
import dev.fenceline.client.ResourceSelection;
import dev.fenceline.client.SnapshotPage;
import dev.fenceline.gateway.api.SnapshotQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that prints a query of one snapshot: all of it, or one page. */
abstract class SnapshotCommand extends ClientCommand {
  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only resources whose name starts with this. Default: all that are granted.")
  @Nullable String prefix;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Print one page of at most this many resources. Default: all pages.")
  @Nullable Integer limit;

  @Option(
      names = "--page-token",
      paramLabel = "TOKEN",
      description = "Continue at the next_page_token of the same query.")
  @Nullable String pageToken;

  abstract SnapshotQuery<?> createQuery();

  ResourceSelection createSelection() {
    return ResourceSelection.ofPrefix(Objects.requireNonNullElse(prefix, ""));
  }

  @Override
  final int runCommand(FencelineClient client) {
    var request =
        new PageRequest(
            Objects.requireNonNullElse(limit, PageRequest.MAX_LIMIT),
            Optional.ofNullable(pageToken));
    return printResult(
        readPages(client, createSelection(), createQuery(), request, limit == null), true);
  }

  /** Returns the page of {@code first}, joined with the later ones if {@code readsAllPages}. */
  static <T> JsonNode readPages(
      FencelineClient client,
      ResourceSelection selection,
      SnapshotQuery<T> query,
      PageRequest first,
      boolean readsAllPages) {
    SnapshotQuery.Result<T> last = query.readPage(client, selection, first).join();
    List<T> items = new ArrayList<>(last.page().items());
    while (readsAllPages && last.page().nextPageToken().isPresent()) {
      PageRequest next = first.withToken(last.page().nextPageToken().get());
      last = query.readPage(client, selection, next).join();
      items.addAll(last.page().items());
    }
    return query.formatJoinedResult(
        new SnapshotQuery.Result<>(
            last.cursor(), new SnapshotPage<>(items, last.page().nextPageToken())));
  }
}
