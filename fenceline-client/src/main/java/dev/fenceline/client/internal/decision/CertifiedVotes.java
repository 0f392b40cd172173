package dev.fenceline.client.internal.decision;

import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.protocol.batch.VoteTally;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.wire.CandidateStatus;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.Release;
import dev.fenceline.protocol.wire.ReleaseReason;
import dev.fenceline.protocol.wire.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** The votes on one attempt that the client has verified, with their certificates. */
final class CertifiedVotes {
  final VoteTally tally;

  private final AttemptPlan plan;
  private final Map<Integer, Certificate> certificatesByGroup = new TreeMap<>();

  CertifiedVotes(AttemptPlan plan) {
    this.plan = plan;
    this.tally = new VoteTally(plan.attempt(), plan.id(), plan.home().group);
  }

  void addVote(int group, Vote vote, Certificate certificate) {
    tally.addVote(group, vote);
    certificatesByGroup.put(group, certificate);
  }

  boolean hasVote(GroupSession session) {
    return certificatesByGroup.containsKey(session.group);
  }

  boolean hasDeclinedVote() {
    return tally.getVotes().values().stream().anyMatch(Vote::hasDeclined);
  }

  boolean hasReservation() {
    return tally.getVotes().values().stream()
        .anyMatch(vote -> hasStatus(vote, CandidateStatus.RESERVED));
  }

  List<Certificate> listParticipantVotes() {
    return listCertificates((group, vote) -> group != plan.home().group);
  }

  /** Returns the first group whose vote matches {@code isSelected}, or else any that has voted. */
  int selectGroup(Predicate<Vote> isSelected) {
    for (Map.Entry<Integer, Vote> entry : tally.getVotes().entrySet()) {
      if (isSelected.test(entry.getValue())) {
        return entry.getKey();
      }
    }
    return tally.getVotes().firstKey();
  }

  /** Returns the vote that proves the timestamp of an implied {@code release}, if it has one. */
  Certificate selectProof(Release release) {
    return getCertificate(
        selectGroup(
            vote ->
                vote.getProposedTimestamp() == release.getTimestamp()
                    && (release.getReason() != ReleaseReason.CONTENDED
                        || hasStatus(vote, CandidateStatus.BLOCKED))));
  }

  Certificate getCertificate(int group) {
    return Objects.requireNonNull(certificatesByGroup.get(group));
  }

  /** Returns the format 2 certificate. The votes must commit a candidate. */
  Certificate createCertificate() {
    return VoteCertificates.createCertificate(
        plan.bytes(),
        getCertificate(plan.home().group),
        listCertificates((group, vote) -> group != plan.home().group && !vote.hasDeclined()));
  }

  private List<Certificate> listCertificates(BiPredicate<Integer, Vote> isListed) {
    List<Certificate> certificates = new ArrayList<>(certificatesByGroup.size());
    for (Map.Entry<Integer, Vote> entry : tally.getVotes().entrySet()) {
      if (isListed.test(entry.getKey(), entry.getValue())) {
        certificates.add(getCertificate(entry.getKey()));
      }
    }
    return certificates;
  }

  private static boolean hasStatus(Vote vote, CandidateStatus status) {
    return vote.getCandidatesList().stream().anyMatch(candidate -> candidate.getStatus() == status);
  }
}
