package dev.fenceline.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ParsedBlockCacheTest {
  private final List<Integer> parsedSizes = new ArrayList<>();
  private final ParsedBlockCache cache =
      new ParsedBlockCache(
          payload -> {
            parsedSizes.add(payload.size());
            return List.of();
          });

  @Test
  void parsesAgainOnlyTheOldestBlocksAboveTheLimit() {
    int halfLimit = ParsedBlockCache.MAX_PAYLOAD_BYTES / 2;
    BlockContent.Batches oldest = addBlock(1);
    BlockContent.Batches waiting = addBlock(halfLimit);
    addBlock(halfLimit).releaseBatches();
    BlockContent.Batches newest = addBlock(halfLimit);

    List.of(oldest, waiting, newest).forEach(BlockContent.Batches::listBatches);

    assertThat(parsedSizes).containsExactly(1);
  }

  private BlockContent.Batches addBlock(int payloadBytes) {
    return cache.addBlock(ByteString.copyFrom(new byte[payloadBytes]), List.of());
  }
}
