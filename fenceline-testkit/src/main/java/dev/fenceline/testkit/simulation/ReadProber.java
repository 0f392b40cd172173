package dev.fenceline.testkit.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.testkit.simulation.world.SimulatedNetwork;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Reads from single replicas soon after their commit votes. A client needs 5 matching answers, and
 * so rarely shows that one replica has released a stale answer.
 */
final class ReadProber implements SimulatedNetwork.FrameFilter {
  private final SimulatedCluster cluster;
  private final RandomSampler sampler;

  ReadProber(SimulatedCluster cluster, RandomSampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
  }

  @Override
  public boolean acceptFrame(Principal sender, Principal receiver, Frame frame) {
    if (sender.role() == Principal.Role.REPLICA
        && frame.getConsensus().getCommitVotesCount() > 0
        && sampler.drawPercent(50)) {
      ReplicaNode node = cluster.getReplica(sender);
      node.getProcess().schedule(sampler.drawNanos(0.1, 300), () -> sendRead(node));
    }
    return true;
  }

  private void sendRead(ReplicaNode node) {
    Principal replica = node.getPrincipal();
    List<String> resources = cluster.getMonitor().getState().listResources(replica.group());
    if (node.isLiar() || resources.isEmpty()) {
      return;
    }
    String resource = sampler.selectItem(resources);
    cluster.getTrace().recordEvent(() -> "a probe reads " + resource + " at " + replica);
    Frame.Builder frame = Frame.newBuilder();
    frame.getReadBuilder().getQueryBuilder().getResourceBuilder().setResource(resource);
    Connection connection =
        new ProbeConnection(cluster.getMonitor().startReplicaRead(replica, resource));
    node.getReplica().onFrame(connection, frame.build());
    if (sampler.drawPercent(20)) {
      // A replica that still fetches the history must refuse this, and not fail.
      frame
          .getReadBuilder()
          .getQueryBuilder()
          .getHistoryBuilder()
          .setResource(resource)
          .setFromVersion(1)
          .setLimit(10);
      node.getReplica().onFrame(connection, frame.build());
    }
  }

  private record ProbeConnection(LongConsumer checkVersion) implements Connection {
    @Override
    public Principal getPeer() {
      return Principal.ofCoordinator(0);
    }

    @Override
    public boolean send(Frame frame) {
      try {
        Answer answer = Answer.parseFrom(frame.getReadReply().getAnswer());
        if (answer.hasResource()) {
          checkVersion.accept(answer.getResource().getVersion());
        }
        return true;
      } catch (InvalidProtocolBufferException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    @Override
    public boolean isConnected() {
      return true;
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
