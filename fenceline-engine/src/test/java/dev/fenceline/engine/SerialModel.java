package dev.fenceline.engine;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.LeaseRecord;
import dev.fenceline.protocol.wire.ResourceAnswer;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The trace format's semantics, written naively: branches run one at a time, all or nothing. */
final class SerialModel {
  private final Map<String, ResourceAnswer> resources = new HashMap<>();

  SerialModel copyModel() {
    SerialModel copy = new SerialModel();
    copy.resources.putAll(resources);
    return copy;
  }

  ResourceAnswer getResource(String name) {
    return resources.getOrDefault(name, ResourceAnswer.getDefaultInstance());
  }

  /** Applies a branch if it is feasible, and returns whether it was. */
  boolean applyBranch(List<Effect> branch) {
    Map<String, ResourceAnswer> changed = new HashMap<>();
    for (Effect effect : branch) {
      ResourceAnswer before = getResource(effect.resource());
      if (effect instanceof Effect.ExpectVersion expected) {
        if (expected.version() != before.getVersion()) {
          return false;
        }
        continue;
      }
      ResourceAnswer.Builder state = changed.getOrDefault(effect.resource(), before).toBuilder();
      if (!applyEffect(effect, state)) {
        return false;
      }
      changed.put(effect.resource(), state.setVersion(before.getVersion() + 1).build());
    }
    resources.putAll(changed);
    return true;
  }

  private static boolean applyEffect(Effect effect, ResourceAnswer.Builder state) {
    List<LeaseRecord> leases = new ArrayList<>(state.getLeasesList());
    boolean isFeasible = true;
    if (effect instanceof Effect.AcquireLease lease) {
      isFeasible =
          leases.stream()
              .allMatch(held -> held.getEnd() <= lease.start() || held.getStart() >= lease.end());
      leases.add(
          LeaseRecord.newBuilder()
              .setStart(lease.start())
              .setEnd(lease.end())
              .setHolder(lease.holder())
              .build());
    } else if (effect instanceof Effect.ReleaseLease lease) {
      isFeasible =
          leases.removeIf(
              held ->
                  held.getStart() == lease.start()
                      && held.getHolder().equals(lease.holder())
                      && held.getEnd() == lease.end().orElse(held.getEnd()));
    } else if (effect instanceof Effect.PostLedgerLine line) {
      BigInteger sum =
          BigInteger.valueOf(state.getBalance()).add(BigInteger.valueOf(line.amount()));
      isFeasible = sum.bitLength() < Long.SIZE && sum.longValue() >= line.minBalance();
      state.setBalance(sum.longValue());
    }
    leases.sort(Comparator.comparingLong(LeaseRecord::getStart));
    state.clearLeases().addAllLeases(leases);
    return isFeasible;
  }
}
