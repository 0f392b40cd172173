package dev.fenceline.testkit.check;

import com.google.protobuf.ByteString;
import dev.fenceline.ledger.state.CommitPosition;
import dev.fenceline.protocol.Limits;
import dev.fenceline.protocol.Names;
import dev.fenceline.protocol.certificate.CertificateVerifier;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.certificate.VoteCertificates;
import dev.fenceline.protocol.config.ClusterConfig;
import dev.fenceline.protocol.config.RetentionPolicy;
import dev.fenceline.protocol.config.ShardMap;
import dev.fenceline.protocol.crypto.Digests;
import dev.fenceline.protocol.crypto.Ed25519Keyring;
import dev.fenceline.protocol.effect.Effect;
import dev.fenceline.protocol.effect.PartCodec;
import dev.fenceline.protocol.wire.Candidate;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.HistoryAnswer;
import dev.fenceline.protocol.wire.HistoryQuery;
import dev.fenceline.protocol.wire.OutcomeKind;
import dev.fenceline.protocol.wire.Receipt;
import dev.fenceline.protocol.wire.ResourceAnswer;
import dev.fenceline.protocol.wire.ResourceQuery;
import dev.fenceline.protocol.wire.Verdict;
import dev.fenceline.testkit.check.CheckReport.Counter;
import dev.fenceline.testkit.history.Call;
import dev.fenceline.testkit.history.HistoryHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Checks each call by itself, and adds it to the index. One instance serves one thread. */
final class CallChecker {
  /** The history that a call is from. */
  record Origin(int historyIndex, HistoryHeader header) {
    HistoryInstant createInstant(long nanos) {
      return new HistoryInstant(
          header.originUnixMicros() * 1000 + nanos,
          historyIndex,
          TimeUnit.MILLISECONDS.toNanos(header.clockToleranceMillis()));
    }

    int getClient(Call call) {
      return historyIndex << 14 | call.span().coordinator();
    }
  }

  private final ClusterConfig config;
  private final List<ShardMap> shardMaps;
  private final HistoryIndex index;
  private final CheckReport report;
  private final int signatureInterval;
  private final CertificateVerifier verifier;
  private long certificateCount;

  CallChecker(ClusterConfig config, HistoryIndex index, CheckReport report, int signatureInterval) {
    this.config = config;
    this.shardMaps = config.getShardMap().listRoutings();
    this.index = index;
    this.report = report;
    this.signatureInterval = signatureInterval;
    // A shared keyring would serialize the threads on each replica's key.
    // GroupCheck compares each certificate's receipt with the group's verified stream.
    this.verifier =
        new CertificateVerifier(config, Ed25519Keyring.createVerifier(config)).withExpiredKeys();
  }

  /** Throws {@link IllegalArgumentException} if a call that succeeded names an unknown terminal. */
  void checkCall(Origin origin, Call call) {
    HistoryInstant start = origin.createInstant(call.span().startNanos());
    HistoryInstant end = origin.createInstant(call.span().endNanos());
    switch (call) {
      case Call.Launch _ -> {}
      case Call.Commit commit -> checkCommit(origin, commit, start, end);
      case Call.Abort abort -> {
        if (abort.outcome().status() != Call.Status.REFUSED) {
          index.getOrCreateDecision(abort.decision()).hasAbortCall = true;
          checkOutcome(call, abort.decision(), abort.outcome(), DecisionRecord.NO_CLIENT, end);
        }
      }
      case Call.ReadOutcome read -> checkOutcomeRead(read, start, end);
      case Call.ReadResource(var _, ResourceQuery query, ResourceAnswer answer, var _) -> {
        if (answer != null) {
          getGroupOf(query.getResource()).addResourceRead(query, answer, start, end);
        }
      }
      case Call.ReadHistory(var _, HistoryQuery query, HistoryAnswer answer, var _) -> {
        if (answer != null
            && !getGroupOf(query.getResource()).addHistoryRead(query, answer, start, end)) {
          report.addViolation(
              Promise.P4,
              "a history read of resource=%s has versions that are not consecutive"
                  .formatted(Names.quote(query.getResource())));
        }
      }
    }
  }

