/*
 * Sealed commit votes under undetected rollbacks, in one group of 7 whose faulty set changes.
 *
 * A block has a prepare certificate in epoch 0. The leader of epoch 1 proposes a child of it and,
 * once 5 reports are below it, a rival. Faults are those of rollback.pml.
 *
 * The adversary keeps every token and sealed vote, and opens a vote once it has the tokens of 4
 * peers, also after the voter has left epoch 0. A released token matches every sealed vote, which
 * over-approximates restarts and resends under other keys. A replica that turns Byzantine before
 * its erasure releases its tokens. Afterwards it can only announce a fresh key, whose tokens match
 * the votes that are sealed from then on. Any replica in epoch 0 may also vote after 5 direct
 * confirmations, or complete a proof as the leader. Cryptography is ideal.
 * The property:
 *   agreement  the block and the rival never both have 5 plaintext votes
 *
 * Broken variants:
 *   NO_ERASURE         a replica keeps the keys of epoch 0
 *   LATE_ERASURE       it erases them at its first commit in epoch 1, after its report
 *   LATE_RENEWAL       with MEMORY_ROLLBACK: the replica releases tokens before it renews its key
 *   CONSTANT_TOKEN     a voter uses a constant for the token of one peer whose key it lacks
 *   PLAIN_LEADER_VOTE  the leader releases its signature outside a complete proof
 * OPENING_WITNESS asserts that sealed votes alone never form a proof, so it must fail too.
 *
 * With MEMORY_ROLLBACK no replica is Byzantine, and one rollback restores the process memory too.
 * That replica detects it and renews its key, so its tokens match only the votes sealed afterwards.
 * LATE_RENEWAL is also the run in which nothing reveals the restore: see docs/fault-model.md.
 */

#define GROUP_SIZE 7
#define QUORUM 5
#define MAX_FAULTY 2

/* What a replica has sent, on any of its disks. A Byzantine one has sent everything. */
#define CONFIRMATION 1
#define COMMIT_VOTE 2
#define LOW_REPORT 4
#define CHILD_VOTE 8
#define RIVAL_VOTE 16
/* What its current disk holds. */
#define IS_LOCKED 32
#define IS_IN_NEW_EPOCH 64
#define HAS_NEW_VOTE 128
/* Its faults. */
#define IS_FAULTY 256
#define IS_BYZANTINE 512
#define HAS_LOST_NEW_VOTE 1024
#define BYZANTINE_STATE 2047
/* The adversary has its sealed vote, and its tokens under the keys that it held in epoch 0. */
#define TOKENS 2048
/* Two bits: the other peers whose tokens the adversary could compute when it last sealed. */
#define FORGED_SHIFT 12
#define FORGED_MASK 12288
/* It has left epoch 0 and still holds that epoch's keys. */
#define HAS_OLD_KEYS 16384
/* Its memory was restored, and it has a fresh key for epoch 0. */
#define IS_RENEWED 32768
/* The adversary has its sealed vote under that key. */
#define RENEWED_VOTE 65536

#ifdef LATE_RENEWAL
#define RENEWAL 0
#else
#define RENEWAL IS_RENEWED
#endif

#ifdef NO_ERASURE
#define HOLDS_KEYS true
#else
#define HOLDS_KEYS (!HAS(IS_IN_NEW_EPOCH) || HAS(HAS_OLD_KEYS))
#endif

#ifdef LATE_ERASURE
#define RETAINED_KEYS (HAS(IS_IN_NEW_EPOCH) -> 0 : HAS_OLD_KEYS)
#else
#define RETAINED_KEYS 0
#endif

#ifdef CONSTANT_TOKEN
#define CONSTANT_TOKEN_COUNT 1
#else
#define CONSTANT_TOKEN_COUNT 0
#endif
#define FORGED_COUNT \
  (COUNT(IS_BYZANTINE | IS_RENEWED | TOKENS) - COUNT(TOKENS) + CONSTANT_TOKEN_COUNT)

#define SELF replicas[self]
#define HAS(flag) ((SELF & (flag)) != 0)
#define AT(index, flag) ((replicas[index] & (flag)) != 0)
#define COUNT(flag) \
  (AT(0, flag) + AT(1, flag) + AT(2, flag) + AT(3, flag) + AT(4, flag) + AT(5, flag) + AT(6, flag))
#define HAS_QUORUM(flag) (COUNT(flag) >= QUORUM)
#define MAY_FAIL (!HAS(IS_BYZANTINE) && (HAS(IS_FAULTY) || COUNT(IS_FAULTY) < MAX_FAULTY))
#define MAY_VOTE (HAS(IS_IN_NEW_EPOCH) && !HAS(HAS_NEW_VOTE))

