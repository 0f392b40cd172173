package dev.fenceline.client.internal.decision;

import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.FencelineException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes work from any thread to the client's, within the client's limits and until it closes. */
final class Dispatcher {
  final ClientContext context;
  private final Permits decisionPermits;
  private final Permits requestPermits;
  private final Permits waitPermits;
  private boolean isClosed;

  Dispatcher(ClientContext context) {
    this.context = context;
    ClientOptions options = context.options;
    this.decisionPermits = new Permits("maxDecisionCount", options.maxDecisionCount());
    this.requestPermits = new Permits("maxRequestCount", options.maxRequestCount());
    this.waitPermits = new Permits("maxDecisionCount", options.maxDecisionCount());
  }

  void openDecision(LiveDecision decision, List<EncodedBranch> branches) {
    execute(decisionPermits, () -> decision.open(branches, decisionPermits));
  }

  <T> CompletableFuture<T> startCall(PendingCall<T> call) {
    execute(requestPermits, () -> call.start(requestPermits));
    return call.future;
  }

  /** Starts a call that sends no request of its own, so it leaves the request permits alone. */
  <T> CompletableFuture<T> startWait(PendingCall<T> call) {
    execute(waitPermits, () -> call.start(waitPermits));
    return call.future;
  }

  synchronized void execute(Runnable task) {
    checkOpen();
    context.scheduler.execute(task);
  }

  synchronized void executeIfOpen(Runnable task) {
    if (!isClosed) {
      context.scheduler.execute(task);
    }
  }

  /** Closes the client after the work passed so far. Returns false if it was already closed. */
  synchronized boolean close() {
    boolean wasOpen = !isClosed;
    executeIfOpen(context::close);
    isClosed = true;
    return wasOpen;
  }

  private synchronized void execute(Permits permits, Runnable task) {
    checkOpen();
    permits.acquire();
    context.scheduler.execute(task);
  }

  private void checkOpen() {
    if (isClosed) {
      throw new FencelineException(FencelineException.Code.CLOSED, "the client is closed");
    }
  }
}
