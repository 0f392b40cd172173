package dev.fenceline.cli.bench;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.config.ClusterDirectory;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.CommitRequest;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.PartReference;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.SignedBatch;
import dev.fenceline.protocol.wire.Submit;
import dev.fenceline.protocol.wire.SubmitReply;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.transport.NettyNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends a commit that names an old epoch, as a delayed message from a crashed planner would. The
 * client library never does this: it reruns the branch in the new epoch first.
 */
final class StaleCommit implements Endpoint {
  private static final long TIMEOUT_SECONDS = 30;

  private final Environment environment;
  private final Frame submit;
  private final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

  private StaleCommit(
      Environment environment, DecisionKey decision, List<Effect> effects, long epoch) {
    this.environment = environment;
    int group = environment.config().getGroup(decision.getHome());
    byte[] part = PartCodec.encodePart(effects);
    long expiryMillis =
        environment.scheduler().getWallClockMillis()
            + environment.config().getSetting(Setting.MAX_ATTEMPT_LIFETIME_MS) / 2;
    PartReference.Builder reference =
        PartReference.newBuilder()
            .setGroup(group)
            .setDigest(Digests.computeDigest(Digests.Domain.PART, part));
    Attempt attempt =
        Attempt.newBuilder()
            .setDecision(decision)
            .setCoordinator(environment.keyring().getPrincipal().index())
            .addCandidates(Candidate.newBuilder().addParts(reference))
            .addFences(
                GroupFence.newBuilder().setGroup(group).setEpoch(epoch).setExpiryMs(expiryMillis))
            .build();
    Request request =
        Request.newBuilder()
            .setCommit(CommitRequest.newBuilder().setAttempt(attempt.toByteString()))
            .build();
    SignedBatch batch = Batches.signBatch(environment.keyring(), group, List.of(request)).batch();
    submit =
        Frame.newBuilder()
            .setSubmit(Submit.newBuilder().setBatch(batch).addParts(ByteString.copyFrom(part)))
            .build();
    for (int index = 0; index < Quorums.GROUP_SIZE; index++) {
      var _ = environment.network().getConnection(Principal.ofReplica(group, index));
    }
  }

  /** Returns the home group's certified verdict. {@code effects} must all be in that group. */
  static Verdict sendCommit(
      ClusterDirectory directory,
      int coordinator,
      DecisionKey decision,
      List<Effect> effects,
      long epoch)
      throws ExecutionException, InterruptedException, IOException {
    try (NettyNode node = new NettyNode(directory, Principal.ofCoordinator(coordinator))) {
      return node.start(environment -> new StaleCommit(environment, decision, effects, epoch))
          .verdict
          .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException exception) {
      throw new IOException(
          "no verdict on the stale commit in " + TIMEOUT_SECONDS + " s", exception);
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    if (frame.hasEpochNotice()) {
      connection.send(submit);
    } else if (frame.getSubmitReply().getResultsCount() > 0) {
      SubmitReply reply = frame.getSubmitReply();
      try {
        verdict.complete(
            environment
                .createVerifier()
                .verifyCertificate(
                    CertificateVerifier.createCertificate(reply.getResults(0), reply.getProof()))
                .result()
                .getVerdict());
      } catch (InvalidCertificateException exception) {
        verdict.completeExceptionally(exception);
      }
    }
  }

  @Override
  public void onConnected(Connection connection) {}

  @Override
  public void onDisconnected(Connection connection) {}
}
