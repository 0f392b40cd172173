/*
 * The commit of one decision across a home group and 2 participant groups, with the home last.
 *
 * Each group is one state machine, which fence.pml justifies. Two attempts of the decision race.
 * Every request and certificate that has ever existed can be delivered to its group at any time,
 * any number of times, or never; that covers coordinators that crash, retry and race. The groups'
 * clocks are unrelated, so an attempt expires in each of them at any time. A leader can put any
 * subset of the existing verdicts in a block.
 *
 * The properties:
 *   one winner   at most one attempt commits, even after the home has pruned the decision
 *   exactly once a participant applies an attempt at most once, and only if it committed
 *   atomicity    no participant releases a reservation of the attempt that commits
 *   completion   from every state, Resolve and its verdict alone settle every reservation, and the
 *                winner is then applied in every participant
 *
 * Broken variants: RELEASE_ON_TIMEOUT, RESERVE_AFTER_EXPIRY, UNRECORDED_RELEASE, EARLY_PRUNING,
 * ABSENCE_RELEASES.
 */

#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 2
#endif
#define PARTICIPANT_COUNT 2

mtype = { RESERVED, SETTLED, COMMIT, RELEASE };

typedef Participation {
  mtype state;
  bool has_expired;
  byte applied_count;
  /* Certificates, which can be replayed forever. */
  bool has_reserved_vote;
  bool has_finalize_acknowledgement
}

typedef Attempt {
  mtype verdict;
  bool has_commit_certificate;
  bool has_release_certificate;
  Participation participants[PARTICIPANT_COUNT]
}

Attempt attempts[ATTEMPT_COUNT];
bool has_outcome;
bool is_past_retention;
byte commit_count;

byte a, p;
#define ATTEMPT attempts[a]
#define PART attempts[a].participants[p]
#define IN_BOTH(field) (ATTEMPT.participants[0].field && ATTEMPT.participants[1].field)

inline execute_reserve() {
  if
#ifdef RESERVE_AFTER_EXPIRY
  :: PART.state == 0 ->
#else
  :: PART.state == 0 && !PART.has_expired ->
#endif
     if
     :: PART.state = RESERVED; PART.has_reserved_vote = true
     :: PART.state = SETTLED /* INFEASIBLE or BLOCKED */
     fi
  :: else
  fi
}

inline record_release() {
#ifndef UNRECORDED_RELEASE
  ATTEMPT.verdict = RELEASE;
#endif
  ATTEMPT.has_release_certificate = true
}

inline record_commit() {
  ATTEMPT.verdict = COMMIT;
  ATTEMPT.has_commit_certificate = true;
  has_outcome = true;
  commit_count++;
  assert(commit_count == 1) /* one winner */
}

inline execute_commit() {
  if
  :: ATTEMPT.verdict == 0 && !is_past_retention ->
     if
     :: IN_BOTH(has_reserved_vote) && !has_outcome ->
        record_commit()
     :: record_release() /* a declined vote, a stale epoch, the expiry, or an infeasible home part */
     fi
  :: else
  fi
}

/* A coordinator may ask before the expiry, so the model does not wait for it. */
inline execute_resolve() {
  if
  :: ATTEMPT.verdict == 0 -> record_release()
  :: else
  fi
}

inline execute_finalize(is_commit) {
  if
  :: PART.state == RESERVED && is_commit ->
     PART.applied_count++;
     assert(PART.applied_count == 1) /* exactly once */
  :: else
  fi;
  PART.state = SETTLED;
  PART.has_finalize_acknowledgement = PART.has_finalize_acknowledgement || is_commit
}

inline prune_verdict() {
  if
#ifdef EARLY_PRUNING
  :: true ->
#else
  :: ATTEMPT.verdict != COMMIT || IN_BOTH(has_finalize_acknowledgement) ->
#endif
     has_outcome = has_outcome && ATTEMPT.verdict != COMMIT;
     ATTEMPT.verdict = 0
  :: else
  fi
}

inline check_atomicity() {
  for (a : 0 .. ATTEMPT_COUNT - 1) {
    for (p : 0 .. PARTICIPANT_COUNT - 1) {
      assert(!ATTEMPT.has_commit_certificate || PART.state == RESERVED || PART.applied_count == 1)
    }
  }
  a = 0;
  p = 0
}

inline check_completion() {
  for (a : 0 .. ATTEMPT_COUNT - 1) {
    for (p : 0 .. PARTICIPANT_COUNT - 1) {
      if
      :: PART.state == RESERVED -> execute_resolve(); execute_finalize((ATTEMPT.verdict == COMMIT))
      :: else
      fi;
      assert(PART.applied_count == ATTEMPT.has_commit_certificate)
    }
  }
  a = 0
}

active proctype cluster() {
  do
  :: atomic {
       select (a : 0 .. ATTEMPT_COUNT - 1);
       select (p : 0 .. PARTICIPANT_COUNT - 1);
       if
       :: true -> execute_reserve()
       :: true -> execute_commit()
       :: true -> execute_resolve()
#ifdef ABSENCE_RELEASES
       :: attempts[(a + 1) % ATTEMPT_COUNT].has_release_certificate -> execute_finalize(false)
#endif
       :: ATTEMPT.has_commit_certificate -> execute_finalize(true)
       :: ATTEMPT.has_release_certificate -> execute_finalize(false)
       :: PART.has_expired = true
       :: is_past_retention = true
       :: is_past_retention -> prune_verdict()
       :: PART.has_expired && PART.state == SETTLED -> PART.state = 0 /* the participant forgets */
#ifdef RELEASE_ON_TIMEOUT
       :: PART.has_expired && PART.state == RESERVED -> PART.state = SETTLED
#endif
       fi;
       d_step { check_atomicity() }
     }
  :: d_step { check_completion() }
     break
  od
}
