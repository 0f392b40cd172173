/*
 * A group of 7 that replaces the keys of its replicas in turn. Each epoch has one pair of rival
 * blocks. The first key set has two epochs, so a block can be dropped below its pin, and each other
 * set has one. Replicas 5 and 6 and every leader are Byzantine, and they get each retired key once
 * its replacement is pinned. Epochs run one after another: no honest replica remains in an epoch
 * until a key of it is stolen.
 *
 * The properties are those of a verifier with the current membership log: the receipts that it
 * accepts are on one chain, and it accepts none without an honest signer.
 *
 * Commit votes wait for direct confirmations or, with SEALED_VOTES, are sealed. The adversary keeps
 * sealed votes, and opens them whenever it has the tokens of 5 replicas. A stolen signing key yields
 * no token for a vote that is already sealed.
 *
 * Broken variants: RETIRED_KEY_COUNTS, IGNORE_PIN, NO_EXPIRY, REPLACE_BEFORE_PIN;
 * UNCONFIRMED_CERTIFICATE, in which a commit vote needs only the voter's own sync; and NO_ERASURE,
 * in which the token keys are stolen with the signing key, or derived from it.
 *
 * LATE_TOKENS must pass: one honest replica stays in epoch 0, and releases its tokens and its
 * sealed vote after keys are stolen, but accepts no message that a stolen key authenticates.
 *
 * LAGGING_REPLICA keeps every rule and drops the assumption: one honest replica hears nothing until
 * keys are stolen, and then votes in epoch 0. Its counterexample is a known issue of the protocol.
 */

#ifndef SET_COUNT
#define SET_COUNT 4
#endif
#define HONEST_COUNT 5
#define FAULTY_COUNT 2
#define QUORUM 5
#define EXPIRY_KEY_COUNT 3
#if defined(LAGGING_REPLICA) || defined(LATE_TOKENS)
#define LAGGING_COUNT 1
#else
#define LAGGING_COUNT 0
#endif

/* Block 0 is the genesis, and epoch e has blocks 2e + 1 and 2e + 2, so numbers order the ranks. */
#define BLOCK_COUNT (2 * SET_COUNT + 3)
#define get_epoch(block) (((block) - 1) / 2)
#define get_set(e) ((e) > 0 -> (e) - 1 : 0)
#define get_block_set(block) get_set(get_epoch(block))
#define get_rank(block) (((block) + 1) / 2)

byte parent[BLOCK_COUNT], sequence[BLOCK_COUNT];
byte prepare_count[BLOCK_COUNT], commit_count[BLOCK_COUNT];

/* The number of honest replicas whose highest certificate has each rank. */
byte lock_count[SET_COUNT + 2];

/* pin[k] is the last block under key set k, for k < pinned_count. */
byte pin[SET_COUNT];
bool has_late_vote;
byte pinned_count, stolen_count, epoch;
byte block, other, ancestor, rank, count, moved_count;

/* The adversary's signatures that are valid in an epoch. */
#ifdef RETIRED_KEY_COUNTS
#define count_forged(e) (FAULTY_COUNT + stolen_count)
#else
#define count_forged(e) (FAULTY_COUNT + (stolen_count > get_set(e) -> stolen_count - get_set(e) : 0))
#endif

#define is_certified(b) ((b) == 0 || prepare_count[b] + count_forged(get_epoch(b)) >= QUORUM)
#define is_signed(b) (count_opened(b) + count_forged(get_epoch(b)) >= QUORUM)

#ifdef NO_EXPIRY
#define is_expired(e) false
#else
#define is_expired(e) (get_set(epoch) - get_set(e) >= EXPIRY_KEY_COUNT)
#endif

#ifdef IGNORE_PIN
#define is_before_pin(e, s) true
#else
#define is_before_pin(e, s) (get_set(e) >= pinned_count || (s) < sequence[pin[get_set(e)]])
#endif

#ifdef NO_ERASURE
#define FORGED_TOKEN_COUNT count_forged(0)
#else
#define FORGED_TOKEN_COUNT FAULTY_COUNT
#endif

/* In a key set's last epoch the pin suffices, so votes there need no confirmations or tokens. */
#ifdef SEALED_VOTES
#define is_opened(b) (get_epoch(b) > 0 || commit_count[b] + FORGED_TOKEN_COUNT >= QUORUM)
#else
#define is_opened(b) true
#endif
#if defined(SEALED_VOTES) || defined(UNCONFIRMED_CERTIFICATE)
#define is_cast(synced_count) true
#else
#define is_cast(synced_count) (epoch > 0 || (synced_count) + FAULTY_COUNT >= QUORUM)
#endif
#ifdef LAGGING_REPLICA
#define count_opened(b) (is_opened(b) -> commit_count[b] : ((b) == 1 && has_late_vote))
#else
#define count_opened(b) (is_opened(b) -> commit_count[b] : 0)
#endif

