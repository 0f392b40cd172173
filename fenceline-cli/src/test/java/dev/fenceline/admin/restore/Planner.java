package dev.fenceline.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.engine.StateMachine;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryHeader;
import dev.fenceline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Commits decisions on an {@link EngineCluster}. Its messages wait until the test delivers them.
 */
final class Planner {
  /** An attempt, and the planner's certificate of its outcome. */
  static final class Run {
    final ParsedAttempt attempt;
    final List<List<Effect>> branches;
    private final Map<Integer, Certificate> votes = new TreeMap<>();
    Optional<Certificate> certificate = Optional.empty();

    private Run(ParsedAttempt attempt, List<List<Effect>> branches) {
      this.attempt = attempt;
      this.branches = branches;
    }

    DecisionKey getDecision() {
      return attempt.attempt().getDecision();
    }
  }

  /** A request on its way to {@code group}. */
  record Message(Run run, int group, Principal sender, Request.Builder request) {}

  private static final Principal COORDINATOR = Principal.ofCoordinator(0);

  final List<Run> runs = new ArrayList<>();
  final List<Message> messages = new ArrayList<>();
  final Set<DecisionKey> abortedDecisions = new HashSet<>();
  private final EngineCluster cluster;

  /** How far the date of a new decision is in the past. */
  long decisionAgeSeconds;

  /** Maps the effects of later attempts to groups. */
  ShardMap routing;

  Planner(EngineCluster cluster) {
    this.cluster = cluster;
    routing = cluster.config.getShardMap();
  }

  static Effect createLine(int group) {
    return new Effect.PostLedgerLine("T01/z" + group + "/account", 1, 0, "");
  }

  static Effect createLease(int group, long start) {
    return new Effect.AcquireLease("T01/z" + group + "/berth", start, start + 2, "vessel");
  }

  /**
   * Sends the first requests of a new decision, with certificate format 2 if {@code isParallel}.
   */
  Run startDecision(int homeGroup, boolean isParallel, List<List<Effect>> branches) {
    DecisionKey decision =
        DecisionKey.newBuilder()
            .setHome("T01/z" + homeGroup)
            .setDate(cluster.timeMs / 60_000 * 60 - decisionAgeSeconds)
            .setName("decision-" + runs.size())
            .build();
    return startAttempt(decision, isParallel, branches);
  }

  /** Starts another attempt on the decision of {@code run}. */
  Run retryDecision(Run run, boolean isParallel, List<List<Effect>> branches) {
    return startAttempt(run.getDecision(), isParallel, branches);
  }

  /** Returns a copy of {@code run} with the certificate that answers an abort, if there is one. */
  Run abortDecision(Run run) {
    Request.Builder request = Request.newBuilder();
    request.getAbortBuilder().setDecision(run.getDecision());
    EngineGroup.Reply reply =
        cluster.executeRequest(run.attempt.homeGroup(), COORDINATOR, request).getFirst();
    Run abort = new Run(run.attempt, run.branches);
    if (reply.result().getVerdict().hasOutcome()) {
      abort.certificate = Optional.of(reply.certificate());
    }
    runs.add(abort);
    abortedDecisions.add(run.getDecision());
    return abort;
  }

  Run startAttempt(DecisionKey decision, boolean isParallel, List<List<Effect>> branches) {
    return startAttempt(Attempt.newBuilder().setDecision(decision), isParallel, branches);
  }

  /** {@code attempt} has the decision, and may name its home group. */
  Run startAttempt(Attempt.Builder attempt, boolean isParallel, List<List<Effect>> branches) {
    int homeGroup =
        attempt.hasHomeGroup()
            ? attempt.getHomeGroup()
            : cluster.config.getGroup(attempt.getDecision().getHome());
    attempt.setIsLast(true);
    Set<Integer> participants = new HashSet<>();
    for (List<Effect> branch : branches) {
      Candidate.Builder candidate = attempt.addCandidatesBuilder();
      for (EngineGroup group : cluster.groups) {
        List<Effect> effects =
            branch.stream()
                .filter(effect -> routing.getGroup(effect.resource()) == group.group)
                .toList();
        if (!effects.isEmpty()) {
          byte[] part = PartCodec.encodePart(effects);
          candidate.addParts(Restores.describePart(group.group, ByteString.copyFrom(part)));
          cluster.partsByDigest.put(candidate.getPartsList().getLast().getDigest(), part);
          participants.add(group.group);
        }
      }
    }
    participants.remove(homeGroup);
    for (EngineGroup group : cluster.groups) {
      if (group.group == homeGroup || participants.contains(group.group)) {
        attempt
            .addFencesBuilder()
            .setGroup(group.group)
            .setEpoch(group.epoch)
            .setExpiryMs(cluster.timeMs + 4_000);
      }
    }
    attempt.setIsParallel(isParallel && !participants.isEmpty());
    Run run =
        new Run(
            ParsedAttempt.parseAttempt(cluster.config, attempt.build().toByteString()), branches);
    runs.add(run);
    if (attempt.getIsParallel() || participants.isEmpty()) {
      sendCommit(run);
    }
    for (int group : participants) {
      Request.Builder request = Request.newBuilder();
      request.getReserveBuilder().setAttempt(run.attempt.bytes());
      messages.add(new Message(run, group, COORDINATOR, request));
    }
    return run;
  }

  /** Runs a new decision with one branch to its end. */
  Run commitEffects(int homeGroup, boolean isParallel, Effect... effects) {
    Run run = startDecision(homeGroup, isParallel, List.of(List.of(effects)));
    deliverMessages(message -> message.run().equals(run));
    return run;
  }

  /** Delivers the selected messages, and the selected ones that follow from them. */
  void deliverMessages(Predicate<Message> isSelected) {
    for (int index = 0; index < messages.size(); index++) {
      if (isSelected.test(messages.get(index))) {
        deliverMessage(index--);
      }
    }
  }

