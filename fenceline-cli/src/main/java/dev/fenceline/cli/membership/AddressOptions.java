package dev.fenceline.cli.membership;

import dev.fenceline.cli.cluster.HostNames;
import dev.fenceline.cli.cluster.Sites;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ConfigException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set a member's address. An omitted one keeps its value. */
final class AddressOptions {
  @Option(names = "--host", paramLabel = "HOST", description = "The member's host.")
  @Nullable String host;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description =
          "The site of a host that has no member yet. Default: the member's current site.")
  @Nullable String site;

  @Option(
      names = "--ignore-site-rule",
      description = "Move a replica although its group then cannot lose that site.")
  boolean ignoresSiteRule;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port of a replica, ledger shard or gateway.")
  @Nullable Integer port;

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "The metrics port of a replica or ledger shard.")
  @Nullable Integer metricsPort;

  ClusterConfig.Member applyTo(
      ClusterConfig config, Principal principal, ClusterConfig.Member member) {
    if (principal.role() == Principal.Role.REPLICA
        && host != null
        && !HostNames.isSameHost(member.host(), host)) {
      for (Principal peer : config.getPrincipals(Principal.Role.REPLICA)) {
        if (peer.isReplicaOf(principal.group())
            && HostNames.isSameHost(config.getMember(peer).host(), host)) {
          throw new ConfigException(
              "host %s already has %s, of the same group".formatted(host, peer));
        }
      }
    }
    if (principal.equals(Principal.OPERATOR)
        && (host != null || site != null || port != null || metricsPort != null)) {
      throw new ConfigException("the operator has no address");
    }
    if (principal.role() == Principal.Role.COORDINATOR && metricsPort != null) {
      throw new ConfigException("a gateway serves its metrics on --port");
    }
    if (host != null && !host.equals(member.host())) {
      try {
        HostNames.checkHost(host);
      } catch (IllegalArgumentException exception) {
        throw new ConfigException("--host: " + exception.getMessage());
      }
    }
    String newHost = Objects.requireNonNullElse(host, member.host());
    String newSite = Sites.selectSite(config, member, newHost, site);
    if (!ignoresSiteRule) {
      Sites.checkMove(config, principal, newSite);
    }
    return member
        .withSite(newSite)
        .withAddress(
            newHost,
            Objects.requireNonNullElse(port, member.port()),
            Objects.requireNonNullElse(metricsPort, member.metricsPort()));
  }
}
