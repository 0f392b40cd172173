package dev.fenceline.testkit.simulation;

import static dev.fenceline.client.Compensation.Status.INFEASIBLE;
import static dev.fenceline.client.Compensation.Status.REVERSED;
import static dev.fenceline.protocol.effect.Effect.PostLedgerLine.NO_MINIMUM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import dev.fenceline.client.Branch;
import dev.fenceline.client.Compensation;
import dev.fenceline.client.DecisionId;
import dev.fenceline.client.FencelineClient;
import dev.fenceline.client.FencelineException;
import dev.fenceline.client.Outcome;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.ProtocolVersion;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.FailureReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every decision has its home in group 0. */
final class CompensationScenarioTest {
  private static final String BERTH = Scenario.getBerth(1);
  private static final Effect FEE =
      new Effect.PostLedgerLine(ClusterPlan.getZone(0) + "/fees", 5, NO_MINIMUM, "");

  private Scenario scenario = new Scenario(ClusterPlan.createDefault(2));

  @Test
  void reportsRepeatedEffectsInTheOrderOfTheCommit() {
    Effect refund = new Effect.PostLedgerLine(FEE.resource(), -72, NO_MINIMUM, "");
    commitEffects("fees", FEE, refund, FEE);
    assertThat(compensateDecision("fees").reversingEffects())
        .map(effect -> ((Effect.PostLedgerLine) effect).amount())
        .containsExactly(-5L, 72L, -5L);
  }

  @Test
  void repeatsTheRecordedResultAfterTheParticipantHasForgottenIt() {
    commitEffects("booking", acquireLease(BERTH, 100, 200));
    Compensation first = compensateDecision("booking");
    scenario.cluster.runFor(Duration.ofSeconds(12));
    Compensation second = compensateDecision("booking");
    assertThat(second.status()).isEqualTo(REVERSED);
    assertThat(second.reversingEffects()).containsExactly(releaseLease(BERTH));
    assertThat(((Outcome.Committed) second.outcome().orElseThrow()).commitTimestamp())
        .isEqualTo(((Outcome.Committed) first.outcome().orElseThrow()).commitTimestamp());
  }

