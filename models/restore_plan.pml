/*
 * One decision in 3 groups that lose suffixes of their logs, and the plans that recover them.
 *
 * Group 0 is the home. The attempt has parallel votes and one candidate with a part in each group;
 * parallel_votes.pml covers ranks and rival attempts. The abort stands for any second outcome. A
 * backup stands for the whole certified chain, including the external service's record. Any groups
 * can be restored at any time, also during a recovery, from their last backup or an empty one.
 * A lost certificate can be delivered to a group until it has committed the fence. Each step of
 * the command affects one group, and the command can start again before it has signed its plan.
 * Each plan gets or lacks the planners' files.
 *
 * The properties:
 *   one outcome   an outcome that a source had when a plan was signed stays the only one
 *   atomicity     no running group has a part of a decision that its running home has released
 *   at most once  no group has a part twice, counting its repair
 *   completion    without a suspended group, Resolve and its replies alone give the home that
 *                 outcome, and leave each part of a commit either applied or marked as missing
 *
 * Broken variants: IGNORE_GROUP, SCAN_BEFORE_FENCE, EFFECTS_FROM_FILE, EARLY_RESUMPTION,
 * FORGET_EARLIER_PLAN, IMPORT_DROPPED_CERTIFICATE, UNMARKED_PART, RELEASE_WHILE_SUSPENDED.
 */

#define GROUP_COUNT 3
#define ALL_GROUPS 7
#ifndef MAX_RESTORE_COUNT
#define MAX_RESTORE_COUNT 2
#endif

/* The state of the attempt in one group. */
#define NONE 0
#define RESERVED 1
#define APPLIED 2
#define RELEASED 3

#define COMMITTED 1
#define ABORTED 2

typedef Group {
  unsigned part : 2;
  unsigned outcome : 2;
  bool is_missing;
  bool is_repaired
}

Group groups[GROUP_COUNT];
Group backups[GROUP_COUNT];

/* Each of these is a bit set of groups. */
byte suspended, fenced, scanned, planned;
byte voters, lost_voters, deliverable_lost_votes, deliverable_lost_releases;
byte scanned_votes;
/* The restart epoch is not the attempt's, so these never vote on it. */
byte restarted;

bool has_deliverable_lost_commit, has_abort_file, is_commit_file_dropped;
byte scanned_outcome, plan_outcome, known_outcome;
bool is_plan_signed;
byte restore_count, g, selection;

#define HAS(set, group) (((set) >> (group)) & 1)
#define HOME groups[0]
#define IS_RUNNING(group) (!HAS(suspended, group))
#define HOLDS_VOTE(group) (groups[group].part == RESERVED || groups[group].part == APPLIED)
#define IS_ANY_APPLIED \
  (groups[0].part == APPLIED || groups[1].part == APPLIED || groups[2].part == APPLIED)
/* What group g can receive. A suspended group certifies nothing new, but its kept results exist. */
#define GETS_VOTE(group) (HOLDS_VOTE(group) || (HAS(deliverable_lost_votes, group) && !HAS(fenced, g)))
#define GETS_RELEASE(group) \
  (groups[group].part == RELEASED || (HAS(deliverable_lost_releases, group) && !HAS(fenced, g)))
#define GETS_COMMIT (HOME.outcome == COMMITTED || (has_deliverable_lost_commit && !HAS(fenced, g)))
#define CAN_APPLY (GETS_COMMIT || (GETS_VOTE(0) && GETS_VOTE(1) && GETS_VOTE(2)))
/* A participant also declines a commit whose part it has lost, so a suspended home must wait. */
#ifdef RELEASE_WHILE_SUSPENDED
#define COUNTS_DECLINES true
#else
#define COUNTS_DECLINES IS_RUNNING(0)
#endif
#define CAN_RELEASE (g == 0 -> COUNTS_DECLINES && (GETS_RELEASE(1) || GETS_RELEASE(2)) : GETS_RELEASE(0))

