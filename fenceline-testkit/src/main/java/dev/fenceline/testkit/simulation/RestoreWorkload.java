package dev.fenceline.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.fenceline.admin.receipt.CertificateSource;
import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.DecisionListener;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.testkit.simulation.invariant.RestoreOracle;
import dev.fenceline.testkit.simulation.world.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Planners that commit, repeat, contest, abort and compensate decisions, and save their
 * certificates and histories. No two effects are equal, so the oracle recognizes one under any
 * decision.
 */
final class RestoreWorkload {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private record SavedBranch(DecisionKey decision, ByteString branchId, List<Effect> effects) {}

  private record PendingCall(CompletableFuture<?> result, SimulatedProcess process) {}

  private record Submission(DecisionId id, List<Branch> branches) {}

  /** What the operator passes to one command. */
  static final class SavedFiles implements CertificateSource {
    final List<Certificate> certificates;
    private final List<SavedBranch> branches;

    private SavedFiles(List<Certificate> certificates, List<SavedBranch> branches) {
      this.certificates = certificates;
      this.branches = branches;
    }

    @Override
    public void visitCertificates(CertificateVisitor visitor) throws IOException {
      for (Certificate certificate : certificates) {
        visitor.visitCertificate("history", certificate);
      }
    }

    @Override
    public void visitBranches(BranchVisitor visitor) {
      branches.forEach(
          saved -> visitor.visitBranch(saved.decision(), saved.branchId(), saved.effects()));
    }
  }

  private final SimulatedCluster cluster;
  private final RandomSampler sampler;
  private final RestoreOracle oracle;
  private final Consumer<String> countEvent;
  private final boolean movesZones;
  private final int resourcesPerKind;
  private final int compensationPercent;
  private final List<Submission> submissions = new ArrayList<>();
  private final List<Certificate> certificates = new ArrayList<>();
  private final List<SavedBranch> savedBranches = new ArrayList<>();
  private final List<PendingCall> calls = new ArrayList<>();
  private int effectCount;

  RestoreWorkload(
      SimulatedCluster cluster,
      RandomSampler sampler,
      RestoreOracle oracle,
      boolean movesZones,
      Consumer<String> countEvent) {
    this.movesZones = movesZones;
    this.cluster = cluster;
    this.sampler = sampler;
    this.oracle = oracle;
    this.countEvent = countEvent;
    resourcesPerKind = sampler.selectOne(1, 2, 4);
    compensationPercent = sampler.selectOne(0, 10, 30);
  }

  void scheduleOperations(int count, long durationNanos) {
    for (int index = 0; index < count; index++) {
      cluster.getQueue().schedule(sampler.drawUniformNanos(durationNanos), this::startOperation);
    }
  }

  /** Commits each decision that has a command again, as a planner without its outcome does. */
  void retryCommands() {
    ClientNode node = cluster.getCoordinator(0);
    for (Submission earlier : submissions) {
      boolean hasCommand =
          earlier.branches().stream()
              .flatMap(branch -> branch.effects().stream())
              .anyMatch(Effect.ExternalCommand.class::isInstance);
      if (hasCommand && node.isRunning()) {
        calls.add(
            new PendingCall(
                commitBranches(node.getClient(), earlier.id(), earlier.branches()),
                node.getProcess()));
      }
    }
  }

  /** Withholds none, some or all of the certificates, and likewise of the branches. */
  SavedFiles drawFiles() {
    return new SavedFiles(drawSubset(certificates), drawSubset(savedBranches));
  }

  SavedFiles listFiles() {
    return new SavedFiles(List.copyOf(certificates), List.copyOf(savedBranches));
  }

  List<DecisionKey> listDecisions() {
    return submissions.stream().map(submission -> submission.id().toKey()).toList();
  }

  /** Commits a new decision with an effect in every zone. */
  CompletableFuture<Outcome> commitInEveryZone() {
    FencelineClient client = cluster.getCoordinator(0).getClient();
    DecisionId id = client.createDecisionId(drawZone(), "last-" + effectCount);
    List<Effect> effects =
        IntStream.range(0, cluster.getPlan().groupCount())
            .<Effect>mapToObj(
                group ->
                    new Effect.PostLedgerLine(
                        ClusterPlan.getZone(group) + "/account-0",
                        ++effectCount,
                        Effect.PostLedgerLine.NO_MINIMUM,
                        ""))
            .toList();
    saveBranch(id.toKey(), effects);
    return client.commit(id, List.of(new Branch(effects)));
  }

  private <T> List<T> drawSubset(List<T> items) {
    int percent = sampler.selectOne(0, 50, 100, 100);
    return items.stream().filter(_ -> sampler.drawPercent(percent)).toList();
  }

  boolean isIdle() {
    calls.removeIf(call -> call.result().isDone() || !call.process().isAlive());
    return calls.isEmpty();
  }

  private void startOperation() {
    ClientNode node =
        cluster.getCoordinator(sampler.drawIndex(cluster.getPlan().coordinatorCount()));
    if (node.isRunning()) {
      Workload.runUnlessShed(
          () -> calls.add(new PendingCall(startCall(node.getClient()), node.getProcess())),
          () -> countEvent.accept("shed_calls"));
    }
  }

