package dev.fenceline.testkit.byzantine;

/** A misbehavior of a replica. */
public enum Behavior {
  /** Proposes rival blocks to different followers, and votes for every proposal. */
  EQUIVOCATE,
  /** Acknowledges launches that it never ran. */
  CLAIM_EFFECTS,
  /** Denies launches that it ran and batches that committed. */
  HIDE_EFFECTS,
  /** Withholds certificates, and reports none in a leader change. */
  HIDE_CERTIFICATES,
  /** Reports a forged, newer certificate in a leader change. */
  FORGE_CERTIFICATES,
  /** Gives clients forged or misplaced certificates, and false evidence. */
  FALSE_REPLIES,
  /** Inverts feasibility, and misreports contention, the epoch and the clock. */
  FALSE_HINTS,
  /** Answers reads with the initial state. */
  STALE_READS,
  /** Gives a recovering peer a false epoch, height, blocks and snapshots. */
  FALSE_SNAPSHOTS,
  /** Leaves results out of a consumer's stream, or starves it. */
  OMIT_RESULTS,
  /** Changes the ranking in coordinators' attempts. */
  PICK_WINNER,
  /** Ignores the batches of coordinator 0. */
  CENSOR,
  /** Claims overload to clients, and orders only what followers forward. */
  REFUSE_CLIENTS,
  /** Delays agreement by less than the leader timeout. */
  SLOW,
  /** Adds a little less than {@code slow_leader_margin_ms} to each block. */
  DELAY_BLOCKS,
  /** Holds every batch for a little less than the leader timeout. */
  DELAY_REQUESTS,
  /** Holds each batch for less than a client's timeout, unless a follower forwards it. */
  DELAY_DIRECT_REQUESTS,
  /** Drops, delays, reorders, repeats and corrupts the frames that it relays. */
  TAMPER_RELAYED,
  /** Delays relayed requests by less than the client's timeout for the relay. */
  DELAY_RELAYED,
  /** Answers relayed reads in the name of the other replicas. */
  FORGE_RELAYED,
  /** Neither sends results to other groups nor accepts theirs. */
  WITHHOLD_FORWARDED,

  /** Omits, delays, corrupts and forges the results that it sends to other groups or to its own. */
  TAMPER_FORWARDED,

  /** Puts valid MACs on invalid signatures, and passes on those of other faulty signers. */
  INVALID_SIGNATURES,
  /** Only passes on the invalid signatures of others, so it stays leader for longer. */
  ACCEPT_INVALID_SIGNATURES,
  /** Sends MACs that are valid for only some replicas. */
  PARTIAL_MACS,
  /** Sends sealed votes with wrong tokens, hashes, ciphertexts or masks. */
  FALSE_SEALS,
  /** Announces stale, foreign, invalid and ever-changing token keys. */
  FALSE_KEYS,
  /** Sends nothing. */
  SILENT,
  /** Sends nothing to a changing subset of peers and clients. */
  SELECTIVE,
  /** Sends votes for distant epochs and sequences, suspects and handover requests. */
  FLOOD,
  /** Repeats old frames. */
  REPLAY,
  /** Withholds commit proofs from some peers, or gives them older proofs and certificates. */
  OLD_CERTIFICATES,
  /** Proves a later epoch to some peers with expired suspects. */
  OLD_SUSPECTS,
  /** Always offers to lead, reports false round trips, and names each peer another next epoch. */
  STEER_LEADER,
  /** As a new leader, extends the lowest block that any 5 reports, however old, allow. */
  OLD_REPORTS,
  /** Sends block pages and snapshot messages that nobody requested. */
  UNSOLICITED_CATCH_UP,
  /** Alters random fields of its frames. */
  CORRUPT,
  /** Runs two copies with one key, each connected to a changing part of the cluster. */
  TWINS;

  /**
   * Returns whether it makes false consensus statements, which stay usable after it has stopped.
   */
  public boolean isIrrevocable() {
    return switch (this) {
      case EQUIVOCATE,
          ACCEPT_INVALID_SIGNATURES,
          INVALID_SIGNATURES,
          HIDE_CERTIFICATES,
          FORGE_CERTIFICATES,
          FALSE_REPLIES,
          FALSE_SNAPSHOTS,
          FLOOD,
          REPLAY,
          CORRUPT,
          OLD_CERTIFICATES,
          OLD_SUSPECTS,
          OLD_REPORTS,
          STEER_LEADER,
          TWINS ->
          true;
      default -> false;
    };
  }
}
