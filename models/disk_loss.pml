/*
 * Lost disks, rejoins and a faulty set that changes over time, in one group of 7. fence.pml assumes
 * that an honest replica remembers its epoch and its lock; this model covers those that forget.
 *
 * One block gets commit votes in vote_epoch. A report for the later report_epoch is low if its
 * signer's lock is below that block. Signatures are never destroyed, and any replica may turn
 * Byzantine later and add its own. The properties:
 *   agreement  the block never has both 5 commit votes and 5 low reports
 *   reach      a wiped or rolled-back replica resumes in no epoch below one in which it signed,
 *              and a wiped one above every epoch in which it voted
 *
 * A replica's epoch is the synced one, so a power loss at any time changes nothing. Suspects,
 * reports and confirmations are sent as soon as the rules allow, because more of them only enable
 * more behavior. A recovery hears, at one instant, the peers that prove the lowest epochs.
 * The suspects of an epoch prove all of the next 1 + MAX_SKIP_COUNT epochs. The code allows 6 skips.
 *
 * Broken variants: UNSYNCED_SUSPECT, UNCONFIRMED_EPOCH, REJOIN_IN_SAME_EPOCH, REJOIN_FROM_THREE,
 * and with a MAX_SKIP_COUNT, REJOIN_IN_SKIPPED_EPOCH.
 * ROLLBACK_LOSES_VOTE and UNCOUNTED_ROLLBACKS show that the fault model's two bounds on undetected
 * rollbacks are needed.
 */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#define GROUP_SIZE 7
#define QUORUM 5
#define MAX_FAULTY 2
#ifdef REJOIN_FROM_THREE
#define REJOIN_PEER_COUNT 3
#else
#define REJOIN_PEER_COUNT 5
#endif
#ifndef MAX_SKIP_COUNT
#define MAX_SKIP_COUNT 0
#endif
#ifdef REJOIN_IN_SAME_EPOCH
#define REJOIN_EPOCH_GAP 0
#elif defined(REJOIN_IN_SKIPPED_EPOCH)
#define REJOIN_EPOCH_GAP 1
#else
#define REJOIN_EPOCH_GAP (1 + MAX_SKIP_COUNT)
#endif
#if defined(UNSYNCED_SUSPECT) || defined(UNCONFIRMED_EPOCH)
#define IS_CONFIRMED(e) true
#else
#define IS_CONFIRMED(e) ((e) <= confirmed_epoch)
#endif

#define INTACT 0
#define MARKED 1
#define BYZANTINE 2

typedef Replica {
  unsigned kind : 2;
  unsigned epoch : 3; /* While MARKED: the highest epoch that its peers proved. */
  bit is_locked;
  /* What it has sent, on any of its disks. */
  unsigned last_confirmed_epoch : 3;
  unsigned last_signed_epoch : 3;
  bit has_voted;
  bit has_low_report
}

#define GET_KEY(r) (((((replicas[r].kind * 8 + replicas[r].epoch) * 8 \
  + replicas[r].last_confirmed_epoch) * 8 + replicas[r].last_signed_epoch) * 8) \
  + replicas[r].is_locked * 4 + replicas[r].has_voted * 2 + replicas[r].has_low_report)
#define SELF replicas[self]
#define OTHER replicas[other]
#ifdef UNCOUNTED_ROLLBACKS
#define IS_REGRESSED(r) false
#else
#define IS_REGRESSED(r) (r.kind == INTACT && r.epoch < r.last_confirmed_epoch)
#endif

Replica replicas[GROUP_SIZE];
byte vote_epoch, report_epoch;
byte proven_epoch; /* 5 replicas have suspected the epoch before it. */
byte confirmed_epoch; /* 5 replicas have synced it. */
byte started_epoch; /* 5 replicas have reported for it, which every vote in it needs. */
byte self, chosen_epoch;
byte faulty_count, regressed_count;
hidden byte other, count, pass, value;

#define COUNT_REPLICAS(condition) \
  count = 0; \
  for (other : 0 .. GROUP_SIZE - 1) { count = count + (condition) }
#define COUNT_SIGNERS(condition) COUNT_REPLICAS(OTHER.kind == BYZANTINE || (condition))
#define SWAP_FIELD(field) \
  value = OTHER.field; OTHER.field = replicas[other - 1].field; replicas[other - 1].field = value

inline send_messages() {
  for (other : 0 .. GROUP_SIZE - 1) {
    if
    :: OTHER.kind == INTACT && OTHER.epoch > OTHER.last_confirmed_epoch ->
       OTHER.last_confirmed_epoch = OTHER.epoch
    :: else
    fi
  }
  for (pass : 0 .. MAX_SKIP_COUNT) {
    COUNT_SIGNERS(OTHER.last_confirmed_epoch > confirmed_epoch);
    confirmed_epoch = confirmed_epoch + (count >= QUORUM)
  }
  for (other : 0 .. GROUP_SIZE - 1) {
    if
    :: OTHER.kind == INTACT && IS_CONFIRMED(OTHER.epoch) ->
       OTHER.last_signed_epoch = OTHER.epoch;
       OTHER.has_low_report = OTHER.has_low_report || (OTHER.epoch == report_epoch && !OTHER.is_locked)
    :: else
    fi
  }
  COUNT_SIGNERS(OTHER.last_signed_epoch > started_epoch);
  started_epoch = started_epoch + (count >= QUORUM);
  /* A marked replica also suspects, in any confirmed epoch. */
  COUNT_SIGNERS(OTHER.last_signed_epoch >= proven_epoch || (OTHER.kind == MARKED && IS_CONFIRMED(proven_epoch)));
#ifdef UNSYNCED_SUSPECT
  count = QUORUM;
#endif
  proven_epoch = proven_epoch + (count >= QUORUM && proven_epoch < EPOCH_COUNT - 1)
}

