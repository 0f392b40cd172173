package dev.fenceline.client.internal.decision;

import dev.fenceline.client.FencelineException;
import dev.fenceline.client.internal.call.PendingCall;
import dev.fenceline.client.internal.group.GroupSession;
import dev.fenceline.client.internal.group.GroupSessions;
import dev.fenceline.client.internal.group.PendingRequest;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.certificate.InvalidCertificateException;
import dev.fenceline.protocol.wire.Certificate;
import dev.fenceline.protocol.wire.DecisionKey;
import dev.fenceline.protocol.wire.DecisionOutcome;
import dev.fenceline.protocol.wire.Frame;
import dev.fenceline.protocol.wire.Query;
import dev.fenceline.protocol.wire.ReadRequest;
import dev.fenceline.protocol.wire.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the certificate of an outcome from the block that recorded it, which writes nothing. It
 * takes the outcome that 3 replicas prove, because one liar could show a block that a restore lost.
 */
final class StoredOutcomeCall extends PendingCall<StoredOutcomeCall.CertifiedVerdict> {
  record CertifiedVerdict(Verdict verdict, Certificate certificate) {}

  private final class CertificateExchange extends PendingRequest {
    @Override
    protected void sendToReplica(int replicaIndex) {
      if ((answeredMask & 1 << replicaIndex) == 0) {
        ReadRequest.Builder request =
            ReadRequest.newBuilder()
                .setRequestId(id)
                .setQuery(Query.newBuilder().setOutcome(decision))
                .setDigestOnly(true)
                .setIncludeCertificate(true);
        session.router.sendFrame(replicaIndex, Frame.newBuilder().setRead(request).build());
      }
    }

    @Override
    protected void onReply(int replicaIndex, Frame frame) {
      if (frame.hasReadReply()
          && !frame.getReadReply().hasRefusal()
          && (answeredMask & 1 << replicaIndex) == 0) {
        answeredMask |= 1 << replicaIndex;
        addCertificate(frame.getReadReply().getCertificate());
      }
    }

    @Override
    protected void onDistrust(FencelineException failure) {
      fail(failure);
    }
  }

  private final GroupSession session;
  private final DecisionKey decision;
  private final FencelineException refusal;
  private final long id;
  private final List<DecisionOutcome> provenOutcomes = new ArrayList<>();
  private int answeredMask;

  /** Fails with {@code refusal} if too few replicas of {@code homeGroup} have a certificate. */
  StoredOutcomeCall(
      GroupSessions sessions, int homeGroup, DecisionKey decision, FencelineException refusal) {
    this.session = sessions.getSession(homeGroup);
    this.decision = decision;
    this.refusal = refusal;
    this.id = sessions.createMessageId();
  }

  @Override
  protected void onStart() {
    session.requests.sendRequest(id, new CertificateExchange());
  }

  @Override
  protected void onFinish() {
    session.requests.removeRequest(id);
  }

  @Override
  protected String describeWait() {
    return "a stored certificate from group=" + session.group;
  }

  private void addCertificate(Certificate certificate) {
    Verdict verdict = findVerdict(certificate);
    FencelineException distrust = session.health.findDistrust();
    if (distrust != null) {
      fail(distrust);
    } else if (verdict != null) {
      provenOutcomes.add(verdict.getOutcome());
      if (Collections.frequency(provenOutcomes, verdict.getOutcome()) == Quorums.WEAK_QUORUM) {
        complete(new CertifiedVerdict(verdict, certificate));
      }
    } else if (Integer.bitCount(answeredMask) - provenOutcomes.size() == Quorums.QUORUM) {
      fail(refusal);
    }
  }

  /** Returns null unless {@code certificate} proves an outcome of the decision. */
  private @Nullable Verdict findVerdict(Certificate certificate) {
    try {
      Verdict verdict = session.verifyVerdict(certificate);
      return verdict.hasOutcome() && verdict.getDecision().equals(decision) ? verdict : null;
    } catch (InvalidCertificateException exception) {
      return null;
    }
  }
}
