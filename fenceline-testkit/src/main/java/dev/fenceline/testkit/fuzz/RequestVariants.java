package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.limit.FrameLimits;
import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.OrderedRead;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ResolveRequest;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.SenderRole;
import dev.fenceline.testkit.fuzz.RequestSamples.Sample;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws requests that a member could send: old ones, altered ones and new ones of any kind. */
final class RequestVariants {
  private static final int MAX_GENERATED_BYTES = 4 << 10;
  private static final int CORPUS_SAMPLES_PER_KIND = 4;

  private final RequestSamples samples;
  private final int group;
  private final RandomGenerator random;
  private final AttemptVariants attempts;
  private final Corpus corpus;
  private final List<Principal> members;

  RequestVariants(RequestSamples samples, ClusterConfig config, int group, RandomGenerator random) {
    this.samples = samples;
    this.group = group;
    this.random = random;
    attempts = new AttemptVariants(samples, RetentionPolicy.fromConfig(config), group, random);
    members =
        config.members().keySet().stream()
            .filter(member -> member.role() != Principal.Role.REPLICA || member.index() == 0)
            .sorted(Comparator.comparingInt(Principal::encode))
            .toList();
    corpus = new Corpus(random);
    for (List<Sample> kind : samples.requestsByKind.values()) {
      kind.reversed().stream()
          .limit(CORPUS_SAMPLES_PER_KIND)
          .forEach(sample -> corpus.addMessage(sample.request()));
    }
    samples.appliedResults.reversed().stream()
        .limit(CORPUS_SAMPLES_PER_KIND)
        .forEach(corpus::addMessage);
  }

  Sample drawRequest(long epoch, long clockMs, long blockTimeMs) {
    int choice = random.nextInt(10);
    if (choice == 0 || samples.attempts.isEmpty()) {
      return alterRequest(new Sample(selectItem(members), Request.getDefaultInstance()));
    }
    if (choice < 5) {
      List<Sample> kind = selectItem(List.copyOf(samples.requestsByKind.values()));
      Sample sample = RequestSamples.drawRecent(kind, random);
      return choice == 1 ? sample : alterRequest(sample);
    }
    ParsedAttempt base = RequestSamples.drawRecent(samples.attempts, random);
    if (choice == 5) {
      return selectItem(listFollowUps(base));
    }
    ByteString attempt = attempts.createVariant(base, epoch, clockMs, blockTimeMs).toByteString();
    Request.Builder request = Request.newBuilder();
    if (choice == 6 && random.nextBoolean()) {
      request.getResolveBuilder().setAttempt(attempt);
    } else if (base.homeGroup() == group) {
      request.getCommitBuilder().setAttempt(attempt);
    } else {
      request.getReserveBuilder().setAttempt(attempt);
    }
    return new Sample(Principal.ofCoordinator(base.getCoordinator()), request.build());
  }

  /** Changes one field at any depth, or generates a request if {@code sample} has an empty one. */
  Sample alterRequest(Sample sample) {
    SenderRole role =
        sample.sender().isReplicaOf(group)
            ? SenderRole.GROUP_PEER
            : FrameLimits.getClientRole(sample.sender());
    var generator =
        new MessageGenerator(random, corpus, role, message -> message, MAX_GENERATED_BYTES);
    return new Sample(sample.sender(), (Request) generator.generateMessage(sample.request()));
  }

  /** Lists the other requests that name {@code attempt} or its decision. */
  List<Sample> listFollowUps(ParsedAttempt attempt) {
    Principal coordinator = Principal.ofCoordinator(attempt.getCoordinator());
    DecisionKey decision = attempt.attempt().getDecision();
    Request resolve =
        Request.newBuilder()
            .setResolve(ResolveRequest.newBuilder().setAttempt(attempt.bytes()))
            .build();
    int otherGroup = selectItem(attempt.attempt().getFencesList()).getGroup();
    Query.Builder outcome =
        Query.newBuilder().setOutcome(decision).setIsDateImplicit(random.nextBoolean());
    return List.of(
        new Sample(Principal.ofReplica(otherGroup, random.nextInt(Quorums.GROUP_SIZE)), resolve),
        new Sample(coordinator, resolve),
        createRead(outcome),
        createRead(Query.newBuilder().setAppliedEffects(decision)),
        new Sample(
            coordinator,
            Request.newBuilder()
                .setAbort(AbortRequest.newBuilder().setDecision(decision))
                .build()));
  }

  /** Lists the reads of what {@code applied} has changed. */
  List<Sample> listReads(Applied applied) {
    String resource = selectItem(PartCodec.decodePart(applied.getPart().toByteArray())).resource();
    HistoryQuery.Builder history =
        HistoryQuery.newBuilder()
            .setResource(resource)
            .setFromVersion(selectItem(applied.getVersionsList()))
            .setLimit(4);
    ResourceQuery.Builder state =
        ResourceQuery.newBuilder().setResource(resource).setTo(Long.MAX_VALUE).setLeaseLimit(4);
    return List.of(
        createRead(Query.newBuilder().setHistory(history)),
        createRead(Query.newBuilder().setResource(state)),
        createRead(
            Query.newBuilder()
                .setAppliedEffects(applied.getDecision())
                .setAppliedResource(resource)));
  }

  private static Sample createRead(Query.Builder query) {
    return new Sample(
        Principal.OPERATOR,
        Request.newBuilder().setRead(OrderedRead.newBuilder().setQuery(query)).build());
  }

  private <T> T selectItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
