package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.batch.Batches;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.MembershipChanges;
import dev.fenceline.protocol.config.ZoneMove;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.MembershipChange;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.SignedChange;
import dev.fenceline.protocol.wire.ZoneMoveEnd;
import dev.fenceline.protocol.wire.ZoneMovePhase;
import dev.fenceline.protocol.wire.ZoneMoveRequest;
import dev.fenceline.protocol.wire.ZoneMoveStart;
import dev.fenceline.protocol.wire.ZoneMoveStatus;
import dev.fenceline.protocol.wire.ZoneSeal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Acts as the operator of zone moves in a {@link TestCluster}, and routes attempts by them. */
final class TestZoneMoves {
  private final TestCluster cluster;
  private ClusterConfig config;

  TestZoneMoves(TestCluster cluster) {
    this.cluster = cluster;
    config = cluster.config;
    cluster.groups.forEach(group -> group.hasConfig = true);
  }

  ZoneMove getMove() {
    return config.log().listZoneMoves().getLast();
  }

  TestGroup getSource() {
    return cluster.getGroup(getMove().source());
  }

  TestGroup getTarget() {
    return cluster.getGroup(getMove().target());
  }

  void startMove(String selector, int source, int target) {
    applyChange(
        MembershipChange.newBuilder()
            .setZoneMoveStart(
                ZoneMoveStart.newBuilder()
                    .setSelector(selector)
                    .setSource(source)
                    .setTarget(target)));
  }

  void endMove(@Nullable ZoneSeal seal) {
    ZoneMoveEnd.Builder end = ZoneMoveEnd.newBuilder().setMoveId(getMove().id());
    applyChange(
        MembershipChange.newBuilder().setZoneMoveEnd(seal == null ? end : end.setSeal(seal)));
  }

  /** Runs a whole move, and returns its seal. */
  ZoneSeal moveZone(String selector, int source, int target) {
    startMove(selector, source, target);
    return finishMove();
  }

  ZoneSeal finishMove() {
    Reply seal = trySeal();
    assertThat(activateTarget(seal).result().getZoneMove().getPhase())
        .isEqualTo(ZoneMovePhase.ZONE_ACTIVE);
    endMove(seal.result().getZoneMove().getSeal());
    return seal.result().getZoneMove().getSeal();
  }

  /** Copies the next page, and returns whether the target then has every change. */
  boolean copyPage() {
    ZoneMoveStatus target;
    do {
      target = runStep(getTarget(), createStep().setClear(true));
    } while (target.getPhase() == ZoneMovePhase.ZONE_CLEARING);
    ZoneMoveStatus source =
        runStep(getSource(), createStep().setExportPageIndex(target.getPageCount()));
    if (source.hasExportedPage()) {
      target = runStep(getTarget(), createStep().setImportPage(source.getExportedPage()));
    }
    return source.getIsScanComplete()
        && !source.getHasOpenPage()
        && source.getPageCount() == target.getPageCount();
  }

  void copyPages() {
    boolean isComplete;
    do {
      isComplete = copyPage();
    } while (!isComplete);
  }

  /** Copies everything, has the source's consumers acknowledge it, and requests the seal. */
  Reply trySeal() {
    copyPages();
    getSource()
        .engine
        .listConsumerPositions()
        .forEach(position -> getSource().acknowledgeBlocks(position.getConsumer()));
    return requestSeal();
  }

  Reply requestSeal() {
    ByteString digest = runStep(getTarget(), createStep().setInspect(true)).getDigest();
    return submitStep(getSource(), Principal.OPERATOR, createStep().setSealDigest(digest));
  }

  Reply activateTarget(Reply seal) {
    return submitStep(
        getTarget(), Principal.ofCoordinator(0), createStep().setActivate(seal.certificate()));
  }

  ZoneMoveRequest.Builder createStep() {
    return ZoneMoveRequest.newBuilder().setMoveId(getMove().id());
  }

  static Reply submitStep(TestGroup group, Principal sender, ZoneMoveRequest.Builder step) {
    return group.submitRequest(sender, Request.newBuilder().setZoneMove(step).build());
  }

  static ZoneMoveStatus runStep(TestGroup group, ZoneMoveRequest.Builder step) {
    Result result = submitStep(group, Principal.OPERATOR, step).result();
    assertThat(result.hasZoneMove()).as("%s", result).isTrue();
    return result.getZoneMove();
  }

  /** Returns an attempt whose home and only part are in {@code group}. */
  Attempt createAttempt(DecisionKey decision, int group, Effect... effects) {
    Attempt.Builder attempt =
        cluster.createAttempt(decision, List.of()).toBuilder().setHomeGroup(group);
    attempt
        .addCandidatesBuilder()
        .addParts(cluster.registerPart(group, PartCodec.encodePart(List.of(effects))));
    return attempt.build();
  }

  Reply commitAttempt(Attempt attempt) {
    return cluster
        .getGroup(attempt.getHomeGroup())
        .submitRequest(
            TestCluster.getSender(attempt), TestCluster.createCommit(attempt, null, List.of()));
  }

  Reply commitEffects(int group, Effect... effects) {
    return commitAttempt(createAttempt(cluster.createDecision(), group, effects));
  }

  /** Parses the batch under the protocol version of the last change. */
  ParsedBatch createBatch(int group, Principal sender, Request request) {
    return ParsedBatch.parseBatch(
        config,
        group,
        Batches.signBatch(new DigestKeyring(sender), group, List.of(request)).batch());
  }

  void applyChange(MembershipChange.Builder change) {
    SignedChange signed =
        MembershipChanges.signChange(config, new DigestKeyring(Principal.OPERATOR), change);
    config = MembershipChanges.applyChanges(config, List.of(signed));
    for (TestGroup group : cluster.groups) {
      Request request = Request.newBuilder().setMembershipChange(signed).build();
      group.executeBlock(
          List.of(createBatch(group.group, Principal.ofReplica(group.group, 0), request)));
    }
  }
}
