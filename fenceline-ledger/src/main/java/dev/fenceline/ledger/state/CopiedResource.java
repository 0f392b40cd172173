package dev.fenceline.ledger.state;

import dev.fenceline.client.ResourceState;
import dev.fenceline.client.TimeWindow;
import dev.fenceline.client.stream.CopyStore;
import java.nio.charset.StandardCharsets;

/** Changes a resource to match another group's or a replica's, without any feasibility check. */
record CopiedResource(LedgerResource resource) implements CopyStore.Resource {

  @Override
  public long getVersion() {
    return resource.version;
  }

  @Override
  public long getBalance() {
    return resource.balance;
  }

  @Override
  public void setState(long version, long balance) {
    resource.version = version;
    resource.balance = balance;
  }

  @Override
  public void putLease(ResourceState.Lease lease) {
    byte[] holder = lease.holder().getBytes(StandardCharsets.UTF_8);
    resource.removeLeases(lease.start(), lease.end());
    resource.calendar.addLease(lease.start(), lease.end(), holder, 0, holder.length);
  }

  @Override
  public void removeLease(long start) {
    resource.calendar.listLeases(start, start + 1, 1).stream()
        .filter(stored -> stored.getStart() == start)
        .forEach(stored -> resource.removeLeases(stored.getStart(), stored.getEnd()));
  }

  @Override
  public void setBlocked(TimeWindow window, boolean isBlocked) {
    resource.setBlocked(window.start(), window.end(), isBlocked);
  }
}
