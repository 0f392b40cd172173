package dev.fenceline.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Revokes the named gateway tokens that a compromised host has held. */
public final class StolenTokens {
  private StolenTokens() {}

  /**
   * Removes the named tokens of {@code compromised} from every token file of {@code directory}, so
   * that no later bundle has them. {@code output} gets the steps that remain for the operator.
   */
  public static void revokeTokens(
      ClusterDirectory directory, List<Principal> compromised, Consumer<String> output)
      throws IOException {
    List<Principal> owners = compromised.stream().filter(StolenTokens::isCoordinator).toList();
    if (owners.isEmpty()) {
      return;
    }
    Set<String> secrets = new HashSet<>();
    for (Principal owner : owners) {
      readTokens(directory, owner).forEach(entry -> secrets.add(entry.path("token").asText()));
    }
    // The owners' files come last, since a repetition after a crash reads the secrets from them.
    for (Principal other : directory.getConfig().members().keySet()) {
      if (isCoordinator(other) && !owners.contains(other)) {
        List<String> names = removeSecrets(directory, other, secrets);
        if (!names.isEmpty()) {
          output.accept(
              "The gateway of %s accepts the stolen tokens %s until you copy %s to its host."
                  .formatted(other, names, directory.getNamedTokensFile(other)));
        }
      }
    }
    for (Principal owner : owners) {
      output.accept(
          "Revoked the named tokens %s of %s. Create new ones in %s, and on any gateway that shared a token with the compromised host."
              .formatted(
                  removeSecrets(directory, owner, secrets),
                  owner,
                  directory.getNamedTokensFile(owner)));
    }
  }

  /** Returns the names of the removed tokens. The file keeps its owner and permissions. */
  private static List<String> removeSecrets(
      ClusterDirectory directory, Principal coordinator, Set<String> secrets) throws IOException {
    ObjectNode tokens = readTokens(directory, coordinator);
    List<String> names = new ArrayList<>();
    for (var entry : tokens.properties()) {
      if (secrets.contains(entry.getValue().path("token").asText())) {
        names.add(entry.getKey());
      }
    }
    if (!names.isEmpty()) {
      Files.writeString(
          directory.getNamedTokensFile(coordinator),
          tokens.remove(names) + "\n",
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
    }
    return names;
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
