package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.config.Setting;
import dev.fenceline.protocol.crypto.Curve;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.CommitProof;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.SealedVote;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commit votes that carry their confirmations: their cost, their keys and their fallback. */
final class SealedVoteTests {
  /** Far below the first timeout of a sealed vote. */
  private static final long PROMPT_NANOS = 10 * MILLISECOND;

  private static final ByteString ZERO_KEY = ByteString.copyFrom(new byte[Curve.KEY_BYTES]);

  enum Lie {
    TOKENS,
    HASHES,
    CIPHERTEXTS,
    SHORT_CIPHERTEXTS,
    MASK,
    CHANGING_KEY,
    SMALL_ORDER_KEY,
    SHORT_KEY,
    FOREIGN_KEY,
    CONFIRMATIONS
  }

  private final TestGroup group =
      TestGroup.createWarm(
          Map.of(Setting.DIRECT_CONFIRMATIONS, 0L, Setting.MAX_BLOCK_INTERVAL_US, 3_200L));
  private final TestReplica follower = group.getReplica(3);
  private ByteString honestKey = ByteString.EMPTY;

  @Test
  void costsFollowerTwoMessagesAndSendsNoPlainVote() {
    List<ConsensusMessage> messages = recordMessages();
    long firstSequence = group.checker.getCommittedSequence();
    follower.sentMessageCount = 0;
    follower.keyring.verificationCount = 0;
    group.getReplica(0).keyring.verificationCount = 0;

    group.runLoad(2 * SECOND, MILLISECOND);

    int blockCount = (int) (group.checker.getCommittedSequence() - firstSequence);
    assertThat(blockCount).isGreaterThan(600);
    assertThat(follower.sentMessageCount).isBetween(2 * blockCount - 2, 2 * blockCount + 20);
    assertThat(follower.keyring.verificationCount).isLessThanOrEqualTo(9 * blockCount);
    assertThat(group.getReplica(0).keyring.verificationCount)
        .isLessThanOrEqualTo(8 * (blockCount + 2));
    assertThat(messages).allMatch(message -> message.getSyncedCertificateSequence() == 0);
    assertThat(messages.stream().flatMap(message -> message.getCommitVotesList().stream()))
        .allMatch(vote -> vote.getSignature().isEmpty());
  }

  @Test
  void revealsNoSignatureWhileOnlyFourReplicasHaveTheCertificate() {
    List<ConsensusMessage> messages = new ArrayList<>();
    long sequence = group.checker.getCommittedSequence();
    group.filter =
        (_, recipientIndex, message) -> {
          messages.add(message);
          return recipientIndex >= 4 && message.hasPrepareCertificate() ? null : message;
        };
    group.submitRequest(1);
    group.runFor(300 * MILLISECOND);

    assertThat(follower.application.getExecutedHead().getSequence()).isEqualTo(sequence + 1);
    assertThat(group.fallbackCauses).contains(FallbackCause.TIMEOUT);
    ByteString receipt = follower.application.getExecutedHead().toByteString();
    assertThat(group.checker.getReadableVoters(receipt).stream()).containsExactly(0);
    for (int index = 0; index < 4; index++) {
      String signature =
          Digests.formatHex(TestKeyring.computeSignature(index, Keyring.Domain.COMMIT, receipt));
      assertThat(messages)
          .noneMatch(message -> Digests.formatHex(message.toByteString()).contains(signature));
    }
  }

  @Test
  void needsNoFallbackWithTwoMembersDown() {
    killReplicas(0, 6);
    group.commitRequest(SECOND);
    group.fallbackCauses.clear();

    assertThat(countSlowCommits(100)).isZero();
    assertThat(group.fallbackCauses).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Lie.class)
  void needsNoFallbackWithTwoLiars(Lie lie) {
    group.filter =
        (senderIndex, _, message) -> {
          if (senderIndex == follower.index && !message.getTokenKey().isEmpty()) {
            honestKey = message.getTokenKey();
          }
          return senderIndex == 1 || senderIndex == 2 ? falsifyMessage(lie, message) : message;
        };
    List<Integer> liarIndexes = List.of(1, 2);
    group.events.schedule(0, () -> repeatLie(lie, liarIndexes));
    group.runFor(2 * SECOND);

    assertThat(countSlowCommits(100)).isZero();
    assertThat(group.fallbackCauses).isEmpty();
    assertThat(group.getHighestEpoch()).isZero();
  }

