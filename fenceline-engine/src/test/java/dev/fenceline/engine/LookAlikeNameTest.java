package dev.fenceline.engine;

import static dev.fenceline.engine.TestCluster.acquireLease;
import static dev.fenceline.engine.TestCluster.postLine;
import static dev.fenceline.engine.TestCluster.releaseLease;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fenceline.engine.TestGroup.Reply;
import dev.fenceline.protocol.AmbiguousNames;
import dev.fenceline.protocol.Reason;
import dev.fenceline.protocol.RulesVersion;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.wire.Attempt;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.ReleaseReason;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A faulty coordinator encodes its parts without the client's name rules. */
class LookAlikeNameTest {
  private static final String LOOK_ALIKE = "T01/z0/b\u0435rth";

  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(strings = {"berth ", "b\u0435rth", "ber\u200bth", "\ud835\udc1berth", "be\u0301rth"})
  void refusesLookAlikesOfABookedBerth(String name) {
    assertThat(bookBerth("T01/z0/berth", 0).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);

    Reply reply = bookBerth("T01/z0/" + name, 0);

    assertThat(reply.getReleaseReason()).isEqualTo(ReleaseReason.INVALID_ATTEMPT);
    assertThat(Reason.fromRelease(reply.result().getVerdict().getRelease()).formatText())
        .contains("is ambiguous");
  }

  @ParameterizedTest
  @ValueSource(strings = {"причал-A1", "А-1", "IT-отдел", "kΩ", "rıhtım", "kaj-ö", "泊位A", "선석 1"})
  void createsResourcesInEveryScript(String name) {
    assertThat(bookBerth("T01/z0/" + name, 0).getOutcome().getKind())
        .isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void refusesALookAlikeInAParticipant() {
    Attempt attempt = cluster.createAttempt(postLine("T01/z1/b\u0435rth", 1));

    Reply reply = cluster.reserveAttempt(1, attempt);

    assertThat(reply.getReleaseReason()).isEqualTo(ReleaseReason.INVALID_ATTEMPT);
    assertThat(Reason.fromRelease(reply.getVote().getDeclined()).formatText())
        .contains("U+0435 at index 8");
  }

  @Test
  void refusesAnExpectationThatALookAlikeIsMissing() {
    Attempt attempt = cluster.createAttempt(new Effect.ExpectVersion(LOOK_ALIKE, 0));

    assertThat(cluster.commitAttempt(attempt).getReleaseReason())
        .isEqualTo(ReleaseReason.INVALID_ATTEMPT);
  }

  @Test
  void appliesALookAlikeThatWasReservedUnderVersion2() {
    String resource = "T01/z1/b\u0435rth";
    Attempt attempt = cluster.createAttempt(postLine(resource, 1));
    cluster.getGroup(1).rules = RulesVersion.V2;
    Reply vote = cluster.reserveAttempt(1, attempt);
    cluster.getGroup(1).rules = RulesVersion.CURRENT;

    assertThat(cluster.reserveAttempt(1, attempt).getVote()).isEqualTo(vote.getVote());
    cluster.finalizeVerdict(1, cluster.commitAttempt(attempt, vote));

    assertThat(cluster.getGroup(1).readResource(resource).getBalance()).isEqualTo(1);
  }

  @Test
  void keepsUsingALookAlikeOfVersion2() {
    cluster.getGroup(0).rules = RulesVersion.V2;
    bookBerth(LOOK_ALIKE, 0);
    cluster.getGroup(0).rules = RulesVersion.CURRENT;

    assertThat(bookBerth(LOOK_ALIKE, 10).getOutcome().getKind()).isEqualTo(OutcomeKind.COMMITTED);
  }

  @Test
  void findsEffectsThatNeedAStoredLookAlikeInfeasible() {
    assertThat(cluster.commitEffects(releaseLease(LOOK_ALIKE, 0)).getKind())
        .isEqualTo(OutcomeKind.REJECTED);
    assertThat(
            cluster
                .commitEffects(postLine(LOOK_ALIKE, 1), new Effect.ExpectVersion(LOOK_ALIKE, 1))
                .getKind())
        .isEqualTo(OutcomeKind.REJECTED);
  }

  /** Stored blocks replay with these results, whatever the JDK or a later edit changes. */
  @Test
  void keepsTheRulesOfVersion3ForEveryCodePoint() {
    CRC32 checksum = new CRC32();
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      String name = "a" + Character.toString(codePoint) + "\u0301";
      AmbiguousNames.describeNewResource(name)
          .map(Reason::formatText)
          .ifPresent(error -> checksum.update(error.getBytes(StandardCharsets.UTF_8)));
    }

    assertThat(checksum.getValue()).isEqualTo(1_803_225_390L);
  }

  private Reply bookBerth(String resource, long start) {
    return cluster.commitAttempt(cluster.createAttempt(acquireLease(resource, start, start + 10)));
  }
}
