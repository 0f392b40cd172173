package dev.fenceline.client.internal.decision;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.client.BranchId;
import dev.fenceline.client.Infeasibility;
import dev.fenceline.client.ResourceState;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.FailureReason;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConflictReaderTest {
  private static final String BERTH = "T02/quay/berth";

  @ParameterizedTest
  @CsvSource({"own, 10, false", "own, 20, true", "rival, 10, true"})
  void namesNoLeaseThatTheReleaseMatches(String holder, long end, boolean isConflict) {
    var lease = new ResourceState.Lease(0, end, holder);
    var state = new ResourceState(BERTH, 1, 0, List.of(lease), false, List.of(), Optional.empty());
    Effect release = new Effect.ReleaseLease(BERTH, 0, 10, "own");
    var branchId = new BranchId(ByteString.copyFrom(new byte[32]));
    var failure = new Infeasibility(branchId, 0, release, FailureReason.LEASE_NOT_HELD);

    Infeasibility explained =
        new ConflictReader((resource, window) -> CompletableFuture.completedFuture(state))
            .addConflict(failure, List.of(release))
            .join();

    assertThat(explained.conflictingLease().isPresent()).isEqualTo(isConflict);
  }
}
