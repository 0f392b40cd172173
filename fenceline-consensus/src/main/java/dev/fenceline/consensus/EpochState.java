package dev.fenceline.consensus;

import com.google.protobuf.ByteString;
import dev.fenceline.protocol.crypto.Keyring;
import dev.fenceline.protocol.wire.EpochProof;
import dev.fenceline.protocol.wire.EpochReport;
import dev.fenceline.protocol.wire.SignedPrepareVote;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything that lasts for one epoch. A leader change replaces it. */
final class EpochState {
  private static final int REPORT_RESEND_TICKS = 2;

  /** The time that a leader's blocks in flight get to commit before it hands over. */
  private static final long DRAIN_TIMEOUT_NANOS = 20_000_000;

  /** A younger epoch does not end merely because another member outranks its leader. */
  private static final long MIN_EPOCH_NANOS = 5_000_000_000L;

  final EpochConfirmation confirmation;
  final TokenKeyExchange keyExchange;
  final VoteCollector collector;
  final Voter voter;
  final LeaderMonitor monitor;
  final ProposalQueue proposals;
  final Proposer proposer;
  final Suspicion suspicion;
  final long startNanos;

  private final NodeContext context;
  private @Nullable String drainReason;
  private @Nullable String stepDownReason;
  private int ticksUntilReport;
  private int handoverRequestCount;

  EpochState(NodeContext context, long graceNanos, Consumer<SignedPrepareVote> onPrepareVote) {
    this.context = context;
    confirmation = new EpochConfirmation(context);
    collector = new VoteCollector(context);
    keyExchange = new TokenKeyExchange(context);
    voter = new Voter(context, collector, keyExchange, onPrepareVote);
    monitor = new LeaderMonitor(context, graceNanos);
    proposals = new ProposalQueue(context, voter, monitor);
    proposer = new Proposer(context, voter, collector);
    suspicion = new Suspicion(context);
    startNanos = context.getNowNanos();
  }

  /** Returns whether the epoch's first block is known, which settles what is carried over. */
  boolean hasFirstBlock() {
    return proposals.hasAcceptedProposal() || proposer.hasProposed();
  }

  /** As leader, lets the blocks in flight commit and then ends the epoch. */
  void startHandover(String reason) {
    if (context.isLeader() && drainReason == null) {
      drainReason = reason;
      proposer.stopProposing();
      context.scheduler.schedule(DRAIN_TIMEOUT_NANOS, () -> stepDown(reason));
      context.scheduleStep();
    }
  }

  /** Ends the epoch for a rejoining peer. Followers first leave the leader time to hand over. */
  void onHandoverRequest(String reason) {
    if (context.isLeader()) {
      suspicion.allowRenewal();
      startHandover(reason);
    } else if (++handoverRequestCount > 2) {
      suspicion.addCause(reason);
    }
  }

  /** As leader, ends the epoch at once. */
  void stepDown(String reason) {
    if (stepDownReason == null) {
      stepDownReason = reason;
      proposer.stopProposing();
      context.scheduleStep();
    }
  }

  /** Reports, votes and proposes as far as the chain allows. */
  void runStep() {
    keyExchange.refreshOwnKey();
    confirmation.sendConfirmation();
    sendReport();
    if (context.isLeader()) {
      collector.formCertificates();
    }
    // A leader syncs and executes once per round, after it has sent the round.
    if (!proposer.hasProposed()) {
      voter.castVotes();
      voter.advanceExecution();
    }
    if (context.isLeader()) {
      proposer.runRound();
    }
    keyExchange.derivePairKeys();
    voter.replaceStaleVotes();
  }

  /** Returns the next epoch's proof once 5 replicas suspect the leader. */
  @Nullable EpochProof checkLeader() {
    String fault =
        context.isLeader() ? findOwnFault() : context.isActive ? monitor.findFault() : null;
    if (fault != null) {
      suspicion.addCause(fault);
    }
    return confirmation.isConfirmed() ? suspicion.exchangeSuspects() : null;
  }

  void onTick() {
    ticksUntilReport = Math.max(0, ticksUntilReport - 1);
    confirmation.onTick();
    keyExchange.onTick();
    suspicion.onTick();
    voter.onTick();
    if (context.isLeader()) {
      proposer.onTick();
      if (context.isActive
          && context.getNowNanos() - startNanos > MIN_EPOCH_NANOS
          && context.ranking.isLeaderOutranked()) {
        context.ranking.recordHandover();
        startHandover(
            Objects.requireNonNullElse(
                context.candidacy.findDeclineReason(), "a preferred member is available"));
      }
    } else {
      monitor.onTick();
      proposals.onTick();
    }
  }

  private @Nullable String findOwnFault() {
    if (drainReason != null && proposer.isDrained()) {
      stepDown(drainReason);
    } else if (proposer.isFarBehind()) {
      stepDown("the leader is catching up");
    } else if (proposer.isSuperseded()) {
      stepDown("the leader did not propose the epoch's blocks");
    }
    return stepDownReason;
  }

  private void sendReport() {
    Rank lock = context.state.getLock();
    if (ticksUntilReport > 0
        || !context.isActive
        || !confirmation.isConfirmed()
        || hasFirstBlock()
        || lock.epoch() >= context.getEpoch()) {
      return;
    }
    ticksUntilReport = REPORT_RESEND_TICKS;
    EpochReport.Builder report =
        EpochReport.newBuilder()
            .setReplicaIndex(context.ownIndex)
            .setCertifiedEpoch(lock.epoch())
            .setCertifiedSequence(lock.sequence());
    ByteString statement =
        ConsensusEncoding.encodeReport(context.group, context.getEpoch(), report.build());
    report.setSignature(context.signatures.sign(Keyring.Domain.EPOCH_REPORT, statement));
    if (context.isLeader()) {
      proposer.addOwnReport(report.build());
    } else {
      context.getPeer(context.getLeaderIndex()).send(context.createEnvelope().setReport(report));
    }
  }
}