  private void checkCommit(
      Origin origin, Call.Commit commit, HistoryInstant start, HistoryInstant end) {
    Call.Outcome outcome = commit.outcome();
    if (outcome.status() == Call.Status.REFUSED) {
      return;
    }
    DecisionRecord decision = index.getOrCreateDecision(commit.decision());
    int client = origin.getClient(commit);
    synchronized (decision) {
      decision.addCommitCall(
          client, origin.createInstant(commit.launchStartNanos()), start, addRoutedIds(commit));
    }
    for (Call.Branch branch : commit.branches()) {
      if (!branch.effects().isEmpty()
          && (outcome.status() == Call.Status.UNKNOWN || branch.id().equals(outcome.branchId()))) {
        checkBranchId(decision, branch);
      }
    }
    checkOutcome(commit, commit.decision(), outcome, client, end);
  }

  /** The id binds the effects that the planner asked for to the parts that the groups applied. */
  private void checkBranchId(DecisionRecord decision, Call.Branch branch) {
    branch
        .effects()
        .forEach(effect -> getGroupOf(effect.resource()).addChangedResource(effect.resource()));
    if (shardMaps.stream()
        .noneMatch(
            shardMap -> computeBranchId(decision.key, branch, shardMap).equals(branch.id()))) {
      report.addViolation(
          Promise.P3,
          "%s: branch_id=%s is not the id of the effects that the call asked for"
              .formatted(decision, Digests.formatHex(branch.id())));
    }
  }

  /** A call without an outcome cannot know under which version of the map a branch commits. */
  private List<Call.Branch> addRoutedIds(Call.Commit commit) {
    if (shardMaps.size() == 1 || commit.outcome().status() != Call.Status.UNKNOWN) {
      return commit.branches();
    }
    List<Call.Branch> branches = new ArrayList<>(commit.branches());
    for (Call.Branch branch : commit.branches()) {
      for (ShardMap shardMap : branch.effects().isEmpty() ? List.<ShardMap>of() : shardMaps) {
        branches.add(
            new Call.Branch(
                computeBranchId(commit.decision(), branch, shardMap), branch.effects()));
      }
    }
    return branches;
  }

  private ByteString computeBranchId(DecisionKey decision, Call.Branch branch, ShardMap shardMap) {
    Map<Integer, List<Effect>> parts = new TreeMap<>();
    for (Effect effect : branch.effects()) {
      parts
          .computeIfAbsent(shardMap.getGroup(effect.resource()), _ -> new ArrayList<>())
          .add(effect);
    }
    Candidate.Builder candidate = Candidate.newBuilder();
    parts.forEach(
        (group, effects) -> {
          ByteString digest =
              Digests.computeDigest(Digests.Domain.PART, PartCodec.encodePart(effects));
          candidate.addPartsBuilder().setGroup(group).setDigest(digest);
          index.getGroup(group).addRepairDigest(digest, computeRepairDigest(effects, digest));
        });
    return Digests.computeBranchId(decision, candidate.build());
  }

  /** A repair has the effects of its part without the commands. */
  private static ByteString computeRepairDigest(List<Effect> effects, ByteString partDigest) {
    List<Effect> repaired =
        effects.stream().filter(effect -> !(effect instanceof Effect.ExternalCommand)).toList();
    return repaired.size() == effects.size()
        ? partDigest
        : Digests.computeDigest(
            Digests.Domain.PART,
            repaired.isEmpty()
                ? new byte[0]
                : PartCodec.encodeSubset(repaired, Limits.MAX_EFFECTS_PER_BRANCH));
  }

  private void checkOutcomeRead(Call.ReadOutcome read, HistoryInstant start, HistoryInstant end) {
    if (read.outcome().status() == Call.Status.UNDECIDED) {
      DecisionRecord decision = index.getOrCreateDecision(read.decision());
      synchronized (decision) {
        decision.undecidedReadStart =
            HistoryInstant.selectLatest(decision.undecidedReadStart, start);
      }
    } else {
      checkOutcome(read, read.decision(), read.outcome(), DecisionRecord.NO_CLIENT, end);
    }
  }

