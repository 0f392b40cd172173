package dev.fenceline.testkit.fuzz;

import com.google.protobuf.ByteString;
import dev.fenceline.client.stream.StreamBlock;
import dev.fenceline.engine.block.BlockInput;
import dev.fenceline.engine.state.KeySpace;
import dev.fenceline.protocol.batch.ParsedBatch;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.wire.Answer;
import dev.fenceline.protocol.wire.BlockResults;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.ErrorCode;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.Result;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.protocol.wire.ZoneRecords;
import dev.fenceline.testkit.simulation.invariant.Violations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that one group keeps each outcome that it has certified, and for as long as promised. */
final class OutcomeCheck {
  private final RetentionPolicy policy;
  private final int group;
  private final Violations violations;
  private final Map<DecisionKey, Verdict> verdicts = new HashMap<>();
  private final Set<ByteString> genuinePages;

  /** The originals that an altered page names. A group trusts the operator's records of them. */
  private final Set<DecisionKey> forgedDecisions = new HashSet<>();

  private long clockSeconds;

  /** {@code chain} has the results of the run that the checked blocks continue. */
  OutcomeCheck(RetentionPolicy policy, int group, List<BlockResults> chain, Violations violations) {
    genuinePages =
        chain.stream()
            .flatMap(block -> block.getResultsList().stream())
            .filter(result -> StreamBlock.getKind(result) == Result.KindCase.ZONE_MOVE)
            .map(
                result ->
                    StreamBlock.parseResult(result).getZoneMove().getImportedPage().getRecords())
            .collect(Collectors.toSet());
    this.policy = policy;
    this.group = group;
    this.violations = violations;
  }

  /**
   * Requires the current rules, since earlier ones must replay their mistakes. The retention passes
   * on {@code groupClockMs}, which keeps running after the wall clocks have stepped back.
   */
  void checkBlock(BlockInput block, BlockResults results, long groupClockMs) {
    clockSeconds = groupClockMs / 1000;
    Iterator<ByteString> replies = results.getResultsList().iterator();
    for (ParsedBatch batch : block.batches()) {
      for (ParsedBatch.ParsedRequest parsed : batch.requests()) {
        Result result = StreamBlock.parseResult(replies.next());
        if (result.getZoneMove().hasImportedPage()) {
          recordPage(result.getZoneMove().getImportedPage().getRecords());
        } else if (result.getVerdict().hasOutcome()) {
          checkVerdict(result.getVerdict());
        } else if (result.hasRead()) {
          checkAnswer(parsed.request().getRead().getQuery(), result.getRead().getAnswer());
        }
      }
    }
    violations.throwFirst();
  }

  private void recordPage(ByteString page) {
    if (!genuinePages.contains(page)) {
      ZoneRecords records = KeySpace.parseRow(ZoneRecords.parser(), page.toByteArray());
      records
          .getDecisionsList()
          .forEach(each -> forgedDecisions.add(toOriginal(each.getDecision())));
      records.getCommitsList().forEach(each -> forgedDecisions.add(toOriginal(each.getDecision())));
    }
  }

  private static DecisionKey toOriginal(DecisionKey decision) {
    return decision.toBuilder().clearIsCompensation().build();
  }

  private void checkVerdict(Verdict verdict) {
    if (forgedDecisions.contains(toOriginal(verdict.getDecision()))) {
      return;
    }
    Verdict first = verdicts.computeIfAbsent(verdict.getDecision(), _ -> verdict);
    violations.check(
        first.getOutcome().equals(verdict.getOutcome()),
        Violations.Invariant.AGREEMENT,
        "the verdict %s follows %s",
        verdict,
        first);
  }

  private void checkAnswer(Query query, Answer answer) {
    Verdict verdict =
        verdicts.get(query.hasOutcome() ? query.getOutcome() : query.getAppliedEffects());
    if (verdict == null
        || query.getIsDateImplicit()
        || forgedDecisions.contains(toOriginal(verdict.getDecision()))) {
      return;
    }
    violations.check(
        !answer.hasOutcome() || answer.getOutcome().getOutcome().equals(verdict.getOutcome()),
        Violations.Invariant.AGREEMENT,
        "the answer %s follows %s",
        answer,
        verdict);
    violations.check(
        answer.getRefusal().getCode() != ErrorCode.DATE_OUT_OF_RETENTION
            || clockSeconds >= policy.computeRetainedUntil(verdict),
        Violations.Invariant.RETENTION,
        "group=%d refuses %s at time=%d, before the retained_until of %s",
        group,
        query,
        clockSeconds,
        verdict);
  }
}
