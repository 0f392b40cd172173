package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SignedBatch;
import java.util.List;

/** Creates signed batches. */
public final class Batches {
  /** A batch and the digest by which replies name it. */
  public record Signed(SignedBatch batch, ByteString digest) {}

  private Batches() {}

  public static Signed signBatch(Keyring keyring, int group, List<Request> requests) {
    return signBatch(keyring, group, requests, 0);
  }

  public static Signed signBatch(Keyring keyring, int group, List<Request> requests, long nonce) {
    ByteString body =
        RequestBatch.newBuilder()
            .setSender(keyring.getPrincipal().encode())
            .setGroup(group)
            .addAllRequests(requests)
            .setNonce(nonce)
            .build()
            .toByteString();
    ByteString digest = Digests.computeDigest(Digests.Domain.BATCH, body);
    return new Signed(
        SignedBatch.newBuilder()
            .setBody(body)
            .setSignature(keyring.sign(Keyring.Domain.BATCH, digest))
            .build(),
        digest);
  }
}
