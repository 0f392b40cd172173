package dev.fenceline.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.testkit.fixture.SampleBranch;
import dev.fenceline.testkit.fixture.SigningGroup;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryHeader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The history is true, and the streams or the external service break a promise. */
final class FaultyClusterTest extends CheckTestBase {
  private final SampleBranch third = createBooking("run1-third", 20, 1);

  @Test
  void failsP1OnABranchThatOneGroupDoesNotApply() throws Exception {
    calls.add(createCommit(third, 0, 20, commitAtHome(third, 3000, 3)));
    assertViolates(Promise.P1, "group=1 has not applied");
    assertViolates(checkInShards(), Promise.P1, "committed 3 parts for group=1");
  }

  @Test
  void failsP1UntilEveryResourceOfAPartHasAppliedIt() throws Exception {
    SampleBranch branch =
        createBranch(
            "run1-two",
            new Effect.ExternalCommand(berth, "a"),
            new Effect.ExternalCommand(getResource(0, "crane"), "b"));
    calls.add(createCommit(branch, 0, 20, commitAtHome(branch, 3000, 3, 0)));
    assertViolates(Promise.P1, "has not applied in full");
    home.appendBlock(branch.createApplied(0, 3000, 0, 1));
    assertPasses();
  }

  @Test
  void failsP1OnTwoOutcomesInAStream() throws Exception {
    commitBranch(createBooking("run1-first", 20, 1), 3);
    assertViolates(Promise.P1, "has a second outcome");
  }

  @Test
  void waitsUntilTheExternalServiceHasLeftALostHistory() throws Exception {
    SigningGroup restored = home.createRestoredGroup(1);
    Receipt head = restored.getBlock(2).receipt();
    DeliveryCheck check = new DeliveryCheck(0, cluster, new CheckReport());
    check.addApplied(2, first.createApplied(0, 1000, 1).toByteString());
    Iterator<CommitProof> proofs = List.of(home.createProof(2), restored.createProof(2)).iterator();
    cluster.statusFilter =
        status -> status.toBuilder().setSequence(2).setProof(proofs.next()).build();

    assertThat(check.awaitDelivery(head, Duration.ofMinutes(1))).isTrue();
    assertThat(proofs).isExhausted();
  }

  @Test
  void failsP3OnAnAppliedPartWithoutACommit() throws Exception {
    remote.appendBlock(createBooking("unrelated", 20, 1).createApplied(1, 3000, 3));
    assertViolates(Promise.P3, "has no commit for a part");
  }

  @Test
  void failsP3OnAPartThatIsAppliedTwice() throws Exception {
    remote.appendBlock(second.createApplied(1, 2000, 3));
    assertViolates(Promise.P3, "applied twice");
  }

  @Test
  void failsP4OnADoubleBookingAndOnAnOverdraft() throws Exception {
    SampleBranch infeasible = createBooking("run1-infeasible", 5, -41);
    calls.add(createCommit(infeasible, 0, 20, commitBranch(infeasible, 3)));
    assertViolates(Promise.P4, "double booking");
    assertViolates(Promise.P4, "min_balance=0");
  }

  @Test
  void failsP4OnVersionsOutOfTimestampOrder() throws Exception {
    remote.appendBlock(third.createApplied(1, 1500, 3));
    calls.add(createCommit(third, 0, 20, commitAtHome(third, 1500, 3)));
    assertViolates(Promise.P4, "commit_timestamp=1500 is not after");
  }

  @Test
  void failsP4OnlyOnAnUnmetVersionExpectation() throws Exception {
    SampleBranch met =
        createBranch(
            "run1-met", new Effect.ExpectVersion(berth, 2), new Effect.ExternalCommand(berth, "a"));
    calls.add(createCommit(met, 0, 20, commitAtHome(met, 3000, 0, 3)));
    assertPasses();
    SampleBranch unmet = createBranch("run1-unmet", new Effect.ExpectVersion(berth, 2));
    calls.add(createCommit(unmet, 0, 30, commitAtHome(unmet, 4000, 0)));
    assertViolates(Promise.P4, "had version=3");
  }

