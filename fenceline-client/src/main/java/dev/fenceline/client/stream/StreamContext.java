package dev.fenceline.client.stream;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.evidence.ForkDetector;
import dev.fenceline.protocol.runtime.Connection;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.Scheduler;
import dev.fenceline.protocol.wire.Receipt;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/** What the streams of one consumer share. */
record StreamContext(
    Environment environment,
    CertificateVerifier verifier,
    ForkDetector forkDetector,
    Map<Integer, Receipt> heads) {
  /** Returns the newest proven receipt of {@code group}, or the default instance. */
  Receipt getHead(int group) {
    return heads.getOrDefault(group, Receipt.getDefaultInstance());
  }

  /** Orders proven receipts by epoch first, since a restore lowers the sequence. */
  void observeReceipt(Receipt receipt) {
    heads.merge(
        receipt.getGroup(),
        receipt,
        BinaryOperator.maxBy(
            Comparator.comparingLong(Receipt::getEpoch).thenComparingLong(Receipt::getSequence)));
  }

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
