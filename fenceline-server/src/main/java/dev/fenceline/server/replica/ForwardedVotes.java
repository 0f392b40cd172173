package dev.fenceline.server.replica;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.SharedCapacity;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.IncludedResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The votes that participants have sent to this leader, and the batches that await them. A batch
 * that a follower forwards is ordered at once, so no missing vote can expire a request timer.
 * Nothing here affects safety.
 */
final class ForwardedVotes {

  private static final int VOTE_OVERHEAD_BYTES = 1024;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record VoteKey(ByteString attemptId, int group) {}

  /** {@code header} is the message that brought the vote, without any result. */
  private record StoredVote(
      Principal sender, CertifiedResults header, IncludedResult included, long arrivalNanos) {
    int getByteCount() {
      return VOTE_OVERHEAD_BYTES + header.getSerializedSize() + included.getSerializedSize();
    }
  }

  private final int group;
  private final ClusterConfig config;
  private final Map<VoteKey, StoredVote> votes = new LinkedHashMap<>();
  private final SharedCapacity<Principal> sharedBytes;

  /** Each waiting batch, under the first vote that it lacks. The request pool counts its memory. */
  private final Map<VoteKey, PendingBatch> waitingBatches = new LinkedHashMap<>();

  /** Votes count against their senders in {@code sharedBytes}, the capacity of the request pool. */
  ForwardedVotes(ClusterConfig config, int group, SharedCapacity<Principal> sharedBytes) {
    this.group = group;
    this.sharedBytes = sharedBytes;
    this.config = config;
  }

  /** Returns whether the batch now waits. It does not if another one awaits the same vote. */
  boolean awaitVotes(PendingBatch pending, long epoch) {
    for (VoteKey key : listKeys(pending.batch, epoch)) {
      if (!votes.containsKey(key)) {
        return waitingBatches.putIfAbsent(key, pending) == null;
      }
    }
    return false;
  }

  /**
   * Stores a verified vote of the sender's group, and returns the batch that awaited it, if any.
   */
  @Nullable PendingBatch addVote(
      Principal sender,
      ByteString attemptId,
      CertifiedResults header,
      IncludedResult included,
      long nowNanos) {
    VoteKey key = new VoteKey(attemptId, sender.group());
    StoredVote vote = new StoredVote(sender, header, included, nowNanos);
    if (!sharedBytes.hasRoom(sender) || votes.putIfAbsent(key, vote) != null) {
      return null;
    }
    sharedBytes.addUsage(sender, vote.getByteCount());
    return waitingBatches.remove(key);
  }

  /** Returns a batch of the votes that {@code batch} needs, as far as they are stored and fit. */
  @Nullable ParsedBatch createVoteBatch(ParsedBatch batch, long epoch) {
    Map<CertifiedResults, CertifiedResults.Builder> resultsByHeader = new LinkedHashMap<>();
    int byteCount = 0;
    for (VoteKey key : listKeys(batch, epoch)) {
      StoredVote vote = votes.get(key);
      if (vote != null
          && ResultReceiver.hasRoom(resultsByHeader.size(), byteCount + vote.getByteCount())) {
        byteCount +=
            resultsByHeader.containsKey(vote.header)
                ? vote.included.getSerializedSize()
                : vote.getByteCount();
        resultsByHeader
            .computeIfAbsent(vote.header, CertifiedResults::toBuilder)
            .addVotes(vote.included);
      }
    }
    if (resultsByHeader.isEmpty()) {
      return null;
    }
    List<CertifiedResults> results = new ArrayList<>();
    for (CertifiedResults.Builder builder : resultsByHeader.values()) {
      results.add(builder.build());
    }
    try {
      return ParsedBatch.parseBatch(
          config,
          group,
          Batches.wrapResults(Principal.ofReplica(group, Quorums.getLeaderIndex(epoch)), results));
    } catch (IllegalArgumentException _) {
      // A batch has stricter limits than the frame that brought the votes.
      return null;
    }
  }

  void removeVotes(ParsedBatch batch, long epoch) {
    listKeys(batch, epoch).forEach(this::removeVote);
  }

  /** Drops the old votes, and returns the batches that have waited too long. */
  List<PendingBatch> removeExpired(long nowNanos) {
    votes.entrySet().stream()
        .takeWhile(entry -> nowNanos - entry.getValue().arrivalNanos > TIMEOUT_NANOS)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removeVote);
    List<PendingBatch> expired = new ArrayList<>();
    waitingBatches
        .values()
        .removeIf(
            pending -> nowNanos - pending.arrivalNanos > TIMEOUT_NANOS && expired.add(pending));
    return expired;
  }

  void stopWaiting(PendingBatch pending, long epoch) {
    listKeys(pending.batch, epoch).forEach(key -> waitingBatches.remove(key, pending));
  }

  void clear() {
    List.copyOf(votes.keySet()).forEach(this::removeVote);
    waitingBatches.clear();
  }

  private void removeVote(VoteKey key) {
    StoredVote vote = votes.remove(key);
    if (vote != null) {
      sharedBytes.addUsage(vote.sender, -vote.getByteCount());
    }
  }

  /** An attempt of another epoch is fenced without its votes. */
  private static List<VoteKey> listKeys(ParsedBatch batch, long epoch) {
    List<VoteKey> keys = new ArrayList<>();
    for (ParsedBatch.ParsedRequest request : batch.requests()) {
      if (request.usesForwardedVotes() && request.countSuppliedCandidates(epoch) > 0) {
        ParsedAttempt attempt = Objects.requireNonNull(request.attempt());
        attempt
            .listVotingFences()
            .forEach(fence -> keys.add(new VoteKey(attempt.id(), fence.getGroup())));
      }
    }
    return keys;
  }
}
