package dev.fenceline.client.core;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Applied;
import java.util.ArrayList;
import java.util.List;

/** The effects that undo a committed branch, and its commands, which nothing undoes. */
record Reversal(List<Effect> effects, List<Effect.ExternalCommand> commands) {

  /** Takes, for each group of the branch, all its {@link Applied} results. */
  static Reversal createReversal(List<List<Applied>> appliedByGroup) {
    List<Effect> effects = new ArrayList<>();
    List<Effect.ExternalCommand> commands = new ArrayList<>();
    for (List<Applied> results : appliedByGroup) {
      if (results.isEmpty()) {
        continue;
      }
      List<Effect> part = PartCodec.decodePart(results.get(0).getPart().toByteArray());
      long[] leaseEnds = findReleasedLeaseEnds(part, results);
      for (int index = part.size() - 1; index >= 0; index--) {
        addInverse(part.get(index), leaseEnds[index], effects);
      }
      for (Effect effect : part) {
        if (effect instanceof Effect.ExternalCommand command) {
          commands.add(command);
        }
      }
    }
    return new Reversal(List.copyOf(effects), List.copyOf(commands));
  }

  private static long[] findReleasedLeaseEnds(List<Effect> part, List<Applied> results) {
    long[] ends = new long[part.size()];
    for (Applied applied : results) {
      int releaseCount = 0;
      for (int index = 0; index < part.size(); index++) {
        if (part.get(index) instanceof Effect.ReleaseLease && applied.getVersions(index) != 0) {
          ends[index] = applied.getReleasedLeaseEnds(releaseCount++);
        }
      }
    }
    return ends;
  }

  private static void addInverse(Effect effect, long releasedLeaseEnd, List<Effect> inverses) {
    String resource = effect.resource();
    if (effect instanceof Effect.AcquireLease lease) {
      inverses.add(new Effect.ReleaseLease(resource, lease.start(), lease.holder()));
    } else if (effect instanceof Effect.ReleaseLease lease) {
      inverses.add(
          new Effect.AcquireLease(resource, lease.start(), releasedLeaseEnd, lease.holder()));
    } else if (effect instanceof Effect.PostLedgerLine line) {
      // The negation of Long.MIN_VALUE does not fit in one line.
      List<Long> amounts =
          line.amount() == Long.MIN_VALUE ? List.of(Long.MAX_VALUE, 1L) : List.of(-line.amount());
      for (long amount : amounts) {
        inverses.add(
            new Effect.PostLedgerLine(
                resource, amount, Effect.PostLedgerLine.NO_MINIMUM, line.memo()));
      }
    }
  }
}
