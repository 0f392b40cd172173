package dev.fenceline.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fenceline.cli.ProcessFile;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Principal.Role;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Readiness;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.ReplicaStatus;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints a cluster's status as a table or as JSON. */
final class StatusPrinter {
  private static final String ROW_FORMAT = "%-15s %-11s %-9s %6s %10s %12s %8s  %s%n";

  /** The JSON fields that are unknown for a replica that does not answer. */
  private static final List<String> STATUS_FIELDS =
      List.of(
          "epoch",
          "is_leader",
          "config_generation",
          "is_config_change_pending",
          "committed_sequence",
          "provisional_entry_count");

  private final LocalCluster cluster;
  private final ClusterDirectory directory;
  private final List<ReplicaReport> reports;

  StatusPrinter(LocalCluster cluster) {
    this.cluster = cluster;
    directory = cluster.getDirectory();
    reports = cluster.getStatus();
  }

  void printStatus(PrintWriter output, boolean isJson) {
    if (isJson) {
      output.println(Json.formatIndented(formatJson()));
    } else {
      printTable(output);
      if (getProtocolVersion() != ProtocolVersion.LATEST) {
        output.printf(
            "The cluster runs protocol version %d. %s.%n",
            getProtocolVersion().getNumber(),
            ProtocolVersion.LATEST.describeRequirement("Each new feature"));
      }
    }
  }

  /** The status requests may have added changes to the directory's files. */
  private ProtocolVersion getProtocolVersion() {
    return directory.reloadFiles().getConfig().getProtocolVersion();
  }

