package dev.fenceline.ledger.state;

import dev.fenceline.client.delivery.ZoneRecordPage;
import dev.fenceline.client.stream.AppliedCursor;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.effect.EffectCursor;
import dev.fenceline.protocol.wire.Applied;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies one group's committed effects, and checks each against the feasibility rules. It shares
 * no logic with the replicas' state machine. An effect that fails a check is reported and skipped.
 */
public final class ResourceTable {
  /** Receives the steps of {@link #applyBranch}. */
  public interface Observer {
    void onViolation(String message);

    /** Called while {@code resource} still has its state before {@code version}. */
    default void onNewVersion(LedgerResource resource, long version) {}

    /** Called after the effect at the cursor is applied. */
    default void onEffect(LedgerResource resource, EffectCursor cursor) {}
  }

  private static final int MAX_RECENT_RESOURCES = 1 << 18;

  private final ResourceMap resources;

  /** A direct-mapped cache of {@code resources}, which spares most effects a string. */
  private @Nullable LedgerResource[] recentResources = new LedgerResource[1 << 8];

  private final LeasePrefetcher prefetcher = new LeasePrefetcher();
  private final boolean isPrefixMissing;

  /** If {@code isPrefixMissing}, a resource may start at any version, with an unknown state. */
  public ResourceTable(boolean isPrefixMissing) {
    this.isPrefixMissing = isPrefixMissing;
    this.resources = new ResourceMap();
  }

  ResourceTable(ResourceMap resources) {
    this.isPrefixMissing = false;
    this.resources = resources;
  }

  /** Returns a resource's current state, which is empty if no branch has changed it. */
  public LedgerResource getResource(String name) {
    LedgerResource resource = resources.findResource(name);
    return resource == null ? LedgerResource.createEmpty(name) : resource;
  }

  /** Speeds up {@link #applyBranch} for a few branches that follow at once. */
  public void prefetchBranches(List<Applied> branches) {
    prefetcher.prefetchBranches(branches, recentResources);
  }

  /** Applies the effects that have a version, and returns their number. */
  @SuppressWarnings("ReferenceEquality")
  public int applyBranch(Applied applied, Observer observer) {
    CommitPosition commit = new CommitPosition(applied.getCommitTimestamp(), applied.getDecision());
    AppliedCursor effects = new AppliedCursor(applied);
    EffectCursor cursor = effects.getEffect();
    int effectCount = 0;
    while (advanceCursor(effects, applied, observer)) {
      long version = effects.getVersion();
      LedgerResource resource = openResource(cursor);
      // The identity of `commit` tells whether this call gave the resource its current version.
      boolean isAccepted =
          (resource.getLastCommit() == commit && version == resource.version)
              || startVersion(resource, version, commit, observer);
      if (isAccepted) {
        String failure = applyEffect(resource, cursor);
        if (failure == null) {
          observer.onEffect(resource, cursor);
          effectCount++;
        } else {
          observer.onViolation(describeViolation(resource, version, commit, failure));
        }
      }
    }
    resources.evictResources(this::removeRecentResource);
    return effectCount;
  }

  /** Returns a resource that the caller may change until its next call of this table. */
  CopiedResource openCopiedResource(String name) {
    resources.evictResources(this::removeRecentResource);
    return new CopiedResource(resources.openResource(name));
  }

  /**
   * Empties the resources of an import that was never activated. A restore of its source can have
   * lost some of them, so that no later import replaces those.
   */
  void discardImport(int importNumber) {
    for (String name : resources.listNames(resource -> resource.importNumber == importNumber)) {
      LedgerResource resource = resources.openResource(name);
      resource.removeLeases(Long.MIN_VALUE, Long.MAX_VALUE);
      resource.clearBlockedWindows();
      resource.balance = 0;
      resource.version = 0;
      resources.evictResources(this::removeRecentResource);
    }
  }