  @Test
  void failsOnARepeatedReorderedOrMissingDelivery() throws Exception {
    cluster.recordFilter = entries -> List.of(entries.get(0), entries.get(0), entries.get(1));
    assertViolates(Promise.P3, "not the next applied branch");
    cluster.recordFilter = List::reversed;
    assertViolates(Promise.P3, "not the next applied branch");
    cluster.recordFilter = entries -> entries.subList(0, 1);
    assertViolates(Promise.P2, "has no record of the effects from sequence=2");
  }

  @Test
  void skipsAndCountsWhatIsPruned() throws Exception {
    calls.addAll(
        List.of(
            readBalance(5, 1, 100),
            readBalance(15, 2, 40),
            createCommit(third, 0, 20, commitBranch(third, 3))));
    cluster.prunedSequence = 1;
    assertThat(assertPasses().getCount(CheckReport.Counter.SKIPPED_AS_PRUNED)).isPositive();
    commitAtHome(createBooking("run0-late", 30, 1), 4000, 4);
    remote.appendBlock(
        new SampleBranch(config, SampleBranch.createDecision(config, 1, "other"), List.of())
            .createVerdict(4, 3500));
    assertViolates(Promise.P1, "commit_timestamp=4000");
  }

  @Test
  void failsP2OnAnOutcomeThatIsForgottenWithItsBlock() throws Exception {
    cluster.prunedSequence = 1;
    assertPasses();
    cluster.forgottenSequence = 1;
    assertViolates(Promise.P2, "retained_until");
  }

  @Test
  void mergesShardsThatTogetherCoverEveryCommit() throws Exception {
    calls.add(calls.getFirst());
    assertThat(checkInShards().getViolations()).isEmpty();
    commitBranch(third, 3);
    assertViolates(checkInShards(), Promise.P3, "run1-third");
  }

  @Test
  void refusesToMergeWithoutEveryShard() throws Exception {
    CheckSummary summary = checkShard(OPTIONS.withShard(1, 2), writeHistory(calls));
    assertThatThrownBy(() -> SummaryMerger.mergeSummaries(List.of(summary)))
        .hasMessageContaining("expected each of 0 to 1");
  }

  @Test
  void refusesToMergeTheSummaryOfAnotherRun() throws Exception {
    CheckSummary stale = checkShard(OPTIONS.withShard(0, 2), writeHistory(calls));
    var header = new HistoryHeader("run2", 0, 100, false);
    assertRefusesMerge(stale, writeHistory(header, List.of()), "runs [run2]");
  }

  @Test
  void refusesToMergeASummaryFromBeforeTheLastCallOfAnotherShard() throws Exception {
    CheckSummary stale = checkShard(OPTIONS.withShard(0, 2), writeHistory(calls));
    var header = new HistoryHeader("run1", 1000 * System.currentTimeMillis(), 100, false);
    Path later = writeHistory(header, List.of(readBalance(1, 2, 40)));
    assertRefusesMerge(stale, later, "shard 0 started before the last call");
  }

  @Test
  void refusesToMergeASummaryFromBeforeARestore() throws Exception {
    CheckSummary stale = checkShard(OPTIONS.withShard(0, 2), writeHistory(calls));
    home.restoreInPlace(home.getHeadSequence());
    assertRefusesMerge(stale, writeHistory(calls), "different histories of group=0");
  }

  private void assertRefusesMerge(CheckSummary stale, Path history, String expectedMessage)
      throws IOException, InterruptedException {
    CheckSummary current = checkShard(OPTIONS.withShard(1, 2), history);
    assertThatThrownBy(() -> SummaryMerger.mergeSummaries(List.of(stale, current)))
        .hasMessageContaining(expectedMessage);
  }

  /** Gives the first call to one shard and the others to a second. */
  private CheckReport checkInShards() throws IOException, InterruptedException {
    List<CheckSummary> summaries = new ArrayList<>();
    for (List<Call> shardCalls : List.of(calls.subList(0, 1), calls.subList(1, calls.size()))) {
      Path file = root.resolve("summary.json.gz");
      checkShard(OPTIONS.withShard(summaries.size(), 2), writeHistory(shardCalls)).writeFile(file);
      summaries.add(CheckSummary.readFile(file));
    }
    return SummaryMerger.mergeSummaries(summaries);
  }
}
