package dev.fenceline.testkit.simulation;

import dev.fenceline.client.stream.GroupStream;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.client.stream.StreamListener;
import dev.fenceline.client.stream.StreamPosition;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A stream consumer of every group. It stores its positions atomically with what it processes. */
public final class ConsumerNode extends Node {
  private final StreamPosition[] positions;

  ConsumerNode(SimulatedCluster cluster, Principal principal) {
    super(cluster, principal);
    positions = new StreamPosition[cluster.getPlan().groupCount()];
    Arrays.fill(positions, StreamPosition.START);
  }

  public long getSequence(int group) {
    return positions[group].sequence();
  }

  @Override
  Endpoint createEndpoint(Environment environment) {
    StreamConsumer consumer =
        new StreamConsumer(
            environment, fork -> cluster.recordAlarm(getPrincipal(), fork.evidence()));
    for (int group = 0; group < positions.length; group++) {
      Listener listener = new Listener(group);
      listener.stream = consumer.subscribe(group, positions[group], listener);
    }
    return consumer;
  }

  private final class Listener implements StreamListener {
    private final int group;
    private @Nullable GroupStream stream;

    Listener(int group) {
      this.group = group;
    }

    @Override
    public void onBlocks(List<StreamBlock> blocks, StreamPosition position) {
      long sequence = getSequence(group);
      for (StreamBlock block : blocks) {
        cluster.getMonitor().observeDelivery(getPrincipal(), sequence++, block);
      }
      positions[group] = position;
      Objects.requireNonNull(stream).acknowledge(position.sequence());
    }

    @Override
    public void onRefusal(Refusal refusal, long prunedSequence) {
      cluster
          .getMonitor()
          .getViolations()
          .check(
              false,
              Violations.Invariant.VISIBILITY,
              "group=%d refused its registered consumer with %s",
              group,
              refusal);
    }
  }
}
