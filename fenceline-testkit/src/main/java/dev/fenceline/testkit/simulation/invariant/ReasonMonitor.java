package dev.fenceline.testkit.simulation.invariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.Refusal;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.testkit.simulation.invariant.Violations.Invariant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that the results of protocol version 4 have complete reasons and no free text. */
final class ReasonMonitor {
  private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

  private static final class GroupResults {
    long observedSequence;

    /** A checkpoint under version 4. It can be stored after later blocks are observed. */
    long switchedSequence = UNKNOWN_SEQUENCE;

    long lastTextSequence;
    String lastText = "";
  }

  private final Violations violations;
  private final List<GroupResults> groups = new ArrayList<>();

  /** Attempts that a group may have released under version 3. Later results repeat that release. */
  private final Set<ByteString> earlierAttemptIds = new HashSet<>();

  ReasonMonitor(Violations violations, int groupCount, ProtocolVersion initialVersion) {
    this.violations = violations;
    addGroups(groupCount, initialVersion);
  }

  void addGroups(int groupCount, ProtocolVersion initialVersion) {
    for (int group = groups.size(); group < groupCount; group++) {
      groups.add(new GroupResults());
      observeRules(group, 0, initialVersion.getRules());
    }
  }

  /** Receives the rules of a group's state after the block with {@code sequence}. */
  void observeRules(int group, long sequence, RulesVersion rules) {
    if (rules.isAtLeast(RulesVersion.V4)) {
      GroupResults results = groups.get(group);
      results.switchedSequence = Math.min(results.switchedSequence, sequence);
      checkNoText(group);
    }
  }

  void observeBlock(Receipt receipt, BlockResults block) throws InvalidProtocolBufferException {
    GroupResults results = groups.get(receipt.getGroup());
    if (receipt.getSequence() > results.observedSequence) {
      results.observedSequence = receipt.getSequence();
      for (ByteString bytes : block.getResultsList()) {
        observeResult(results, Result.parseFrom(bytes));
      }
      checkNoText(receipt.getGroup());
    }
  }

  private void observeResult(GroupResults results, Result result) {
    if (result.hasVerdict()) {
      observeRelease(results, result.getVerdict().getAttemptId(), result.getVerdict().getRelease());
    } else if (result.hasVote()) {
      observeRelease(results, result.getVote().getAttemptId(), result.getVote().getDeclined());
    } else if (result.hasRefused()) {
      observeRefusal(results, result.getRefused().getRefusal());
    } else if (result.getRead().getAnswer().hasRefusal()) {
      observeRefusal(results, result.getRead().getAnswer().getRefusal());
    }
  }

  private void observeRelease(GroupResults results, ByteString attemptId, Release release) {
    if (groups.stream().anyMatch(group -> group.switchedSequence == UNKNOWN_SEQUENCE)) {
      earlierAttemptIds.add(attemptId);
    }
    if (!earlierAttemptIds.contains(attemptId)) {
      recordText(results, release.getMessage());
    }
    if (release.getDetailsCount() > 0) {
      checkComplete(Reason.fromRelease(release));
    }
  }

  private void observeRefusal(GroupResults results, Refusal refusal) {
    recordText(results, refusal.getMessage());
    if (refusal.getMessage().isEmpty()) {
      checkComplete(Reason.fromRefusal(refusal));
    }
  }

  private static void recordText(GroupResults results, String text) {
    if (!text.isEmpty()) {
      results.lastTextSequence = results.observedSequence;
      results.lastText = text;
    }
  }

  private void checkComplete(Reason reason) {
    violations.check(
        reason.isComplete(),
        Invariant.REASON_CODES,
        "a result's reason lacks a code or a field: %s",
        reason.encode());
  }

  private void checkNoText(int group) {
    GroupResults results = groups.get(group);
    violations.check(
        results.lastTextSequence <= results.switchedSequence,
        Invariant.REASON_CODES,
        "sequence=%d of group=%d has protocol version 4 and the text \"%s\"",
        results.lastTextSequence,
        group,
        results.lastText);
  }
}
