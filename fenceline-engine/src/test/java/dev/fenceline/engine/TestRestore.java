package dev.fenceline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.doubles.DigestKeyring;
import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.restore.Restores;
import dev.fenceline.protocol.wire.Applied;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.ImportedOutcome;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ReinstatedHeads;
import dev.fenceline.protocol.wire.ReinstatedResult;
import dev.fenceline.protocol.wire.Request;
import dev.fenceline.protocol.wire.Restore;
import dev.fenceline.protocol.wire.RestoreInspection;
import dev.fenceline.protocol.wire.RestoreRequest;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.ResultOrigin;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Restores one group of a {@link TestCluster} to an earlier block, and acts as the operator. */
final class TestRestore {
  final TestGroup group;

  /** The lost {@link Applied} results, each with its origin. */
  final List<Applied> lostResults = new ArrayList<>();

  private final List<Verdict> lostVerdicts = new ArrayList<>();
  private final Map<Integer, List<ResultOrigin>> headsByResultCount = new HashMap<>();

  TestRestore(TestCluster cluster, int groupIndex, long keptSequence) {
    TestGroup lost = cluster.getGroup(groupIndex);
    group = lost.createRestored(keptSequence);
    cluster.groups.set(groupIndex, group);
    group.executeBlock(List.of());
    long cutSequence = Restores.getLastRestore(group.engine.getLastReceipt()).getKeptSequence();
    Map<Long, ResultOrigin> heads = new TreeMap<>();
    for (BlockResults block :
        lost.blockResults.subList((int) cutSequence, lost.blockResults.size())) {
      Receipt receipt = parseReceipt(block);
      ResultOrigin.Builder origin =
          ResultOrigin.newBuilder()
              .setRestartEpoch(Restores.getRestartEpoch(receipt))
              .setEpoch(receipt.getEpoch())
              .setSequence(receipt.getSequence());
      for (ByteString bytes : block.getResultsList()) {
        Result result = KeySpace.parseRow(Result.parser(), bytes.toByteArray());
        if (result.hasApplied()) {
          lostResults.add(result.getApplied().toBuilder().addOrigins(origin).build());
        } else if (result.getVerdict().hasOutcome()) {
          lostVerdicts.add(result.getVerdict());
        }
        result
            .getRestore()
            .getReinstatedHeadsList()
            .forEach(head -> heads.put(head.getRestartEpoch(), head));
      }
      heads.put(origin.getRestartEpoch(), origin.build());
      headsByResultCount.put(lostResults.size(), List.copyOf(heads.values()));
    }
  }

  static Receipt parseReceipt(BlockResults block) {
    return KeySpace.parseRow(Receipt.parser(), block.getReceipt().toByteArray());
  }

  RestoreRequest.Builder createStep() {
    return RestoreRequest.newBuilder().setRestartEpoch(group.restartEpoch);
  }

  static Reply submitStep(TestGroup recipient, RestoreRequest.Builder step) {
    return recipient.submitRequest(
        Principal.OPERATOR, Request.newBuilder().setRestore(step).build());
  }

  Reply runStep(RestoreRequest.Builder step) {
    Reply reply = submitStep(group, step);
    assertThat(reply.result().hasRefused()).as("%s", reply.result()).isFalse();
    return reply;
  }

  void voidLostBlocks(TestGroup recipient) {
    Reply inspection = runStep(createStep().setInspect(RestoreInspection.getDefaultInstance()));
    submitStep(recipient, createStep().setVoidLostBlocks(inspection.certificate().getProof()));
  }

  void acceptRestore() {
    Restore restore = Restores.getLastRestore(group.engine.getLastReceipt());
    runStep(
        createStep()
            .setAccept(
                Restores.signAcceptance(
                    new DigestKeyring(Principal.OPERATOR), group.group, restore)));
  }

  Reply importOutcome(DecisionKey decision, DecisionOutcome outcome) {
    return runStep(
        createStep()
            .setImportOutcome(
                ImportedOutcome.newBuilder().setDecision(decision).setOutcome(outcome)));
  }

  void importLostOutcomes() {
    lostVerdicts.forEach(verdict -> importOutcome(verdict.getDecision(), verdict.getOutcome()));
  }

  RestoreRequest.Builder createReinstatement(int index) {
    return createStep()
        .setReinstateResult(
            ReinstatedResult.newBuilder().setIndex(index).setApplied(lostResults.get(index)));
  }

  void reinstateResults(int resultCount) {
    for (int index = 0; index <= resultCount; index++) {
      runStep(
          createStep()
              .setRecordHeads(
                  ReinstatedHeads.newBuilder()
                      .addAllHeads(headsByResultCount.getOrDefault(index, List.of()))));
      if (index < resultCount) {
        runStep(createReinstatement(index));
      }
    }
  }

  void resumeGroup() {
    runStep(createStep().setResumeAfterTimestamp(0));
  }

  void importEverything() {
    acceptRestore();
    importLostOutcomes();
    reinstateResults(lostResults.size());
    resumeGroup();
  }
}
