package dev.fenceline.testkit.workload;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.testkit.workload.PlannedDecision.Category;
import dev.fenceline.testkit.workload.ProfileOptions.Component;
import dev.fenceline.testkit.workload.ProfileOptions.MillisRange;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** A generated workload: the port mix and the components that {@link ProfileOptions} adds. */
public final class ProfileWorkload implements Workload {
  private static final double FILL_DECISIONS_PER_SECOND = 5000;
  private static final double MEAN_ENTRIES_PER_DECISION = 4.5 * 15;

  /** Long enough for the launch to be sent and acknowledged. */
  private static final MillisRange ABANDON_THINK_TIME = new MillisRange(1000, 1000);

  private final ClusterConfig config;
  private final ProfileOptions options;
  private final String runId;
  private final Topology topology;
  private final int coordinatorCount;
  private final int wellBehavedCount;
  private final Map<Component, String> hotResources = new EnumMap<>(Component.class);

  /** Throws {@link IllegalArgumentException} if the cluster cannot run the profile. */
  public ProfileWorkload(ClusterConfig config, ProfileOptions options, String runId) {
    this.config = config;
    this.options = options;
    this.runId = runId;
    topology = new Topology(config, options.mix());
    checkMix(options.mix());
    coordinatorCount = config.getPrincipals(Principal.Role.COORDINATOR).size();
    boolean hasDisruptor =
        options.fillEntryCount() > 0
            || options.getExtraRate(Component.ABANDON) > 0
            || options.getExtraRate(Component.FLOOD) > 0;
    wellBehavedCount = coordinatorCount - (hasDisruptor ? 1 : 0);
    checkClusterSize("coordinators", hasDisruptor ? 2 : 1, coordinatorCount);
    String hotZone = topology.getZone(0, 0).name;
    hotResources.put(Component.HOT_BERTH, hotZone + "/berth-hot");
    hotResources.put(Component.HOT_ACCOUNT, hotZone + "/carrier-hot");
    hotResources.put(Component.EXHAUSTED_ACCOUNT, hotZone + "/carrier-" + runId);
    hotResources.keySet().removeIf(component -> options.getExtraRate(component) == 0);
    getCoordinators().forEach(this::checkGrants);
  }

  @Override
  public List<Integer> getCoordinators() {
    return IntStream.range(0, coordinatorCount).boxed().toList();
  }

  @Override
  public Set<String> getTerminals(int coordinator) {
    Set<String> terminals = new TreeSet<>();
    streamHomeTerminals(coordinator).forEach(i -> terminals.add(topology.getTerminalName(i)));
    return terminals;
  }

  @Override
  public List<String> getHotResources() {
    return List.copyOf(hotResources.values());
  }

  @Override
  public long getDurationNanos() {
    return (long) (options.seconds() * 1e9);
  }

  @Override
  public DecisionSource openSource(int coordinator, long startUnixSeconds) {
    List<DecisionSource> sources = new ArrayList<>();
    boolean isDisruptor = coordinator >= wellBehavedCount;
    if (!isDisruptor && options.rate() > 0) {
      var context =
          createContext(
              coordinator, "", options.rate(), options.seconds(), options.schedule(), false);
      sources.add(new PortGenerator(context, options.thinkTime(), PortGenerator.ABANDONED_SHARE));
    }
    for (Component component : Component.values()) {
      boolean isDisruptive = component == Component.ABANDON || component == Component.FLOOD;
      if (options.getExtraRate(component) > 0 && isDisruptive == isDisruptor) {
        sources.add(openComponent(coordinator, component));
      }
    }
    if (isDisruptor && options.fillEntryCount() > 0) {
      double seconds =
          (double) options.fillEntryCount() / MEAN_ENTRIES_PER_DECISION / FILL_DECISIONS_PER_SECOND;
      var context =
          createContext(
              coordinator,
              "fill",
              FILL_DECISIONS_PER_SECOND,
              Math.min(options.extraStartSeconds() + seconds, options.seconds()),
              RateSchedule.STEADY,
              false);
      sources.add(new PortGenerator(context, ABANDON_THINK_TIME, 1));
    }
    return DecisionSource.mergeSources(sources);
  }

