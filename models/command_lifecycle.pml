/*
 * One crane's commands while a group is added, the zone moves to it, an instance is revoked, and
 * the source is restored, in any order. Each of two instances names its own shared consumer, and a
 * subscriber may have run commands before them. consumer_failover.pml has the updates' replays.
 *
 * The properties: no decision's command starts twice; an active instance starts the commands in
 * commit order; no executor starts a command for which the simulated ledger has answered.
 *
 * Broken variants: STATE_PER_INDEX, HIDE_REVOKED_STATE, ANSWER_BEFORE_FIRST_START,
 * IGNORE_SUBSCRIBER, RESUME_UNRECONCILED, RUN_HELD_COMMANDS, IGNORE_TARGET, SEAL_ON_ACKNOWLEDGEMENT,
 * KEEP_RETURNED_CLAIM.
 */

#define DECISION_COUNT 2
#define COMMIT_COUNT 3
#define NOBODY 2

#ifdef STATE_PER_INDEX
#define STATE(g, i) (2 * (g) + (i))
#else
#define STATE(g, i) (2 * (g))
#endif
#define SLOT(g, i) (2 * (g) + (i))

/* Commits are numbered from 1, in timestamp order. A cursor is a commit's number. */
byte head, decision_of[COMMIT_COUNT + 1], group_of[COMMIT_COUNT + 1];
bool is_decided[DECISION_COUNT];

/* The groups' states. */
bool exists[4], is_held[2], is_added, is_moved, is_restored, is_revoked[2];
byte active_id[4] = NOBODY, claimed[4], finished[4], bound[2], subscriber_cursor;

/* The backup of group 0. */
bool has_backup, backup_exists, backup_is_moved;
byte backup_head, backup_claimed, backup_finished;

/* Each instance may start the commits from next + 1 through limit, even without its epoch. */
byte next[4], limit[4];

/* The facts that no process can read. */
bool has_started[DECISION_COUNT], has_ledger_answer[COMMIT_COUNT + 1], is_reconciled;
byte last_start;

#define HAS_INSTANCE (!is_revoked[0] || !is_revoked[1])

#ifdef HIDE_REVOKED_STATE
#define IS_VISIBLE(g) (exists[2 * (g)] && !is_revoked[0])
#define AWAITS_FIRST_START(g) (!exists[2 * (g)] && HAS_INSTANCE)
#else
#define IS_VISIBLE(g) exists[2 * (g)]
#ifdef ANSWER_BEFORE_FIRST_START
#define AWAITS_FIRST_START(g) false
#else
#define AWAITS_FIRST_START(g) (!exists[2 * (g)] && HAS_INSTANCE)
#endif
#endif

/* Without a state, the seal waits for the acknowledgements of the members. */
#ifdef SEAL_ON_ACKNOWLEDGEMENT
#define MAY_SEAL ((finished[0] == head || is_revoked[0]) && !is_held[0])
#else
#define MAY_SEAL (finished[0] == head && exists[0] && !is_held[0])
#endif

inline start_command(k) {
  assert(!has_started[decision_of[k]]);
  has_started[decision_of[k]] = true
}

