package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The requests that wait for one group's next batch. */
final class RequestQueue {
  private static final int MAX_BYTES = Limits.MAX_BATCH_BYTES - 1024;
  private static final int REQUEST_OVERHEAD_BYTES = 8;

  private final ArrayDeque<Submission> requests = new ArrayDeque<>();

  void addRequest(Submission submission) {
    requests.add(submission);
  }

  int countRequests() {
    return requests.size();
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Removes the requests of the next batch, whose timestamp proof has {@code proofByteCount}. */
  List<Submission> pollBatch(int proofByteCount) {
    requests.removeIf(submission -> !submission.isPending());
    Batch batch = new Batch();
    batch.byteCount = proofByteCount;
    while (!requests.isEmpty() && batch.add(requests.element())) {
      requests.remove();
    }
    return batch.submissions;
  }

  List<Submission> removeAll() {
    List<Submission> removed = new ArrayList<>(requests);
    requests.clear();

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
  }
}