  @Test
  void fallsBackAfterTwoTimeoutsWhileAKeyIsStaleAndReturnsOnceItMatches() {
    killReplicas(5, 6);
    ByteString staleKey = drawBytes(Curve.KEY_BYTES);
    replaceFollowerKey(staleKey);

    assertThat(countSlowCommits(50)).isEqualTo(2);
    assertThat(group.fallbackCauses).contains(FallbackCause.TIMEOUT);
    assertThat(group.getHighestEpoch()).isZero();

    group.healNetwork();
    group.runLoad(3 * SECOND, 5 * MILLISECOND);
    group.fallbackCauses.clear();
    assertThat(countSlowCommits(50)).isZero();
    assertThat(group.fallbackCauses).isEmpty();
  }

  @Test
  void leavesTheFallbackAlthoughTwoVotingMembersAnnounceNoKey() {
    for (TestReplica replica : group.replicas.subList(5, 7)) {
      replica.config = new TestGroup(1, Map.of(Setting.DIRECT_CONFIRMATIONS, 1L)).config;
      replica.restartOn(replica.disk);
      group.waitUntilAllActive();
    }
    // Their earlier keys count until the epoch ends.
    group.getReplica(0).node.startHandover();
    group.runLoad(2 * SECOND, 5 * MILLISECOND);
    replaceFollowerKey(drawBytes(Curve.KEY_BYTES));
    countSlowCommits(50);
    assertThat(group.fallbackCauses).contains(FallbackCause.TIMEOUT);

    group.healNetwork();
    group.runLoad(3 * SECOND, 5 * MILLISECOND);
    group.fallbackCauses.clear();

    assertThat(countSlowCommits(50)).isZero();
    assertThat(group.fallbackCauses).isEmpty();
  }

  @Test
  void fallsBackWithoutTimeoutWhileANeededKeyIsMissing() {
    killReplicas(5, 6);
    replaceFollowerKey(ZERO_KEY);

    assertThat(countSlowCommits(50)).isZero();
    assertThat(group.fallbackCauses).containsOnly(FallbackCause.MISSING_KEYS);
  }

