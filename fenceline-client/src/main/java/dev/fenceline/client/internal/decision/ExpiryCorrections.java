package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Shortens a decision's expiries in the groups whose leader's clock is behind the median, by which
 * the client computes them. The leader's clock determines the cap.
 */
final class ExpiryCorrections {
  /** The text is part of certified results, so it never changes. */
  private static final Pattern EXCESS_MESSAGE =
      Pattern.compile("expiry_ms=(\\d{1,18}) exceeds the maximum (\\d{1,18})");

  private final Map<Integer, Long> correctionsMs = new HashMap<>();

  long getCorrectionMs(int group) {
    return correctionsMs.getOrDefault(group, 0L);
  }

  /**
   * Returns whether one of {@code fences} was released for an expiry beyond the cap. Its group's
   * next expiry is then {@code marginMs} below the cap.
   */
  boolean recordExcess(Release release, List<GroupFence> fences, long marginMs) {
    Matcher matcher = EXCESS_MESSAGE.matcher(release.getMessage());
    if (!matcher.find()) {
      return false;
    }
    long expiryMs = Long.parseLong(matcher.group(1));
    long excessMs = expiryMs - Long.parseLong(matcher.group(2));
    boolean isKnownFence = false;
    for (GroupFence fence : fences) {
      if (fence.getExpiryMs() == expiryMs) {
        correctionsMs.merge(fence.getGroup(), excessMs + marginMs, Long::sum);
        isKnownFence = true;
      }
    }
    return isKnownFence;
  }

  /** Call it after an expiry, since another leader may have a later clock. */
  void clearCorrections() {
    correctionsMs.clear();
  }
}