inline check_agreement() {
  COUNT_SIGNERS(OTHER.has_voted);
  value = count;
  COUNT_SIGNERS(OTHER.has_low_report);
  assert(value < QUORUM || count < QUORUM) /* agreement */
}

/* Replicas are interchangeable, so sorting them merges equivalent states. */
inline normalize_state() {
  for (pass : 1 .. GROUP_SIZE - 1) {
    for (other : 1 .. GROUP_SIZE - 1) {
      if
      :: GET_KEY(other - 1) > GET_KEY(other) ->
         SWAP_FIELD(kind);
         SWAP_FIELD(epoch);
         SWAP_FIELD(is_locked);
         SWAP_FIELD(last_confirmed_epoch);
         SWAP_FIELD(last_signed_epoch);
         SWAP_FIELD(has_voted);
         SWAP_FIELD(has_low_report)
      :: else
      fi
    }
  }
  COUNT_REPLICAS(OTHER.kind != INTACT);
  faulty_count = count;
  COUNT_REPLICAS(IS_REGRESSED(OTHER));
  regressed_count = count
}

/* Raises the epoch until peer_count peers that claim to be intact prove no higher one. */
inline learn_epoch(peer_count) {
  for (pass : 1 .. EPOCH_COUNT - 1) {
    COUNT_SIGNERS(other != self && OTHER.kind == INTACT && OTHER.epoch <= SELF.epoch);
    SELF.epoch = SELF.epoch + (count < peer_count)
  }
}

inline turn_byzantine() {
  SELF.kind = BYZANTINE;
  SELF.epoch = 0;
  SELF.is_locked = false;
  SELF.last_confirmed_epoch = 0;
  SELF.last_signed_epoch = 0;
  SELF.has_voted = false;
  SELF.has_low_report = false
}

inline wipe_disk() {
  SELF.kind = MARKED;
  SELF.epoch = 0;
  SELF.is_locked = false;
  learn_epoch(REJOIN_PEER_COUNT)
}

/* A broken variant must lead to a fork, so it does not stop at the weaker property. */
#ifdef IS_VARIANT
#define CHECK_REACH(condition) skip
#else
#define CHECK_REACH(condition) assert(condition)
#endif

/* The replica holds a commit from chosen_epoch, which outranks every block of an earlier one. */
inline rejoin_group() {
  CHECK_REACH(chosen_epoch >= SELF.last_signed_epoch);
  CHECK_REACH(!SELF.has_voted || chosen_epoch > vote_epoch);
  SELF.kind = INTACT;
  SELF.epoch = chosen_epoch;
  SELF.is_locked = chosen_epoch > vote_epoch
}

inline roll_back_disk() {
  SELF.epoch = chosen_epoch;
  SELF.is_locked = SELF.has_voted;
#ifdef ROLLBACK_LOSES_VOTE
  SELF.is_locked = false;
#endif
  learn_epoch(QUORUM - 1);
  CHECK_REACH(SELF.epoch >= SELF.last_signed_epoch)
}

/* Each variant must fail with one kind of disk fault alone. */
#if defined(UNCONFIRMED_EPOCH) || defined(ROLLBACK_LOSES_VOTE) || defined(UNCOUNTED_ROLLBACKS)
#define MAY_WIPE false
#else
#define MAY_WIPE true
#endif
#if defined(UNSYNCED_SUSPECT) || defined(REJOIN_IN_SAME_EPOCH) || defined(REJOIN_FROM_THREE)
#define MAY_ROLL_BACK false
#else
/* A replica that is below an epoch that it has confirmed counts against further rollbacks only. */
#define MAY_ROLL_BACK (faulty_count + regressed_count - IS_REGRESSED(SELF) < MAX_FAULTY)
#endif

active proctype group() {
  atomic {
    select (vote_epoch : 0 .. EPOCH_COUNT - 2);
    select (report_epoch : vote_epoch + 1 .. EPOCH_COUNT - 1);
    proven_epoch = 1
  }
  do
  :: atomic {
       select (self : 0 .. GROUP_SIZE - 1);
       select (chosen_epoch : 0 .. EPOCH_COUNT - 1);
       if
       :: self > 0 && GET_KEY(self - 1) == GET_KEY(self) -> goto skip_step
       :: else
       fi;
       if
       :: SELF.kind == INTACT && SELF.epoch < chosen_epoch && chosen_epoch <= proven_epoch + MAX_SKIP_COUNT ->
          SELF.epoch = chosen_epoch
       :: SELF.kind == INTACT && chosen_epoch == vote_epoch && SELF.epoch == vote_epoch && vote_epoch <= started_epoch ->
          SELF.is_locked = true;
          SELF.has_voted = true
       :: chosen_epoch == 0 && (SELF.kind == MARKED || (SELF.kind == INTACT && faulty_count < MAX_FAULTY)) ->
          if
          :: turn_byzantine()
          :: MAY_WIPE -> d_step { wipe_disk(); skip }
          fi
       :: SELF.kind == MARKED && chosen_epoch >= SELF.epoch + REJOIN_EPOCH_GAP && chosen_epoch <= started_epoch ->
          rejoin_group()
       :: SELF.kind == INTACT && chosen_epoch <= SELF.epoch && MAY_ROLL_BACK ->
          d_step { roll_back_disk() }
       :: else -> goto skip_step
       fi;
       d_step {
         send_messages();
         check_agreement();
         normalize_state()
       }
skip_step:
       self = 0;
       chosen_epoch = 0
     }
  od
}
