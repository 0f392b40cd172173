package dev.fenceline.server.replica;

import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.GroupConfigs;
import dev.fenceline.protocol.config.Membership;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.effect.PartRecords;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.GroupConfig;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.ScanSelection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses what this replica's cluster file withdraws without a signed change. It applies only to
 * what a client sends directly: voting, execution and forwarded batches ignore the file.
 */
final class FileWithdrawals {
  private final Membership membership;
  private final int group;
  private @Nullable GroupConfig appliedConfig;

  /** Null after a change of either configuration, until the next use. */
  private @Nullable Map<Principal, Set<String>> terminalsByMember;

  FileWithdrawals(Membership membership, int group) {
    this.membership = membership;
    this.group = group;
    membership.addListener(_ -> terminalsByMember = null);
  }

  void setAppliedConfig(@Nullable GroupConfig config) {
    appliedConfig = config;
    terminalsByMember = null;
  }

  /** Returns whether the file withdraws a terminal that a stream of this group needs. */
  boolean isGroupWithdrawn(Principal reader) {
    return getTerminals(reader) != null && !membership.getConfig().isGrantedGroup(reader, group);
  }

  /** Accepts the requests that only settle attempts or acknowledge blocks. */
  void checkBatch(ParsedBatch batch, List<byte[]> parts) throws RefusalException {
    Principal sender = batch.sender();
    if (getTerminals(sender) == null) {
      return;
    }
    checkParts(sender, parts);
    for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
      ParsedAttempt attempt = parsed.attempt();
      Request request = parsed.request();
      if (attempt != null && !request.hasResolve()) {
        checkName(sender, attempt.attempt().getDecision().getHome());
      } else if (request.hasAbort()) {
        checkName(sender, request.getAbort().getDecision().getHome());
      } else if (request.hasRead()) {
        checkQuery(sender, request.getRead().getQuery());
      }
    }
  }

  void checkLaunch(Principal sender, PartRecords launch) throws RefusalException {
    if (getTerminals(sender) != null) {
      checkParts(sender, launch.listParts());
    }
  }

  void checkQuery(Principal reader, Query query) throws RefusalException {
    if (getTerminals(reader) == null) {
      return;
    }
    switch (query.getKindCase()) {
      case RESOURCE -> checkName(reader, query.getResource().getResource());
      case HISTORY -> checkName(reader, query.getHistory().getResource());
      case OUTCOME -> checkName(reader, query.getOutcome().getHome());
      case APPLIED_EFFECTS -> checkName(reader, query.getAppliedEffects().getHome());
      default -> {
        // A snapshot of a coordinator's remaining terminals needs the group's time.
        if (isGroupWithdrawn(reader)
            && !(query.hasGroupTime() && membership.getConfig().hasGrantInGroup(reader, group))) {
          throw createRefusal(reader, "group=" + group);
        }
      }
    }
  }

  void checkSelection(Principal reader, ScanSelection selection) throws RefusalException {
    if (getTerminals(reader) == null) {
      return;
    }
    if (reader.role() == Principal.Role.CONSUMER) {
      throw createRefusal(reader, "group=" + group);
    }
    checkName(reader, selection.getPrefix());
    for (String resource : selection.getResourcesList()) {
      checkName(reader, resource);
    }
  }

  private void checkParts(Principal sender, List<byte[]> parts) throws RefusalException {
    try {
      for (byte[] part : parts) {
        for (var cursor = new EffectCursor(part); cursor.advance(); ) {
          checkName(sender, cursor.getResource());
        }
      }
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(exception);
    }
  }

  private void checkName(Principal sender, String zoneOrResource) throws RefusalException {
    String terminal = zoneOrResource.split("/", 2)[0];
    if (Objects.requireNonNull(getTerminals(sender)).contains(terminal)) {
      throw createRefusal(sender, "terminal " + Names.quote(terminal));
    }
  }

  /** Returns null if the file withdraws nothing from {@code member}. */
  private @Nullable Set<String> getTerminals(Principal member) {
    if (terminalsByMember == null) {
      terminalsByMember =
          appliedConfig == null
              ? Map.of()
              : GroupConfigs.collectWithdrawals(membership.getConfig(), group, appliedConfig);
    }
    return terminalsByMember.get(member);
  }

  private static RefusalException createRefusal(Principal member, String subject) {
    return new RefusalException(
        ErrorCode.PERMISSION_DENIED,
        "the replica's cluster file withdraws the grant of %s for %s".formatted(member, subject));
  }
}
