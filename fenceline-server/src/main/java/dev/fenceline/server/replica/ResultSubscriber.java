package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.IncludedResult;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Submit;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Subscribes to the results of a group if one that the {@link Resolver} has fetched never arrives
 * unasked. In a slow group it is usually just queued, and a subscription would multiply the queued
 * proofs. A queued result is ordered no later than the fetched one, however slow the blocks are.
 */
final class ResultSubscriber {
  /** A verdict may still be deferred when its copy is fetched. */
  private static final long MIN_WAIT_NANOS =
      ResultForwarder.MAX_DEFERRAL_NANOS + Replica.TICK_NANOS;

  /** Results from before a subscription are fetched for about this time after it. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Frame SUBSCRIPTION =
      Frame.newBuilder()
          .setSubmit(
              Submit.newBuilder().setVerdictSubscriptionMs(ResultForwarder.MAX_SUBSCRIPTION_MS))
          .build();

  /** A result that this replica's batch {@code ownDigest} orders. */
  private record FetchedResult(ByteString attemptId, ByteString ownDigest, long fetchNanos) {}

  private record Subscription(int replicaIndex, long startNanos) {}

  private final Environment environment;
  private final SubmitService submitService;
  private final GroupLinks links;
  private final Map<Integer, FetchedResult> resultsByGroup = new TreeMap<>();
  private final Map<Integer, Subscription> subscriptionsByGroup = new HashMap<>();

  ResultSubscriber(Environment environment, SubmitService submitService, GroupLinks links) {
    this.environment = environment;
    this.submitService = submitService;
    this.links = links;
  }

  /** Parses a result without verifying it. A malformed one is empty. */
  static Result parseResult(IncludedResult included) {
    try {
      return Result.parseFrom(included.getResult());
    } catch (InvalidProtocolBufferException _) {
      return Result.getDefaultInstance();
    }
  }

  /** Returns the attempt of a vote or a verdict. */
  static ByteString getAttemptId(Result result) {
    return result.hasVote() ? result.getVote().getAttemptId() : result.getVerdict().getAttemptId();
  }

  /** No executed block has the result yet, and the leader of {@code group} should have sent it. */
  void recordFetchedResult(int group, ByteString attemptId, ByteString ownDigest) {
    long nowNanos = environment.scheduler().getMonotonicNanos();
    Subscription last = subscriptionsByGroup.get(group);
    if (last == null || nowNanos - last.startNanos >= MIN_INTERVAL_NANOS) {
      resultsByGroup.putIfAbsent(group, new FetchedResult(attemptId, ownDigest, nowNanos));
    }
  }

  void onBlockExecuted(BlockContent content) {
    if (resultsByGroup.isEmpty()) {
      return;
    }
    for (ParsedBatch batch : content.batches().listBatches()) {
      // A resolver signs its batches, and results that have arrived unasked have no signature.
      if (batch.signed().getSignature().isEmpty()) {
        for (CertifiedResults results : ForeignProofs.listResults(batch)) {
          results.getVerdictsList().forEach(this::recordDeliveredResult);
          results.getVotesList().forEach(this::recordDeliveredResult);
        }
      }
    }
  }

  void onTick(long nowNanos) {
    new TreeMap<>(resultsByGroup)
        .forEach(
            (group, result) -> {
              if (nowNanos - result.fetchNanos >= MIN_WAIT_NANOS
                  && !submitService.isBatchPending(result.ownDigest)) {
                resultsByGroup.remove(group);
                subscribeToFollower(group, nowNanos);
              }
            });
  }

  private void recordDeliveredResult(IncludedResult included) {
    ByteString attemptId = getAttemptId(parseResult(included));
    resultsByGroup.values().removeIf(result -> result.attemptId.equals(attemptId));
  }

  /** Takes the followers in turn, since the last one may have withheld results too. */
  private void subscribeToFollower(int group, long nowNanos) {
    Subscription last = subscriptionsByGroup.get(group);
    int index = last == null ? environment.random().nextInt(Quorums.GROUP_SIZE) : last.replicaIndex;
    do {
      index = (index + 1) % Quorums.GROUP_SIZE;
    } while (index == Quorums.getLeaderIndex(links.getKnownEpoch(group)));
    subscriptionsByGroup.put(group, new Subscription(index, nowNanos));
    links.sendFrame(Principal.ofReplica(group, index), SUBSCRIPTION);
  }
}
