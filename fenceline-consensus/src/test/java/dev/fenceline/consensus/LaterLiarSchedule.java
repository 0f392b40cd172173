package dev.fenceline.consensus;

import static dev.fenceline.consensus.EventQueue.MILLISECOND;
import static dev.fenceline.consensus.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;

/**
 * Replica 4 forgets a block for which 4 commit votes may exist, and helps to commit in a later
 * epoch. Replica 1 does so too, as a twin. Then its paused process resumes in the old epoch.
 */
record LaterLiarSchedule(TestGroup group, boolean sealsVotes) {
  void runSchedule(boolean hasFifthCertificateHolder, long pauseNanos, Runnable beforeResume) {
    TestReplica rolledBack = group.getReplica(4);
    TestDisk oldDisk = rolledBack.disk.createCopy();
    TestReplica leaderTwin = group.createTwin(0);
    TestReplica lateLiarTwin = group.createTwin(1);
    long sequence = group.checker.getCommittedSequence();
    group.checker.faultyIndexes.addAll(List.of(0, 1, 4));
    group.links = (_, recipient) -> recipient.index != 1;
    // No certificate holds the prepare vote of replica 4, so no peer can expose its rollback.
    group.filter =
        (senderIndex, recipientIndex, message) -> {
          boolean isWithheld =
              (senderIndex == 4 && message.getPrepareVotesCount() > 0)
                  || (recipientIndex == 2 && message.getSyncedCertificateSequence() > 0)
                  || (senderIndex == 2 && message.getCommitVotesCount() > 0)
                  || (message.hasPrepareCertificate()
                      && (recipientIndex == 3
                          || (recipientIndex == 2 && !hasFifthCertificateHolder)));
          return isWithheld ? null : message;
        };
    group.getReplica(0).application.addRequest(-1);
    group.runFor(80 * MILLISECOND);
    assertThat(rolledBack.application.getExecutedHead().getSequence()).isEqualTo(sequence + 1);
    // Five sealed votes are readable, although the leader lacks one of them.
    assertThat(group.checker.getCommittedSequence())
        .isEqualTo(sequence + (sealsVotes && hasFifthCertificateHolder ? 1 : 0));

    List<TestReplica> oldSide = Stream.of(0, 1, 5, 6).map(group::getReplica).toList();
    oldSide.forEach(TestReplica::pause);
    // The faulty leader ignores the evidence of its own old disk.
    group.filter =
        (_, recipientIndex, message) ->
            recipientIndex == 0 && message.hasStatus()
                ? message.toBuilder().clearPrepareCertificate().build()
                : message;
    group.links = (sender, recipient) -> oldSide.contains(sender) == oldSide.contains(recipient);
    rolledBack.restartOn(oldDisk);
    Stream.of(2, 3).map(group::getReplica).forEach(replica -> replica.restartOn(replica.disk));
    leaderTwin.start();
    lateLiarTwin.start();
    group.commitRequest(10 * SECOND);
    group.runFor(pauseNanos);
    assertThat(rolledBack.application.committed.getEpoch()).isPositive();
    assertThat(group.checker.isCommitted(-1)).isEqualTo(hasFifthCertificateHolder);

    beforeResume.run();
    oldSide.forEach(TestReplica::resume);
    group.runFor(SECOND);
    assertThat(group.getReplica(1).application.getExecutedHead().getSequence())
        .isEqualTo(sequence + 1);

    List.of(group.getReplica(0), group.getReplica(1), leaderTwin, lateLiarTwin)
        .forEach(TestReplica::kill);
    group.healNetwork();
    group.commitRequest(10 * SECOND);
    group.waitUntilAllActive();
  }
}
