package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.ZoneRouter;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.runtime.Environment;
import dev.fenceline.protocol.runtime.TokenBucket;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The launcher of each group, and the live decisions, whose count measures the client's load. */
final class Launchers {

  final ZoneRouter router;
  private final Environment environment;
  private final Ticker ticker;
  private final GroupSessions sessions;
  private final Map<Integer, Launcher> launchersByGroup = new LinkedHashMap<>();
  private final Set<LiveDecision> decisions = new LinkedHashSet<>();
  private final long relayThresholdCount;

  /**
   * It has a deficit once decisions start too often for direct launches, however short they are.
   */
  private final TokenBucket directDecisions;

  Launchers(Environment environment, Ticker ticker, GroupSessions sessions, ZoneRouter router) {
    this.router = router;
    router.addListener(() -> listDecisions().forEach(LiveDecision::followMove));
    this.environment = environment;
    this.ticker = ticker;
    this.sessions = sessions;
    this.relayThresholdCount =
        environment.keyring().getPrincipal().role() == Principal.Role.COORDINATOR
            ? environment.config().getSetting(Setting.RELAY_THRESHOLD_DECISIONS)
            : Long.MAX_VALUE;
    this.directDecisions =
        new TokenBucket(
            environment.scheduler(),
            (double) relayThresholdCount / Timing.RELAY_THRESHOLD_SECONDS,
            (double) relayThresholdCount);
    updateRelayUse();
  }

  Launcher getLauncher(int group) {
    return launchersByGroup.computeIfAbsent(
        group, key -> new Launcher(environment, ticker, sessions, key, decisions::size));
  }

  /** Returns the decisions that hold launches, in launch order. */
  List<LiveDecision> listDecisions() {
    return List.copyOf(decisions);
  }

  void addDecision(LiveDecision decision) {
    decisions.add(decision);
    directDecisions.takeTokens(1);
    updateRelayUse();
  }

  void removeDecision(LiveDecision decision) {
    decisions.remove(decision);
    updateRelayUse();
  }

  void closeDecisions() {
    listDecisions().forEach(decision -> decision.close(true));
    launchersByGroup.values().forEach(Launcher::flushWithdrawals);
  }

  /** A direct launch is faster, but costs the client 14 packets in each group. */
  private void updateRelayUse() {
    sessions.setRelayEnabled(
        decisions.size() >= relayThresholdCount || !directDecisions.hasTokens(0));
  }
}
