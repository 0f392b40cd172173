package dev.fenceline.protocol;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The names and times that a client refuses to write. Stored state can break these rules, so
 * replicas check only the name of a new resource. Each check throws {@link
 * IllegalArgumentException}.
 */
public final class InputRules {
  /** The end of the year 9999, in Unix seconds. */
  public static final long MAX_TIME = 253_402_300_800L;

  private InputRules() {}

  /** Describes the error in a time that is past the year 9999. */
  public static Optional<String> describeTime(String field, long seconds) {
    return seconds <= MAX_TIME
        ? Optional.empty()
        : Optional.of(
            "%s=%d is past the year 9999; times are Unix seconds, not milliseconds"
                .formatted(field, seconds));
  }

  /** Describes why no new decision can have {@code key}. */
  public static Optional<String> describeDecision(DecisionKey key) {
    return AmbiguousNames.describePath("home", key.getHome())
        .or(() -> AmbiguousNames.describeName("decision name", key.getName()));
  }

  /** Describes why {@code effect}, if it is a release, can match no new lease. */
  public static Optional<String> describeRelease(Effect effect) {
    return effect instanceof Effect.ReleaseLease lease
        ? describeLease(lease.resource(), lease.start(), lease.holder())
            .or(() -> describeTime("end", lease.end().orElse(0)))
        : Optional.empty();
  }

  private static Optional<String> describeLease(String resource, long start, String holder) {
    return describeResource(resource)
        .or(() -> AmbiguousNames.describeName("holder", holder))
        .or(() -> describeTime("start", start));
  }

  /** Describes the ambiguity of a name that clients refuse whether or not it is stored. */
  public static Optional<String> describeResource(String resource) {
    return AmbiguousNames.describePath("resource", resource);
  }

  /** Describes why no new resource can have a name that starts with {@code prefix}. */
  public static Optional<String> describePrefix(String prefix) {
    return prefix.matches("(?s)([^/]+/){0,2}[^/]*")
        ? AmbiguousNames.describePath("prefix", prefix.stripTrailing())
        : Optional.of("prefix " + Names.quote(prefix) + " is no start of terminal/zone/name");
  }

  /** Describes why a resource that is not stored cannot be created with this name. */
  public static Optional<String> describeMissingResource(String resource) {
    return describeResource(resource)
        .or(() -> AmbiguousNames.describeNewResource(resource).map(Reason::formatText));
  }

  /** Returns whether {@code effect} is a release that may be invalid input if it finds no lease. */
  public static boolean isAmbiguousRelease(Effect effect) {
    return effect instanceof Effect.ReleaseLease
        && (describeRelease(effect).isPresent()
            || AmbiguousNames.describeNewResource(effect.resource()).isPresent());
  }

  /** Returns whether {@code effect} expects a version above 0 of a name that cannot be created. */
  public static boolean isAmbiguousExpectation(Effect effect) {
    return effect instanceof Effect.ExpectVersion expectation
        && expectation.version() > 0
        && describeMissingResource(effect.resource()).isPresent();
  }

  /** Describes the error in {@code query} if it is the likely cause of an empty answer. */
  public static Optional<String> describeEmptyAnswer(ResourceQuery query, ResourceAnswer answer) {
    if (answer.getLeasesCount() > 0 || answer.getHasMoreLeases()) {
      return Optional.empty();
    }
    return describeMissingResource(query.getResource())
        .filter(error -> answer.getVersion() == 0)
        .or(() -> describeTime("from", query.getFrom()));
  }

  /** Throws if {@code error} is present. */
  public static void throwIfPresent(Optional<String> error) {
    if (error.isPresent()) {
      throw new IllegalArgumentException(error.get());
    }
  }

  /**
   * Checks one effect of {@code branch}. Two effects may have an ambiguous name, because they are
   * feasible only if that name is stored: a release, and a ledger line whose branch expects a
   * positive version of its resource.
   */
  public static void checkEffect(Effect effect, List<Effect> branch) {
    if (effect instanceof Effect.AcquireLease lease) {
      throwIfPresent(describeLease(lease.resource(), lease.start(), lease.holder()));
      throwIfPresent(describeTime("end", lease.end()));
    } else if (effect instanceof Effect.WindowEffect window) {
      if (effect instanceof Effect.VoidWindow) {
        throw new IllegalArgumentException("void_window occurs only in a compensation");
      }
      throwIfPresent(
          describeResource(window.resource()).or(() -> describeTime("end", window.end())));
    } else if (!(effect instanceof Effect.ReleaseLease)) {
      Optional<String> error = describeResource(effect.resource());
      if (error.isPresent()
          && (effect instanceof Effect.ExternalCommand
              || !expectsStoredResource(branch, effect.resource()))) {
        throwIfPresent(error);
      }
    }
  }

  /** Names the feature of protocol version 4 that {@code effect} uses, or returns null. */
  public static @Nullable String findVersion4Feature(Effect effect) {
    if (effect instanceof Effect.WindowEffect) {
      return "a blocked window";
    }
    return effect instanceof Effect.ReleaseLease release && release.end().isPresent()
        ? "release_lease with an end"
        : null;
  }

  private static boolean expectsStoredResource(List<Effect> branch, String resource) {
    return branch.stream()
        .anyMatch(
            effect ->
                effect instanceof Effect.ExpectVersion expectation
                    && expectation.version() > 0
                    && expectation.resource().equals(resource));
  }
}
