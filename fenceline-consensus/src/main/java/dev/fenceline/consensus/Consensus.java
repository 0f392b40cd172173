package dev.fenceline.consensus;

import dev.fenceline.protocol.Principal;
import dev.fenceline.protocol.Quorums;
import dev.fenceline.protocol.crypto.Curve;
import dev.fenceline.protocol.wire.ConsensusMessage;
import dev.fenceline.protocol.wire.Receipt;
import java.nio.ByteBuffer;

/**
 * Agreement in one group, as a deterministic state machine on the node's scheduler thread. It sends
 * through the environment's network.
 */
public interface Consensus {
  int KEY_MEMORY_BYTES = Quorums.GROUP_SIZE * Curve.KEY_BYTES;

  /**
   * Before {@link #start}, moves the keys of sealed votes from the heap to the first {@link
   * #KEY_MEMORY_BYTES} of {@code memory}. The caller may zero it only once no event can follow.
   */
  void setKeyMemory(ByteBuffer memory);

  /**
   * Replays the log, executes the blocks after {@code base} and starts recovery.
   *
   * @param base the committed receipt at which the application's state stands; the default instance
   *     for the initial state
   */
  void start(Receipt base);

  void onMessage(int senderIndex, ConsensusMessage message);

  void onPeerConnected(int peerIndex);

  void onPeerDisconnected(int peerIndex);

  /** Signals that {@link RequestSource#hasPendingRequests} may have become true. */
  void onRequestsPending();

  /** As leader, sends the latest commit proof without waiting for a block that could carry it. */
  void expediteCommitProof();

  /** Signals that the execution of {@link Application#startExecution} has ended. */
  void onExecutionFinished();

  /** Returns how long a forwarded request may wait before {@link #onRequestTimeout}. It adapts. */
  long getRequestTimeoutNanos();

  /** Returns the same for a request that more blocks have overtaken than any load explains. */
  long getOvertakenTimeoutNanos();

  /** Reports a small forwarded request's time to commit. A sustained delay deposes the leader. */
  void recordRequestLatency(long latencyNanos);

  /**
   * Reports the same for a request of {@code sender} that more blocks have overtaken than any load
   * explains. Other senders' prompt requests do not offset it.
   */
  void recordOvertakenRequest(Principal sender, long latencyNanos);

  /**
   * Reports input that came from a client and that no replica can forge or repeat. It extends
   * timeouts.
   */
  void recordClientBytes(Principal client, long byteCount);

  /** Returns whether the clients' load may saturate the leader. */
  boolean isLoaded();

  /** Suspects the current leader for a short time; call it again while the cause persists. */
  void suspectLeader(String reason);

  /** Like {@link #suspectLeader}, but it counts toward the backoff of the request timeout. */
  void onRequestTimeout(String reason);

  /** As leader, hands over, and declines the leadership for 10 minutes. Otherwise does nothing. */
  void startHandover();

  /** Returns whether this replica leads, or expects to after a failure or a handover. */
  boolean isLeaderOrSuccessor();

  /**
   * Enters the first epoch of a new key, unless it has begun. That needs no proof, because each
   * replica does so by itself, once it knows the replacement.
   */
  void enterKeyEpoch(long startEpoch);

  /** Signals that the application has replaced its state with a later, committed one. */
  void onSnapshotInstalled(Receipt base);

  /**
   * Signals that neither a restart nor a snapshot's recipient needs blocks up to {@code sequence}.
   */
  void releaseBlocksThrough(long sequence);

  long getEpoch();

  boolean isLeader();

  /**
   * Returns whether the replica may answer clients: it has recovered, and has executed every block
   * that it ever commit-voted for and that may still commit.
   */
  boolean isActive();

  /** Returns what the replica waits for, as text for an operator; empty while it is active. */
  String getRecoveryCause();

  /**
   * Returns why this replica cannot take part in a commit, as text for an operator: an overdue sync
   * of its log or, if it is active, the lack of a working quorum. Otherwise it is empty.
   */
  String getStallCause();

  /**
   * Returns the lowest {@linkplain StorageStatus#getHistoryBoundary history boundary} that 4 voting
   * peers claim to be at or below. With fewer peers it returns the highest of theirs, or 0.
   */
  long getQuorumHistoryBoundary();

  /** Returns the round trip to the fourth nearest peer, without short-lived queues. */
  long getQuorumRoundTripNanos();

  /** Returns the duration of a log sync in a quorum, without the time in queues. */
  long getQuorumSyncNanos();

  /** Returns this replica's block interval as leader, as a multiple of the setting. */
  int getBlockIntervalMultiple();

  /**
   * Verifies and applies the proof of the last {@link VoteAuthentication#acceptAuthenticProof} now.
   */
  void verifyAuthenticProof();
}
