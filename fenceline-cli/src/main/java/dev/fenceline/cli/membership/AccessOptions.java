package dev.fenceline.cli.membership;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set what a member may use. An omitted one keeps its value. */
final class AccessOptions {
  @Option(
      names = "--terminals",
      paramLabel = "NAME",
      split = ",",
      description = "All grants of a coordinator; '' for none.")
  @Nullable List<String> terminals;

  @Option(
      names = "--groups",
      paramLabel = "G",
      split = ",",
      description = "All groups of a consumer.")
  @Nullable List<Integer> groups;

  ClusterConfig.Member applyTo(Principal principal, ClusterConfig.Member member) {
    if ((terminals != null && principal.role() != Principal.Role.COORDINATOR)
        || (groups != null && principal.role() != Principal.Role.CONSUMER)) {
      throw new ConfigException(
          "--terminals is only for a coordinator, and --groups only for a consumer");
    }
    Set<String> grants = new TreeSet<>(terminals == null ? member.grantedTerminals() : terminals);
    grants.remove("");
    return member.withAccess(grants, Objects.requireNonNullElse(groups, member.consumedGroups()));
  }
}
