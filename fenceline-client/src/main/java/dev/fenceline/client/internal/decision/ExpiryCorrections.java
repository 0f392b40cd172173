package dev.fenceline.client.internal.decision;

import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.wire.GroupFence;
import dev.fenceline.protocol.wire.ReasonCode;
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
  /** The text of a release under protocol version 3, which has no reason codes. */
  private static final Pattern EXCESS_MESSAGE =
      Pattern.compile("expiry_ms=(\\d{1,18}) exceeds the maximum (\\d{1,18})");

  private final Map<Integer, Long> correctionsMs = new HashMap<>();

  /** Set once a release has named an expiry that several groups had. */
  private boolean needsDistinctExpiries;

  /** Returns the expiry for {@code group}, given the attempt's {@code earlierFences}. */
  long correctExpiryMs(int group, long expiryMs, List<GroupFence> earlierFences) {
    long correctedMs = expiryMs - correctionsMs.getOrDefault(group, 0L);
    while (needsDistinctExpiries && !listGroups(earlierFences, correctedMs).isEmpty()) {
      correctedMs++;
    }
    return correctedMs;
  }

  /**
   * Returns whether one of {@code fences} was released for an expiry beyond the cap. Its group's
   * next expiry is then {@code marginMs} below the cap. The release names no group, so equal
   * expiries are first made distinct.
   */
  boolean recordExcess(Release release, List<GroupFence> fences, long marginMs) {
    Reason reason = readReason(release);
    if (reason.getCode() != ReasonCode.EXPIRY_TOO_LATE) {
      return false;
    }
    long expiryMs = reason.getNumber("expiry_ms");
    long excessMs = expiryMs - reason.getNumber("maximum_ms");
    List<Integer> groups = listGroups(fences, expiryMs);
    if (groups.size() == 1) {
      correctionsMs.merge(groups.get(0), excessMs + marginMs, Long::sum);
    }
    needsDistinctExpiries |= groups.size() > 1;
    return !groups.isEmpty();
  }

  private static Reason readReason(Release release) {
    if (release.getDetailsCount() == 0) {
      Matcher matcher = EXCESS_MESSAGE.matcher(release.getMessage());
      if (matcher.find()) {
        return Reason.create(
            ReasonCode.EXPIRY_TOO_LATE,
            Long.parseLong(matcher.group(1)),
            Long.parseLong(matcher.group(2)));
      }
    }
    return Reason.fromRelease(release);
  }

  private static List<Integer> listGroups(List<GroupFence> fences, long expiryMs) {
    return fences.stream()
        .filter(fence -> fence.getExpiryMs() == expiryMs)
        .map(GroupFence::getGroup)
        .toList();
  }

  /** Call it after an expiry, since another leader may have a later clock. */
  void clearCorrections() {
    correctionsMs.clear();
  }
}