#define is_pinned(b) (get_block_set(b) < pinned_count && pin[get_block_set(b)] == (b))
#define is_admitted(e, s) (is_before_pin(e, s) && !is_expired(e))
#define is_accepted(b) (is_signed(b) && (is_pinned(b) || is_admitted(get_epoch(b), sequence[b])))

/* Chooses a certified parent that 5 reports allow. A false report claims the genesis. */
inline propose_block(b) {
  select (other : 0 .. 2 * epoch);
  count = count_forged(epoch);
  for (rank : 0 .. get_rank(other)) {
    count = count + lock_count[rank]
  }
  if
  :: is_certified(other) && count >= QUORUM ->
    /* Each honest replica votes for at most one of the rivals. */
    select (count : 0 .. HONEST_COUNT - LAGGING_COUNT - prepare_count[2 * epoch + 1]);
    prepare_count[b] = count
  :: else -> skip
  fi;
  parent[b] = (prepare_count[b] > 0 -> other : 0);
  /* A block of epoch 1 stands for two, so that the pin can be above a dropped block of epoch 0. */
  sequence[b] = sequence[parent[b]] + (epoch == 1 -> 2 : 1)
}

/* Any honest replicas that have not done so in this epoch sync the certificate, and vote. */
inline cast_commit_votes(b) {
  for (rank : 0 .. epoch) {
    if
    :: is_certified(b) ->
      select (moved_count : 0 .. lock_count[rank]);
      lock_count[rank] = lock_count[rank] - moved_count;
      lock_count[epoch + 1] = lock_count[epoch + 1] + moved_count;
      count = count + moved_count
    :: else
    fi
  }
  commit_count[b] = (is_cast(count) -> count : 0);
  if
  :: is_signed(b) && pinned_count < get_set(epoch) ->
    for (rank : pinned_count .. get_set(epoch) - 1) {
      pin[rank] = parent[b]
    }
    pinned_count = get_set(epoch)
  :: else
  fi
}

/* The lagging replica votes for block 1; in LAGGING_REPLICA, on 4 forged keys' confirmations. */
inline cast_late_commit_vote() {
  if
  :: LAGGING_COUNT + count_forged(0) >= QUORUM && !has_late_vote ->
    has_late_vote = true;
    commit_count[1] = commit_count[1] + LAGGING_COUNT
  :: else
  fi
}

inline check_verifier() {
  for (block : 1 .. 2 * epoch + 2) {
    /* A receipt that the adversary invents may have any sequence, and 1 passes the most pins. */
    assert(count_forged(get_epoch(block)) < QUORUM || !is_admitted(get_epoch(block), 1));
    for (other : 1 .. block - 1) {
      ancestor = block;
      do
      :: ancestor > other -> ancestor = parent[ancestor]
      :: else -> break
      od;
      assert(!is_accepted(block) || !is_accepted(other) || ancestor == other)
    }
  }
}

inline clear_temporaries() {
  block = 0; other = 0; ancestor = 0; rank = 0; count = 0; moved_count = 0
}

/* Merges states that differ only in votes above a quorum, or in blocks that a commit outranks. */
inline normalize_counts() {
  for (block : 1 .. 2 * epoch + 2) {
    count = QUORUM - FAULTY_COUNT;
    commit_count[block] = (commit_count[block] > count -> count : commit_count[block]);
    prepare_count[block] = (get_block_set(block) >= pinned_count && is_certified(block) -> count : 0)
  }
}

active proctype group() {
  /* Block 0 stands for the earlier history of the first key set. */
  sequence[0] = 2;
  lock_count[0] = HONEST_COUNT - LAGGING_COUNT;
  do
  :: atomic { propose_block(2 * epoch + 1); clear_temporaries() }
    atomic { propose_block(2 * epoch + 2); normalize_counts(); clear_temporaries() }
    atomic { cast_commit_votes(2 * epoch + 1); clear_temporaries() }
    atomic { cast_commit_votes(2 * epoch + 2); clear_temporaries() }
    d_step {
#ifndef REPLACE_BEFORE_PIN
      stolen_count = pinned_count;
#endif
#if LAGGING_COUNT > 0
      cast_late_commit_vote();
#endif
      check_verifier();
      normalize_counts();
      clear_temporaries()
    }
    if
#ifdef REPLACE_BEFORE_PIN
    :: epoch < SET_COUNT -> epoch++; stolen_count = get_set(epoch)
#else
    :: epoch < SET_COUNT && pinned_count == get_set(epoch) -> epoch++
#endif
    :: else -> break
    fi
  od
}