  @ParameterizedTest
  @CsvSource({"0,200", "0,900", "1,200", "1,900"})
  void keepsALaterLeaseWithTheSameStartAndHolder(int group, long laterEnd) {
    String berth = Scenario.getBerth(group);
    commitEffects("first", acquireLease(berth, 100, 200));
    commitEffects("release", releaseLease(berth));
    commitEffects("later", acquireLease(berth, 100, laterEnd));
    Compensation refused = compensateDecision("first");
    assertThat(refused.status()).isEqualTo(INFEASIBLE);
    assertThat(refused.failure().orElseThrow().reason()).isEqualTo(FailureReason.LEASE_NOT_HELD);
    assertThat(scenario.readHolders(0, group)).hasSize(1);

    for (String name : List.of("later", "release", "first")) {
      assertThat(compensateDecision(name).status()).as(name).isEqualTo(REVERSED);
    }
    assertThat(scenario.readHolders(0, group)).isEmpty();
    scenario.awaitSettlement();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsALeaseThatIsReplacedJustBeforeTheCommit(int group) {
    String berth = Scenario.getBerth(group);
    commitEffects("first", acquireLease(berth, 100, 200));
    Compensation result =
        compensateAfter(
            "first",
            () -> commitEffects("renewal", releaseLease(berth), acquireLease(berth, 100, 200)));
    assertThat(result.status()).isEqualTo(INFEASIBLE);
    assertThat(scenario.readHolders(0, group)).hasSize(1);
  }

  @Test
  void commitsInOneAttemptWhileOtherLeasesOfTheBerthChange() {
    commitEffects("first", acquireLease(BERTH, 300, 400));
    Compensation result =
        compensateAfter(
            "first",
            () -> {
              commitEffects("other", acquireLease(BERTH, 100, 200));
              commitEffects("release", releaseLease(BERTH));
            });
    assertThat(result.status()).isEqualTo(REVERSED);
    assertThat(result.outcome().orElseThrow().attemptCount()).isEqualTo(1);
  }

  @Test
  void ignoresALeaseThatTheBranchItselfReleased() {
    commitEffects(
        "first", acquireLease(BERTH, 100, 900), releaseLease(BERTH), acquireLease(BERTH, 100, 200));
    commitEffects("other", acquireLease(BERTH, 200, 900));
    assertThat(compensateDecision("first").status()).isEqualTo(REVERSED);
  }

  /** {@code order} lists the decisions of a booking that was moved twice, across both groups. */
  @ParameterizedTest
  @ValueSource(strings = {"abc", "acb", "bac", "bca", "cab", "cba"})
  void cancelsAMovedBookingInAnyOrder(String order) {
    String otherBerth = Scenario.getBerth(0);
    commitEffects("a", acquireLease(BERTH, 100, 200), FEE);
    commitEffects("b", releaseLease(BERTH), acquireLease(otherBerth, 100, 200), FEE);
    commitEffects("c", releaseLease(otherBerth), acquireLease(BERTH, 300, 400), FEE);

    for (String name : order.split("", 0)) {
      assertThat(compensateRemainder(name).status()).as(name).isEqualTo(REVERSED);
    }

    assertThat(scenario.readHolders(0, 0)).isEmpty();
    assertThat(scenario.readHolders(0, 1)).isEmpty();
    assertThat(readBalance(FEE.resource())).isZero();
  }

  @Test
  void neverRestoresALeaseOrAWindowWhoseDecisionIsCompensated() {
    Effect block = new Effect.BlockResource(BERTH, 100, 200);
    commitEffects("booking", acquireLease(BERTH, 100, 200), block, FEE);
    commitEffects("removal", releaseLease(BERTH), new Effect.UnblockResource(BERTH, 100, 200));
    Compensation first = compensateRemainder("booking");
    assertThat(first.reversingEffects())
        .extracting(Effect::resource)
        .containsExactly(FEE.resource());
    assertThat(first.skippedEffects()).hasSize(2).contains(releaseLease(BERTH));
    assertThat(compensateDecision("booking"))
        .returns(first.reversingEffects(), Compensation::reversingEffects)
        .returns(first.skippedEffects(), Compensation::skippedEffects);

    assertThat(compensateDecision("removal").failure().orElseThrow().reason())
        .isEqualTo(FailureReason.ORIGIN_COMPENSATED);
    assertThat(compensateRemainder("removal"))
        .returns(Compensation.Status.NOTHING_TO_REVERSE, Compensation::status)
        .returns(List.of(acquireLease(BERTH, 100, 200), block), Compensation::skippedEffects);
  }

  @Test
  void skipsAMovedLeaseWithTheBoundsOfAWindowThatItBlocksAgain() {
    Effect block = new Effect.BlockResource(BERTH, 100, 200);
    Effect unblock = new Effect.UnblockResource(BERTH, 100, 200);
    commitEffects("closure", block);
    commitEffects("booking", unblock, acquireLease(BERTH, 100, 200), block, FEE);
    commitEffects("move", releaseLease(BERTH), acquireLease(BERTH, 300, 400));

    assertThat(compensateRemainder("booking"))
        .returns(REVERSED, Compensation::status)
        .returns(List.of(releaseLease(BERTH)), Compensation::skippedEffects);
    assertThat(readBalance(FEE.resource())).isZero();
    assertThat(compensateDecision("closure").reversingEffects()).containsExactly(unblock);
    assertThat(compensateDecision("closure").status()).isEqualTo(REVERSED);
  }

  @Test
  void releasesASkippedLeaseThatIsRestoredJustBeforeTheCommit() {
    commitEffects("booking", acquireLease(BERTH, 100, 200), FEE);
    commitEffects("removal", releaseLease(BERTH));
    List<Scenario.HeldFrame> launches = new ArrayList<>();
    ByteString voidPart =
        ByteString.copyFrom(PartCodec.encodePart(List.of(new Effect.VoidWindow(BERTH, 100, 200))));
    Runnable resume =
        scenario.holdFrames(
            launches,
            (sender, _, frame) ->
                sender.equals(Principal.ofCoordinator(1))
                    && frame
                        .toByteString()
                        .toString(ISO_8859_1)
                        .contains(voidPart.toString(ISO_8859_1)));
    CompletableFuture<Compensation> call =
        getClient(1).compensateRemainder(Scenario.createId("booking"));
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the lease is skipped", () -> !launches.isEmpty());
    assertThat(compensateDecision("removal").status()).isEqualTo(REVERSED);
    resume.run();

    assertThat(scenario.awaitResult(call))
        .returns(REVERSED, Compensation::status)
        .returns(List.of(), Compensation::skippedEffects);
    assertThat(scenario.readHolders(0, 1)).isEmpty();
  }

  @Test
  void commitsNothingAfterItsCallIsCancelled() {
    commitEffects("booking", acquireLease(BERTH, 100, 200));

    List<Scenario.HeldFrame> reads = new ArrayList<>();
    Runnable resume =
        scenario.holdFrames(reads, (_, _, frame) -> frame.getRead().getQuery().hasAppliedEffects());
    CompletableFuture<Compensation> call = getClient(1).compensate(Scenario.createId("booking"));
    scenario.cluster.runUntil(Scenario.TIMEOUT, "the second step runs", () -> !reads.isEmpty());

    call.cancel(false);
    resume.run();
    scenario.cluster.runFor(Duration.ofSeconds(5));

    assertThat(scenario.readHolders(0, 1)).hasSize(1);
  }

  /**
   * No read shows that an equal lease has replaced the original, or that a released one was
   * compensated, so each skip takes an attempt.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesARemainderThatHasTimedOut(boolean skipsRestorations) {
    Effect[] leases =
        IntStream.range(0, 100)
            .mapToObj(index -> acquireLease(BERTH, index, index + 1))
            .toArray(Effect[]::new);
    commitEffects("booking", leases);
    commitEffects(
        "removal",
        IntStream.range(0, leases.length)
            .mapToObj(index -> new Effect.ReleaseLease(BERTH, index, "vessel"))
            .toArray(Effect[]::new));
    if (skipsRestorations) {
      compensateRemainder("booking");
    } else {
      commitEffects("renewal", leases);
    }
    DecisionId original = Scenario.createId(skipsRestorations ? "removal" : "booking");
    Compensation.Status expectedStatus =
        skipsRestorations ? Compensation.Status.NOTHING_TO_REVERSE : REVERSED;
    scenario
        .cluster
        .getCoordinator(0)
        .changeOptions(options -> options.withTimeout(Duration.ofMillis(300)));
    List<Boolean> successes = new ArrayList<>();

    while (!successes.contains(true) && successes.size() < 50) {
      successes.add(
          scenario.awaitResult(
              getClient(0)
                  .compensateRemainder(original)
                  .handle(
                      (result, failure) -> failure == null && result.status() == expectedStatus)));
    }

    assertThat(successes).startsWith(false).endsWith(true);
    assertThat(scenario.readHolders(1, 1)).hasSize(skipsRestorations ? 0 : leases.length);
  }

  @Test
  void skipsOnlyTheRestorationOfAWindowThatIsTaken() {
    commitEffects("booking", acquireLease(BERTH, 100, 200), acquireLease(BERTH, 300, 400));
    commitEffects(
        "move",
        new Effect.ReleaseLease(BERTH, 300, "vessel"),
        acquireLease(BERTH, 350, 450),
        releaseLease(BERTH));
    commitEffects("rival", new Effect.AcquireLease(BERTH, 150, 250, "rival"));

    assertThat(compensateRemainder("move").skippedEffects())
        .containsExactly(acquireLease(BERTH, 100, 200));
    assertThat(scenario.readHolders(0, 1)).containsExactly("rival", "vessel");
  }

  @Test
  void refusesTheNewEffectsAndARemainderBeforeTheSwitch() {
    scenario = new Scenario(ClusterPlan.createDefault(2).withInitialVersion(ProtocolVersion.V3));
    DecisionId id = Scenario.createId("early");

    assertThat(
            List.<ThrowingCallable>of(
                () -> getClient(0).compensateRemainder(id).join(),
                () ->
                    getClient(0)
                        .launch(id, List.of(Branch.of(new Effect.BlockResource(BERTH, 0, 1)))),
                () ->
                    getClient(0)
                        .launch(
                            id,
                            List.of(Branch.of(new Effect.ReleaseLease(BERTH, 0, 1, "vessel"))))))
        .map(call -> catchThrowableOfType(FencelineException.class, call).getCode())
        .containsOnly(FencelineException.Code.UPGRADE_PENDING);
  }

  @Test
  void restoresALeaseInTheWindowThatTheOriginalBlocked() {
    commitEffects("booking", acquireLease(BERTH, 100, 200));
    commitEffects("closure", new Effect.BlockResource(BERTH, 0, 900), releaseLease(BERTH));

    assertThat(compensateDecision("closure").status()).isEqualTo(REVERSED);
    assertThat(scenario.readHolders(0, 1)).hasSize(1);
  }

  @Test
  void keepsALaterBlockOfTheSameWindow() {
    commitEffects("first", new Effect.BlockResource(BERTH, 0, 900));
    commitEffects("reopening", new Effect.UnblockResource(BERTH, 0, 900));
    commitEffects("later", new Effect.BlockResource(BERTH, 0, 900));
    assertThat(compensateDecision("first").failure().orElseThrow().reason())
        .isEqualTo(FailureReason.NOT_BLOCKED);

    for (String name : List.of("later", "reopening", "first")) {
      assertThat(compensateDecision(name).status()).as(name).isEqualTo(REVERSED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reversesALargestPartInWhichEveryAmountIsTheLowest(int group) {
    List<Effect> lines = new ArrayList<>();
    for (int index = 0; index < Limits.MAX_EFFECTS_PER_BRANCH; index++) {
      String account = "%s/%0120d".formatted(ClusterPlan.getZone(group), index);
      lines.add(
          new Effect.PostLedgerLine(
              account, Long.MIN_VALUE, NO_MINIMUM, "%0100d".formatted(index)));
    }
    commitEffects("lines", lines.toArray(Effect[]::new));
    Compensation result = compensateDecision("lines");
    assertThat(result.status()).isEqualTo(REVERSED);
    assertThat(result.reversingEffects()).hasSize(512);
    assertThat(readBalance(lines.getLast().resource())).isZero();
    scenario.awaitSettlement();
  }

  @Test
  void showsAReversalOf257LinesInTheHistory() {
    List<Effect> lines = new ArrayList<>();
    for (int index = 0; index < Limits.MAX_EFFECTS_PER_BRANCH; index++) {
      lines.add(new Effect.PostLedgerLine(BERTH, index == 0 ? Long.MIN_VALUE : 1, NO_MINIMUM, ""));
    }
    commitEffects("lines", lines.toArray(Effect[]::new));
    Compensation result = compensateDecision("lines");
    assertThat(readBalance(BERTH)).isZero();
    assertThat(
            scenario
                .awaitResult(getClient(0).readHistory(BERTH, 2, 1))
                .entries()
                .getFirst()
                .effects())
        .hasSize(257)
        .isEqualTo(result.reversingEffects());
  }

  @Test
  void reversesAFutureDatedDecisionWhoseBlockIsPruned() {
    scenario = new Scenario(ClusterPlan.createDefault(1).withSetting(Setting.RETENTION_SECONDS, 2));
    String berth = Scenario.getBerth(0);
    DecisionId today = Scenario.createId("future");
    DecisionId id = today.withDate(today.date() + 86_400);
    scenario.awaitCommit(
        getClient(0).commit(id, List.of(Branch.of(acquireLease(berth, 100, 200)))));
    scenario.commitCommands(0, 30, Duration.ofMillis(500));
    assertThat(scenario.awaitResult(getClient(0).readHistory(berth, 1, 1)).entries()).isEmpty();
    assertThat(scenario.awaitResult(getClient(0).compensate(id)).status()).isEqualTo(REVERSED);
    assertThat(scenario.readHolders(0, 0)).isEmpty();
  }

  /** Runs {@code action} between the reads of a compensation and its first request. */
  private Compensation compensateAfter(String name, Runnable action) {
    List<Scenario.HeldFrame> requests = new ArrayList<>();
    Runnable resume =
        scenario.holdFrames(
            requests,
            (sender, _, frame) -> sender.equals(Principal.ofCoordinator(1)) && frame.hasSubmit());
    CompletableFuture<Compensation> call = getClient(1).compensate(Scenario.createId(name));
    scenario.cluster.runUntil(Scenario.TIMEOUT, "a request is sent", () -> !requests.isEmpty());
    action.run();
    resume.run();
    return scenario.awaitResult(call);
  }

  private Compensation compensateDecision(String name) {
    return scenario.awaitResult(getClient(0).compensate(Scenario.createId(name)));
  }

  private Compensation compensateRemainder(String name) {
    return scenario.awaitResult(getClient(0).compensateRemainder(Scenario.createId(name)));
  }

  private void commitEffects(String name, Effect... effects) {
    scenario.awaitCommit(scenario.startCommit(0, name, Branch.of(effects)));
  }

  private long readBalance(String resource) {
    return scenario
        .awaitResult(scenario.cluster.getCoordinator(0).readResource(resource))
        .balance();
  }

  private FencelineClient getClient(int coordinator) {
    return scenario.cluster.getCoordinator(coordinator).getClient();
  }

  private static Effect acquireLease(String berth, long start, long end) {
    return new Effect.AcquireLease(berth, start, end, "vessel");
  }

  private static Effect releaseLease(String berth) {
    return new Effect.ReleaseLease(berth, 100, "vessel");
  }
}
