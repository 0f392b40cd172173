package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.Position;
import dev.fenceline.client.delivery.ZoneMoveEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The groups that one watch reads, and the order between their streams. */
interface GroupSelection {
  /** Returns the start of each group for the cursor {@code now}. */
  CompletableFuture<List<Position>> readHeads(IntFunction<CompletableFuture<Position>> readHead);

  /** Returns the start of each group that the selection has gained since the last call. */
  List<Position> pollNewGroups();

  /** Returns whether a block with {@code events} must wait for later {@code positions}. */
  boolean isBeforeSeal(List<ZoneMoveEvent> events, List<Position> positions);
}
