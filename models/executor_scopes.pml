/*
 * One group whose executor is split by filters and merged again, while its 2 members restart with
 * either scope and are revoked. With a filter, member i is shared consumer i and selects crane i.
 * command_lifecycle.pml has the subscribers that run commands.
 *
 * The properties: no command starts twice; a crane's fencing token grows; a member that agrees with
 * the other one is admitted; the simulated ledger answers for no member's crane; no command is
 * skipped once its crane's member has declared a scope.
 *
 * Broken variants: CHANGE_BESIDE_STANDBY, CHANGE_AT_TAKEOVER, COPY_ONLY_FOR_SENDER,
 * RECORD_WAITING_SUBSCRIBER, CLAIM_WITHOUT_NAME, MERGE_AT_HIGHEST_CURSOR, REUSE_CLAIMANT,
 * EPOCH_PER_STATE, FORGET_PENDING.
 */

#define COMMIT_COUNT 3
#define MAX_CHANGE_COUNT 3
#define MAX_EPOCH 4

#define NONE 0
#define ALL 1
#define FILTERED 2
#define REVOKED 3

/* Commits are numbered from 1, and a cursor is a commit's number. */
byte head, crane_of[COMMIT_COUNT + 1], claimant_of[COMMIT_COUNT + 1];

/* The group. Under ALL, it has only state 0. */
byte scope = NONE, declared[2], change_count;
bool exists[2], is_active[2];
byte cursor[2], epoch[2], claimant[2];

/* The facts that no process can read. */
bool may_have_started[COMMIT_COUNT + 1], must_start[COMMIT_COUNT + 1];
bool was_pending_at_change[COMMIT_COUNT + 1];
byte last_token[2];

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define STATE(i) (scope == ALL -> 0 : (i))
#define CURSOR(s) (exists[s] -> cursor[s] : head)
#define LOWEST_CURSOR (CURSOR(0) < CURSOR(1) -> CURSOR(0) : CURSOR(1))
/* A member that has declared nothing keeps the unselected commands pending. */
#define PASSED_CURSOR \
  (scope != ALL && (declared[0] == NONE || declared[1] == NONE) -> 0 : LOWEST_CURSOR)

/* The ledger answers for what had passed at the first admission, which here is nothing. */
#ifdef FORGET_PENDING
#define LEDGER_CURSOR PASSED_CURSOR
#else
#define LEDGER_CURSOR 0
#endif

inline start_command(k) {
  assert(!may_have_started[k]);
  may_have_started[k] = true
}

inline create_state(s) {
  exists[s] = true; cursor[s] = first_cursor;
#ifdef REUSE_CLAIMANT
  claimant[s] = (scope == ALL -> 3 : s + 1)
#else
  claimant[s] = 2 * change_count + s + 1
#endif
}

inline replace_states(i, new_scope) {
  for (k : PASSED_CURSOR + 1 .. head) { was_pending_at_change[k] = true }
#ifdef MERGE_AT_HIGHEST_CURSOR
  first_cursor = MAX(cursor[0], cursor[1]);
#else
  first_cursor = LOWEST_CURSOR;
#endif
  change_count++; scope = new_scope; declared[i] = new_scope;
  for (k : 0 .. 1) { exists[k] = false; is_active[k] = false; cursor[k] = 0; claimant[k] = 0 }
  slot = STATE(i); create_state(slot);
#ifndef COPY_ONLY_FOR_SENDER
  if :: declared[1 - i] == FILTERED -> create_state(1 - i) :: else fi
#endif
}

inline admit_instance(i, new_scope) {
  if
  :: scope == NONE || scope == new_scope ->
     first_cursor = PASSED_CURSOR;
     scope = new_scope; declared[i] = new_scope;
     slot = STATE(i);
     if :: !exists[slot] -> create_state(slot) :: else fi
  :: else ->
     if
#ifdef CHANGE_BESIDE_STANDBY
     :: scope == ALL -> replace_states(i, new_scope)
#endif
#ifdef CHANGE_AT_TAKEOVER
     :: declared[1 - i] != scope -> declared[i] = new_scope
#endif
#ifdef RECORD_WAITING_SUBSCRIBER
     :: declared[1 - i] == scope -> declared[i] = new_scope
#endif
     :: declared[1 - i] == scope ->
        if :: declared[i] != NONE || new_scope == FILTERED -> declared[i] = new_scope :: else fi
     :: declared[1 - i] != scope -> replace_states(i, new_scope)
     fi
  fi;
  assert(scope == new_scope || declared[1 - i] == scope)
}

/* A claim counts as a start, since its process may start the command at any later time. */
inline claim_command(s) {
  cursor[s]++; k = cursor[s];
  if
  :: scope == FILTERED && crane_of[k] != s
  :: (scope == ALL || crane_of[k] == s) && claimant_of[k] != 0 && claimant_of[k] != claimant[s]
  :: else ->
#ifdef CLAIM_WITHOUT_NAME
     if :: scope == FILTERED -> claimant_of[k] = claimant[s] :: else fi;
#else
     claimant_of[k] = claimant[s];
#endif
     start_command(k);
     assert(epoch[s] >= last_token[crane_of[k]]);
     last_token[crane_of[k]] = epoch[s]
  fi
}

inline take_over(s) {
  is_active[s] = true;
#ifdef EPOCH_PER_STATE
  epoch[s]++
#else
  epoch[s] = MAX(epoch[0], epoch[1]) + 1
#endif
}

inline run_member(i) {
  if
  :: change_count < MAX_CHANGE_COUNT -> admit_instance(i, ALL)
  :: change_count < MAX_CHANGE_COUNT -> admit_instance(i, FILTERED)
  :: declared[1 - i] != REVOKED -> declared[i] = REVOKED
  :: scope != NONE && declared[i] == scope && MAX(epoch[0], epoch[1]) < MAX_EPOCH ->
     slot = STATE(i); take_over(slot)
  :: declared[i] == scope && is_active[STATE(i)] && cursor[STATE(i)] < head ->
     slot = STATE(i); claim_command(slot)
  :: else
  fi;
  k = 0; slot = 0; first_cursor = 0
}

active proctype group() {
  byte k, slot, first_cursor;
end:
  do
  :: atomic { declared[0] != REVOKED -> run_member(0) }
  :: atomic { declared[1] != REVOKED -> run_member(1) }
  :: atomic { head < COMMIT_COUNT ->
       head++;
       if :: crane_of[head] = 0 :: crane_of[head] = 1 fi;
       must_start[head] = declared[crane_of[head]] != NONE }
  /* Lookups of the commands that are no longer pending. */
  :: atomic {
       for (k : 1 .. PASSED_CURSOR) {
         assert(may_have_started[k] || declared[crane_of[k]] == REVOKED ||
                (k > LEDGER_CURSOR && was_pending_at_change[k] && !must_start[k]))
       }
       k = 0 }
  od
}
