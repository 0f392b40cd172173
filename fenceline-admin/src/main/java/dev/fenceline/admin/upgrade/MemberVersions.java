package dev.fenceline.admin.upgrade;

import dev.fenceline.admin.audit.ReplicaProbe;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.ConfigException;
import dev.fenceline.protocol.wire.PeerVersion;
import dev.fenceline.protocol.wire.StatusRequest;
import dev.fenceline.transport.NettyNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The highest protocol version that each running member supports.
 *
 * @param versions has no entry for a replica that does not answer, or for another member that is
 *     connected to fewer than 3 replicas
 */
public record MemberVersions(ClusterConfig config, Map<Principal, Integer> versions) {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(20);

  /** The version that a replica has announced, and those that it reports for its clients. */
  record Report(int version, List<PeerVersion> peers) {}

  /** Asks every replica, with the operator's key. */
  public static MemberVersions readVersions(ClusterDirectory directory) {
    try (var node = new NettyNode(directory, Principal.OPERATOR)) {
      ReplicaProbe probe = node.start(environment -> new ReplicaProbe(environment, STATUS_TIMEOUT));
      Map<Principal, CompletableFuture<Optional<Report>>> replies = new HashMap<>();
      for (Principal replica : directory.getConfig().getPrincipals(Principal.Role.REPLICA)) {
        replies.put(replica, readReport(probe, replica));
      }
      Map<Principal, Report> reports = new HashMap<>();
      replies.forEach(
          (replica, reply) -> reply.join().ifPresent(report -> reports.put(replica, report)));
      return combineReports(node.getEnvironment().config(), reports);
    }
  }

  private static CompletableFuture<Optional<Report>> readReport(
      ReplicaProbe probe, Principal replica) {
    var request = StatusRequest.newBuilder().setIncludePeerVersions(true).build();
    return probe
        .readSupportedVersion(replica)
        .thenCompose(
            version ->
                version.filter(ProtocolVersion::reportsPeerVersions).isEmpty()
                    ? CompletableFuture.completedFuture(
                        version.map(known -> new Report(known.getNumber(), List.of())))
                    : probe
                        .readStatus(replica, request)
                        .thenApply(
                            reply ->
                                reply.map(
                                    status ->
                                        new Report(
                                            version.orElseThrow().getNumber(),
                                            status.getPeerVersionsList()))));
  }

  /** A client has the third lowest of its reported versions, which 2 liars cannot lower. */
  static MemberVersions combineReports(ClusterConfig config, Map<Principal, Report> reports) {
    Map<Principal, Integer> versions = new HashMap<>();
    Map<Integer, List<Integer>> reportedVersions = new HashMap<>();
    reports.forEach(
        (replica, report) -> {
          versions.put(replica, report.version());
          Map<Integer, Integer> peers = new HashMap<>();
          report
              .peers()
              .forEach(peer -> peers.merge(peer.getPrincipal(), peer.getVersion(), Math::min));
          peers.forEach(
              (peer, version) ->
                  reportedVersions.computeIfAbsent(peer, _ -> new ArrayList<>()).add(version));
        });
    for (Principal member : config.members().keySet()) {
      if (member.role() != Principal.Role.REPLICA) {
        reportedVersions.getOrDefault(member.encode(), List.of()).stream()
            .sorted()
            .skip(Quorums.MAX_FAULTY)
            .findFirst()
            .ifPresent(version -> versions.put(member, version));
      }
    }
    return new MemberVersions(config, versions);
  }

  public List<Principal> listMembers() {
    return config.members().keySet().stream()
        .sorted(Comparator.comparingInt(Principal::encode))
        .toList();
  }

  /** Lists the members that lack {@code target}, and the replicas whose version is unknown. */
  public List<Principal> listBlockingMembers(ProtocolVersion target) {
    return listMembers().stream()
        .filter(
            member -> {
              Integer version = versions.get(member);
              return version == null
                  ? member.role() == Principal.Role.REPLICA
                  : version < target.getNumber();
            })
        .toList();
  }

  /** Throws {@link ConfigException} if a switch to {@code target} would leave a group no quorum. */
  public void checkQuorums(ProtocolVersion target) {
    int[] faultyCounts = new int[config.groupCount()];
    for (Principal member : listBlockingMembers(target)) {
      if (member.role() == Principal.Role.REPLICA
          && ++faultyCounts[member.group()] > Quorums.MAX_FAULTY) {
        throw new ConfigException(
            "nothing is signed, because fewer than %d replicas of group %d support version %d"
                .formatted(Quorums.QUORUM, member.group(), target.getNumber()));
      }
    }
  }

  /**
   * Throws {@link ConfigException} if a switch to {@code target} would exclude a running member.
   */
  public void checkRunningMembers(ProtocolVersion target) {
    List<Principal> outdated =
        listBlockingMembers(target).stream().filter(versions::containsKey).toList();
    if (!outdated.isEmpty()) {
      throw new ConfigException(
          "this command needs protocol version %d, but %s run an earlier release. Stop or upgrade them, and run it again"
              .formatted(target.getNumber(), outdated));
    }
  }
}
