package dev.fenceline.engine;

import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.engine.state.StateReader;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.wire.ResourceRow;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Lists a page of the resources that have a version. A resource is cached until the store has its
 * latest row, so the page does not depend on which rows are cached or stored.
 */
final class ResourceListing {
  /** The order of the rows' keys. */
  private static final Comparator<byte[]> NAME_ORDER =
      Comparator.<byte[]>comparingInt(name -> name.length).thenComparing(Arrays::compareUnsigned);

  private ResourceListing() {}

  static List<String> listNames(
      Map<String, Resource> cachedResources, StateReader reader, String afterName) {
    byte[] lowerBound = afterName.getBytes(StandardCharsets.UTF_8);
    NavigableSet<byte[]> names = new TreeSet<>(NAME_ORDER);
    reader.scan(
        KeySpace.RESOURCE.createKey(lowerBound, 1),
        KeySpace.RESOURCE.createEndKey(),
        (key, value) -> {
          if (KeySpace.parseRow(ResourceRow.parser(), value).getVersion() > 0) {
            names.add(KeySpace.getName(key));
          }
          return names.size() < Limits.MAX_PAGE_SIZE;
        });
    for (Resource resource : cachedResources.values()) {
      boolean isOnPage =
          names.size() < Limits.MAX_PAGE_SIZE
              || NAME_ORDER.compare(resource.name, names.last()) < 0;
      if (isOnPage && resource.version > 0 && NAME_ORDER.compare(resource.name, lowerBound) > 0) {
        names.add(resource.name);
        if (names.size() > Limits.MAX_PAGE_SIZE) {
          names.pollLast();
        }
      }
    }
    return names.stream().map(name -> new String(name, StandardCharsets.UTF_8)).toList();
  }
}
