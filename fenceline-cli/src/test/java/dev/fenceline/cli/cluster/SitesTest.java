package dev.fenceline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.cli.CommandResult;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.SignedChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SitesTest {
  private static final Principal FIRST = Principal.ofReplica(0, 0);

  @TempDir Path root;

  @Test
  void recordsTheSitesOfInitInTheClusterFile() throws IOException {
    ClusterConfig config = initialize("aabbccd").getConfig();

    assertThat(config.getPrincipals(Principal.Role.REPLICA))
        .allMatch(
            replica ->
                config
                    .getMember(replica)
                    .site()
                    .equals(
                        "aabbccd"
                            .substring(
                                getHostIndex(config, replica), getHostIndex(config, replica) + 1)));
  }

  @ParameterizedTest
  @CsvSource({
    "aabbccd, a, a, true",
    "aabbccd, a, d, true",
    "aabbccd, a, e, true",
    "aabbccd, a, b, false",
    "aaabbcc, a, b, true",
    "aaabbcc, b, c, false",
    "aaabbcc, b, a, false"
  })
  void refusesOnlyAMoveThatConcentratesAGroup(
      String sites, String source, String target, boolean isAllowed) throws IOException {
    ClusterConfig config = initialize(sites).getConfig();
    Principal moved =
        config.getPrincipals(Principal.Role.REPLICA).stream()
            .filter(replica -> config.getMember(replica).site().equals(source))
            .findFirst()
            .orElseThrow();

    if (isAllowed) {
      Sites.checkMove(config, moved, target);
    } else {
      assertThatThrownBy(() -> Sites.checkMove(config, moved, target))
          .hasMessageContaining("its loss would stop that group");
    }
  }

  @Test
  void givesAMemberTheSiteOfItsNewHost() throws IOException {
    ClusterConfig config = initialize("aabbccd").getConfig();
    ClusterConfig.Member member = config.getMember(FIRST);

    assertThat(Sites.selectSite(config, member, "host-6", null)).isEqualTo("d");
    assertThat(Sites.selectSite(config, member, "spare", null)).isEqualTo(member.site());
    assertThat(Sites.selectSite(config, member, "spare", "East")).isEqualTo("east");
    assertThatThrownBy(() -> Sites.selectSite(config, member, "host-6", "a"))
        .hasMessageContaining("is in site d");
  }

  @Test
  void placesAnAddedGroupByTheRecordedSitesOfAListWithoutSites() throws IOException {
    ClusterConfig config = initialize("aaaabbccd").getConfig();
    Path hostFile =
        Files.write(
            root.resolve("names.txt"),
            IntStream.range(0, 9).mapToObj(index -> "host-" + index).toList());
    // The coordinator's entry records the site of a third host in site a.
    var members = new HashMap<>(config.members());
    String freeHost =
        IntStream.range(0, 4)
            .mapToObj(index -> "host-" + index)
            .filter(host -> HostReplacement.listMembers(config, host).isEmpty())
            .findFirst()
            .orElseThrow();
    members.compute(
        Principal.ofCoordinator(0),
        (_, member) -> member.withAddress(freeHost, 0, 0).withSite("a"));

    Map<String, Long> countsBySite =
        GroupPlacement.placeMembers(config.withMembers(members), hostFile, 0).entrySet().stream()
            .filter(entry -> entry.getKey().isReplicaOf(1))
            .collect(
                Collectors.groupingBy(entry -> entry.getValue().site(), Collectors.counting()));

    assertThat(countsBySite).allSatisfy((_, count) -> assertThat(count).isLessThanOrEqualTo(2));
  }

  @Test
  void signsOnlyTheSitesThatDiffer() throws IOException {
    ClusterDirectory directory = initialize("aabbccd");
    var membership = new Membership(directory.getConfig());
    Keyring operator = directory.loadKeyring(Principal.OPERATOR);
    Path hostFile = writeHosts("aabbccc");

    for (var change : SiteAssignments.createChanges(membership.getConfig(), hostFile)) {
      membership.learnChange(
          MembershipChanges.signChange(membership.getConfig(), operator, change), operator);
    }

    directory.withConfig(membership.getConfig()).saveLearnedChanges();
    ClusterConfig learned = directory.reloadFiles().getConfig();
    assertThat(learned.getGeneration()).isEqualTo(1);
    assertThat(Sites.describeTolerance(learned)).contains("the loss of site c.");
    assertThat(SiteAssignments.createChanges(learned, hostFile)).isEmpty();
  }

  @Test
  void recordsNoSiteBeforeVersion4() throws IOException {
    ClusterDirectory directory = initialize("aabbccd");
    ClusterConfig config = directory.getConfig().withInitialProtocolVersion(ProtocolVersion.V3);
    Keyring operator = directory.loadKeyring(Principal.OPERATOR);
    SignedChange change =
        MembershipChanges.signChange(
            config,
            operator,
            MembershipChanges.createMemberChange(config, FIRST, config.getMember(FIRST)));

    assertThatThrownBy(() -> Membership.verifyChange(config, change, operator))
        .hasMessageContaining("site");
    assertThatThrownBy(() -> Sites.parseSite(config, "a")).hasMessageContaining("UPGRADE_PENDING");
  }

  private static int getHostIndex(ClusterConfig config, Principal member) {
    return Integer.parseInt(config.getMember(member).host().substring("host-".length()));
  }

  private ClusterDirectory initialize(String sites) throws IOException {
    CommandResult.runCommand(
            "cluster",
            "init",
            "--directory",
            root,
            "--groups=1",
            "--terminals=1",
            "--coordinators=1",
            "--hosts",
            writeHosts(sites))
        .getOutput();
    return ClusterDirectory.open(root);
  }

  /** Each character of {@code sites} is the site of one host. */
  private Path writeHosts(String sites) throws IOException {
    return Files.write(
        root.resolve("hosts.txt"),
        IntStream.range(0, sites.length())
            .mapToObj(index -> "host-%d site=%c".formatted(index, sites.charAt(index)))
            .toList());
  }
}