  @Test
  void fallsBackForOneBlockAfterOneStallOfTheLeader() {
    group.extraDelayNanos[0] = 70 * MILLISECOND;
    group.submitRequest(1);
    group.runFor(72 * MILLISECOND);
    group.extraDelayNanos[0] = 120 * MILLISECOND;
    group.runFor(100 * MILLISECOND);
    group.healNetwork();
    group.runFor(300 * MILLISECOND);
    assertThat(group.fallbackCauses).contains(FallbackCause.TIMEOUT);

    group.fallbackCauses.clear();
    assertThat(countSlowCommits(10)).isZero();
    assertThat(group.fallbackCauses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void commitsWithoutTimeoutWhileMembersRestartWithDirectConfirmations(int directCount) {
    for (TestReplica replica : group.replicas.subList(1, directCount + 1)) {
      replica.config = new TestGroup(1, Map.of(Setting.DIRECT_CONFIRMATIONS, 1L)).config;
      replica.restartOn(replica.disk);
      group.waitUntilAllActive();
    }

    assertThat(countSlowCommits(20)).isZero();
    assertThat(group.getReplica(1).keyMemory.array()).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsNoFallbackOnDistantSitesOrSlowDisks(boolean isDiskSlow) {
    if (isDiskSlow) {
      group.syncNanos = 50 * MILLISECOND;
    } else {
      group.latencyNanos = 40 * MILLISECOND;
    }
    // The estimates follow within a few statuses.
    group.runLoad(8 * SECOND, 7 * MILLISECOND);
    group.fallbackCauses.clear();
    long sequence = group.checker.getCommittedSequence();

    group.runLoad(20 * SECOND, 7 * MILLISECOND);

    assertThat(group.checker.getCommittedSequence()).isGreaterThan(sequence + 100);
    assertThat(group.fallbackCauses).isEmpty();
  }

  @Test
  void erasesKeysBeforeItConfirmsOrReportsInALaterEpoch() {
    Set<ByteString> oldKeys = readKeys(follower);
    assertThat(oldKeys).hasSize(7);
    List<ConsensusMessage> reports = new ArrayList<>();
    group.filter =
        (senderIndex, _, message) -> {
          if (senderIndex == follower.index && message.getEpoch() > 0) {
            assertThat(oldKeys).noneMatch(readKeys(follower)::contains);
            reports.add(message);
          }
          return message;
        };
    group.getReplica(0).execute(group.getReplica(0).node::startHandover);
    group.waitUntilLeaderIs(1, SECOND);
    group.commitRequest(SECOND);

    assertThat(reports).anyMatch(ConsensusMessage::hasReport);
  }

  @Test
  void erasesKeysWhenTheConnectionToTheLeaderCloses() {
    killReplicas(5, 6);
    group.runFor(SECOND);
    assertThat(readKeys(follower)).hasSize(7);

    killReplicas(0);
    group.runFor(SECOND);
    assertThat(group.getHighestEpoch()).isZero();
    assertThat(readKeys(follower)).isEmpty();
  }

  @Test
  void erasesKeysWhenTheStateDiverges() {
    group.filter = (_, _, message) -> message.toBuilder().clearCommitVotes().build();
    group.submitRequest(1);
    group.runFor(PROMPT_NANOS);
    assertThat(readKeys(follower)).hasSize(7);
    ByteString receipt =
        follower.application.getExecutedHead().toBuilder()
            .setResultCount(99)
            .build()
            .toByteString();
    CommitProof.Builder proof =
        CommitProof.newBuilder()
            .addReceipts(receipt)
            .addAllSignatures(TestKeyring.signAs(Keyring.Domain.COMMIT, receipt, 0, 1, 2, 4, 5));

    follower.injectMessage(0, ConsensusMessage.newBuilder().setCommitProof(proof));

    group.waitUntil("it has no keys", () -> readKeys(follower).isEmpty(), 60 * MILLISECOND);
    assertThat(follower.node.getRecoveryCause()).contains("differs");
  }

  @Test
  void renewsKeysAfterAPauseWithoutTimeout() {
    killReplicas(5, 6);
    Set<ByteString> oldKeys = readKeys(follower);
    follower.pause();
    group.runFor(1_100 * MILLISECOND);
    follower.resume();

    assertThat(countSlowCommits(10)).isZero();
    assertThat(readKeys(follower)).hasSize(7).noneMatch(oldKeys::contains);
    assertThat(group.fallbackCauses).isEmpty();
  }

  /** The memory image is taken during a sync, and only the wall clock shows its restore. */
  @Test
  void renewsKeysBeforeTheFirstReleaseAfterARestore() {
    killReplicas(5, 6);
    Set<ByteString> oldKeys = readKeys(follower);
    long sequence = group.checker.getCommittedSequence();
    group.extraSyncNanos[follower.index] = 3 * MILLISECOND;
    long request = group.submitRequest(1);
    group.waitUntil(
        "the follower has executed the block",
        () -> follower.application.getExecutedHead().getSequence() > sequence,
        SECOND);
    follower.wallClockOffsetMillis += 1_500;
    group.filter =
        (senderIndex, _, message) -> {
          if (senderIndex == follower.index && message.getCommitVotesCount() > 0) {
            assertThat(oldKeys).noneMatch(readKeys(follower)::contains);
          }
          return message;
        };

    group.waitUntil("it commits", () -> group.checker.isCommitted(request), PROMPT_NANOS);
  }

  /** The liar has erased its keys, and announces a new one to the members of the old epoch. */
  @Test
  void opensNoDroppedBlockWithTheNewKeyOfALaterLiar() {
    TestReplica liar = group.getReplica(1);
    new LaterLiarSchedule(group, true)
        .runSchedule(false, SECOND / 2, () -> liar.node.onPeerDisconnected(0));
  }

  @Test
  @ExpectedToFail(
      value = "A memory image whose restore no clock or connection reveals keeps erased keys",
      withExceptions = AssertionError.class)
  void opensNoDroppedBlockAfterAnUndetectedRestoreOfMemory() {
    new LaterLiarSchedule(group, true).runSchedule(false, SECOND / 2, () -> {});
  }

  private void killReplicas(int... indexes) {
    for (int index : indexes) {
      group.getReplica(index).kill();
    }
  }

  private List<ConsensusMessage> recordMessages() {
    List<ConsensusMessage> messages = new ArrayList<>();
    group.filter =
        (_, _, message) -> {
          messages.add(message);
          return message;
        };
    return messages;
  }

  private void replaceFollowerKey(ByteString key) {
    group.filter =
        (senderIndex, _, message) ->
            senderIndex == follower.index ? message.toBuilder().setTokenKey(key).build() : message;
    group.runFor(2 * SECOND);
  }

  /** Commits requests one after another, and times each until the leader has its proof. */
  private long countSlowCommits(int requestCount) {
    return LongStream.range(0, requestCount)
        .map(_ -> timeCommit())
        .filter(nanos -> nanos > PROMPT_NANOS)
        .count();
  }

  private long timeCommit() {
    ToyApplication leader = group.getReplica(group.getLeaderIndex()).application;
    long sequence = leader.committed.getSequence();
    group.submitRequest(1);
    long nanos =
        group.waitUntil("it commits", () -> leader.committed.getSequence() > sequence, SECOND);
    group.runFor(10 * MILLISECOND);
    return nanos;
  }

  /** Followers exchange only statuses, so the liars send messages of their own too. */
  private void repeatLie(Lie lie, List<Integer> liarIndexes) {
    for (TestReplica recipient : group.replicas) {
      for (int index : liarIndexes) {
        if (!liarIndexes.contains(recipient.index)) {
          recipient.injectMessage(
              index, falsifyMessage(lie, ConsensusMessage.getDefaultInstance()).toBuilder());
        }
      }
    }
    group.events.schedule(20 * MILLISECOND, () -> repeatLie(lie, liarIndexes));
  }

  private ConsensusMessage falsifyMessage(Lie lie, ConsensusMessage original) {
    ConsensusMessage.Builder message = original.toBuilder();
    SealedVote.Builder vote =
        message.getCommitVotesCount() > 0
            ? message.getCommitVotesBuilder(0).getSealedBuilder()
            : SealedVote.newBuilder();
    switch (lie) {
      case TOKENS -> vote.setTokens(drawBytes(vote.getTokens().size()));
      case HASHES -> vote.setTokenHashes(drawBytes(vote.getTokenHashes().size()));
      case CIPHERTEXTS -> vote.setCiphertexts(drawBytes(vote.getCiphertexts().size()));
      case SHORT_CIPHERTEXTS -> vote.setCiphertexts(drawBytes(group.random.nextInt(40)));
      case MASK -> vote.setPeerMask(group.random.nextInt(-2, 256));
      case CHANGING_KEY -> message.setTokenKey(drawBytes(Curve.KEY_BYTES));
      case SMALL_ORDER_KEY -> message.setTokenKey(ZERO_KEY);
      case SHORT_KEY -> message.setTokenKey(drawBytes(5));
      case FOREIGN_KEY -> message.setTokenKey(honestKey);
      case CONFIRMATIONS -> message.setSyncedCertificateSequence(Long.MAX_VALUE);
    }
    return message.build();
  }

  private ByteString drawBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    group.random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static Set<ByteString> readKeys(TestReplica replica) {
    Set<ByteString> keys = new HashSet<>();
    for (int offset = 0; offset < Consensus.KEY_MEMORY_BYTES; offset += Curve.KEY_BYTES) {
      keys.add(ByteString.copyFrom(replica.keyMemory.array(), offset, Curve.KEY_BYTES));
    }
    keys.remove(ZERO_KEY);
    return keys;
  }
}
