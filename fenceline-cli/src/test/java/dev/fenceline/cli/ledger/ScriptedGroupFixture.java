package dev.fenceline.cli.ledger;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.awaitility.Awaitility.await;

import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.fixture.SigningGroup;
import dev.fenceline.testkit.fixture.StreamSource;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real ledger shard, streaming from replicas whose blocks and status a test chooses. */
abstract class ScriptedGroupFixture {
  static final Principal SHARD = Principal.ofConsumer(0);
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  static final String ACCOUNT = "T01/quay/account";

  @TempDir Path root;
  LocalCluster cluster;
  ClusterDirectory directory;
  SigningGroup group;
  LedgerClient operator;
  final List<NettyNode> nodes = new ArrayList<>();
  final List<StreamSource> sources = new ArrayList<>();

  @BeforeEach
  void startCluster() throws IOException, InterruptedException {
    runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups",
            1,
            "--terminals",
            2,
            "--coordinators",
            2,
            "--base-port",
            0,
            "--grant",
            "1=T02")
        .getOutput();
    directory = ClusterDirectory.open(root);
    cluster = new LocalCluster(directory);
    group = new SigningGroup(directory, 0);
    for (Principal replica : directory.getConfig().getPrincipals(Principal.Role.REPLICA)) {
      nodes.add(new NettyNode(directory, replica));
      sources.add(
          nodes.getLast().start(environment -> new StreamSource(environment.scheduler(), group)));
      sources.getLast().setSubmitFilter(reply -> reply);
      nodes.getLast().listen();
    }
    cluster.start(List.of(SHARD));
    operator = new LedgerClient(directory, Principal.OPERATOR, TIMEOUT);
  }

  @AfterEach
  void stopCluster() {
    operator.close();
    cluster.close();
    nodes.forEach(NettyNode::close);
  }

  void commitLine(SigningGroup target, long amount) {
    commitEffect(target, new Effect.PostLedgerLine(ACCOUNT, amount, 0, ""));
  }

  /** Block N gives the account version N, at timestamp N. */
  DecisionKey commitEffect(SigningGroup target, Effect effect) {
    long sequence = target.getHeadSequence() + 1;
    DecisionKey decision =
        SampleBranch.createDecision(directory.getConfig(), 0, "decision-" + sequence);
    SampleBranch branch = new SampleBranch(directory.getConfig(), decision, List.of(effect));
    target.appendBlock(
        branch.createVerdict(sequence, sequence), branch.createApplied(0, sequence, sequence));
    return decision;
  }

  void awaitDelivery() {
    await()
        .atMost(TIMEOUT)
        .until(() -> operator.readStatus(0).join().getSequence() == group.getHeadSequence());
  }
}
