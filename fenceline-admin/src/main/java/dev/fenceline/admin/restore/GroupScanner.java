package dev.fenceline.admin.restore;

import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Result;
import java.io.IOException;
import java.util.function.Consumer;

/** Reads every certified result that a group retains. */
final class GroupScanner {
  private GroupScanner() {}

  /** Visits every retained result after {@code afterSequence}, at least up to {@code head}. */
  static void scanResults(
      RecoveryAccess access, Receipt head, long afterSequence, Consumer<Result> visitor)
      throws IOException {
    for (long sequence = afterSequence; sequence < head.getSequence(); ) {
      RecoveryAccess.Page page = access.readPage(head.getGroup(), sequence);
      sequence = page.lastSequence();
      page.blocks().stream()
          .flatMap(block -> block.results().stream())
          .map(StreamBlock::parseResult)
          .forEach(visitor);
    }
  }
}
