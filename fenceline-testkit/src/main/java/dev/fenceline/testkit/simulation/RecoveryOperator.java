package dev.fenceline.testkit.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.admin.restore.LateOutcomes;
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
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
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
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the production audit, acceptance and repair, each time with other files. */
final class RecoveryOperator {
  private static final int MAX_FAILURE_COUNT = 3;

  private interface Command {
    /** Returns null if the operator must run it again. */
    @Nullable List<PartStatus> run(RecoveryAccess access, CertificateSource files)
        throws IOException;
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

  /** The decisions from before the first plan, whose acceptance finalizes any upgrade. */
  private @Nullable List<DecisionKey> earlyDecisions;

  /** A command has died since the last import of late certificates, and may have begun one. */
  private boolean hasKilledCommand;

  /** No shard has ever recorded anything. */
  private boolean lacksShard;

  private boolean needsAllFiles;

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

  /** Turns the consumer into an application without a group. */
  void removeConsumer() {
    Principal consumer = cluster.getConsumer().getPrincipal();
    var application =
        new ClusterConfig.Member(
            cluster.getConfig().getPublicKey(consumer), "", 0, 0, Set.of(), List.of());
    membership.submitChange(
        MembershipChanges.createMemberChange(cluster.getConfig(), consumer, application));
    loseExternalService();
    lacksShard = true;
  }

  boolean hasExternalService() {
    return !records.isEmpty();
  }

  void auditLoss(Path directory) {
    runCommand(
        "audits",
        Integer.MAX_VALUE,
        workload.drawFiles(),
        (access, files) -> {
          new RestoreAcceptance(access, directory, files).previewRecovery();
          return List.of();
        });
  }

  /** Returns whether the command has finished. */
  boolean acceptRestores(Path directory, Set<Integer> groups) {
    // Recorded votes of version 3 may be given up only if no planner has the certificate.
    RestoreWorkload.SavedFiles savedFiles =
        needsAllFiles ? workload.listFiles() : workload.drawFiles();
    boolean hasAllFiles = needsAllFiles;
    needsAllFiles = false;
    return runCommand(
        "acceptances",
        drawStepLimit(50 * cluster.getPlan().groupCount()),
        savedFiles,
        (access, files) -> {
          RecoveryReport report =
              new RestoreAcceptance(access, directory, files).acceptRestores(Set.of(), Set.of());
          Set<String> waiverIds =
              report.listRequiredWaivers().stream()
                  .map(Waiver::id)
                  .filter(this::isLossExpected)
                  .collect(Collectors.toSet());
          if (!hasAllFiles && waiverIds.stream().anyMatch(id -> id.contains(":votes-"))) {
            needsAllFiles = true;
            return null;
          }
          waiverIds.forEach(this::observeWaiver);
          waiverIds.forEach(
              id -> countEvent.accept("waiver." + id.replaceAll("^\\d+:|-[0-9a-f]+$", "")));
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

  private void observeWaiver(String waiverId) {
    if (waiverId.contains(":move-")) {
      oracle.observeMoveWaiver(Integer.parseInt(waiverId.substring(waiverId.lastIndexOf('-') + 1)));
    } else if (waiverId.contains(":group-")) {
      // A group prunes blocks by their age alone, and dates only once the other groups have settled
      // them.
      oracle.raiseRetainedDate(getRetentionStart());
    }
  }

  /** Returns the Unix time in seconds before which a date may be pruned. */
  long getRetentionStart() {
    return cluster.getTrueTimeMillis() / 1000
        - cluster.getConfig().getSetting(Setting.RETENTION_SECONDS);
  }

  private boolean isLossExpected(String waiverId) {
    if (waiverId.contains(":votes-")) {
      return cluster.getPlan().initialVersion() == ProtocolVersion.V3
          && Objects.requireNonNullElseGet(earlyDecisions, workload::listDecisions).stream()
              .flatMap(decision -> Stream.of(decision, Restores.getCompensation(decision)))
              .anyMatch(
                  decision ->
                      waiverId.endsWith("%016x".formatted(Restores.computeFingerprint(decision))));
    }
    if (waiverId.contains(":group-")) {
      return cluster.getPlan().settings().containsKey(Setting.RETENTION_SECONDS);
    }
    if (waiverId.contains(":move-")) {
      // Both groups' blocks have the names and the pages of a sealed move until they are pruned.
      return !lacksShard
          && !hasExternalService()
          && cluster.getPlan().settings().containsKey(Setting.RETENTION_SECONDS);
    }
    // This operator passes no backup, and one without blocks cannot show that there was no shard.
    return !hasExternalService()
        && (waiverId.endsWith(":external-service") || waiverId.endsWith(":backup"));
  }

  /** Passes certificates to a repeated acceptance, and returns whether the command has finished. */
  boolean importLateCertificates(Path directory) {
    RestoreWorkload.SavedFiles savedFiles =
        hasKilledCommand ? workload.listFiles() : workload.drawFiles();
    boolean hasFinished =
        runCommand(
            "late_imports",
            drawStepLimit(20),
            savedFiles,
            (access, files) -> {
              LateOutcomes late =
                  new RestoreAcceptance(access, directory, files).importLateCertificates();
              for (Certificate certificate : savedFiles.certificates) {
                Verdict verdict =
                    VoteCertificates.parseAnyFormat(certificate).result().getVerdict();
                if (late.listRefusals().stream()
                    .noneMatch(
                        refusal -> refusal.dropped().getDecision().equals(verdict.getDecision()))) {
                  oracle.observeLateCertificate(certificate, getRetentionStart());
                }
              }
              return late.listMissingParts();
            });
    hasKilledCommand = !hasFinished;
    return hasFinished;
  }

  boolean hasKilledCommand() {
    return hasKilledCommand;
  }

  /** Returns whether the command has finished. */
  boolean repairParts(Path directory) {
    return runCommand(
        "repair_commands",
        drawStepLimit(10),
        workload.drawFiles(),
        (access, files) -> LateRepairs.repairParts(access, directory, files, _ -> true));
  }

  private int drawStepLimit(int bound) {
    return sampler.drawPercent(50) ? sampler.drawIndex(bound) : Integer.MAX_VALUE;
  }

  private boolean runCommand(
      String name, int stepLimit, RestoreWorkload.SavedFiles files, Command command) {
    cluster
        .getTrace()
        .recordEvent(
            () -> "COMMAND " + name + " with certificate_count=" + files.certificates.size());
    try {
      var access =
          new SimulatedRecoveryAccess(
              cluster, membership, records, stepLimit, () -> reportSources(files));
      List<PartStatus> parts = command.run(access, files);
      if (parts == null) {
        return false;
      }
      for (PartStatus part : parts) {
        cluster.getTrace().recordEvent(part::formatLine);
        oracle.observeNamedPart(
            part.missing().getDecision(), part.group(), part.state() == PartStatus.State.REPAIRED);
        countEvent.accept("part." + part.state().name().toLowerCase(Locale.ROOT));
      }
      countEvent.accept(name);
      return true;
    } catch (SimulatedRecoveryAccess.KilledError _) {
      countEvent.accept("killed_commands");
      hasKilledCommand = true;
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
    earlyDecisions = Objects.requireNonNullElseGet(earlyDecisions, workload::listDecisions);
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
