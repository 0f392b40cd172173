package dev.fenceline.ledger;

import dev.fenceline.client.stream.ConsumerEndpoint;
import dev.fenceline.client.stream.StreamConsumer;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Endpoint;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.protocol.wire.Frame;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The network side of a shard: the groups' streams, the requests and the fork alarm. */
final class LedgerEndpoint implements Endpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerEndpoint.class);
  private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Environment environment;
  private final Map<Integer, GroupWorker> workers;
  private final Path evidenceDirectory;
  private final StreamConsumer consumer;
  private final RequestHandler requests;

  LedgerEndpoint(
      Environment environment,
      Map<Integer, GroupWorker> workers,
      Path evidenceDirectory,
      Executor recordReader) {
    this.environment = environment;
    this.workers = workers;
    this.evidenceDirectory = evidenceDirectory;
    var effects =
        new ConsumerEndpoint(
            environment,
            group -> Objects.requireNonNull(workers.get(group)).getExecutor(),
            this::handleFork,
            () -> {});
    this.consumer = effects.getStreams();
    this.requests = new RequestHandler(environment, workers, recordReader);
    for (GroupWorker worker : workers.values()) {
      worker.start(effects, environment);
      // Random phases keep the groups' syncs from delaying one page together.
      scheduleMaintenance(worker, environment.random().nextLong(MAINTENANCE_INTERVAL_NANOS));
    }
    EvidenceFiles.loadSavedForks(evidenceDirectory, environment.createVerifier())
        .forEach(this::addFork);
  }

  @Override
  public void onConnected(Connection connection) {
    consumer.onConnected(connection);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    if (frame.hasLedger()) {
      requests.handleRequest(connection, frame.getLedger());
    } else if (frame.hasEvidence() && connection.getPeer().equals(Principal.OPERATOR)) {
      addEvidence(frame.getEvidence());
    } else {
      consumer.onFrame(connection, frame);
    }
  }

  @Override
  public void onDisconnected(Connection connection) {
    consumer.onDisconnected(connection);
  }

  private void scheduleMaintenance(GroupWorker worker, long delayNanos) {
    environment
        .scheduler()
        .schedule(
            delayNanos,
            () -> {
              worker.runMaintenance();
              scheduleMaintenance(worker, MAINTENANCE_INTERVAL_NANOS);
            });
  }

  private void addEvidence(Evidence evidence) {
    try {
      addFork(new EvidenceVerifier(environment.createVerifier()).verifyEvidence(evidence));
    } catch (InvalidCertificateException exception) {
      LOGGER.warn("Ignoring the operator's evidence: {}", exception.getMessage());
    }
  }

  /** A command cannot be undone, so evidence that identifies no group stops all its suspects. */
  private void addFork(Fork fork) {
    if (fork.identifiesGroup()) {
      consumer.addSavedFork(fork);
      return;
    }
    for (int group : fork.listSuspectedGroups()) {
      consumer.distrustGroup(group, fork);
      saveFork(group, fork);
    }
  }

  private void handleFork(Fork fork) {
    saveFork(fork.group(), fork);
  }

  private void saveFork(int group, Fork fork) {
    GroupWorker worker = workers.get(group);
    if (worker == null) {
      return;
    }
    worker.setEvidence(fork.evidence());
    worker.submitTask(
        ledger ->
            LOGGER.error(
                "ALARM: evidence is in {}", EvidenceFiles.saveFork(evidenceDirectory, fork)));
  }
}
