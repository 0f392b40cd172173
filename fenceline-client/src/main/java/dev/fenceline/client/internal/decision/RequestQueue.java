package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The requests that wait for one group's next batch.
 *
 * <p>Every batch starts with all the Finalize requests that the group has not acknowledged, even
 * those in flight. Whichever batch a leader orders first, a client's earlier commit is then
 * finalized before its next one gets a timestamp.
 */
final class RequestQueue {
  private static final int MAX_BYTES = Limits.MAX_BATCH_BYTES - 1024;
  private static final int REQUEST_OVERHEAD_BYTES = 8;

  /**
   * A batch repeats at most this many Finalize requests more than it has new requests. Otherwise
   * the repeats grow with the latency, and keep an overloaded group overloaded.
   */
  private static final int MAX_EXCESS_REPEATS = 8;

  private final ArrayDeque<Submission> requests = new ArrayDeque<>();
  private final ArrayDeque<Submission> unsentFinalizes = new ArrayDeque<>();
  private final ArrayDeque<Submission> sentFinalizes = new ArrayDeque<>();

  void addRequest(Submission submission) {
    requests.add(submission);
  }

  void addFinalize(Submission submission) {
    unsentFinalizes.add(submission);
  }

  /** Counts the waiting requests other than Finalize. */
  int countRequests() {
    return requests.size();
  }

  boolean isEmpty() {
    return requests.isEmpty() && unsentFinalizes.isEmpty();
  }

  /**
   * Removes the requests of the next batch. It is empty if nothing is waiting, or if the Finalize
   * requests in flight leave no room, or outnumber the new requests, until the group acknowledges
   * them.
   */
  List<Submission> pollBatch() {
    sentFinalizes.removeIf(submission -> !submission.isPending());
    requests.removeIf(submission -> !submission.isPending());
    if (!requests.isEmpty()) {
      if (sentFinalizes.size() > requests.size() + unsentFinalizes.size() + MAX_EXCESS_REPEATS) {
        return List.of();
      }
      Batch batch = new Batch();
      if (batch.addAll(sentFinalizes)
          && batch.addAll(unsentFinalizes)
          && batch.add(requests.element())) {
        sentFinalizes.addAll(unsentFinalizes);
        unsentFinalizes.clear();
        do {
          requests.remove();
        } while (!requests.isEmpty() && batch.add(requests.element()));
        return batch.submissions;
      }
    }
    Batch batch = new Batch();
    while (!unsentFinalizes.isEmpty() && batch.add(unsentFinalizes.element())) {
      sentFinalizes.add(unsentFinalizes.remove());
    }
    return batch.submissions;
  }

  /** Sends a Finalize request again, because its batch was refused. */
  void requeueFinalize(Submission submission) {
    if (sentFinalizes.remove(submission)) {
      unsentFinalizes.add(submission);
    }
  }

  List<Submission> removeAll() {
    List<Submission> removed = new ArrayList<>(requests);
    requests.clear();
    unsentFinalizes.clear();
    sentFinalizes.clear();
    return removed;
  }

  /** Submissions within the limits of one batch. */
  private static final class Batch {
    final List<Submission> submissions = new ArrayList<>();
    private int byteCount;
    private int partByteCount;

    boolean add(Submission submission) {
      byteCount += submission.request.getSerializedSize() + REQUEST_OVERHEAD_BYTES;
      partByteCount += submission.countPartBytes();
      boolean hasRoom =
          submissions.size() < Limits.MAX_REQUESTS_PER_BATCH
              && byteCount <= MAX_BYTES
              && partByteCount <= Limits.MAX_BATCH_PART_BYTES;
      // An oversized request goes alone and is refused, instead of blocking the queue.
      return (hasRoom || submissions.isEmpty()) && submissions.add(submission);
    }

    boolean addAll(Collection<Submission> added) {
      for (Submission submission : added) {
        if (!add(submission)) {
          return false;
        }
      }
      return true;
    }
  }
}