int replicas[GROUP_SIZE];
byte self;
bool is_memory_restored;
hidden int value;
hidden byte pass, other;

/* Opens each sealed vote for which the adversary has the tokens of 4 peers. */
inline open_votes() {
  for (other : 0 .. GROUP_SIZE - 1) {
    value = COUNT(TOKENS) + ((replicas[other] & FORGED_MASK) >> FORGED_SHIFT);
    if
    :: AT(other, COMMIT_VOTE) || (AT(other, TOKENS) && value >= QUORUM) ||
       (AT(other, RENEWED_VOTE) && HAS_QUORUM(TOKENS | RENEWED_VOTE)) ->
       replicas[other] = (replicas[other] | COMMIT_VOTE) & ~FORGED_MASK
    :: else
    fi
  }
}

/* Replicas are interchangeable, so sorting them merges equivalent states. */
inline normalize_state() {
  for (pass : 1 .. GROUP_SIZE - 1) {
    for (other : 1 .. GROUP_SIZE - 1) {
      if
      :: replicas[other - 1] > replicas[other] ->
         value = replicas[other];
         replicas[other] = replicas[other - 1];
         replicas[other - 1] = value
      :: else
      fi
    }
  }
  self = 0
}

active proctype group() {
  do
  :: atomic {
       select (self : 0 .. GROUP_SIZE - 1);
       if
       :: !HAS(IS_IN_NEW_EPOCH) && HAS(IS_RENEWED) ->
          SELF = SELF | IS_LOCKED | CONFIRMATION | RENEWED_VOTE
       :: !HAS(IS_IN_NEW_EPOCH | IS_RENEWED) -> /* Syncs and seals, or seals under newer keys. */
          SELF = (SELF & ~FORGED_MASK) | (FORGED_COUNT << FORGED_SHIFT);
          SELF = SELF | IS_LOCKED | CONFIRMATION | TOKENS
#ifndef OPENING_WITNESS
       :: !HAS(IS_IN_NEW_EPOCH) && HAS(IS_LOCKED) && /* The fallback, or the leader's proof. */
          (HAS_QUORUM(CONFIRMATION) || COUNT(COMMIT_VOTE) >= QUORUM - 1) ->
          SELF = SELF | COMMIT_VOTE
#endif
#ifdef PLAIN_LEADER_VOTE
       :: !HAS(IS_IN_NEW_EPOCH) && HAS(IS_LOCKED) && COUNT(COMMIT_VOTE) == 0 ->
          SELF = SELF | COMMIT_VOTE
#endif
       :: !HAS(HAS_NEW_VOTE) ->
          SELF = SELF | RETAINED_KEYS | IS_IN_NEW_EPOCH | (HAS(IS_LOCKED) -> 0 : LOW_REPORT)
       :: MAY_VOTE -> SELF = SELF | HAS_NEW_VOTE | CHILD_VOTE
       :: MAY_VOTE && HAS_QUORUM(LOW_REPORT) -> SELF = SELF | HAS_NEW_VOTE | RIVAL_VOTE
#ifdef MEMORY_ROLLBACK
       :: MAY_FAIL && !is_memory_restored -> /* The replica counts as faulty permanently. */
          is_memory_restored = true;
          SELF = SELF | IS_FAULTY | HAS_LOST_NEW_VOTE | RENEWAL;
          SELF = SELF & ~(IS_LOCKED | HAS_NEW_VOTE | IS_IN_NEW_EPOCH)
#else
       :: MAY_FAIL -> SELF = BYZANTINE_STATE | (HOLDS_KEYS -> TOKENS : (SELF & TOKENS))
#endif
       :: MAY_FAIL ->
          SELF = SELF | IS_FAULTY | (HAS(CHILD_VOTE | RIVAL_VOTE) -> HAS_LOST_NEW_VOTE : 0);
          SELF = SELF & ~(IS_LOCKED | HAS_NEW_VOTE)
       :: !HAS(HAS_LOST_NEW_VOTE) && (HAS_QUORUM(CHILD_VOTE) || HAS_QUORUM(RIVAL_VOTE)) ->
          SELF = (SELF | IS_IN_NEW_EPOCH | HAS_NEW_VOTE) & ~(IS_FAULTY | IS_LOCKED | HAS_OLD_KEYS)
       :: true
       fi;
       d_step {
         open_votes();
#ifdef OPENING_WITNESS
         assert(!HAS_QUORUM(COMMIT_VOTE));
#endif
         assert(!HAS_QUORUM(COMMIT_VOTE) || !HAS_QUORUM(RIVAL_VOTE)); /* agreement */
         normalize_state()
       }
     }
  od
}
