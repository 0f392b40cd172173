/*
 * Undetected rollbacks that lose votes, in one group of 7 whose faulty set changes over time.
 *
 * A block has a prepare certificate in epoch 0. The leader of epoch 1 proposes a child of it and,
 * once 5 reports are below it, a rival. A rolled-back replica counts as faulty until it holds a
 * commit of a later epoch than its lost votes. Signatures are never destroyed, and any replica may
 * turn Byzantine later and add its own. A rollback keeps the epoch, as disk_loss.pml shows.
 * The property:
 *   agreement  the block and the rival never both have 5 votes
 *
 * Broken variant: UNCONFIRMED_CERTIFICATE, in which a commit vote needs only the voter's own sync.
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

#ifdef UNCONFIRMED_CERTIFICATE
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED HAS_QUORUM(CONFIRMATION)
#endif

#define SELF replicas[self]
#define HAS(flag) ((SELF & (flag)) != 0)
#define AT(index, flag) ((replicas[index] & (flag)) != 0)
#define COUNT(flag) \
  (AT(0, flag) + AT(1, flag) + AT(2, flag) + AT(3, flag) + AT(4, flag) + AT(5, flag) + AT(6, flag))
#define HAS_QUORUM(flag) (COUNT(flag) >= QUORUM)
#define MAY_FAIL (!HAS(IS_BYZANTINE) && (HAS(IS_FAULTY) || COUNT(IS_FAULTY) < MAX_FAULTY))
#define MAY_VOTE (HAS(IS_IN_NEW_EPOCH) && !HAS(HAS_NEW_VOTE))

short replicas[GROUP_SIZE];
byte self;
hidden short value;
hidden byte pass, other;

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
       :: !HAS(IS_IN_NEW_EPOCH) -> SELF = SELF | IS_LOCKED | CONFIRMATION
       :: !HAS(IS_IN_NEW_EPOCH) && HAS(IS_LOCKED) && IS_CONFIRMED -> SELF = SELF | COMMIT_VOTE
       :: !HAS(HAS_NEW_VOTE) -> SELF = SELF | IS_IN_NEW_EPOCH | (HAS(IS_LOCKED) -> 0 : LOW_REPORT)
       :: MAY_VOTE -> SELF = SELF | HAS_NEW_VOTE | CHILD_VOTE
       :: MAY_VOTE && HAS_QUORUM(LOW_REPORT) -> SELF = SELF | HAS_NEW_VOTE | RIVAL_VOTE
       :: MAY_FAIL -> SELF = BYZANTINE_STATE
       :: MAY_FAIL ->
          SELF = SELF | IS_FAULTY | (HAS(CHILD_VOTE | RIVAL_VOTE) -> HAS_LOST_NEW_VOTE : 0);
          SELF = SELF & ~(IS_LOCKED | HAS_NEW_VOTE)
       :: !HAS(HAS_LOST_NEW_VOTE) && (HAS_QUORUM(CHILD_VOTE) || HAS_QUORUM(RIVAL_VOTE)) ->
          SELF = (SELF | IS_IN_NEW_EPOCH | HAS_NEW_VOTE) & ~(IS_FAULTY | IS_LOCKED)
       :: true
       fi;
       d_step {
         assert(!HAS_QUORUM(COMMIT_VOTE) || !HAS_QUORUM(RIVAL_VOTE)); /* agreement */
         normalize_state()
       }
     }
  od
}
