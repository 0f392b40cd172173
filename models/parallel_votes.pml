/*
 * One decision whose home group votes in parallel with 2 participant groups.
 *
 * Each group is one state machine, which fence.pml justifies. Two attempts race each other and an
 * abort, which also stands for a commit with the home last. Candidate 0 needs participant 0, and
 * candidate 1 participant 1. Every request and vote that has ever existed can be delivered at any
 * time, any number of times, or never. cross_group.pml covers pruning.
 *
 * The properties:
 *   one winner   at most one attempt has votes that commit a candidate, and then none is aborted
 *   agreement    the home's verdict on such an attempt is that candidate
 *   completion   from every state, Resolve and its replies alone record that verdict, apply the
 *                winner exactly once and end every reservation
 *
 * Broken variants: ABORT_WHILE_BOUND, VOTE_WHILE_BOUND, RELEASE_WHILE_BOUND, FORGET_INFEASIBLE_VOTE,
 * UNRECORDED_DECLINE, ANY_DECLINE_RELEASES, FORGET_APPLIED_VOTE, PARTICIPANT_COUNTS_DECLINE.
 */

#define ATTEMPT_COUNT 2
#define PARTICIPANT_COUNT 2

mtype = { KEPT, APPLIED, SETTLED, FIRST_WINS, SECOND_WINS, RELEASE };

typedef Participation {
  mtype state;
  bool has_expired;
  byte applied_count;
  /* Certificates, which can be replayed forever. A blocked vote counts as a declined one. */
  bool has_reserved_vote;
  bool has_infeasible_vote;
  bool has_declined_vote
}

typedef Attempt {
  bool has_home_vote;
  mtype verdict;
  Participation participants[PARTICIPANT_COUNT]
}

Attempt attempts[ATTEMPT_COUNT];
bool has_outcome;
bool is_aborted;
byte a, p;

#define ATTEMPT attempts[a]
#define PART attempts[a].participants[p]
#define FIRST(index) attempts[index].participants[0]
#define SECOND(index) attempts[index].participants[1]
#define IS_BOUND(index) (attempts[index].has_home_vote && attempts[index].verdict == 0)
#define IS_ANY_BOUND (IS_BOUND(0) || IS_BOUND(1))
#define PROVES_FIRST(index) (attempts[index].has_home_vote && FIRST(index).has_reserved_vote)
#define PROVES_SECOND(index) \
  (attempts[index].has_home_vote && FIRST(index).has_infeasible_vote && SECOND(index).has_reserved_vote)
#define IS_PROVEN(index) (PROVES_FIRST(index) || PROVES_SECOND(index))

inline execute_reserve() {
  if
  :: PART.state == 0 && PART.has_expired -> PART.has_declined_vote = true
  :: PART.state == 0 && !PART.has_expired ->
     if
     :: PART.state = KEPT; PART.has_reserved_vote = true
#ifdef FORGET_INFEASIBLE_VOTE
     :: PART.state = SETTLED; PART.has_infeasible_vote = true
#else
     :: PART.state = KEPT; PART.has_infeasible_vote = true
#endif
     fi
  :: else
  fi
}

/* A coordinator may ask before the expiry, so the model does not wait for it. */
inline resolve_in_participant() {
  if
  :: PART.state == 0 ->
#ifndef UNRECORDED_DECLINE
     PART.state = SETTLED;
#endif
     PART.has_declined_vote = true
  :: else
  fi
}

inline execute_commit() {
  if
#ifdef VOTE_WHILE_BOUND
  :: ATTEMPT.verdict == 0 && !has_outcome -> ATTEMPT.has_home_vote = true
#else
  :: ATTEMPT.verdict == 0 && !has_outcome && !IS_ANY_BOUND -> ATTEMPT.has_home_vote = true
#endif
  :: else
  fi
}

/* This also stands for a stale epoch, the expiry, and the outcome of another attempt. */
inline resolve_in_home() {
  if
#ifdef RELEASE_WHILE_BOUND
  :: ATTEMPT.verdict == 0 -> ATTEMPT.verdict = RELEASE
#else
  :: ATTEMPT.verdict == 0 && !ATTEMPT.has_home_vote -> ATTEMPT.verdict = RELEASE
#endif
  :: else
  fi
}

