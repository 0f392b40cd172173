package dev.fenceline.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.ClusterGenerator;
import dev.fenceline.protocol.config.ClusterLayout;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.SignedChange;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParsedBatchTest {
  /** Any other exception would stop the follower that validates a faulty leader's block. */
  @Test
  void rejectsMalformedMembershipChangeAsIllegalArgument() {
    ClusterConfig config =
        new ClusterGenerator(ClusterLayout.createLocal(1, 1, 1, 1, 7000), Map.of()).getConfig();
    MembershipChange.Builder builder = MembershipChange.newBuilder();
    builder.getTerminalBuilder().setName("T01");
    byte[] bytes = builder.build().toByteArray();
    // Invalid UTF-8 passes the check of the limits.
    bytes[bytes.length - 1] = (byte) 0xff;
    SignedChange change = SignedChange.newBuilder().setChange(ByteString.copyFrom(bytes)).build();
    RequestBatch body =
        RequestBatch.newBuilder()
            .setSender(Principal.ofReplica(0, 0).encode())
            .addRequests(Request.newBuilder().setMembershipChange(change))
            .build();
    SignedBatch signed = SignedBatch.newBuilder().setBody(body.toByteString()).build();

    assertThatThrownBy(() -> ParsedBatch.parseBatch(config, 0, signed))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("not in the membership log");
  }

  /** A participant may have reserved the attempt in a batch with other bytes. */
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "256, 0", "256, 1"})
  void acceptsResolveRequestsForTheDensestAttempt(int requestCount, int leaseOriginCount) {
    int groupCount = Limits.MAX_GROUPS_PER_ATTEMPT;
    ClusterConfig config =
        new ClusterGenerator(ClusterLayout.createLocal(groupCount, 1, 1, 1, 7000), Map.of())
            .getConfig();
    Attempt.Builder attempt = Attempt.newBuilder();
    attempt.getDecisionBuilder().setHome("T01/a").setName("a").setIsCompensation(true);
    attempt.addCandidatesBuilder().addPartsBuilder().setDigest(ByteString.copyFrom(new byte[32]));
    for (int group = 0; group < groupCount; group++) {
      attempt
          .addFencesBuilder()
          .setGroup(group)
          .addAllLeaseOrigins(Collections.nCopies(leaseOriginCount, 0L));
    }
    Request.Builder resolve = Request.newBuilder();
    resolve.getResolveBuilder().setAttempt(attempt.build().toByteString());
    RequestBatch body =
        RequestBatch.newBuilder()
            .addAllRequests(Collections.nCopies(requestCount, resolve.build()))
            .build();
    SignedBatch signed = SignedBatch.newBuilder().setBody(body.toByteString()).build();

    assertThat(ParsedBatch.parseBatch(config, 0, signed).requests()).hasSize(requestCount);
  }
}
