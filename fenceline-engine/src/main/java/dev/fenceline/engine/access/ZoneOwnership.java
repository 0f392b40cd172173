package dev.fenceline.engine.access;

import dev.fenceline.engine.resource.ResolvedEffect;
import dev.fenceline.engine.resource.ResolvedPart;
import dev.fenceline.engine.resource.Resource;
import dev.fenceline.engine.resource.ZonePlacement;
import dev.fenceline.engine.resource.ZonePlacement.Role;
import dev.fenceline.engine.rules.GroupClock;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RefusalException;
import dev.fenceline.protocol.batch.ParsedAttempt;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.ReasonCode;
import dev.fenceline.protocol.wire.ZoneMoveRowOrBuilder;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the group serves a zone, from the applied membership changes and its own seals
 * and activations. Each admission and each answer asks it. Settlements, the redo log and restores
 * do not, since they also change a copy that the group has given up.
 */
public final class ZoneOwnership {
  private static final int MAX_CACHED_HOME_COUNT = 4096;

  private final int group;
  private final Authorizer authorizer;
  private final GroupClock clock;
  private final ZoneMoveRows rows;
  private final Map<String, ZonePlacement> homePlacements = new HashMap<>();

  /** Also has the open move, once this group has sealed or activated it. */
  private ShardMap shardMap;

  private boolean hasMoves;
  private int version;

  public ZoneOwnership(int group, Authorizer authorizer, GroupClock clock, ZoneMoveRows rows) {
    this.group = group;
    this.authorizer = authorizer;
    this.clock = clock;
    this.rows = rows;
    shardMap = authorizer.getShardMap();
    updateShardMap();
  }

  /** Must follow each change of the configuration, and each seal, activation and cancellation. */
  public void updateShardMap() {
    shardMap = authorizer.getShardMap();
    ZoneMove open = shardMap.findOpenMove();
    if (open != null && rows.getRow(open).hasSeal()) {
      shardMap = shardMap.withCompletedMove(open.id());
    }
    hasMoves = !shardMap.moves().isEmpty();
    homePlacements.clear();
    version++;
  }

  public ShardMap getShardMap() {
    return shardMap;
  }

  public boolean hasMoves() {
    return hasMoves;
  }

  /** Returns the seal of a completed move from or to this group, or null. */
  public @Nullable ZoneSeal findSeal(ZoneMove move) {
    if (move.state() != ZoneMove.State.COMPLETED) {
      return null;
    }
    ZoneMoveRowOrBuilder row = rows.getRow(move);
    return row.hasSeal() ? row.getSeal() : authorizer.getAppliedLog().findZoneSeal(move.id());
  }

  public boolean isFrozen(ZoneMove move) {
    return rows.getRow(move).getFreezeExpiryMs() > clock.getNowMs();
  }

  public boolean isServed(String name) {
    Role role = hasMoves ? computePlacement(name).role() : Role.OWNER;
    return role == Role.OWNER || role == Role.SOURCE;
  }

  /** Returns whether the open move takes {@code resource} from this group. */
  public boolean isLeaving(Resource resource) {
    return getPlacement(resource).role() == Role.SOURCE;
  }

  public boolean isLeaving(String home) {
    return getPlacement(home).role() == Role.SOURCE;
  }

  /** Throws unless the group serves the part's resources. A freeze stops only an admission. */
  public void checkPart(ResolvedPart part, boolean isAdmission) throws RefusalException {
    if (hasMoves) {
      for (ResolvedEffect effect : part.effects) {
        checkResource(effect.resource, isAdmission);
      }
    }
  }

  public void checkResource(Resource resource, boolean isAdmission) throws RefusalException {
    if (hasMoves && !isAllowed(getPlacement(resource), isAdmission)) {
      String name = resource.getName();
      throw createRefusal(
          getPlacement(resource),
          name,
          Reason.create(ReasonCode.RESOURCE_IN_OTHER_GROUP, name, shardMap.getGroup(name), group));
    }
  }

  /** Validates {@code decision}, and throws unless the group serves its home zone. */
  public void checkHome(DecisionKey decision, boolean isAdmission) throws RefusalException {
    int homeGroup = authorizer.checkDecision(decision);
    if (hasMoves) {
      checkHome(decision.getHome(), isAdmission);
    } else {
      authorizer.checkHomeGroup(homeGroup);
    }
  }

  /** Throws unless the group may give the decision of its {@code attempt} an outcome now. */
  public void checkHome(ParsedAttempt attempt) throws RefusalException {
    if (hasMoves) {
      checkHome(attempt.attempt().getDecision().getHome(), /* isAdmission= */ true);
    }
  }

  /** Throws if the attempt names a home group whose verdicts would not verify. */
  public void checkNamedHome(ParsedAttempt attempt) throws RefusalException {
    if (attempt.namesHomeGroup()) {
      checkCertifier(attempt.attempt().getDecision(), attempt.homeGroup());
    }
  }

