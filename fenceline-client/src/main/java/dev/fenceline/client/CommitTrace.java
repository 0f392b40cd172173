package dev.fenceline.client;

/** The durations of the consecutive stages of one commit call, which add up to the call's. */
public interface CommitTrace {
  /**
   * The stages from {@link #CLIENT_QUEUE} on are those of the request that returned the outcome.
   * Its group's leader reports the three from {@link #LEADER_QUEUE} without a proof. If it reports
   * none, or more than the round trip, they count as {@link #NETWORK}.
   */
  enum Stage {
    /** Until the first attempt, which needs acknowledged launches and the client's admission. */
    LAUNCH_WAIT,
    /** Earlier attempts and rounds, with the pauses between them. */
    EARLIER_ROUNDS,
    /** Until the client has signed and sent the request's batch. */
    CLIENT_QUEUE,

    /** Until the leader proposes the request's block. */
    LEADER_QUEUE,
    /** Until the leader has 5 prepare votes. */
    PREPARE_PHASE,
    /** Until the leader has 5 commit votes, each of which follows a sync and the execution. */
    COMMIT_PHASE,
    /** The rest of the round trip: the network, and the waits for both ends' event loops. */
    NETWORK,
    /** From the reply's arrival until its certificate is verified and the call ends. */
    VERIFICATION
  }

  long getNanos(Stage stage);
}