  void deliverMessage(int index) {
    Message message = messages.remove(index);
    for (EngineGroup.Reply reply :
        cluster.executeRequest(message.group(), message.sender(), message.request())) {
      Verdict verdict = reply.result().getVerdict();
      if (reply.result().hasVote()) {
        handleVote(message.run(), message.group(), reply.certificate());
      } else if (verdict.hasOutcome() || verdict.hasRelease()) {
        handleVerdict(message.run(), reply);
      }
    }
  }

  /** Settles every reservation as the replicas do, and applies every queued commit. */
  void resolveReservations() {
    messages.clear();
    cluster.timeMs += 5_000;
    for (int round = 0; round < 2; round++) {
      for (EngineGroup group : cluster.groups) {
        for (StateMachine.Reservation reservation :
            group.engine.listReservations(cluster.timeMs, 0, Integer.MAX_VALUE)) {
          Run run =
              runs.stream()
                  .filter(each -> each.attempt.id().equals(reservation.attempt().id()))
                  .findAny()
                  .orElseThrow();
          for (int awaitedGroup : reservation.awaitedGroups()) {
            Request.Builder request = Request.newBuilder();
            request.getResolveBuilder().setAttempt(run.attempt.bytes());
            messages.add(
                new Message(run, awaitedGroup, Principal.ofReplica(group.group, 0), request));
          }
        }
        deliverMessages(_ -> true);
      }
    }
    for (EngineGroup group : cluster.groups) {
      while (group.engine.isBacklogDue()) {
        cluster.appendBlock(group.group);
      }
      assertThat(group.engine.getReservationCount()).isZero();
    }
  }

  /** Returns the options that supply the certificates of {@code saved}, with or without effects. */
  List<String> writeHistory(Path directory, List<Run> saved, boolean hasEffects)
      throws IOException {
    Path file = Files.createTempDirectory(directory, "history").resolve("history.jsonl");
    try (HistoryWriter writer = new HistoryWriter(file, new HistoryHeader("run", 0, 0, false))) {
      for (Run run : saved) {
        Certificate certificate = run.certificate.orElseThrow();
        DecisionOutcome outcome = parseOutcome(certificate);
        List<Call.Branch> branches =
            IntStream.range(0, run.branches.size())
                .mapToObj(
                    index ->
                        new Call.Branch(
                            run.attempt.getBranchId(index),
                            hasEffects ? run.branches.get(index) : List.of()))
                .toList();
        Call.Status status = Call.Status.valueOf(outcome.getKind().name());
        writer.writeCall(
            new Call.Commit(
                new Call.Span(0, 1, 2),
                run.getDecision(),
                1,
                branches,
                new Call.Outcome(
                    status, outcome.getBranchId(), outcome.getCommitTimestamp(), certificate, "")));
      }
    }
    return List.of("--history", file.toString());
  }

  static DecisionOutcome parseOutcome(Certificate certificate) {
    return VoteCertificates.parseAnyFormat(certificate).result().getVerdict().getOutcome();
  }

  private void handleVote(Run run, int group, Certificate vote) {
    if (run.attempt.isParallel()) {
      sendResults(
          run,
          group,
          CertifiedResults.newBuilder().setProof(vote.getProof()).addVotes(vote.getIncluded()));
    }
    if (run.votes.putIfAbsent(group, vote) != null) {
      return;
    }
    if (run.attempt.isParallel()) {
      combineVotes(run);
    } else if (run.votes.size() == run.attempt.attempt().getFencesCount() - 1) {
      sendCommit(run);
    }
  }

  private static void combineVotes(Run run) {
    Map<Integer, Certificate> votes = new TreeMap<>(run.votes);
    votes
        .values()
        .removeIf(
            vote ->
                StreamBlock.parseResult(vote.getIncluded().getResult()).getVote().hasDeclined());
    VoteTally tally = new VoteTally(run.attempt);
    votes.forEach(
        (group, vote) ->
            tally.addVote(
                group, StreamBlock.parseResult(vote.getIncluded().getResult()).getVote()));
    Verdict verdict = tally.deriveVerdict();
    if (verdict != null
        && verdict.getOutcome().getKind() == OutcomeKind.COMMITTED
        && run.certificate.isEmpty()) {
      Certificate homeVote = votes.remove(run.attempt.homeGroup());
      run.certificate =
          Optional.of(
              VoteCertificates.createCertificate(
                  run.attempt.bytes(), homeVote, List.copyOf(votes.values())));
    }
  }

  private void handleVerdict(Run run, EngineGroup.Reply reply) {
    Certificate verdict = reply.certificate();
    if (reply.result().getVerdict().hasOutcome() && run.certificate.isEmpty()) {
      run.certificate = Optional.of(verdict);
    }
    sendResults(
        run,
        run.attempt.homeGroup(),
        CertifiedResults.newBuilder()
            .setProof(verdict.getProof())
            .addVerdicts(verdict.getIncluded()));
  }

  private void sendCommit(Run run) {
    Request.Builder request = Request.newBuilder();
    request.getCommitBuilder().setAttempt(run.attempt.bytes()).addAllVotes(run.votes.values());
    messages.add(new Message(run, run.attempt.homeGroup(), COORDINATOR, request));
  }

  private void sendResults(Run run, int sourceGroup, CertifiedResults.Builder results) {
    for (GroupFence fence : run.attempt.attempt().getFencesList()) {
      int group = fence.getGroup();
      if (group != sourceGroup) {
        messages.add(
            new Message(
                run,
                group,
                Principal.ofReplica(group, 0),
                Request.newBuilder().setCertifiedResults(results)));
      }
    }
  }
}
