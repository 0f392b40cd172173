package dev.fenceline.protocol.batch;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.CertifiedResults;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.RequestBatch;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.TimestampProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates signed batches. */
public final class Batches {
  /** A batch and the digest by which replies name it. */
  public record Signed(SignedBatch batch, ByteString digest) {}

  private Batches() {}

  /**
   * Returns whether a replica on a nearly full disk refuses each batch with {@code request}. A
   * Commit with votes writes the home's part, and Resolve can end its reservations instead.
   */
  public static boolean needsDiskSpace(Request request) {
    return isNewWork(request) || request.hasCommit() || request.getZoneMove().hasImportPage();
  }

  /** Returns whether {@code request} starts work, unlike one that ends an attempt or prunes. */
  private static boolean isNewWork(Request request) {
    return request.hasReserve()
        || request.hasRead()
        || request.hasAbort()
        || (request.hasCommit() && request.getCommit().getVotesCount() == 0);
  }

  /** Creates an unsigned batch of {@code replica} for its own group. */
  public static SignedBatch wrapResults(Principal replica, List<CertifiedResults> results) {
    RequestBatch.Builder batch =
        RequestBatch.newBuilder().setSender(replica.encode()).setGroup(replica.group());
    results.forEach(entry -> batch.addRequests(Request.newBuilder().setCertifiedResults(entry)));
    return SignedBatch.newBuilder().setBody(batch.build().toByteString()).build();
  }

  public static Signed signBatch(Keyring keyring, int group, List<Request> requests) {
    return signBatch(keyring, group, requests, 0);
  }

  public static Signed signBatch(Keyring keyring, int group, List<Request> requests, long nonce) {
    return signBatch(keyring, group, requests, nonce, null);
  }

  public static Signed signBatch(
      Keyring keyring,
      int group,
      List<Request> requests,
      long nonce,
      @Nullable TimestampProof timestampProof) {
    RequestBatch.Builder batch =
        RequestBatch.newBuilder()
            .setSender(keyring.getPrincipal().encode())
            .setGroup(group)
            .addAllRequests(requests)
            .setNonce(nonce);
    if (timestampProof != null) {
      batch.setTimestampProof(timestampProof);
    }
    ByteString body = batch.build().toByteString();
    ByteString digest = Digests.computeDigest(Digests.Domain.BATCH, body);
    return new Signed(
        SignedBatch.newBuilder()
            .setBody(body)
            .setSignature(keyring.sign(Keyring.Domain.BATCH, digest))
            .build(),
        digest);
  }
}
