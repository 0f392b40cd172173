/*
 * A certificate turns up after a restore has dropped its commit. One home, one participant, and a
 * rival attempt with parallel votes.
 *
 * The participant may still reserve the dropped attempt, and the home's release of it may be in
 * transit. The command can be killed after any step, and is run again. Afterward the participant can
 * be restored once, from a backup that has the reservation.
 *
 * The properties:
 *   one outcome  votes that commit the rival exclude the late outcome
 *   no loss      no mark keeps the rival's winning part from being applied
 *   completion   after the command, the late winner's part is applied or marked
 *   no revival   a part that was marked, and may have been replaced, is never applied
 *
 * Broken variants: IMPORT_WHILE_BOUND, MARK_FIRST, TRUST_RESERVATION, SETTLE_BEFORE_MARK.
 */

#define NONE 0
#define LATE 1
#define RIVAL 2

byte outcome, applied;
bool is_late_reserved = true, is_release_sent;
bool is_home_bound, is_rival_reserved, is_rival_certified;
bool is_marked, was_marked, has_finished, is_restored;

inline mark_part() {
#ifdef TRUST_RESERVATION
  is_marked = applied == NONE && !is_late_reserved;
#else
  is_marked = applied == NONE;
#endif
  was_marked = was_marked || is_marked
}

inline settle_late_reservation() {
  applied = (is_marked -> applied : LATE);
  is_late_reserved = false
}

active proctype cluster() {
  do
  :: atomic {
       if
       :: outcome == NONE -> is_release_sent = true
       :: is_release_sent -> is_late_reserved = false
       :: outcome == LATE && is_late_reserved -> settle_late_reservation()
       :: outcome == NONE -> is_home_bound = true
       :: applied == NONE && !is_restored -> is_rival_reserved = true
       :: is_home_bound && is_rival_reserved -> is_rival_certified = true
       :: is_rival_certified && outcome == NONE -> outcome = RIVAL
       :: outcome == RIVAL && applied == NONE -> assert(!is_marked); applied = RIVAL
#ifdef IMPORT_WHILE_BOUND
       :: outcome == NONE -> outcome = LATE
#else
       :: outcome == NONE && !is_home_bound -> outcome = LATE
#endif
#ifdef MARK_FIRST
       :: outcome == NONE -> mark_part()
#endif
       :: outcome == LATE -> mark_part(); has_finished = true
       :: has_finished && !is_restored ->
          is_restored = true;
          applied = NONE;
          is_marked = false;
          is_late_reserved = true;
#ifndef SETTLE_BEFORE_MARK
          is_marked = true;
#endif
          settle_late_reservation()
       fi;
       assert(!(is_rival_certified && outcome == LATE));
       assert(!has_finished || is_late_reserved || is_marked || applied == LATE);
       assert(!(was_marked && applied == LATE))
     }
  od
}
