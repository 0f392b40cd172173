package dev.fenceline.cli.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.fenceline.admin.audit.ReplicaProbe;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.cli.cluster.FreePorts;
import dev.fenceline.cli.cluster.LocalCluster;
import dev.fenceline.client.Branch;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.client.ledger.LedgerClient;
import dev.fenceline.ledger.LedgerDirectory;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.CertificateJson;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.wire.ReplicaStatus;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The procedures of docs/membership.md, on one group of real processes under load. */
class MembershipIT {
  private static final String ZONE = "T02/finance";
  private static final String PENDING_SIGTERM = "ShdPnd:\t0000000000004000";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @Test
  void changesMembersWithoutAFailedDecision() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      cluster.startWithoutGateway();
      try (var load = new CommitLoad(root);
          FencelineClient runningClient = FencelineClient.open(root, 0)) {
        runningClient.connect(List.of("T01")).join();
        runCommand("backup", "--group", 0, "--output", root.resolve("backup")).getOutput();
        load.startLoad();

        addTerminal();
        Outcome.Committed early = commitCommand(runningClient, "early");
        Path certificate =
            Files.writeString(
                root.resolve("certificate.json"),
                CertificateJson.formatCertificate(early.certificate()).toString());
        refuseChangesOfTwoDirectories();
        completeInterruptedAddition();
        addEditAndRevokeCoordinator();
        replaceThreeKeys(certificate);

        load.stopLoad();
        load.verifyCommits();

        restoreBackup(cluster, certificate);
        load.verifyCommits();
        rotateAddedShard();
      } finally {
        cluster.kill(cluster.listMembers());
      }
    }
  }

  @Test
  void signsATerminalOfTheFileOnlyWithTheZonesOfTheReplicas() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      cluster.start(cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA));

      refuseTerminalOfAnEditedFile();

      assertThat(runCommand("terminal", "add", "T01", "--groups=0").getOutput())
          .contains("Every group has applied generation 1");
    }
  }

  @Test
  void signsNoGrantOfATerminalThatOnlyTheOperatorsFileHas() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      ClusterConfig config = cluster.getDirectory().getConfig();
      cluster.start(config.getPrincipals(Principal.Role.REPLICA));
      var terminal = new ClusterConfig.Terminal(List.of(0), Map.of());
      ClusterDirectory copy =
          ClusterDirectory.ofConfig(
              root.resolve("edited"),
              new ClusterConfig(
                  config.clusterId(),
                  config.certificateAuthority(),
                  config.groupCount(),
                  config.members(),
                  Map.of("T01", config.terminals().get("T01"), "T02", terminal),
                  config.settings()));
      cluster.getDirectory().copyKeys(copy, List.of(Principal.OPERATOR));
      copy.saveClusterFile();

      CommandResult edit =
          CommandResult.runCommand(
              "member",
              "edit",
              "coordinator-0",
              "--terminals=T01,T02",
              "--timeout-ms=5000",
              "--directory",
              copy.getRoot());

      assertThat(ClusterDirectory.open(copy.getRoot()).getConfig().getGeneration())
          .as(edit.errors())
          .isZero();
      assertThat(edit.errors()).contains("terminal add T02", "nothing is signed");
    }
  }

  @Test
  void refusesToAcceptAReceiptGapThatTheReplicasCanFill() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      try {
        cluster.startWithoutGateway();
        runCommand("member", "rotate", "replica-0-6").getOutput();
        runCommand("member", "rotate", "replica-0-5").getOutput();
        Path file = root.resolve("receipts/group-0.txt");
        List<String> lines = Files.readAllLines(file);
        Files.write(file, lines.stream().filter(line -> !line.equals(lines.get(1))).toList());

        CommandResult rotation =
            runCommand("member", "rotate", "replica-0-4", "--accept-receipt-gap");

        assertThat(rotation.errors()).contains("repeat it without --accept-receipt-gap");
        assertThat(ClusterDirectory.open(root).getConfig().log().listReplacements(0)).hasSize(2);
        assertThat(Files.readAllLines(file)).containsAll(lines);

        Files.delete(file);
        runCommand("certificate", "save-receipts", "--consumer=0").getOutput();
        assertThat(Files.readAllLines(file)).containsAll(lines);
      } finally {
        runCommand("cluster", "stop").getOutput();
      }
    }
  }

  @Test
  void replacesAKeyWhoseSuccessorTheQuorumNeeds() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.initialize(root, 1, 1, 1, Map.of(Setting.MIN_FREE_DISK_BYTES, 0L))) {
      List<Principal> replicas =
          cluster.getDirectory().getConfig().getPrincipals(Principal.Role.REPLICA);
      try {
        cluster.start(replicas.subList(0, 6));
        // A paused process blocks the command between its quorum check and the change.
        String pid = Long.toString(cluster.getProcess(replicas.get(3)).orElseThrow().pid());
        assertThat(new ProcessBuilder("bash", "-c", "kill -STOP " + pid).start().waitFor())
            .isZero();
        var rotation =
            CompletableFuture.supplyAsync(
                () -> runCommand("member", "rotate", "replica-0-3"), Thread.ofPlatform()::start);
        await()
            .atMost(CommitLoad.TIMEOUT)
            .until(
                () -> Files.readString(Path.of("/proc", pid, "status")).contains(PENDING_SIGTERM));

        cluster.kill(List.of(replicas.get(5), replicas.get(3)));

        assertThat(rotation.join().getOutput()).contains("Restarted");

        assertThat(
                ClusterDirectory.open(root.resolve("members/replica-0-3"))
                    .getConfig()
                    .getGeneration())
            .isEqualTo(2);
        restartWithoutChanges(cluster, replicas.getFirst());
      } finally {
        cluster.kill(replicas);
      }
    }
  }

  /** The group had no block before the change, so its state does not hold that change. */
  private static void restartWithoutChanges(LocalCluster cluster, Principal replica)
      throws Exception {
    cluster.kill(List.of(replica));
    cluster.getDirectory().saveClusterFile();
    Files.delete(cluster.getDirectory().getLearnedFile());
    cluster.start(List.of(replica));
  }

  private void refuseChangesOfTwoDirectories() throws IOException {
    ClusterDirectory directory = ClusterDirectory.open(root);
    ClusterConfig config = directory.getConfig();
    try (var node = new NettyNode(directory, Principal.OPERATOR)) {
      ReplicaProbe probe =
          node.start(environment -> new ReplicaProbe(environment, CommitLoad.TIMEOUT));
      var request = StatusRequest.newBuilder().setAcquireMembershipLock(true).build();
      for (Principal replica : config.getPrincipals(Principal.Role.REPLICA)) {
        await()
            .atMost(CommitLoad.TIMEOUT)
            .until(
                () ->
                    probe
                        .readStatus(replica, request)
                        .join()
                        .filter(ReplicaStatus::getHasMembershipLock)
                        .isPresent());
      }
      assertThat(runCommand("member", "edit", "coordinator-0", "--timeout-ms=1").exitCode())
          .isEqualTo(1);
      assertThat(ClusterDirectory.open(root).getConfig()).isEqualTo(config);
    }

    SignedChange unsent =
        MembershipChanges.signChange(
            config,
            directory.loadKeyring(Principal.OPERATOR),
            MembershipChanges.createMemberChange(config, Principal.ofCoordinator(0), null));
    ClusterDirectory copy =
        ClusterDirectory.ofConfig(
            root.resolve("copy"), MembershipChanges.applyChanges(config, List.of(unsent)));
    directory.copyKeys(copy, List.of(Principal.OPERATOR));
    copy.saveClusterFile();
    runCommand("member", "edit", "coordinator-0").getOutput();
    assertThat(CommandResult.runCommand("member", "sync", "--directory", copy.getRoot()).errors())
        .contains("a change from another directory");
  }

  private void completeInterruptedAddition() throws IOException {
    Path bundle = Files.createDirectories(root.resolve("members")).resolve("coordinator-8");
    Files.createFile(bundle);
    Object[] addition = {"member", "add", "coordinator-8", "--terminals", "T01,T02"};
    assertThat(runCommand(addition).exitCode()).isEqualTo(1);
    Files.delete(bundle);

    assertThat(runCommand(addition).getOutput()).contains("Completing");
    assertThat(ClusterDirectory.open(bundle).hasKeys(Principal.ofCoordinator(8))).isTrue();
    assertThat(runCommand(addition).errors()).contains("already a member");
  }

  /** The replicas would refuse this change, and with it every later one of that directory. */
  private void refuseTerminalOfAnEditedFile() throws IOException {
    ClusterDirectory directory = ClusterDirectory.open(root);
    ClusterConfig config = directory.getConfig();
    ClusterDirectory copy =
        ClusterDirectory.ofConfig(
            root.resolve("edited"),
            new ClusterConfig(
                config.clusterId(),
                config.certificateAuthority(),
                config.groupCount(),
                config.members(),
                Map.of("T01", new ClusterConfig.Terminal(List.of(0), Map.of("added", 0))),
                config.settings()));
    directory.copyKeys(copy, List.of(Principal.OPERATOR));
    copy.saveClusterFile();

    CommandResult addition =
        CommandResult.runCommand(
            "terminal",
            "add",
            "T01",
            "--groups=0",
            "--zone=added=0",
            "--directory",
            copy.getRoot());

    assertThat(addition.errors()).contains("with other groups or zones");
    assertThat(ClusterDirectory.open(copy.getRoot()).getConfig().getGeneration()).isZero();
  }

  private void addTerminal() {
    assertThat(runCommand("terminal", "add", "T02", "--groups", 0).errors())
        .contains("coordinators [0]");
    runCommand("terminal", "add", "T02", "--groups", 0, "--grant", 0).getOutput();
  }

  private void addEditAndRevokeCoordinator() throws IOException {
    assertThat(runCommand("member", "add", "coordinator-7", "--terminals", "T03").errors())
        .contains("unknown terminal");
    runCommand("member", "add", "coordinator-7", "--terminals", "T02").getOutput();
    Principal added = Principal.ofCoordinator(7);
    var cluster = new LocalCluster(ClusterDirectory.open(root));
    cluster.startMember(
        added, List.of("gateway", "--directory=" + root, "--coordinator=7", "--port=0"));
    Path gatewayLog = cluster.getDirectory().getLogFile(added);
    await()
        .atMost(CommitLoad.TIMEOUT)
        .until(() -> Files.readString(gatewayLog).contains("Listening"));
    try (FencelineClient client = FencelineClient.open(root.resolve("members/coordinator-7"), 7)) {
      commitCommand(client, "added");
      withdrawGrantsInFile(added);

      runCommand("member", "edit", "coordinator-7", "--terminals", "").getOutput();
      assertThatThrownBy(() -> commitCommand(client, "suspended")).hasMessageContaining("grant");

      runCommand("member", "revoke", "coordinator-7").getOutput();
      await()
          .atMost(CommitLoad.TIMEOUT)
          .until(() -> client.getOperations().countActiveReplicas().join().get(0) == 0);
      assertThatThrownBy(() -> client.connect(List.of("T01")).join())
          .hasMessageContaining("PERMISSION_DENIED: coordinator-7 is revoked");
    }
    await().atMost(CommitLoad.TIMEOUT).until(() -> cluster.getProcess(added).isEmpty());
    assertThat(gatewayLog).content().contains("coordinator-7 is revoked");
    runCommand("member", "rotate", "operator").getOutput();
  }

  private void withdrawGrantsInFile(Principal coordinator) throws IOException {
    ClusterDirectory directory = ClusterDirectory.open(root);
    var members = new LinkedHashMap<>(directory.getConfig().members());
    members.computeIfPresent(coordinator, (_, member) -> member.withAccess(Set.of(), List.of()));
    directory.withConfig(directory.getConfig().withMembers(members)).saveClusterFile();
  }

  private void replaceThreeKeys(Path certificate) throws IOException {
    for (int index = 0; index < MembershipLog.EXPIRY_KEY_COUNT; index++) {
      assertThat(runCommand("member", "rotate", Principal.ofReplica(0, index)).getOutput())
          .contains("Restarted");
      assertThat(runCommand("certificate", "verify", certificate).getOutput()).startsWith("VALID");
    }
    CommandResult.runCommand("member", "sync", "--directory", root.resolve("members/replica-0-0"))
        .getOutput();
    Path movedReceipts = Files.move(root.resolve("receipts"), root.resolve("moved-receipts"));
    assertThat(runCommand("certificate", "verify", certificate).output())
        .startsWith("INVALID")
        .contains("pinned");
    Files.move(movedReceipts, root.resolve("receipts"));
  }

  /** The backup's key set has expired, and so has that of most blocks in the ledger's record. */
  private void restoreBackup(LocalCluster cluster, Path certificate) throws Exception {
    ClusterDirectory directory = ClusterDirectory.open(root);
    List<Principal> replicas = directory.getConfig().getPrincipals(Principal.Role.REPLICA);
    long lastSequence =
        listStatuses().mapToLong(ReplicaStatus::getCommittedSequence).max().orElseThrow();
    try (var ledger = new LedgerClient(directory, Principal.OPERATOR, CommitLoad.TIMEOUT)) {
      await()
          .atMost(CommitLoad.TIMEOUT)
          .until(() -> ledger.readStatus(0).join().getSequence() >= lastSequence);
    }
    cluster.kill(replicas);
    for (Principal replica : replicas) {
      DurableFiles.deleteRecursively(directory.getDataDirectory(replica));
    }
    Path backup = root.resolve("backup");
    long keptSequence =
        Json.parseValue(Files.readAllBytes(backup.resolve("backup.json")))
            .get("certified_sequence")
            .asLong();
    runCommand(
            "restore",
            "--group=0",
            "--input=" + backup,
            "--restart-group",
            "--accept-loss-after=" + keptSequence)
        .getOutput();
    runCommand("cluster", "start", "--no-gateway").getOutput();
    // The acceptance records the restore, the start of the import and the resumption.
    int generation = signPendingChanges(directory) + 3;

    runCommand(
            "group",
            "accept-restore",
            "--group=0",
            "--timeout-ms=" + CommitLoad.TIMEOUT.toMillis(),
            "--certificate",
            certificate)
        .getOutput();

    assertThat(listStatuses().filter(status -> status.getConfigGeneration() == generation))
        .hasSizeGreaterThanOrEqualTo(Quorums.QUORUM);
    runCommand("certificate", "save-receipts").getOutput();
    assertThat(runCommand("certificate", "verify", certificate).getOutput()).startsWith("VALID");
  }

  /** Signs more changes than a group orders during an import, and returns the generation. */
  private static int signPendingChanges(ClusterDirectory directory) throws IOException {
    ClusterConfig config = directory.getConfig();
    Keyring operator = directory.loadKeyring(Principal.OPERATOR);
    Principal coordinator = Principal.ofCoordinator(0);
    var change =
        MembershipChanges.createMemberChange(config, coordinator, config.getMember(coordinator));
    for (int count = 0; count < 600; count++) {
      config =
          MembershipChanges.applyChanges(
              config, List.of(MembershipChanges.signChange(config, operator, change)));
    }
    directory.withConfig(config).saveClusterFile();
    return config.getGeneration();
  }

  private void rotateAddedShard() throws IOException {
    Files.createDirectory(ClusterDirectory.getBundleRoot(root));
    Path bundleData = root.resolve("members/consumer-1/data");
    Object[] addition = {
      "member", "add", "consumer-1", "--groups", 0, "--port", FreePorts.findRange(1)
    };
    runCommand("member", "revoke", "consumer-0").getOutput();
    assertThat(runCommand(addition).getOutput()).contains("external recover");
    assertThat(bundleData).doesNotExist();

    // An earlier release has put a new shard's journals into its bundle.
    new LedgerDirectory(
            ClusterDirectory.open(root.resolve("members/consumer-1")), Principal.ofConsumer(1))
        .format();
    assertThat(bundleData).isNotEmptyDirectory();

    runCommand("member", "rotate", "consumer-1").getOutput();

    assertThat(bundleData).doesNotExist();
  }

  private Stream<ReplicaStatus> listStatuses() {
    try (LocalCluster cluster = LocalCluster.openDetached(ClusterDirectory.open(root))) {
      return cluster.getStatus().stream().flatMap(report -> report.status().stream());
    }
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Arrays.stream(arguments), Stream.of("--directory", root)).toArray());
  }

  private static Outcome.Committed commitCommand(FencelineClient client, String name) {
    return (Outcome.Committed)
        client
            .commit(
                client.createDecisionId(ZONE, name),
                List.of(Branch.of(new Effect.ExternalCommand(ZONE + "/crane", name))),
                CommitLoad.TIMEOUT)
            .join();
  }
}
