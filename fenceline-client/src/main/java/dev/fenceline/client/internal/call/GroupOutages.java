package dev.fenceline.client.internal.call;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.runtime.ConnectionFailures;
import dev.fenceline.protocol.runtime.Environment;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the groups in which so many connections of a client have failed that it cannot reach a
 * quorum. It logs each cause once in each outage.
 */
public final class GroupOutages {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupOutages.class);
  private static final int MAX_DESCRIBED_GROUPS = 3;

  /** A faulty peer can vary its cause, so this bounds the log lines of one outage. */
  private static final int MAX_LOGGED_CAUSES = 8;

  private record Outage(String description, Set<String> loggedCauses) {}

  private final Environment environment;
  private final Map<Integer, Outage> outages = new ConcurrentSkipListMap<>();

  public GroupOutages(Environment environment) {
    this.environment = environment;
  }

  /** Call it on the client's thread, when a connection to {@code group} has changed its state. */
  public void updateGroup(int group) {
    Principal self = environment.keyring().getPrincipal();
    var failures = ConnectionFailures.collectFailures(environment, group);
    if (!failures.preventsQuorum()) {
      if (outages.remove(group) != null) {
        LOGGER.info("{} reaches group={} again", self, group);
      }
      return;
    }
    Outage previous = outages.get(group);
    Set<String> loggedCauses = previous == null ? new TreeSet<>() : previous.loggedCauses();
    String description = failures.describeOutage(self, group);
    outages.put(group, new Outage(description, loggedCauses));
    if (loggedCauses.size() < MAX_LOGGED_CAUSES
        && loggedCauses.addAll(failures.replicasByCause().keySet())) {
      LOGGER.warn("{}", description);
    }
  }

  /** Any thread may call this. */
  public int countGroups() {
    return outages.size();
  }

  /**
   * Appends the outage of {@code group}, if it has one, to an error message. For {@link
   * Permits#NO_GROUP} it appends those of the first few groups. Any thread may call this.
   */
  public String appendOutages(String message, int group) {
    Stream<Outage> selected =
        group == Permits.NO_GROUP
            ? outages.values().stream().limit(MAX_DESCRIBED_GROUPS)
            : Stream.ofNullable(outages.get(group));
    return message
        + selected.map(outage -> "; " + outage.description()).collect(Collectors.joining());
  }
}
