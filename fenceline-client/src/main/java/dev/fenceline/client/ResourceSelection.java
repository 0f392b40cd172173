package dev.fenceline.client;

import dev.fenceline.protocol.InputRules;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import java.util.Collection;
import java.util.List;

/** The resources that a {@link ReadSnapshot} covers. */
public sealed interface ResourceSelection {
  /** The most names in one selection. */
  int MAX_RESOURCES = 10_000;

  /**
   * Selects the resources that have a version and whose name starts with {@code prefix}, in the
   * terminals that the client may read.
   */
  static ResourceSelection ofPrefix(String prefix) {
    return new Prefix(prefix);
  }

  /** Selects each of {@code resources} once. One that was never written has version 0. */
  static ResourceSelection ofResources(Collection<String> resources) {
    return new Resources(List.copyOf(resources));
  }

  /** See {@link #ofPrefix}. */
  record Prefix(String prefix) implements ResourceSelection {
    public Prefix {
      Names.checkText("prefix", prefix, 0, Limits.MAX_NAME_BYTES);
      InputRules.throwIfPresent(InputRules.describePrefix(prefix));
    }
  }

  /** See {@link #ofResources}. */
  record Resources(List<String> resources) implements ResourceSelection {
    public Resources {
      if (resources.isEmpty() || resources.size() > MAX_RESOURCES) {
        throw new IllegalArgumentException(
            "resource count=%d; expected 1 to %d".formatted(resources.size(), MAX_RESOURCES));
      }
      resources = List.copyOf(resources);
      resources.forEach(Names::checkResource);
    }
  }
}