inline copy_group(target, source) {
  target.part = source.part;
  target.outcome = source.outcome;
  target.is_missing = source.is_missing;
  target.is_repaired = source.is_repaired
}

/* Resolve makes a participant without a vote decline, and such a home release. */
inline resolve_attempt() {
  if
  :: IS_RUNNING(g) && groups[g].part == NONE && groups[g].outcome != COMMITTED ->
     groups[g].part = RELEASED
  :: else
  fi
}

inline settle_reservation() {
  if
  :: groups[g].part == RESERVED && CAN_APPLY ->
     groups[g].part = APPLIED;
     groups[g].outcome = (g == 0 -> COMMITTED : NONE)
  :: groups[g].part == RESERVED && CAN_RELEASE -> groups[g].part = RELEASED
  :: else
  fi
}

inline clear_backup() {
  backups[g].part = NONE;
  backups[g].outcome = NONE;
  backups[g].is_missing = false;
  backups[g].is_repaired = false
}

inline restore_group() {
  if
  :: true
  :: true -> clear_backup()
  fi;
  if
  :: HOLDS_VOTE(g) && backups[g].part == NONE ->
     lost_voters = lost_voters | 1 << g;
     deliverable_lost_votes = deliverable_lost_votes | 1 << g
  :: groups[g].part == RELEASED && backups[g].part != RELEASED ->
     deliverable_lost_releases = deliverable_lost_releases | 1 << g
  :: else
  fi;
  has_deliverable_lost_commit = has_deliverable_lost_commit || groups[g].outcome == COMMITTED;
  copy_group(groups[g], backups[g])
}

inline restart_scan() {
  scanned = 0;
  scanned_votes = 0;
  scanned_outcome = NONE
}

inline scan_group() {
  resolve_attempt();
  scanned_votes = scanned_votes | HOLDS_VOTE(g) << g;
  if
  :: groups[g].outcome != NONE -> scanned_outcome = groups[g].outcome
  :: groups[g].outcome == NONE && groups[g].part == APPLIED -> scanned_outcome = COMMITTED
  :: else
  fi
}

inline sign_plan() {
  /* selection is the outcome in the given files. */
  if
  :: selection = NONE
#ifdef IMPORT_DROPPED_CERTIFICATE
  :: voters == ALL_GROUPS -> selection = COMMITTED
#else
  :: voters == ALL_GROUPS && !is_commit_file_dropped -> selection = COMMITTED
#endif
  :: has_abort_file -> selection = ABORTED
  fi;
#ifdef FORGET_EARLIER_PLAN
  plan_outcome = NONE;
#endif
  plan_outcome =
    (scanned_outcome != NONE -> scanned_outcome :
      (plan_outcome != NONE -> plan_outcome :
        (selection != NONE -> selection : (scanned_votes == ALL_GROUPS -> COMMITTED : NONE))));
  /* The properties read the sources themselves, and not the scan. */
  if
  :: IS_RUNNING(0) && HOME.outcome != NONE /* The home may stay its only source. */
  :: else -> known_outcome = known_outcome | HOME.outcome | selection | IS_ANY_APPLIED * COMMITTED
  fi;
  is_commit_file_dropped = lost_voters != 0;
  has_abort_file = has_abort_file && (plan_outcome == ABORTED || HOME.outcome == ABORTED);
  is_plan_signed = true;
  restart_scan()
}

inline apply_plan() {
  if
  :: g == 0 && HOME.outcome == NONE && (!IS_RUNNING(0) || HOME.part == RESERVED) ->
     HOME.outcome = plan_outcome
  :: else
  fi;
  if
  :: plan_outcome == COMMITTED && groups[g].part == RESERVED && (g == 0 || !IS_RUNNING(g)) ->
     groups[g].part = APPLIED
  :: plan_outcome == COMMITTED && !HOLDS_VOTE(g) && !IS_RUNNING(g) ->
     if
#ifdef EFFECTS_FROM_FILE
     :: groups[g].part = APPLIED; groups[g].is_missing = false
#endif
#ifdef UNMARKED_PART
     :: true
#endif
     :: groups[g].is_missing = true
     fi
  :: else
  fi;
  planned = planned | 1 << g
}

