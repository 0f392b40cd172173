package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.protocol.wire.AbortRequest;
import dev.fenceline.protocol.wire.FinalizeRequest;
import dev.fenceline.protocol.wire.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
  private final RequestQueue queue = new RequestQueue();

  @Test
  void holdsRequestWhileManyFinalizeRequestsWouldBeRepeated() {
    List<Submission> finalizes = sendFinalizes(20);
    Submission request = addRequest();
    assertThat(queue.pollBatch()).isEmpty();

    finalizes.subList(0, 19).forEach(Submission::cancel);
    assertThat(queue.pollBatch()).containsExactly(finalizes.get(19), request);
  }

  @Test
  void repeatsEveryFinalizeRequestOnceEnoughRequestsWait() {
    List<Submission> finalizes = sendFinalizes(20);
    for (int count = 0; count < 12; count++) {
      addRequest();
    }
    assertThat(queue.pollBatch()).hasSize(32).startsWith(finalizes.toArray(Submission[]::new));
  }

  private List<Submission> sendFinalizes(int count) {
    for (int index = 0; index < count; index++) {
      queue.addFinalize(
          createSubmission(Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance())));
    }
    return queue.pollBatch();
  }

  private Submission addRequest() {
    Submission submission =
        createSubmission(Request.newBuilder().setAbort(AbortRequest.getDefaultInstance()));
    queue.addRequest(submission);
    return submission;
  }

  private static Submission createSubmission(Request.Builder request) {
    return new Submission(
        request,
        List.of(),
        result -> false,
        (result, certificate) -> {},
        (failure, isCertified) -> {});
  }
}