  private DecisionSource openComponent(int coordinator, Component component) {
    double unitsPerDecision =
        switch (component) {
          case HOT_BERTH -> HotBerthGenerator.MEAN_BRANCH_COUNT;
          case PRELOAD -> PreloadGenerator.LEASES_PER_DECISION;
          default -> 1;
        };
    Generator.Context context =
        createContext(
            coordinator,
            component.name().toLowerCase(Locale.ROOT),
            options.getExtraRate(component) / unitsPerDecision,
            options.seconds(),
            RateSchedule.STEADY,
            hotResources.containsKey(component));
    String resource = hotResources.getOrDefault(component, "");
    return switch (component) {
      case HOT_BERTH -> new HotBerthGenerator(context, config, resource, options.hotBerthRole());
      case HOT_ACCOUNT -> new HotAccountGenerator(context, resource, false);
      case EXHAUSTED_ACCOUNT -> new HotAccountGenerator(context, resource, true);
      case ABANDON -> new PortGenerator(context, ABANDON_THINK_TIME, 1);
      case FLOOD -> new PortGenerator(context, new MillisRange(0, 0), 0);
      case PRELOAD -> new PreloadGenerator(context);
      case GROWTH -> new GrowthGenerator(context);
    };
  }

  private Generator.Context createContext(
      int coordinator,
      String label,
      double rate,
      double endSeconds,
      RateSchedule schedule,
      boolean isHot) {
    boolean isDisruptor = coordinator >= wellBehavedCount;
    long runHash = new SplittableRandom(runId.hashCode()).nextLong() + label.hashCode();
    long streamHash = new SplittableRandom(options.seed()).nextLong() + label.hashCode();
    return new Generator.Context(
        topology,
        options.mix(),
        coordinator,
        isDisruptor ? 0 : coordinator,
        isDisruptor ? 1 : wellBehavedCount,
        runId + "-" + label + coordinator + "-",
        new SplittableRandom(streamHash * 31 + coordinator).nextLong(),
        rate,
        label.isEmpty() ? 0 : options.extraStartSeconds(),
        endSeconds,
        schedule,
        // In the past, since the time until the year 9999 is too short to keep runs apart.
        new SplittableRandom(runHash).nextLong(1L << 32, 1L << 52) - (1L << 53),
        isDisruptor ? Category.DISRUPTIVE : isHot ? Category.HOT : Category.ORDINARY);
  }

  private IntStream streamHomeTerminals(int coordinator) {
    return IntStream.range(0, topology.getTerminalCount())
        .filter(
            terminal ->
                coordinator >= wellBehavedCount
                    || topology.getShare(coordinator, wellBehavedCount, terminal) > 0);
  }

  private void checkMix(PortMix mix) {
    int terminalCount = topology.getTerminalCount();
    checkClusterSize("terminals", mix.burstTerminalCount(), terminalCount);
    PortMix.Span span = mix.span();
    if (span != null && span.multiGroupShare() > 0) {
      checkClusterSize("groups", span.minGroupCount(), config.groupCount());
      // Like port, a span with the default terminal parameters also runs on one terminal.
      if (span.terminalCount() > PortMix.Span.DEFAULTS.terminalCount()
          || span.multiTerminalShare() > PortMix.Span.DEFAULTS.multiTerminalShare()) {
        checkClusterSize("terminals", span.terminalCount(), terminalCount);
      }
    }
  }

  private static void checkClusterSize(String unit, int requiredCount, int actualCount) {
    if (actualCount < requiredCount) {
      throw new IllegalArgumentException(
          "the profile needs %d %s; the cluster file has %d"
              .formatted(requiredCount, unit, actualCount));
    }
  }

  private void checkGrants(int coordinator) {
    Set<String> terminals = getTerminals(coordinator);
    streamHomeTerminals(coordinator)
        .forEach(i -> terminals.add(Names.getTerminal(topology.getTransferZone(i).name)));
    hotResources.values().forEach(resource -> terminals.add(Names.getTerminal(resource)));
    if (options.mix().span() != null) {
      terminals.addAll(config.terminals().keySet());
    }
    Principal principal = Principal.ofCoordinator(coordinator);
    for (String terminal : terminals) {
      if (!config.isGranted(principal, terminal)) {
        throw new IllegalArgumentException(
            "the profile needs a grant of terminal " + Names.quote(terminal) + " to " + principal);
      }
    }
  }
}
