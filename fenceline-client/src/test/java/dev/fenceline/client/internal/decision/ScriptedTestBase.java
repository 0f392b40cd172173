package dev.fenceline.client.internal.decision;

import dev.fenceline.client.Branch;
import dev.fenceline.client.CertificateFormat;
import dev.fenceline.client.ClientEndpoint;
import dev.fenceline.client.ClientOptions;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test in both formats, with a client, its home group and two other groups. */
@ParameterizedClass
@EnumSource(CertificateFormat.class)
abstract class ScriptedTestBase {
  /** For a script that answers in the order of format 1, with the home last. */
  static final ClientOptions FORMAT_1_OPTIONS =
      ClientOptions.DEFAULTS.withCertificateFormat(CertificateFormat.VERDICT);

  @Parameter CertificateFormat format;
  ScriptedCluster cluster;
  ClientEndpoint client;
  ScriptedGroup home;
  ScriptedGroup remote;

  @BeforeEach
  void startCluster() {
    startCluster(getOptions());
  }

  ClientOptions getOptions() {
    return ClientOptions.DEFAULTS.withCertificateFormat(format);
  }

  void startCluster(ClientOptions options) {
    cluster = new ScriptedCluster(options);
    client = cluster.client;
    home = cluster.groups.get(0);
    remote = cluster.groups.get(1);
  }

  /** Starts a commit whose launches 5 replicas of the first two groups acknowledge. */
  CompletableFuture<Outcome> startCommit(DecisionId id, Branch... branches) {
    CompletableFuture<Outcome> outcome = client.commit(id, List.of(branches));
    home.acknowledge(ScriptedGroup.QUORUM);
    remote.acknowledge(ScriptedGroup.QUORUM);
    return outcome;
  }

  CompletableFuture<Outcome> startCommit(Branch... branches) {
    return startCommit(ScriptedCluster.ID, branches);
  }

  /** Returns a future's value, and fails instead of blocking if it has none. */
  static <T> T getResult(CompletableFuture<T> future) {
    org.assertj.core.api.Assertions.assertThat(future).isDone();
    return future.join();
  }

  static FencelineException.Code getFailureCode(CompletableFuture<?> future) {
    Throwable failure = getResult(future.handle((value, thrown) -> thrown));
    return ((FencelineException) Objects.requireNonNullElse(failure.getCause(), failure)).getCode();
  }

  static ParsedAttempt getAttempt(ParsedBatch batch) {
    return batch.requests().get(batch.requests().size() - 1).attempt();
  }

  static List<Request.KindCase> listKinds(ParsedBatch batch) {
    return batch.requests().stream().map(request -> request.request().getKindCase()).toList();
  }
}