inline resume_group() {
  suspended = suspended & ~(1 << g)
}

inline check_safety() {
  assert((known_outcome | (IS_RUNNING(0) -> HOME.outcome : NONE)) != (COMMITTED | ABORTED));
  for (g : 0 .. GROUP_COUNT - 1) {
    assert(!(IS_RUNNING(0) && IS_RUNNING(g) && groups[g].part == APPLIED && HOME.part == RELEASED));
    assert((groups[g].part == APPLIED) + groups[g].is_repaired <= 1)
  }
  if
  :: fenced == ALL_GROUPS ->
     deliverable_lost_votes = 0;
     deliverable_lost_releases = 0;
     has_deliverable_lost_commit = false
  :: else
  fi;
  g = 0;
  selection = 0
}

inline check_completion() {
  for (g : 0 .. GROUP_COUNT - 1) {
    resolve_attempt()
  }
  for (g : 0 .. GROUP_COUNT - 1) {
    settle_reservation();
    assert(groups[g].part != RESERVED);
    assert((groups[g].part == APPLIED) + groups[g].is_missing == (HOME.outcome == COMMITTED))
  }
  assert(known_outcome == NONE || HOME.outcome == known_outcome)
}

active proctype cluster() {
  do
  :: atomic {
       select (g : 0 .. GROUP_COUNT - 1);
       if
       :: !HAS(restarted, g) && groups[g].part == NONE && groups[g].outcome == NONE ->
          groups[g].part = RESERVED;
          voters = voters | 1 << g
       :: true -> resolve_attempt()
       :: true -> settle_reservation()
       :: g == 0 && IS_RUNNING(0) && HOME.outcome == NONE && HOME.part != RESERVED ->
          HOME.outcome = ABORTED;
          has_abort_file = true
       :: groups[g].is_missing -> groups[g].is_repaired = true
       :: IS_RUNNING(g) && restore_count < MAX_RESTORE_COUNT -> copy_group(backups[g], groups[g])
       :: suspended != 0 -> fenced = fenced | 1 << g
#ifdef SCAN_BEFORE_FENCE
       :: suspended != 0 && !is_plan_signed && !HAS(scanned, g) ->
#else
       :: fenced == ALL_GROUPS && !is_plan_signed && !HAS(scanned, g) ->
#endif
          scanned = scanned | 1 << g;
          if
          :: true -> scan_group()
#ifdef IGNORE_GROUP
          :: IS_RUNNING(g)
#endif
          fi
       :: g == 0 && scanned != 0 -> restart_scan()
       :: g == 0 && scanned == ALL_GROUPS && fenced == ALL_GROUPS -> sign_plan()
       :: is_plan_signed && !HAS(planned, g) -> apply_plan()
#ifdef EARLY_RESUMPTION
       :: HAS(planned, g) -> resume_group()
#else
       :: planned == ALL_GROUPS -> resume_group()
#endif
       fi;
       d_step { check_safety() }
     }
  :: atomic {
       restore_count < MAX_RESTORE_COUNT ->
       restore_count++;
       select (selection : 1 .. ALL_GROUPS);
       for (g : 0 .. GROUP_COUNT - 1) {
         if
         :: HAS(selection, g) -> restore_group()
         :: else
         fi;
         /* No later step reads the backups, so equal values merge the states. */
         if
         :: restore_count == MAX_RESTORE_COUNT -> clear_backup()
         :: else
         fi
       }
       suspended = suspended | selection;
       restarted = restarted | selection;
       fenced = 0;
       planned = 0;
       is_plan_signed = false;
       restart_scan();
       d_step { check_safety() }
     }
  :: atomic { suspended == 0 -> check_completion() }
     break
  od
}
