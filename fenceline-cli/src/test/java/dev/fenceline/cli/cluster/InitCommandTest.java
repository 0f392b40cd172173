package dev.fenceline.cli.cluster;

import static dev.fenceline.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.cli.CommandResult;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.server.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InitCommandTest {
  private static final String REPLICA_HOSTS =
      IntStream.range(0, 8).mapToObj(index -> "host-" + index + "\n").collect(Collectors.joining());

  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"1,7", "5,7", "3,8", "20,95", "200,950", "200,33", "2,100"})
  void spreadsReplicasAndLeaders(int groupCount, int hostCount) {
    List<String> hosts = IntStream.range(0, hostCount).mapToObj(index -> "host-" + index).toList();
    Function<Principal, String> placement =
        new HostList(hosts, List.of(), List.of(), Map.of())
            .placeMembers(new ClusterLayout.Size(groupCount, 1, 1, 1), Map.of());
    Map<String, Integer> replicaCounts = new HashMap<>();
    Map<String, Integer> leaderCounts = new HashMap<>();
    for (int group = 0; group < groupCount; group++) {
      List<String> groupHosts = new ArrayList<>();
      for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
        groupHosts.add(placement.apply(Principal.ofReplica(group, index)));
      }
      assertThat(groupHosts).doesNotHaveDuplicates();
      groupHosts.forEach(host -> replicaCounts.merge(host, 1, Integer::sum));
      leaderCounts.merge(groupHosts.getFirst(), 1, Integer::sum);
    }

    assertThat(Collections.max(replicaCounts.values()))
        .isEqualTo(Math.ceilDiv(7 * groupCount, hostCount));
    assertThat(Collections.max(leaderCounts.values()))
        .isEqualTo(Math.ceilDiv(groupCount, hostCount));
    if (hostCount == 950) {
      assertThat(leaderCounts.keySet()).allMatch(host -> replicaCounts.get(host) == 1);
    }
  }

  @Test
  void eachBundleHasOnlyItsOwnKeys() throws IOException {
    initializeWithHosts(
            "\uFEFF# Site A\r\n\r\n"
                + REPLICA_HOSTS.replace("\n", " \r\n")
                + "Planner,coordinator\nbooks\tledger # shard 0")
        .getOutput();

    ClusterConfig config = ClusterDirectory.open(root).getConfig();
    assertThat(config.getMember(Principal.ofCoordinator(1)).host()).isEqualTo("planner");
    assertThat(config.getMember(Principal.ofConsumer(0)).host()).isEqualTo("books");
    Map<String, List<Principal>> hosts = ClusterInitializer.groupByHost(config);
    assertThat(hosts).hasSize(10);
    for (var host : hosts.entrySet()) {
      try (Stream<Path> files =
          Files.list(root.resolve("hosts").resolve(host.getKey()).resolve("keys"))) {
        assertThat(
                files.map(file -> file.getFileName().toString().replaceAll("\\..*", "")).distinct())
            .containsExactlyInAnyOrderElementsOf(
                host.getValue().stream().map(Principal::toString).toList());
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "host-3|already on line 4",
        "extra relpica|unknown role",
        "extra replica east|or site=NAME",
        "extra site=a site=b|two sites",
        "extra site=|ASCII letters",
        "extra site= ledger|followed by the role ledger",
        "extra:22|not a host name",
        "../extra|not a host name"
      })
  void namesTheLineOfABadHost(String line, String expectedMessage) throws IOException {
    CommandResult result = initializeWithHosts(REPLICA_HOSTS + line);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("hosts.txt, line 9", expectedMessage);
    assertThat(root.resolve("keys")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({
    "--set=retention_seconds=0,outside the range",
    "--set=speed=1,unknown setting",
    "--grant=0=T09,unknown terminal",
    "--base-port=65530,too few ports",
    "--consumers=3,consumers=3"
  })
  void rejectsABadOption(String option, String expectedMessage) {
    CommandResult result = initialize(option);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains(expectedMessage);
  }

  @Test
  void keepsCoordinatorKeysOffReplicaHosts() throws IOException {
    assertThat(initializeWithHosts(REPLICA_HOSTS).getOutput()).contains("hosts/localhost");

    try (Stream<Path> files = Files.walk(root.resolve("hosts"))) {
      assertThat(files.filter(file -> file.getFileName().toString().startsWith("coordinator")))
          .isNotEmpty()
          .allMatch(file -> file.startsWith(root.resolve("hosts/localhost")));
    }
    assertThat(root.resolve("hosts/localhost/keys")).isDirectoryNotContaining("glob:**replica*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hostname", "Host Name;Role", "\"IP address\",\"roles\""})
  void skipsAHeaderAndReadsQuotedFields(String header) throws IOException {
    String rows = REPLICA_HOSTS.replaceAll("(.+)", "\"$1\",\"replica\"");
    HostList hosts =
        HostList.readFile(
            Files.writeString(
                root.resolve("hosts.csv"),
                header + "\n" + rows + "planner,\"coordinator, ledger\""));

    assertThat(hosts)
        .isEqualTo(
            new HostList(
                REPLICA_HOSTS.lines().toList(), List.of("planner"), List.of("planner"), Map.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"server", "Rechner"})
  void refusesAFirstLineThatMayBeAHeaderUnlessItHasARole(String word) throws IOException {
    CommandResult result = initializeWithHosts(word + "\n" + REPLICA_HOSTS);
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("line 1", "may be a header");

    assertThat(initializeWithHosts(word + " replica\n" + REPLICA_HOSTS).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"h%d site=s%d", "\"h%d\";\"Site = S%d\";replica", "h%d,site=\"s%d\""})
  void spreadsEachGroupOverSitesAndPutsItsLeaderNearItsCoordinator(String format)
      throws IOException {
    String hosts = formatSiteHosts(format, 16, 4) + "p0 coordinator site=s2";
    assertThat(initializeWithHosts(hosts).getOutput()).contains("tolerates the loss of one site");
    for (int group = 0; group < 2; group++) {
      List<Integer> sites = listSites(group, 4);
      assertThat(sites).startsWith(2).allMatch(site -> Collections.frequency(sites, site) <= 2);
    }
  }

  @Test
  void warnsThatThreeSitesDoNotTolerateTheLossOfOne() throws IOException {
    assertThat(initializeWithHosts(formatSiteHosts("h%d site=s%d", 7, 3)).getOutput())
        .contains("WARNING: this cluster does not tolerate the loss of site s0. ");
  }

  @Test
  void refusesAReplicaHostWithoutASiteBesideOthersWithOne() throws IOException {
    CommandResult result = initializeWithHosts(formatSiteHosts("h%d site=s%d", 8, 4) + "extra");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.errors()).contains("line 9", "extra needs site=NAME");
  }

  @Test
  void putsEachWholeTerminalInOneGroup() {
    initialize("--whole-terminals").getOutput();
    assertThat(ClusterDirectory.open(root).getConfig().terminals().values())
        .map(ClusterConfig.Terminal::groups)
        .containsExactlyInAnyOrder(List.of(0), List.of(1));
    assertThatThrownBy(() -> new ClusterLayout.Size(3, 2, 1, 1, true))
        .hasMessageContaining("groups=3 exceeds terminals=2");
  }

  @Test
  void neverOverwritesACluster() {
    initialize("--grant=1=T02").getOutput();
    ClusterConfig config = ClusterDirectory.open(root).getConfig();

    assertThat(initialize("--consumers=2").exitCode()).isEqualTo(1);
    assertThat(ClusterDirectory.open(root).getConfig()).isEqualTo(config);
    assertThat(config.getMember(Principal.ofCoordinator(1)).grantedTerminals())
        .containsExactly("T02");
  }

  @Test
  void replacementHostGetsKeysButNoData() throws IOException {
    // The command asks the replicas for their status, so their addresses are unused local ones.
    Path hosts =
        Files.writeString(root.resolve("hosts.txt"), REPLICA_HOSTS.replace("host-", "127.0.0.1"));
    initialize("--hosts=" + hosts, "--base-port=" + FreePorts.findRange(32)).getOutput();

    runCommand(
            "cluster",
            "replace-host",
            "--keep-keys",
            "--directory",
            root,
            "--old",
            "127.0.0.10",
            "--new",
            "127.0.0.99")
        .getOutput();

    ClusterDirectory bundle = ClusterDirectory.open(root.resolve("hosts/127.0.0.99"));
    assertThat(bundle.loadKeyring(Principal.ofReplica(0, 0)).getPrincipal())
        .isEqualTo(Principal.ofReplica(0, 0));
    assertThat(bundle.getDataRoot()).doesNotExist();
    assertThat(bundle.getConfig().getMember(Principal.ofReplica(0, 0)).host())
        .isEqualTo("127.0.0.99");
    assertThat(bundle.getConfig().getGeneration()).isPositive();
    checkAlarmUntilKeyIsReplaced(Principal.ofReplica(0, 0));
  }

  private void checkAlarmUntilKeyIsReplaced(Principal member) {
    String remedy = "member rotate " + member;
    assertThat(runCommand("cluster", "health", "--directory", root, "--timeout-seconds=1").output())
        .contains(remedy);
    ClusterDirectory directory = ClusterDirectory.open(root);
    var members = new HashMap<>(directory.getConfig().members());
    members.put(
        member,
        directory
            .getConfig()
            .getMember(member)
            .withPublicKey(
                Ed25519Keyring.encodePublicKey(Ed25519Keyring.generateKeyPair().getPublic())));
    assertThat(
            KeptKeys.listAlarms(directory.withConfig(directory.getConfig().withMembers(members))))
        .noneMatch(alarm -> alarm.contains(remedy));
  }

  @Test
  void refusesAGatewayWithoutTlsOnAnExternalAddress() {
    initialize().getOutput();

    // No host has this documentation address, so nothing can listen on it.
    Object[] command = {"gateway", "--directory", root, "--listen=192.0.2.1"};

    assertThat(runCommand(command).errors()).contains("would accept tokens in plain text");
  }

  @Test
  void bundlesNoKeyThatTheClusterFileDoesNotName() throws IOException {
    Path hosts =
        Files.writeString(root.resolve("hosts.txt"), REPLICA_HOSTS.replace("host-", "127.0.0.1"));
    initialize("--hosts=" + hosts, "--base-port=" + FreePorts.findRange(32)).getOutput();
    ClusterDirectory directory = ClusterDirectory.open(root);
    Files.writeString(
        directory.getSigningKeyFile(Principal.ofReplica(0, 0)),
        Files.readString(directory.getSigningKeyFile(Principal.ofReplica(0, 1))));

    assertThat(
            runCommand(
                    "cluster",
                    "replace-host",
                    "--keep-keys",
                    "--directory",
                    root,
                    "--old=127.0.0.10",
                    "--new=127.0.0.99")
                .errors())
        .contains("does not match the public_key of replica-0-0");
    assertThat(root.resolve("hosts/127.0.0.99")).doesNotExist();
  }

  @Test
  void comparesTheHostsOfAMoveInAnySpelling() throws IOException {
    Path hosts =
        Files.writeString(
            root.resolve("hosts.txt"),
            REPLICA_HOSTS.replace("host-1", "LOCALHOST").replace("host-", "127.0.0.1")
                + "\n127.0.0.20 coordinator\n");
    initialize("--hosts=" + hosts, "--base-port=" + FreePorts.findRange(32)).getOutput();
    String directory = "--directory=" + root;

    assertThat(
            runCommand(
                    "cluster",
                    "replace-host",
                    "--keep-keys",
                    directory,
                    "--old=127.0.0.10",
                    "--new=LOCALHOST")
                .errors())
        .contains("already has members");
    runCommand(
            "cluster",
            "replace-host",
            "--keep-keys",
            directory,
            "--old=LOCALHOST",
            "--new=127.0.0.2")
        .getOutput();
    assertThat(root.resolve("hosts/127.0.0.2")).isDirectory();
    assertThat(root.resolve("hosts/localhost")).doesNotExist();
  }

  @Test
  void movesTheMembersOfEverySpellingOfAHost() throws IOException {
    Path hosts =
        Files.writeString(root.resolve("hosts.txt"), REPLICA_HOSTS.replace("host-", "127.0.0.1"));
    initialize("--hosts=" + hosts, "--base-port=" + FreePorts.findRange(32)).getOutput();
    Principal replica = Principal.ofReplica(0, 0);
    Principal consumer = Principal.ofConsumer(0);
    ClusterDirectory directory = ClusterDirectory.open(root);
    var config = directory.getConfig().moveMembers(List.of(replica), "::1");
    Object[] arguments = {
      "cluster", "replace-host", "--keep-keys", "--directory", root, "--old=0::1", "--new=127.0.0.2"
    };
    directory
        .withConfig(config.moveMembers(List.of(Principal.ofCoordinator(0)), "0::1"))
        .saveClusterFile();
    assertThat(runCommand(arguments).errors()).contains("have the same port");
    directory.withConfig(config.moveMembers(List.of(consumer), "0::1")).saveClusterFile();

    runCommand(arguments).getOutput();

    assertThat(List.of(replica, consumer))
        .extracting(member -> ClusterDirectory.open(root).getConfig().getMember(member).host())
        .containsOnly("127.0.0.2");
  }

  @Test
  void retiresTheStaleBundleOfAReplacementHost() throws IOException {
    Path hosts =
        Files.writeString(root.resolve("hosts.txt"), REPLICA_HOSTS.replace("host-", "127.0.0.1"));
    initialize("--hosts=" + hosts, "--base-port=" + FreePorts.findRange(32)).getOutput();
    Files.createDirectories(root.resolve("hosts/127.0.0.99/keys"));
    Files.createDirectories(root.resolve("hosts/127.0.0.99/data/replica-0-0"));

    runCommand(
            "cluster",
            "replace-host",
            "--keep-keys",
            "--directory",
            root,
            "--old=127.0.0.10",
            "--new=127.0.0.99")
        .getOutput();

    ClusterDirectory bundle = ClusterDirectory.open(root.resolve("hosts/127.0.0.99"));
    assertThat(bundle.getSigningKeyFile(Principal.ofReplica(0, 0))).exists();
    assertThat(bundle.getDataRoot()).doesNotExist();
  }

  @Test
  void marksALedgerShardOfAReplacedHostForRecovery() throws IOException {
    Path hosts =
        Files.writeString(root.resolve("hosts.txt"), REPLICA_HOSTS.replace("host-", "127.0.0.1"));
    initialize("--hosts=" + hosts, "--base-port=" + FreePorts.findRange(32)).getOutput();
    String host = ClusterDirectory.open(root).getConfig().getMember(Principal.ofConsumer(0)).host();

    runCommand(
            "cluster",
            "replace-host",
            "--keep-keys",
            "--directory",
            root,
            "--old",
            host,
            "--new",
            host)
        .getOutput();

    assertThat(DurableFiles.listFiles(root.resolve("hosts").resolve(host).resolve("data")))
        .singleElement()
        .satisfies(file -> assertThat(file).hasFileName("consumer-0.replaced"));
  }

  @Test
  void movesOnlyUnusedData() throws IOException {
    initialize("--consumers=1").getOutput();
    ClusterDirectory original = ClusterDirectory.open(root);
    ClusterDirectory moved = original.withDataRoot(root.resolve("disk"));
    ByteString clusterId = original.getConfig().clusterId();
    Principal unused = Principal.ofReplica(0, 0);
    Principal used = Principal.ofReplica(0, 1);
    try (DataDirectory data =
        DataDirectory.open(original.getDataDirectory(used), clusterId, used)) {
      data.markUsed();
    }

    assertThatThrownBy(() -> ClusterInitializer.moveUnusedData(moved, List.of(unused, used)))
        .hasMessageContaining("replica-0-1 has been used");

    assertThat(original.getDataDirectory(used)).isNotEmptyDirectory();
    assertThat(original.getDataDirectory(unused)).doesNotExist();
    try (DataDirectory data =
        DataDirectory.open(moved.getDataDirectory(unused), clusterId, unused)) {
      assertThat(data.isNew()).isTrue();
    }
  }

  private static String formatSiteHosts(String format, int hostCount, int siteCount) {
    return IntStream.range(0, hostCount)
        .mapToObj(index -> format.formatted(index, index % siteCount) + "\n")
        .collect(Collectors.joining());
  }

  private List<Integer> listSites(int group, int siteCount) {
    ClusterConfig config = ClusterDirectory.open(root).getConfig();
    return IntStream.range(0, Quorums.GROUP_SIZE)
        .mapToObj(index -> config.getMember(Principal.ofReplica(group, index)).host())
        .map(host -> Integer.parseInt(host.substring(1)) % siteCount)
        .toList();
  }

  private CommandResult initializeWithHosts(String hosts) throws IOException {
    return initialize("--hosts=" + Files.writeString(root.resolve("hosts.txt"), hosts));
  }

  private CommandResult initialize(String... options) {
    return runCommand(
        Stream.concat(
                Stream.of(
                    "cluster",
                    "init",
                    "--directory",
                    root,
                    "--groups=2",
                    "--terminals=2",
                    "--coordinators=2"),
                Arrays.stream(options))
            .toArray());
  }
}