inline run_instance(g, i) {
  if
  :: !is_held[g] && active_id[STATE(g, i)] != i && !is_revoked[i] ->
#ifndef IGNORE_SUBSCRIBER
     if
     :: !exists[STATE(g, i)] && g == 0 ->
        claimed[STATE(g, i)] = subscriber_cursor; finished[STATE(g, i)] = subscriber_cursor
     :: else
     fi;
#endif
     exists[STATE(g, i)] = true; active_id[STATE(g, i)] = i;
     next[SLOT(g, i)] = claimed[STATE(g, i)]; limit[SLOT(g, i)] = claimed[STATE(g, i)]
  :: active_id[STATE(g, i)] == i && !is_revoked[i] && !is_held[g] && claimed[STATE(g, i)] < head ->
     claimed[STATE(g, i)] = head; limit[SLOT(g, i)] = head
  /* It returns the claims that it has not started. */
  :: active_id[STATE(g, i)] == i && !is_revoked[i] && next[SLOT(g, i)] < claimed[STATE(g, i)] ->
     claimed[STATE(g, i)] = next[SLOT(g, i)];
#ifndef KEEP_RETURNED_CLAIM
     limit[SLOT(g, i)] = next[SLOT(g, i)]
#endif
  :: active_id[STATE(g, i)] == i && !is_revoked[i] && finished[STATE(g, i)] < next[SLOT(g, i)] ->
     finished[STATE(g, i)] = next[SLOT(g, i)]
  :: next[SLOT(g, i)] < limit[SLOT(g, i)] ->
     next[SLOT(g, i)]++; k = next[SLOT(g, i)];
     if
     :: group_of[k] == g && k > bound[g] ->
        start_command(k);
        assert(!has_ledger_answer[k]);
        assert(active_id[STATE(g, i)] != i || k > last_start);
        if :: k > last_start -> last_start = k :: else fi
     :: else
     fi
  fi
}

active proctype cluster() {
  byte k;
end:
  do
  :: atomic { run_instance(0, 0); k = 0 }
  :: atomic { run_instance(0, 1); k = 0 }
  :: atomic { is_added -> if :: run_instance(1, 0) :: run_instance(1, 1) :: else fi; k = 0 }
  /* A planner commits, or retries a lost decision unless the reconciliation has stopped that. */
  :: atomic { head < COMMIT_COUNT ->
       select(k : 0 .. DECISION_COUNT - 1);
       if
       :: !is_decided[k] && !(is_reconciled && has_started[k]) ->
          head++; decision_of[head] = k; group_of[head] = is_moved; is_decided[k] = true
       :: else
       fi;
       k = 0 }
  /* The subscriber closes before the first executor starts. */
  :: atomic { !exists[0] && !exists[1] && !is_restored && !has_backup && subscriber_cursor < head ->
       subscriber_cursor++; start_command(subscriber_cursor) }
  /* A lookup of the last commit finds no report. */
  :: atomic { head > bound[group_of[head]] && !is_held[group_of[head]] &&
       !IS_VISIBLE(group_of[head]) && !AWAITS_FIRST_START(group_of[head]) ->
       has_ledger_answer[head] = true }
  :: atomic { !is_revoked[0] -> is_revoked[0] = true }
  :: atomic { !is_added -> is_added = true }
  :: atomic { is_added && !is_moved && MAY_SEAL -> is_moved = true }
  :: atomic { !has_backup ->
       has_backup = true; backup_head = head; backup_is_moved = is_moved;
       backup_exists = exists[0]; backup_claimed = claimed[0]; backup_finished = finished[0] }
  /* The restore loses every later commit of group 0, and the outcome that a move has copied. */
  :: atomic { has_backup && !is_restored ->
       is_restored = true;
       for (k : backup_head + 1 .. head) {
         if :: group_of[k] == 0 -> is_decided[decision_of[k]] = false :: else fi
       }
       exists[0] = backup_exists; claimed[0] = backup_claimed; finished[0] = backup_finished;
       active_id[0] = NOBODY; bound[0] = head;
       /* The equipment refuses the tokens of the lost history. */
       limit[0] = 0; limit[1] = 0; next[0] = 0; next[1] = 0;
#ifndef RESUME_UNRECONCILED
       is_held[0] = true;
#ifndef IGNORE_TARGET
       if :: is_moved && !backup_is_moved -> is_held[1] = true :: else fi;
#endif
#endif
       backup_exists = false; backup_is_moved = false;
       backup_head = 0; backup_claimed = 0; backup_finished = 0; k = 0 }
  :: atomic { is_held[0] ->
#ifndef RUN_HELD_COMMANDS
       bound[0] = head;
       if :: is_held[1] -> bound[1] = head :: else fi;
#endif
       is_reconciled = true; is_held[0] = false; is_held[1] = false }
  od
}
