package dev.fenceline.server.process;

import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.evidence.EvidenceFiles;
import dev.fenceline.protocol.evidence.EvidenceVerifier;
import dev.fenceline.protocol.evidence.Fork;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.wire.Evidence;
import dev.fenceline.server.replica.ReplicaObserver;
import dev.fenceline.server.storage.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a replica's evidence of forks on disk, so that a restart does not clear the alarm. */
final class EvidenceStore implements ReplicaObserver {
  private static final Logger LOGGER = LoggerFactory.getLogger(EvidenceStore.class);

  private final Path directory;
  private final CertificateVerifier verifier;

  EvidenceStore(Path directory, Environment environment) {
    this.directory = directory;
    verifier = environment.createVerifier();
  }

  List<Fork> loadForks() {
    return EvidenceFiles.loadSavedForks(directory, verifier);
  }

  @Override
  public void onEvidence(Evidence evidence) {
    try {
      Fork fork = new EvidenceVerifier(verifier.withoutPins()).verifyEvidence(evidence);
      LOGGER.error("saved the evidence to {}", EvidenceFiles.saveFork(directory, fork));
    } catch (IOException | InvalidCertificateException exception) {
      throw new StorageException("save evidence to " + directory, exception);
    }
  }
}
