package dev.fenceline.client;

import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.wire.Certificate;
import java.util.List;
import java.util.Optional;

/**
 * A resource's committed state and one page of its leases, in start order.
 *
 * @param version the number of committed branches that changed the resource
 * @param hasMoreLeases if true, read again from the end of the last lease
 * @param blockedWindows all that overlap the window of the read, ordered by start
 * @param certificate present if the read went through the log because no 5 answers matched
 */
public record ResourceState(
    String resource,
    long version,
    long balance,
    List<Lease> leases,
    boolean hasMoreLeases,
    List<TimeWindow> blockedWindows,
    Optional<Certificate> certificate) {

  /** A committed lease of the half-open window {@code [start, end)}, in Unix seconds. */
  public record Lease(long start, long end, String holder) {}

  /**
   * Returns a warning if the resource is stored under an ambiguous name. Its state then says
   * nothing about the resource whose name looks the same.
   */
  public Optional<String> findWarning() {
    return InputRules.describeResource(resource);
  }

  public boolean isOrdered() {
    return certificate.isPresent();
  }
}
