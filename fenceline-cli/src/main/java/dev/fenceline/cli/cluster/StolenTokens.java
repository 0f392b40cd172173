package dev.fenceline.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.file.DurableFiles;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Revokes the named gateway tokens that a compromised host has held. */
public final class StolenTokens {
  private StolenTokens() {}

  /**
   * Removes the named tokens of {@code compromised} from {@code directory} and its bundles, so that
   * no installation has them. {@code output} gets the steps that remain for the operator.
   */
  public static void revokeTokens(
      ClusterDirectory directory, List<Principal> compromised, Consumer<String> output)
      throws IOException {
    List<Principal> owners = compromised.stream().filter(StolenTokens::isCoordinator).toList();
    if (owners.isEmpty()) {
      return;
    }
    List<ClusterDirectory> copies = listCopies(directory);
    Set<String> secrets = new HashSet<>();
    for (Principal owner : owners) {
      for (ClusterDirectory copy : copies) {
        readTokens(copy, owner).forEach(entry -> secrets.add(entry.path("token").asText()));
      }
    }
    // The owners' files come last, since a repetition after a crash reads the secrets from them.
    for (Principal other : directory.getConfig().members().keySet()) {
      if (isCoordinator(other) && !owners.contains(other)) {
        Set<String> names = removeSecrets(copies, other, secrets);
        if (!names.isEmpty()) {
          output.accept(
              "The gateway of %s accepts the stolen tokens %s until you remove them on its host."
                  .formatted(other, names));
        }
      }
    }
    for (Principal owner : owners) {
      output.accept(
          "Revoked the named tokens %s of %s. Create new ones in %s, and on any gateway that shared a token with the compromised host."
              .formatted(
                  removeSecrets(copies, owner, secrets),
                  owner,
                  directory.getNamedTokensFile(owner)));
    }
  }

  /** Returns {@code directory} and the bundles of its hosts and members. */
  private static List<ClusterDirectory> listCopies(ClusterDirectory directory) throws IOException {
    List<ClusterDirectory> copies = new ArrayList<>(List.of(directory));
    Path root = directory.getRoot();
    for (Path parent : List.of(ClusterDirectory.getBundleRoot(root), root.resolve("members"))) {
      if (Files.isDirectory(parent)) {
        DurableFiles.listFiles(parent)
            .forEach(
                bundle -> copies.add(ClusterDirectory.ofConfig(bundle, directory.getConfig())));
      }
    }
    return copies;
  }

  /** Returns the names of the removed tokens. Each file keeps its owner and permissions. */
  private static Set<String> removeSecrets(
      List<ClusterDirectory> copies, Principal coordinator, Set<String> secrets)
      throws IOException {
    Set<String> allNames = new TreeSet<>();
    for (ClusterDirectory copy : copies) {
      ObjectNode tokens = readTokens(copy, coordinator);
      List<String> names =
          tokens.properties().stream()
              .filter(entry -> secrets.contains(entry.getValue().path("token").asText()))
              .map(Map.Entry::getKey)
              .toList();
      if (!names.isEmpty()) {
        Files.writeString(
            copy.getNamedTokensFile(coordinator),
            tokens.remove(names) + "\n",
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.SYNC);
      }
      allNames.addAll(names);
    }
    return allNames;
  }

  private static ObjectNode readTokens(ClusterDirectory directory, Principal coordinator)
      throws IOException {
    Path file = directory.getNamedTokensFile(coordinator);
    try {
      return Files.exists(file)
          ? Json.MAPPER.readValue(file.toFile(), ObjectNode.class)
          : Json.MAPPER.createObjectNode();
    } catch (JsonProcessingException _) {
      // The parser's message may quote a secret.
      throw new ConfigException(file + " is not a JSON object; correct it, and repeat the command");
    }
  }

  private static boolean isCoordinator(Principal member) {
    return member.role() == Principal.Role.COORDINATOR;
  }
}
