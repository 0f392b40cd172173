package dev.fenceline.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.ReadRequest;
import org.junit.jupiter.api.Test;

class RelayAuthenticatorTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("k".repeat(32));
  private static final Frame FRAME =
      Frame.newBuilder().setRead(ReadRequest.newBuilder().setRequestId(1)).build();
  private static final ByteString BYTES = FRAME.toByteString();

  private final RelayAuthenticator client = new RelayAuthenticator(KEY, true);
  private final RelayAuthenticator replica = new RelayAuthenticator(KEY, false);

  @Test
  void acceptsAscendingSequencesWithGapsOnce() {
    assertThat(replica.verifyFrame(1, BYTES, createTag(client, 1, BYTES), ProtocolVersion.LATEST))
        .isEqualTo(FRAME);
    assertThat(replica.verifyFrame(3, BYTES, createTag(client, 3, BYTES), ProtocolVersion.LATEST))
        .isEqualTo(FRAME);
    assertThat(replica.verifyFrame(3, BYTES, createTag(client, 3, BYTES), ProtocolVersion.LATEST))
        .isNull();
    assertThat(replica.verifyFrame(2, BYTES, createTag(client, 2, BYTES), ProtocolVersion.LATEST))
        .isNull();
  }

  @Test
  void rejectsAnotherKeyDirectionSequenceOrFrameWithoutAdvancing() {
    var stranger = new RelayAuthenticator(ByteString.copyFromUtf8("s".repeat(32)), true);
    assertThat(replica.verifyFrame(9, BYTES, createTag(stranger, 9, BYTES), ProtocolVersion.LATEST))
        .isNull();
    assertThat(replica.verifyFrame(9, BYTES, createTag(replica, 9, BYTES), ProtocolVersion.LATEST))
        .isNull();
    assertThat(replica.verifyFrame(9, BYTES, createTag(client, 8, BYTES), ProtocolVersion.LATEST))
        .isNull();
    assertThat(
            replica.verifyFrame(
                9, BYTES, createTag(client, 9, ByteString.EMPTY), ProtocolVersion.LATEST))
        .isNull();
    assertThat(replica.verifyFrame(9, BYTES, ByteString.EMPTY, ProtocolVersion.LATEST)).isNull();
    assertThat(replica.verifyFrame(1, BYTES, createTag(client, 1, BYTES), ProtocolVersion.LATEST))
        .isEqualTo(FRAME);
  }

  @Test
  void rejectsAuthenticBytesThatAreNoFrame() {
    ByteString truncated = BYTES.substring(0, BYTES.size() - 1);
    assertThat(
            replica.verifyFrame(
                1, truncated, createTag(client, 1, truncated), ProtocolVersion.LATEST))
        .isNull();
  }

  private static ByteString createTag(RelayAuthenticator sender, long sequence, ByteString frame) {
    return sender.createTag(sequence, RelayAuthenticator.computeFrameDigest(frame));
  }
}
