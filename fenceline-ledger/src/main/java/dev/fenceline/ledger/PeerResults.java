package dev.fenceline.ledger;

import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.wire.LedgerResultsPage;
import dev.fenceline.protocol.wire.LedgerResultsQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks a group's other shards what became of the commands that {@code shard} will skip. */
public record PeerResults(ClusterDirectory directory, Principal shard)
    implements LedgerDirectory.ResultsReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerResults.class);
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);

  @Override
  public List<LedgerResultsPage> readResults(int group, LedgerResultsQuery query) {
    List<Principal> peers =
        GroupAssignments.listShards(directory.getConfig(), group).stream()
            .filter(peer -> !peer.equals(shard))
            .toList();
    if (peers.isEmpty() || !directory.getConfig().getProtocolVersion().sharesLedgerResults()) {
      return List.of();
    }
    try (var client = new LedgerClient(directory, shard, PAGE_TIMEOUT)) {
      for (Principal peer : peers) {
        try {
          return client.readResults(peer, group, query).join();
        } catch (CompletionException exception) {
          LOGGER.warn(
              "Cannot copy the results of group={} from {}: {}",
              group,
              peer,
              String.valueOf(exception.getCause()));
        }
      }
    }
    return List.of();
  }
}