  private ObjectNode formatJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("protocol_version", getProtocolVersion().getNumber());
    Optional<Principal> gateway = listMembers(Role.COORDINATOR).stream().findFirst();
    json.put("gateway_url", gateway.flatMap(this::findGatewayUrl).orElse(null));
    json.put(
        "gateway_token_file",
        gateway.map(member -> directory.getGatewayTokenFile(member).toString()).orElse(null));
    json.put(
        "gateway_pid",
        gateway.map(member -> boxPid(ClusterMonitor.findPid(directory, member))).orElse(null));
    ArrayNode replicas = json.putArray("replicas");
    for (ReplicaReport report : reports) {
      ReplicaStatus status = report.status().orElse(ReplicaStatus.getDefaultInstance());
      ObjectNode replica =
          replicas
              .addObject()
              .put("group", report.replica().group())
              .put("index", report.replica().index())
              .put("pid", boxPid(report.pid()))
              .put("state", report.getState().name())
              .put("recovery_cause", findRecoveryCause(report).orElse(null))
              .put("connection_failure", report.connectionFailure().orElse(null))
              .put("epoch", status.getEpoch())
              .put("is_leader", status.getIsLeader())
              .put("config_generation", status.getConfigGeneration())
              .put("is_config_change_pending", status.getIsConfigChangePending())
              .put("committed_sequence", status.getCommittedSequence())
              .put("provisional_entry_count", status.getProvisionalEntryCount());
      if (report.status().isEmpty()) {
        STATUS_FIELDS.forEach(replica::putNull);
      }
      putLocation(replica, report.replica());
    }
    listAlarms().forEach(json.putArray("alarms")::add);
    ArrayNode ledgers = json.putArray("ledgers");
    for (Principal ledger : listMembers(Role.CONSUMER)) {
      putLocation(
          ledgers
              .addObject()
              .put("index", ledger.index())
              .put("pid", boxPid(ClusterMonitor.findPid(directory, ledger))),
          ledger);
    }
    return json;
  }

  private List<String> listAlarms() {
    ClusterConfig config = directory.getConfig();
    var detector =
        new ForkDetector(
            new CertificateVerifier(config, Ed25519Keyring.createVerifier(config)), _ -> {});
    reports.stream()
        .flatMap(report -> report.status().stream())
        .flatMap(status -> status.getEvidenceList().stream())
        .forEach(detector::observeEvidence);
    return Stream.concat(
            detector.listForks().stream().map(Fork::formatAlarm), listGroupAlarms().stream())
        .toList();
  }

  /** A host may see only its own replica of a group, so each alarm says how many report it. */
  private List<String> listGroupAlarms() {
    Map<Integer, List<ReplicaReport>> reportsByGroup =
        reports.stream()
            .collect(
                Collectors.groupingBy(
                    report -> report.replica().group(), TreeMap::new, Collectors.toList()));
    List<String> alarms = new ArrayList<>();
    reportsByGroup.forEach(
        (group, groupReports) -> {
          List<ReplicaStatus> statuses =
              groupReports.stream().flatMap(report -> report.status().stream()).toList();
          long pendingCount = statuses.stream().filter(ReplicaStatus::hasPendingRestore).count();
          if (pendingCount > 0) {
            alarms.add(
                "%s (reported by %d replicas)"
                    .formatted(Restores.describeSuspension(group), pendingCount));
          }
          alarms.addAll(Readiness.listAlarms(group, statuses, groupReports.size()));
        });
    return alarms;
  }

  private void putLocation(ObjectNode json, Principal principal) {
    ClusterConfig.Member member = directory.getConfig().getMember(principal);
    json.put("data_directory", directory.getDataDirectory(principal).toString())
        .put("log_file", directory.getLogFile(principal).toString())
        .put("host", member.host())
        .put("port", member.port())
        .put("metrics_port", member.metricsPort());
  }

  private void printTable(PrintWriter output) {
    output.printf(
        ROW_FORMAT,
        "MEMBER",
        "STATE",
        "ROLE",
        "EPOCH",
        "COMMITTED",
        "PROVISIONAL",
        "PID",
        "ADDRESS");
    for (ReplicaReport report : reports) {
      output.printf(
          ROW_FORMAT,
          report.replica(),
          report.getState(),
          formatField(report, status -> status.getIsLeader() ? "leader" : "follower"),
          formatField(report, ReplicaStatus::getEpoch),
          formatField(report, ReplicaStatus::getCommittedSequence),
          formatField(report, ReplicaStatus::getProvisionalEntryCount),
          formatPid(report.pid()),
          getAddress(report.replica()));
    }
    printRecoveryCauses(output);
    listAlarms().forEach(alarm -> output.println("ALARM: " + alarm));
    if (Files.isDirectory(ClusterDirectory.getBundleRoot(directory.getRoot()))) {
      return;
    }
    listMembers(Role.CONSUMER)
        .forEach(ledger -> printService(output, ledger, "ledger", getAddress(ledger)));
    for (Principal gateway : listMembers(Role.COORDINATOR)) {
      printService(output, gateway, "gateway", findGatewayUrl(gateway).orElse(getAddress(gateway)));
      output.println("The gateway's token is in " + directory.getGatewayTokenFile(gateway));
    }
  }

  private void printRecoveryCauses(PrintWriter output) {
    Map<String, StringJoiner> replicasByCause = new LinkedHashMap<>();
    for (ReplicaReport report : reports) {
      findRecoveryCause(report)
          .or(report::connectionFailure)
          .map(cause -> replicasByCause.computeIfAbsent(cause, _ -> new StringJoiner(", ")))
          .ifPresent(replicas -> replicas.add(report.replica().toString()));
    }
    replicasByCause.forEach((cause, replicas) -> output.println(replicas + ": " + cause + "."));
  }

  /** The text comes from a replica that may be faulty, so only printable ASCII is kept. */
  private static Optional<String> findRecoveryCause(ReplicaReport report) {
    return report
        .status()
        .map(status -> status.getRecoveryCause().replaceAll("\\P{Print}", "?"))
        .filter(cause -> !cause.isEmpty());
  }

  private void printService(PrintWriter output, Principal member, String role, String address) {
    OptionalLong pid = ClusterMonitor.findPid(directory, member);
    output.printf(
        ROW_FORMAT,
        member,
        pid.isPresent() ? "RUNNING" : "DOWN",
        role,
        "-",
        "-",
        "-",
        formatPid(pid),
        address);
  }

  private List<Principal> listMembers(Role role) {
    return cluster.listMembers().stream().filter(member -> member.role() == role).toList();
  }

  private String getAddress(Principal principal) {
    ClusterConfig.Member member = directory.getConfig().getMember(principal);
    return member.host() + ":" + member.port();
  }

  /** The scheme is an option of the process, so only a running gateway has a known URL. */
  private Optional<String> findGatewayUrl(Principal coordinator) {
    return ClusterMonitor.findPid(directory, coordinator).isEmpty()
        ? Optional.empty()
        : Optional.of(
            (ProcessFile.usesTls(directory, coordinator) ? "https://" : "http://")
                + LocalCluster.getGatewayHost(directory.getConfig(), coordinator)
                + ":"
                + directory.getConfig().getMember(coordinator).port());
  }

  private static Object formatField(ReplicaReport report, Function<ReplicaStatus, Object> getter) {
    return report.status().map(getter).orElse("-");
  }

  private static String formatPid(OptionalLong pid) {
    return Objects.toString(boxPid(pid), "-");
  }

  private static @Nullable Long boxPid(OptionalLong pid) {
    return pid.isPresent() ? pid.getAsLong() : null;
  }
}
