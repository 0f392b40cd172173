package dev.fenceline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataOwnershipTest {
  @TempDir Path root;
  private UserPrincipal service;
  private Path dataRoot;

  @BeforeEach
  void createDataRoot() throws IOException {
    assumeTrue("root".equals(System.getProperty("user.name")), "only root can change an owner");
    new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 20_000), Map.of()).writeTo(root);
    service = root.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    dataRoot = Files.setOwner(Files.createDirectories(root.resolve("data")), service);
  }

  /** Its {@code --directory} is in a mixin of a mixin. */
  @Test
  void transfersTheJournalThatARecoveryCreates() throws IOException {
    CommandResult.runCommand(
            "external",
            "recover",
            "--directory",
            root,
            "--index=0",
            "--group=0",
            "--commands=execute",
            "--through-sequence=0")
        .getOutput();

    assertThat(Files.getOwner(dataRoot.resolve("consumer-0/group-0"))).isEqualTo(service);
  }

  @ParameterizedTest
  @CsvSource({"audit, --offline, 0", "certificate, verify, 1"})
  void transfersTheFilesOfRootAfterAnyCommand(String command, String argument, int exitCode)
      throws IOException {
    Path log = Files.createDirectories(dataRoot.resolve("replica-0-0/log"));
    List<Path> written =
        List.of(
            log,
            Files.createFile(log.resolve("segment")),
            Files.createFile(dataRoot.resolve("replica-0-0.restart-epoch")),
            Files.createFile(dataRoot.resolve("membership.json.lock")),
            Files.createDirectory(dataRoot.resolve("evidence")));
    Path unrelated = Files.createFile(dataRoot.resolve("unrelated"));
    Files.createSymbolicLink(log.resolve("link"), root);

    CommandResult result =
        exitCode == 0
            ? CommandResult.runCommand(command, argument, "--directory", root)
            : CommandResult.runCommand(command, argument, "--directory", root, unrelated);

    assertThat(result.exitCode()).as(result.errors()).isEqualTo(exitCode);
    assertThat(written).allSatisfy(path -> assertThat(Files.getOwner(path)).isEqualTo(service));
    assertThat(List.of(unrelated, root, root.resolve("cluster.json")))
        .allSatisfy(path -> assertThat(Files.getOwner(path)).isNotEqualTo(service));
  }
}