  /** Validates {@code decision}, and throws unless {@code homeGroup} may certify its verdicts. */
  public void checkCertifier(DecisionKey decision, int homeGroup) throws RefusalException {
    int owner = authorizer.checkDecision(decision);
    if (!shardMap.mayCertify(decision.getHome(), homeGroup)) {
      throw new RefusalException(
          ErrorCode.INVALID_ARGUMENT, ReasonCode.HOME_IN_OTHER_GROUP, owner, homeGroup);
    }
  }

  /** Returns the date below which an earlier owner may have pruned the outcomes of {@code home}. */
  public long getPrunedBeforeDate(String home) {
    return hasMoves ? getPlacement(home).prunedBeforeDate() : 0;
  }

  /** Throws if the decision has no row here, and an earlier owner may have pruned its outcome. */
  public void checkDate(DecisionKey decision, long retentionDate) throws RefusalException {
    if (retentionDate < getPrunedBeforeDate(decision.getHome())) {
      throw new RefusalException(
          ErrorCode.DATE_OUT_OF_RETENTION, ReasonCode.DECISION_PRUNED, decision.getDate());
    }
  }

  /**
   * Throws during a move into the group other than {@code allowedMoveId}: a copy of the group's
   * state would lack its pages.
   */
  public void checkNoImport(int allowedMoveId) throws RefusalException {
    ZoneMove open = shardMap.findOpenMove();
    if (open != null && open.target() == group && open.id() != allowedMoveId) {
      throw createMovingRefusal(open, open.selector());
    }
  }

  public static RefusalException createMovingRefusal(ZoneMove move, String name) {
    return createRefusal(ErrorCode.ZONE_MOVING, ReasonCode.ZONE_IN_TRANSFER, move, name);
  }

  public static RefusalException createMovedRefusal(ZoneMove move, String name) {
    return createRefusal(ErrorCode.ZONE_MOVED, ReasonCode.ZONE_TRANSFERRED, move, name);
  }

  private void checkHome(String home, boolean isAdmission) throws RefusalException {
    ZonePlacement placement = getPlacement(home);
    if (!isAllowed(placement, isAdmission)) {
      throw createRefusal(
          placement,
          home,
          Reason.create(ReasonCode.HOME_IN_OTHER_GROUP, shardMap.getGroup(home), group));
    }
  }

  private boolean isAllowed(ZonePlacement placement, boolean isAdmission) {
    return placement.role() == Role.OWNER
        || (placement.role() == Role.SOURCE
            && !(isAdmission && isFrozen(Objects.requireNonNull(placement.move()))));
  }

  private static RefusalException createRefusal(
      ZonePlacement placement, String name, Reason unrelated) {
    ZoneMove move = placement.move();
    if (move == null) {
      return new RefusalException(ErrorCode.INVALID_ARGUMENT, unrelated);
    }
    return placement.role() == Role.FORMER_OWNER
        ? createMovedRefusal(move, name)
        : createMovingRefusal(move, name);
  }

  private static RefusalException createRefusal(
      ErrorCode code, ReasonCode reason, ZoneMove move, String name) {
    return new RefusalException(
        code, Reason.create(reason, name, move.source(), move.target()), move.id());
  }

  private ZonePlacement getPlacement(Resource resource) {
    ZonePlacement placement = resource.placement;
    if (placement == null || placement.version() != version) {
      placement = computePlacement(resource.getName());
      resource.placement = placement;
    }
    return placement;
  }

  private ZonePlacement getPlacement(String home) {
    if (homePlacements.size() > MAX_CACHED_HOME_COUNT) {
      homePlacements.clear();
    }
    return homePlacements.computeIfAbsent(home, this::computePlacement);
  }

  private ZonePlacement computePlacement(String name) {
    Role role = shardMap.getOriginalGroup(name) == group ? Role.OWNER : Role.NONE;
    ZoneMove cause = null;
    long prunedBeforeDate = 0;
    for (ZoneMove move : shardMap.listMoves(name)) {
      ZoneMoveRowOrBuilder row = rows.getRow(move);
      boolean isOpen = move.state() == ZoneMove.State.OPEN;
      if (move.state() == ZoneMove.State.CANCELLED) {
        continue;
      }
      if (move.target() == group) {
        role = row.hasSeal() ? Role.OWNER : Role.TARGET;
        cause = move;
        prunedBeforeDate = row.getSeal().getPrunedBeforeDate();
      } else if (move.source() == group && !isOpen) {
        role = Role.FORMER_OWNER;
        cause = move;
      } else if (move.source() == group && role == Role.OWNER && !row.getIsCancelled()) {
        role = Role.SOURCE;
        cause = move;
      }
    }
    return new ZonePlacement(version, role, cause, prunedBeforeDate);
  }
}