  private CompletableFuture<?> startCall(FencelineClient client) {
    if (!submissions.isEmpty() && sampler.drawPercent(compensationPercent)) {
      DecisionId original = sampler.selectItem(submissions).id();
      cluster.getTrace().recordEvent(() -> "COMPENSATE " + original.name());
      return client
          .compensate(original)
          .thenAccept(compensation -> compensation.outcome().ifPresent(this::saveOutcome));
    }
    if (submissions.isEmpty() || sampler.drawPercent(60)) {
      DecisionId id = client.createDecisionId(drawZone(), "decision-" + submissions.size());
      submissions.add(new Submission(id, drawBranches(id)));
      return commitBranches(client, id, submissions.getLast().branches());
    }
    Submission earlier = sampler.selectItem(submissions);
    return switch (sampler.drawIndex(3)) {
      case 0 -> client.abort(earlier.id()).thenAccept(this::saveOutcome);
      case 1 -> commitBranches(client, earlier.id(), earlier.branches());
      default -> commitBranches(client, earlier.id(), drawBranches(earlier.id()));
    };
  }

  private CompletableFuture<?> commitBranches(
      FencelineClient client, DecisionId id, List<Branch> branches) {
    return client
        .commit(
            id,
            branches,
            CALL_TIMEOUT,
            sampler.selectOne(CertificateFormat.values()),
            DecisionListener.NONE)
        .thenAccept(this::saveOutcome);
  }

  private void saveOutcome(Outcome outcome) {
    cluster
        .getTrace()
        .recordEvent(
            () -> "OUTCOME " + outcome.getClass().getSimpleName() + " of " + outcome.decision());
    if (outcome instanceof Outcome.Certified certified) {
      certificates.add(certified.certificate());
      oracle.observeCertificate(certified.certificate());
      countEvent.accept(
          outcome.decision().isCompensation()
              ? "compensations"
              : "certificates_of_format_" + certified.certificate().getFormatVersion());
    }
  }

  private List<Branch> drawBranches(DecisionId id) {
    List<Branch> branches = new ArrayList<>();
    for (int remaining = sampler.selectOne(1, 1, 2, 3); remaining > 0; remaining--) {
      List<Effect> effects = new ArrayList<>();
      int groupMask = 1 + sampler.drawIndex((1 << cluster.getPlan().groupCount()) - 1);
      for (int group = 0; group < cluster.getPlan().groupCount(); group++) {
        if ((groupMask & (1 << group)) != 0) {
          String zone = ClusterPlan.getZone(group);
          List<Effect> part =
              Stream.generate(() -> drawEffect(zone)).limit(sampler.selectOne(1, 1, 2, 3)).toList();
          effects.addAll(part);
        }
      }
      saveBranch(id.toKey(), effects);
      branches.add(new Branch(effects));
    }
    cluster.getTrace().recordEvent(() -> "COMMIT " + id + " " + branches);
    return branches;
  }

  /** A branch has another id under each routing of its zones. */
  private void saveBranch(DecisionKey decision, List<Effect> effects) {
    List<Integer> groups = IntStream.range(0, cluster.getPlan().groupCount()).boxed().toList();
    List<List<Integer>> routings = List.of(List.of());
    for (int zone : groups) {
      routings =
          routings.stream()
              .flatMap(
                  routing ->
                      (movesZones ? groups : List.of(zone))
                          .stream()
                              .map(
                                  group ->
                                      Stream.concat(routing.stream(), Stream.of(group)).toList()))
              .toList();
    }
    Set<ByteString> branchIds = new HashSet<>();
    for (List<Integer> routing : routings) {
      Map<Integer, List<Effect>> parts =
          effects.stream()
              .collect(
                  Collectors.groupingBy(
                      effect ->
                          routing.get(
                              cluster
                                  .getConfig()
                                  .getShardMap()
                                  .getOriginalGroup(effect.resource())),
                      TreeMap::new,
                      Collectors.toList()));
      Candidate.Builder candidate = Candidate.newBuilder();
      parts.forEach(
          (group, part) ->
              candidate.addParts(
                  Restores.describePart(group, ByteString.copyFrom(PartCodec.encodePart(part)))));
      ByteString branchId = Digests.computeBranchId(decision, candidate.build());
      if (branchIds.add(branchId)) {
        savedBranches.add(new SavedBranch(decision, branchId, effects));
        oracle.observeBranch(branchId, parts);
      }
    }
  }

  private String drawZone() {
    return ClusterPlan.getZone(sampler.drawIndex(cluster.getPlan().groupCount()));
  }

  private Effect drawEffect(String zone) {
    int number = ++effectCount;
    int index = sampler.drawIndex(resourcesPerKind);
    long start = 10L * sampler.drawIndex(20);
    return switch (sampler.drawIndex(6)) {
      case 0 -> new Effect.ExternalCommand(zone + "/crane-" + index, "command-" + number);
      case 1, 2 ->
          new Effect.AcquireLease(zone + "/berth-" + index, start, start + 10, "vessel-" + number);
      case 3 -> new Effect.PostLedgerLine(zone + "/account-" + index, -number, 0, "");
      default ->
          new Effect.PostLedgerLine(
              zone + "/account-" + index, number, Effect.PostLedgerLine.NO_MINIMUM, "");
    };
  }
}
