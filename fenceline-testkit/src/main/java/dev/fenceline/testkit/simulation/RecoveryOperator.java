package dev.fenceline.testkit.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.restore.LateRepairs;
import dev.fenceline.admin.restore.PartStatus;
import dev.fenceline.admin.restore.RecoveryAccess;
import dev.fenceline.admin.restore.RecoveryReport;
import dev.fenceline.admin.restore.RestoreAcceptance;
import dev.fenceline.admin.restore.Waiver;
import dev.fenceline.client.delivery.Delivery;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the production audit, acceptance and repair, each time with other files. */
final class RecoveryOperator {
  private static final int MAX_FAILURE_COUNT = 3;

  private interface Command {
    List<PartStatus> run(RecoveryAccess access, CertificateSource files) throws IOException;
  }

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final RestoreOracle oracle;
  private final RestoreWorkload workload;
  private final MembershipOperator membership;
  private final Consumer<String> countEvent;

  /** By group; empty once the external service is lost. */
  private final List<SimulatedRecord> records = new ArrayList<>();

  private int failureCount;

  RecoveryOperator(
      SimulatedCluster cluster,
      RestoreOracle oracle,
      RestoreWorkload workload,
      MembershipOperator membership,
      Consumer<String> countEvent) {
    this.cluster = cluster;
    this.oracle = oracle;
    this.workload = workload;
    this.membership = membership;
    this.countEvent = countEvent;
    sampler = new RandomSampler(cluster.splitRandom());
    Stream.generate(SimulatedRecord::new)
        .limit(cluster.getPlan().groupCount())
        .forEach(records::add);
    cluster.getConsumer().followRestores(this::recordDelivery);
  }

  private void recordDelivery(Delivery delivery) {
    delivery.listBranches().forEach(oracle::observeDelivery);
    try {
      records.get(delivery.position().getGroup()).addDelivery(delivery);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Cuts the consumer off for good. Every later acceptance ignores its record. */
  void loseExternalService() {
    cluster.getConsumer().kill();
    var _ =
        cluster
            .getNetwork()
            .partitionHosts(
                List.of(cluster.getConsumer().getPrincipal()),
                cluster.getConfig().getPrincipals(Principal.Role.REPLICA));
    records.clear();
  }

  boolean hasExternalService() {
    return !records.isEmpty();
  }

  void auditLoss(Path directory) {
    runCommand(
        "audits",
        Integer.MAX_VALUE,
        (access, files) -> {
          new RestoreAcceptance(access, directory, files).previewRecovery();
          return List.of();
        });
  }

  /** Returns whether the command has finished. */
  boolean acceptRestores(Path directory, Set<Integer> groups) {
    return runCommand(
        "acceptances",
        drawStepLimit(35 * cluster.getPlan().groupCount()),
        (access, files) -> {
          RecoveryReport report =
              new RestoreAcceptance(access, directory, files).acceptRestores(Set.of(), Set.of());
          Set<String> waiverIds =
              report.listRequiredWaivers().stream()
                  .map(Waiver::id)
                  .filter(this::isLossExpected)
                  .collect(Collectors.toSet());
          if (!waiverIds.isEmpty()) {
            report =
                new RestoreAcceptance(access, directory, files).acceptRestores(waiverIds, Set.of());
          }
          if (report.isRefused()) {
            throw new IOException(report.listProblems().toString());
          }
          if (report.isContinued()) {
            countEvent.accept("continued_plans");
          }
          List<PartStatus> parts = new ArrayList<>(report.listMissingParts());
          for (int group : groups) {
            // A killed command has resumed this group, and printed nothing.
            if (report.listRestoredGroups().stream().noneMatch(head -> head.getGroup() == group)) {
              parts.addAll(new RestoreAcceptance(access, directory, files).repeatAcceptance(group));
            }
          }
          return parts;
        });
  }

  private boolean isLossExpected(String waiverId) {
    return waiverId.contains(":votes-")
        ? cluster.getPlan().initialVersion() == ProtocolVersion.V3
        : !hasExternalService();
  }

  /** Returns whether the command has finished. */
  boolean repairParts(Path directory) {
    return runCommand(
        "repair_commands",
        drawStepLimit(10),
        (access, files) -> LateRepairs.repairParts(access, directory, files, _ -> true));
  }

  private int drawStepLimit(int bound) {
    return sampler.drawPercent(50) ? sampler.drawIndex(bound) : Integer.MAX_VALUE;
  }

  private boolean runCommand(String name, int stepLimit, Command command) {
    RestoreWorkload.SavedFiles files = workload.drawFiles();
    cluster
        .getTrace()
        .recordEvent(
            () -> "COMMAND " + name + " with certificate_count=" + files.certificates.size());
    try {
      var access =
          new SimulatedRecoveryAccess(
              cluster, membership, records, stepLimit, () -> reportSources(files));
      for (PartStatus part : command.run(access, files)) {
        cluster.getTrace().recordEvent(part::formatLine);
        oracle.observeNamedPart(
            part.missing().getDecision(), part.group(), part.state() == PartStatus.State.REPAIRED);
        countEvent.accept("part." + part.state().name().toLowerCase(Locale.ROOT));
      }
      countEvent.accept(name);
      return true;
    } catch (SimulatedRecoveryAccess.KilledError _) {
      countEvent.accept("killed_commands");
    } catch (IOException exception) {
      cluster.getTrace().recordEvent(() -> "COMMAND fails: " + exception.getMessage());
      countEvent.accept("failed_commands");
      if (++failureCount > MAX_FAILURE_COUNT) {
        cluster.reportViolation(
            Violations.Invariant.PROGRESS, name + " keep failing: " + exception.getMessage());
      }
    }
    return false;
  }

  private void reportSources(RestoreWorkload.SavedFiles files) {
    Map<Certificate, Verdict> verdicts = new LinkedHashMap<>();
    var verifier =
        new CertificateVerifier(cluster.getMembership(), cluster.createKeyring(Principal.OPERATOR))
            .withoutPins();
    for (Certificate certificate : files.certificates) {
      try {
        verdicts.put(certificate, verifier.verifyAnyFormat(certificate).result().getVerdict());
      } catch (InvalidCertificateException exception) {
        throw new IllegalStateException(
            "a plan was signed despite an invalid certificate", exception);
      }
    }
    oracle.observePlan(
        group -> hasExternalService() ? records.get(group).listBlocks() : List.of(), verdicts);
  }
}
