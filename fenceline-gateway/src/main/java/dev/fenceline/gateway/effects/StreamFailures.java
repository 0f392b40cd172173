package dev.fenceline.gateway.effects;

import dev.fenceline.client.delivery.DeliveryException;
import dev.fenceline.gateway.http.Problem;
import dev.fenceline.protocol.config.ConfigException;
import java.util.concurrent.CompletionException;

/** Maps the failure of a subscription or of a head query to what a reader gets. */
final class StreamFailures {
  private StreamFailures() {}

  static Problem createProblem(Throwable exception, boolean followsSnapshot) {
    Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
    if (!(cause instanceof DeliveryException failure)) {
      return Problem.fromFailure(exception);
    }
    if (failure.getCause() instanceof ConfigException) {
      // The gateway's own key is retired, so another gateway can continue the stream.
      return Problem.createStopping();
    }
    String code = failure.getCode().name();
    String detail = String.valueOf(failure.getMessage()).substring(code.length() + 2);
    if (followsSnapshot && failure.getCode() == DeliveryException.Code.COMMITS_LOST) {
      return Problem.fromCode("SNAPSHOT_EXPIRED", detail);
    }
    return switch (failure.getCode()) {
      case POSITION_PRUNED -> Problem.fromCode("DATE_OUT_OF_RETENTION", detail);
      case POSITION_BEYOND_HEAD, HISTORY_MISMATCH, COMMITS_LOST -> new Problem(409, code, detail);
      case PERMISSION_DENIED, SNAPSHOT_EXPIRED, GROUP_DISTRUSTED, UNAVAILABLE, RESTORE_PENDING ->
          Problem.fromCode(code, detail);
      case HANDLER_FAILED, POSITION_ACKNOWLEDGED, INTERNAL -> Problem.fromFailure(failure);
    };
  }
}
