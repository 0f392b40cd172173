package dev.fenceline.client.stream;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/** What the streams of one consumer share. */
record StreamContext(
    Environment environment, CertificateVerifier verifier, ForkDetector forkDetector) {
  Connection getConnection(int group, int replicaIndex) {
    return environment.network().getConnection(Principal.ofReplica(group, replicaIndex));
  }

  /** Returns a random id, so that other users of the same connections cannot collide with it. */
  long createRequestId() {
    return environment.random().nextLong();
  }

  long getTimeMs() {
    return Math.floorDiv(environment.scheduler().getMonotonicNanos(), 1_000_000);
  }

  Scheduler.Timer schedule(long delayMs, Runnable task) {
    return environment.scheduler().schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
  }
}
