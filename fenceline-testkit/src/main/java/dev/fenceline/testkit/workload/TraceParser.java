package dev.fenceline.testkit.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fenceline.client.Branch;
import dev.fenceline.protocol.AmbiguousNames;
import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.json.EffectJson;
import dev.fenceline.protocol.json.Json;
import dev.fenceline.protocol.json.JsonFields;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Parses one trace line and validates it against the cluster file. */
final class TraceParser {
  private static final List<String> FIELDS =
      List.of("at_ms", "coordinator", "decision", "home", "think_ms", "action", "branches");
  private static final double MAX_MILLIS = 30 * 86_400_000.0;

  /** Leaves room to add the start of the run. */
  private static final long MAX_LEASE_TIME = InputRules.MAX_TIME - (1L << 33);

  private final ClusterConfig config;
  private final Map<String, String> internedNames = new HashMap<>();

  TraceParser(ClusterConfig config) {
    this.config = config;
  }

  /** Throws {@link IllegalArgumentException} if the line is invalid. */
  PlannedDecision parseLine(byte[] line) {
    JsonFields fields = new JsonFields(Json.parseValue(line)).checkNames(FIELDS);
    long launchNanos = parseNanos(fields, "at_ms");
    int coordinator = fields.getInt("coordinator");
    Principal principal = Principal.ofCoordinator(coordinator);
    if (!config.members().containsKey(principal)) {
      throw new IllegalArgumentException(
          "coordinator=%d is not in the cluster file, which has %d coordinators, numbered from 0"
              .formatted(coordinator, config.getPrincipals(Principal.Role.COORDINATOR).size()));
    }
    String name = fields.getText("decision");
    Names.checkText("decision", name, 1, Limits.MAX_NAME_BYTES);
    String home = internName(fields.getText("home"));
    Names.checkZone(home);
    InputRules.throwIfPresent(AmbiguousNames.describeName("decision", name));
    InputRules.throwIfPresent(AmbiguousNames.describePath("home", home));
    PlannedDecision.Action action = parseAction(fields.getText("action", "commit"));
    boolean isAbort = action == PlannedDecision.Action.ABORT;
    List<Branch> branches =
        isAbort && !fields.hasField("branches")
            ? List.of()
            : fields.getList("branches", value -> parseBranch(principal, value));
    if ((branches.isEmpty() && !isAbort) || branches.size() > Limits.MAX_BRANCHES) {
      throw new IllegalArgumentException(
          "branch count=%d; expected 1 to %d".formatted(branches.size(), Limits.MAX_BRANCHES));
    }
    checkGroupCount(getGrantedGroup(principal, home), branches);
    return new PlannedDecision(
        launchNanos,
        fields.hasField("think_ms") ? parseNanos(fields, "think_ms") : 0,
        coordinator,
        name,
        home,
        action,
        branches,
        PlannedDecision.Category.ORDINARY,
        launchNanos,
        1);
  }

  /** Returns {@code effect} with {@code offset} added to its lease times. */
  static Effect shiftLease(Effect effect, long offset, Function<String, String> mapName) {
    return switch (effect) {
      case Effect.AcquireLease(String resource, long start, long end, String holder) ->
          new Effect.AcquireLease(
              mapName.apply(resource), start + offset, end + offset, mapName.apply(holder));
      case Effect.ReleaseLease(String resource, long start, OptionalLong end, String holder) ->
          new Effect.ReleaseLease(
              mapName.apply(resource),
              start + offset,
              end.isPresent() ? OptionalLong.of(end.getAsLong() + offset) : end,
              mapName.apply(holder));
      case Effect.BlockResource(String resource, long start, long end) ->
          new Effect.BlockResource(mapName.apply(resource), start + offset, end + offset);
      case Effect.UnblockResource(String resource, long start, long end) ->
          new Effect.UnblockResource(mapName.apply(resource), start + offset, end + offset);
      default -> effect;
    };
  }

  private Branch parseBranch(Principal principal, JsonNode value) {
    List<Effect> effects = EffectJson.parseBranch(value, this::parseEffect);
    effects.forEach(effect -> InputRules.checkEffect(effect, effects));
    effects.stream()
        .collect(Collectors.groupingBy(effect -> getGrantedGroup(principal, effect.resource())))
        .values()
        .forEach(TraceParser::checkPartSize);
    return new Branch(effects);
  }

  private static void checkPartSize(List<Effect> part) {
    var _ = PartCodec.encodePart(part);
  }

  private Effect parseEffect(JsonNode value) {
    Effect effect = EffectJson.parseEffect(value);
    long latestTime =
        switch (effect) {
          case Effect.AcquireLease lease -> lease.end();
          case Effect.ReleaseLease lease -> lease.end().orElse(lease.start());
          case Effect.WindowEffect window -> window.end();
          default -> 0;
        };
    if (latestTime > MAX_LEASE_TIME) {
      throw new IllegalArgumentException(
          "lease time=%d exceeds %d; times are seconds from the start of the run, not milliseconds"
              .formatted(latestTime, MAX_LEASE_TIME));
    }
    return shiftLease(effect, 0, this::internName);
  }

  private int getGrantedGroup(Principal principal, String zoneOrResource) {
    int group = config.getGroup(zoneOrResource);
    String terminal = Names.getTerminal(zoneOrResource);
    if (!config.isGranted(principal, terminal)) {
      throw new IllegalArgumentException(
          principal + " has no grant for terminal " + Names.quote(terminal));
    }
    return group;
  }

  private void checkGroupCount(int homeGroup, List<Branch> branches) {
    BitSet groups = new BitSet();
    groups.set(homeGroup);
    for (Branch branch : branches) {
      branch.effects().forEach(effect -> groups.set(config.getGroup(effect.resource())));
    }
    if (groups.cardinality() > Limits.MAX_GROUPS_PER_ATTEMPT) {
      throw new IllegalArgumentException(
          "the decision spans %d groups; the limit is %d"
              .formatted(groups.cardinality(), Limits.MAX_GROUPS_PER_ATTEMPT));
    }
  }

  private String internName(String name) {
    return internedNames.computeIfAbsent(name, Function.identity());
  }

  private static long parseNanos(JsonFields fields, String name) {
    double millis = fields.getDouble(name);
    if (!(millis >= 0 && millis <= MAX_MILLIS)) {
      throw new IllegalArgumentException(
          name + "=" + fields.getValue(name) + " is outside the range 0 to 30 days");
    }
    return Math.round(millis * 1e6);
  }

  private static PlannedDecision.Action parseAction(String text) {
    return switch (text) {
      case "commit" -> PlannedDecision.Action.COMMIT;
      case "abort" -> PlannedDecision.Action.ABORT;
      case "abandon" -> PlannedDecision.Action.ABANDON;
      default ->
          throw new IllegalArgumentException(
              "unknown action " + Names.quote(text) + "; expected commit, abort or abandon");
    };
  }
}