  /** The first record of each import replaces what an earlier copy has left of the resource. */
  void importResource(ZoneRecordPage.ResourceRecord imported, int importNumber) {
    CopiedResource copy = openCopiedResource(imported.resource());
    LedgerResource resource = copy.resource();
    if (resource.importNumber != importNumber) {
      resource.importNumber = importNumber;
      resource.removeLeases(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    copy.setState(imported.version(), imported.balance());
    resource.clearBlockedWindows();
    imported.blockedWindows().forEach(window -> copy.setBlocked(window, true));
    for (ZoneRecordPage.LeaseChange change : imported.leaseChanges()) {
      if (change.isDeleted()) {
        copy.removeLease(change.lease().start());
      } else {
        copy.putLease(change.lease());
      }
    }
  }

  private LedgerResource openResource(EffectCursor cursor) {
    int slot = (int) cursor.getResourceHash() & (recentResources.length - 1);
    LedgerResource resource = recentResources[slot];
    if (resource == null || !resource.isNamedBy(cursor)) {
      resource = resources.openResource(cursor.getResource());
      resource.nameHash = (int) cursor.getResourceHash();
      resource.setNameWords(cursor);
      if (recentResources.length < Math.min(MAX_RECENT_RESOURCES, 8 * resources.getHeapCount())) {
        recentResources = new LedgerResource[4 * recentResources.length];
      } else {
        recentResources[slot] = resource;
      }
    }
    resource.isReferenced = true;
    return resource;
  }

  /** It may clear another resource's slot, which only costs that one a look-up. */
  private void removeRecentResource(LedgerResource resource) {
    recentResources[resource.nameHash & (recentResources.length - 1)] = null;
  }

  private static boolean advanceCursor(AppliedCursor cursor, Applied applied, Observer observer) {
    try {
      return cursor.advance();
    } catch (IllegalArgumentException exception) {
      observer.onViolation(
          "malformed part of %s: %s"
              .formatted(
                  CommitPosition.formatDecision(applied.getDecision()), exception.getMessage()));
      return false;
    }
  }

  private boolean startVersion(
      LedgerResource resource, long version, CommitPosition commit, Observer observer) {
    if (isPrefixMissing && resource.version == 0 && version > 1) {
      resource.isPartial = true;
    } else if (version != resource.version + 1 && !isDiscarded(resource)) {
      observer.onViolation(
          describeViolation(resource, version, commit, "it follows version=" + resource.version));
      if (version <= resource.version) {
        return false;
      }
    }
    if (!resource.isLastCommitBefore(commit)) {
      String problem =
          "commit_timestamp=%d is not after the previous version's %d in commit order"
              .formatted(commit.timestamp(), resource.getLastCommit().timestamp());
      observer.onViolation(describeViolation(resource, version, commit, problem));
    }
    observer.onNewVersion(resource, version);
    resource.version = version;
    resource.setLastCommit(commit);
    return true;
  }

  /** The group may continue after the version of the discarded import. */
  private static boolean isDiscarded(LedgerResource resource) {
    return resource.version == 0 && resource.importNumber != 0;
  }

  /** Returns why the effect is infeasible, or null after it is applied. */
  private @Nullable String applyEffect(LedgerResource resource, EffectCursor cursor) {
    long first = cursor.getFirstOperand();
    long second = cursor.getSecondOperand();
    return switch (cursor.getOperation()) {
      case EffectCursor.ACQUIRE_LEASE -> acquireLease(resource, cursor);
      case EffectCursor.BLOCK_RESOURCE ->
          resource.setBlocked(first, second, true)
              ? null
              : "the window start=%d end=%d is already blocked".formatted(first, second);
      case EffectCursor.UNBLOCK_RESOURCE ->
          resource.setBlocked(first, second, false) || resource.isPartial
              ? null
              : "the window start=%d end=%d is not blocked".formatted(first, second);
      case EffectCursor.RELEASE_LEASE -> releaseLease(resource, cursor);
      case EffectCursor.POST_LEDGER_LINE -> postLine(resource, first, second);
      case EffectCursor.EXTERNAL_COMMAND, EffectCursor.VOID_WINDOW -> null;
      default -> "expect_version has a version of its own";
    };
  }

  private static @Nullable String acquireLease(LedgerResource resource, EffectCursor cursor) {
    long start = cursor.getFirstOperand();
    long end = cursor.getSecondOperand();
    if (!resource.listBlockedWindows(start, end).isEmpty()) {
      return "the lease start=%d end=%d overlaps a blocked window".formatted(start, end);
    }
    return resource.calendar.addLease(
            start, end, cursor.getPart(), cursor.getTextOffset(), cursor.getTextLength())
        ? null
        : "double booking of the window start=%d end=%d".formatted(start, end);
  }

  private static @Nullable String releaseLease(LedgerResource resource, EffectCursor cursor) {
    long start = cursor.getFirstOperand();
    long end = cursor.getSecondOperand();
    if (cursor.hasExpectedEnd()
        && resource.calendar.listLeases(start, start + 1, 1).stream()
            .anyMatch(lease -> lease.getEnd() != end)) {
      return "the lease at start=%d does not have end=%d".formatted(start, end);
    }
    return resource.calendar.removeLease(
                start, cursor.getPart(), cursor.getTextOffset(), cursor.getTextLength())
            || resource.isPartial
        ? null
        : "holder=%s has no lease at start=%d".formatted(Names.quote(cursor.getText()), start);
  }

  private static @Nullable String postLine(LedgerResource resource, long amount, long minBalance) {
    long sum = resource.balance + amount;
    boolean isOverflow = ((resource.balance ^ sum) & (amount ^ sum)) < 0;
    if (!resource.isPartial && (isOverflow || sum < minBalance)) {
      return "amount=%d on balance=%d overflows or is below min_balance=%d"
          .formatted(amount, resource.balance, minBalance);
    }
    resource.balance = sum;
    return null;
  }

  private static String describeViolation(
      LedgerResource resource, long version, CommitPosition commit, String problem) {
    return "resource=%s version=%d, of %s: %s"
        .formatted(
            Names.quote(resource.getName()),
            version,
            CommitPosition.formatDecision(commit.decision()),
            problem);
  }
}