  private void checkOutcome(
      Call call, DecisionKey key, Call.Outcome outcome, int client, HistoryInstant end) {
    OutcomeKind kind =
        switch (outcome.status()) {
          case COMMITTED -> OutcomeKind.COMMITTED;
          case REJECTED -> OutcomeKind.REJECTED;
          case ABORTED -> OutcomeKind.ABORTED;
          case UNKNOWN, REFUSED, UNDECIDED -> null;
        };
    if (kind == null) {
      return;
    }
    DecisionRecord decision = index.getOrCreateDecision(key);
    long claim =
        DecisionRecord.computeClaimFingerprint(kind, outcome.branchId(), outcome.commitTimestamp());
    Certificate certificate = outcome.certificate();
    if (certificate != null) {
      checkCertificate(decision, certificate, kind, claim, call instanceof Call.Commit);
    } else if (!(call instanceof Call.ReadOutcome)) {
      report.addViolation(
          kind == OutcomeKind.COMMITTED ? Promise.P2 : Promise.P5,
          "%s is reported as %s without a certificate".formatted(decision, kind));
    }
    synchronized (decision) {
      if (decision.claimFingerprint != 0 && decision.claimFingerprint != claim) {
        report.addViolation(Promise.P1, decision + " is reported with two different outcomes");
      }
      decision.claimFingerprint = claim;
      if (decision.outcomeReturn == null || end.nanos() < decision.outcomeReturn.nanos()) {
        decision.outcomeReturn = end;
        decision.outcomeClient = client;
      }
    }
  }

  private void checkCertificate(
      DecisionRecord decision,
      Certificate certificate,
      OutcomeKind kind,
      long claim,
      boolean isCommitCall) {
    CertificateVerifier.CertifiedResult certified;
    try {
      certified = verifyCertificate(certificate);
    } catch (InvalidCertificateException | IllegalArgumentException exception) {
      report.addViolation(
          Promise.P2, decision + " has an invalid certificate: " + exception.getMessage());
      return;
    }
    Verdict verdict = certified.result().getVerdict();
    DecisionOutcome outcome = verdict.getOutcome();
    if (!verdict.getDecision().equals(decision.key)
        || DecisionRecord.computeClaimFingerprint(outcome) != claim) {
      report.addViolation(
          kind == OutcomeKind.COMMITTED ? Promise.P1 : Promise.P5,
          "%s is reported as %s, but its certificate is for %s with outcome=%s branch_id=%s commit_timestamp=%d"
              .formatted(
                  decision,
                  kind,
                  CommitPosition.formatDecision(verdict.getDecision()),
                  outcome.getKind(),
                  Digests.formatHex(outcome.getBranchId()),
                  outcome.getCommitTimestamp()));
      return;
    }
    for (Certificate part : VoteCertificates.splitCertificate(certificate)) {
      Receipt receipt = VoteCertificates.parseAnyFormat(part).receipt();
      index
          .getGroup(receipt.getGroup())
          .addReceipt(
              receipt.getEpoch(),
              receipt.getSequence(),
              Fingerprints.computeFingerprint(part.getProof().getReceipts(0)));
    }
    outcome
        .getBranch()
        .getPartsList()
        .forEach(part -> index.getGroup(part.getGroup()).isTouched = true);
    long fingerprint = Fingerprints.computeFingerprint(outcome);
    boolean isReconstructed = DecisionRecord.isReconstructed(outcome, certified.receipt());
    synchronized (decision) {
      decision.outcomeSequence = outcome.getSequence();
      if (isReconstructed) {
        return;
      }
      if (decision.outcomeFingerprint != 0 && decision.outcomeFingerprint != fingerprint) {
        report.addViolation(
            Promise.P6, decision + " has certificates for two outcomes; run `fenceline audit`");
      }
      decision.outcomeFingerprint = fingerprint;
      decision.retainedUntil =
          Math.max(
              decision.retainedUntil,
              RetentionPolicy.fromConfig(config).computeRetainedUntil(verdict));
      decision.isOwnAttempt |=
          isCommitCall && verdict.getAttemptId().equals(outcome.getAttemptId());
    }
  }

  private CertificateVerifier.CertifiedResult verifyCertificate(Certificate certificate)
      throws InvalidCertificateException {
    report.addCount(Counter.CERTIFICATES, 1);
    if (certificateCount++ % signatureInterval == 0) {
      report.addCount(Counter.CERTIFICATES_WITH_VERIFIED_SIGNATURES, 1);
      return verifier.verifyAnyFormat(certificate);
    }
    return VoteCertificates.readAnyFormat(
        certificate,
        part -> {
          Receipt receipt = VoteCertificates.parseAnyFormat(part).receipt();
          return new CertificateVerifier.CertifiedResult(
              receipt, verifier.verifyResult(part.getProof(), receipt, part.getIncluded()));
        });
  }

  private GroupHistory getGroupOf(String resource) {
    return index.getHistoryOf(resource);
  }
}
