package dev.fenceline.admin.zone;

import dev.fenceline.admin.restore.GroupScanner;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipLog;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The operator's requests and clock during a zone move. */
public interface ZoneMoveAccess extends GroupScanner.PageReader {
  ClusterConfig getConfig();

  /**
   * Sends {@code steps} together, and waits for their certificates. A failure's cause is the
   * client's.
   */
  List<Certificate> submitSteps(int group, List<ZoneMoveRequest> steps) throws IOException;

  /** Like {@link #submitSteps}, for an inspection. */
  Certificate submitRestoreStep(int group, RestoreRequest step) throws IOException;

  long createNonce();

  /** Gives the target's ledger shard the zone's outages, if the groups have shards. */
  void synchronizeOutages(ZoneMove move) throws IOException;

  /** Removes from the ledger shard of {@code group} the outages of zones that other groups hold. */
  void removeStaleOutages(int group) throws IOException;

  /** Appends {@code change} to the membership log, unless {@code isDue} rejects the latest log. */
  void publishChange(MembershipChange.Builder change, Predicate<MembershipLog> isDue)
      throws IOException;

  /** Waits until 5 replicas of {@code group} have applied every known change. */
  void awaitMembership(int group) throws IOException;

  long getNanos();

  void sleep(Duration duration) throws IOException;
}