/* A participant can have both a vote and a later decline, and a leader chooses between them. */
inline count_votes() {
  if
  :: IS_BOUND(a) && PROVES_FIRST(a) -> ATTEMPT.verdict = FIRST_WINS; has_outcome = true
  :: IS_BOUND(a) && PROVES_SECOND(a) -> ATTEMPT.verdict = SECOND_WINS; has_outcome = true
  :: IS_BOUND(a) && FIRST(a).has_declined_vote -> ATTEMPT.verdict = RELEASE
  :: IS_BOUND(a) && FIRST(a).has_infeasible_vote &&
     (SECOND(a).has_declined_vote || SECOND(a).has_infeasible_vote) -> ATTEMPT.verdict = RELEASE
#ifdef ANY_DECLINE_RELEASES
  :: IS_BOUND(a) && SECOND(a).has_declined_vote -> ATTEMPT.verdict = RELEASE
#endif
  :: else
  fi
}

inline apply_votes() {
  if
  :: PART.state == KEPT && IS_PROVEN(a) ->
     PART.applied_count = PART.applied_count + (p == 0 -> PROVES_FIRST(a) : PROVES_SECOND(a));
#ifdef FORGET_APPLIED_VOTE
     PART.state = SETTLED
#else
     PART.state = APPLIED
#endif
#ifdef PARTICIPANT_COUNTS_DECLINE
  :: PART.state == KEPT && FIRST(a).has_declined_vote -> PART.state = APPLIED
#endif
  :: else
  fi
}

inline apply_verdict() {
  if
  :: ATTEMPT.verdict != 0 ->
     if
     :: PART.state == KEPT && ATTEMPT.verdict == (p == 0 -> FIRST_WINS : SECOND_WINS) ->
        PART.applied_count++
     :: else
     fi;
     PART.state = SETTLED
  :: else
  fi
}

inline check_safety() {
  assert(IS_PROVEN(0) + IS_PROVEN(1) + is_aborted <= 1); /* one winner */
  assert(!PROVES_FIRST(a) || ATTEMPT.verdict == 0 || ATTEMPT.verdict == FIRST_WINS); /* agreement */
  assert(!PROVES_SECOND(a) || ATTEMPT.verdict == 0 || ATTEMPT.verdict == SECOND_WINS);
  a = 0;
  p = 0
}

inline check_completion() {
  for (a : 0 .. ATTEMPT_COUNT - 1) {
    for (p : 0 .. PARTICIPANT_COUNT - 1) {
      resolve_in_participant()
    }
    resolve_in_home();
    count_votes();
    for (p : 0 .. PARTICIPANT_COUNT - 1) {
      apply_verdict();
      assert(PART.state == SETTLED)
    }
    assert(FIRST(a).applied_count == PROVES_FIRST(a) && SECOND(a).applied_count == PROVES_SECOND(a))
  }
}

active proctype cluster() {
  do
  :: atomic {
#if !defined(IS_VARIANT) || defined(VOTE_WHILE_BOUND)
       select (a : 0 .. ATTEMPT_COUNT - 1);
#endif
       select (p : 0 .. PARTICIPANT_COUNT - 1);
       if
       :: true -> execute_reserve()
       :: true -> execute_commit()
       :: true -> resolve_in_participant()
       :: true -> resolve_in_home()
       :: true -> count_votes()
       :: true -> apply_votes()
       :: true -> apply_verdict()
#ifdef ABORT_WHILE_BOUND
       :: !has_outcome -> has_outcome = true; is_aborted = true
#else
       :: !has_outcome && !IS_ANY_BOUND -> has_outcome = true; is_aborted = true
#endif
       :: PART.has_expired = true
       :: PART.has_expired && PART.state == SETTLED -> PART.state = 0 /* the participant forgets */
       fi;
       d_step { check_safety() }
     }
  :: atomic { true -> check_completion() }
     break
  od
}
