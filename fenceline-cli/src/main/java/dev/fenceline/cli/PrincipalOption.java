package dev.fenceline.cli;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterDirectory;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects whose keys a read-only tool uses. */
public final class PrincipalOption {
  @Option(
      names = "--coordinator",
      paramLabel = "I",
      description =
          "Use this coordinator's keys. Default: the operator's, or else the first coordinator's in the directory.")
  @Nullable Integer coordinatorIndex;

  public Principal selectPrincipal(ClusterDirectory directory) {
    if (coordinatorIndex != null) {
      return Principal.ofCoordinator(coordinatorIndex);
    }
    return Stream.concat(
            Stream.of(Principal.OPERATOR),
            directory.getConfig().getPrincipals(Principal.Role.COORDINATOR).stream())
        .filter(directory::hasKeys)
        .findFirst()
        .orElse(Principal.OPERATOR);
  }
}
