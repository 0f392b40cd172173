/*
 * Three instances share one consumer of one group. Each may pause at any step, lose its memory and
 * disk, or suspect a live instance. A faulty leader can order any update late, or twice. The group
 * can be restored once from an earlier backup, which reinstates the commits but no claim or report.
 *
 * The properties: no command starts twice; a command is given up only if an instance had claimed it
 * or it committed before the restore.
 *
 * Broken variants: UNFENCED_CLAIM, START_BEFORE_CLAIM, REPEAT_UNFINISHED, SKIP_TO_HEAD,
 * IGNORE_RESTORE.
 */

#define INSTANCE_COUNT 3
#define COMMAND_COUNT 2
#define MAX_REVISION 4
#define NOBODY 255

mtype = { NONE, TAKE_OVER, CLAIM, PENDING, UNKNOWN, EXECUTED };

/* The group's state. Commands are numbered from 1. */
byte head, revision, active_id = NOBODY, claimed, inherited, restored_bound;
bool is_restored;
mtype result[COMMAND_COUNT + 1] = PENDING;

/* The backup, and the facts that no process can read. */
byte backup_revision, backup_claimed;
byte start_count[COMMAND_COUNT + 1];
bool was_claimed[COMMAND_COUNT + 1];

/* The last update of each instance, which stays in the network. */
mtype action[INSTANCE_COUNT] = NONE;
byte expected_revision[INSTANCE_COUNT], requested[INSTANCE_COUNT], sender_id[INSTANCE_COUNT];
bool expects_restored[INSTANCE_COUNT];

#define IS_CURRENT(i) (expected_revision[i] == revision && expects_restored[i] == is_restored)

#ifdef UNFENCED_CLAIM
#define MAY_CLAIM(i) true
#define IS_GRANTED (action[self] == CLAIM && claimed >= requested[self])
#else
#define MAY_CLAIM(i) (IS_CURRENT(i) && sender_id[i] == active_id)
#define IS_GRANTED (active_id == id)
#endif

inline send_update(kind, cursor) {
  action[self] = kind; requested[self] = cursor; sender_id[self] = id;
  expected_revision[self] = revision; expects_restored[self] = is_restored
}

active [INSTANCE_COUNT] proctype instance() {
  byte self = _pid, id = _pid, next, limit, index;
end:
  do
  :: atomic { revision < MAX_REVISION && active_id != id -> send_update(TAKE_OVER, 0) }
  :: atomic { revision < MAX_REVISION && active_id == id && claimed < head ->
       send_update(CLAIM, claimed + 1);
#ifdef START_BEFORE_CLAIM
       next = claimed; limit = claimed + 1
#endif
     }
  /* The group executes this instance's last update. */
  :: atomic { action[self] == TAKE_OVER && IS_CURRENT(self) ->
       revision++; active_id = sender_id[self];
#ifdef SKIP_TO_HEAD
       claimed = head;
#endif
#ifdef REPEAT_UNFINISHED
       if :: claimed > 0 && result[claimed] == PENDING -> claimed-- :: else fi;
#endif
       inherited = claimed }
  :: atomic { action[self] == CLAIM && revision < MAX_REVISION && MAY_CLAIM(self) && requested[self] > claimed ->
       revision++; claimed = requested[self]; was_claimed[claimed] = true }
  /* The instance sees a certified state, and gives up what an earlier epoch may have started. */
  :: atomic { IS_GRANTED ->
       limit = claimed;
       if :: next < inherited -> next = inherited :: else fi;
       if :: next < restored_bound -> next = restored_bound :: else fi;
       for (index : 1 .. inherited) {
         assert(was_claimed[index] || index <= restored_bound);
         if :: result[index] == PENDING -> result[index] = UNKNOWN :: else fi
       }
       index = 0 }
  /* It starts a command at any later time, also after a takeover or a restore. */
  :: atomic { next < limit -> next++; start_count[next]++; assert(start_count[next] == 1);
       if :: result[next] = EXECUTED :: skip fi }
  /* The first instance is replaced by a process without any data. */
  :: atomic { id == 0 -> id = INSTANCE_COUNT; next = 0; limit = 0 }
  od
}

active proctype group() {
end:
  do
  :: atomic { head < COMMAND_COUNT -> head++ }
  :: atomic { !is_restored -> backup_revision = revision; backup_claimed = claimed }
  :: atomic { !is_restored ->
       is_restored = true; revision = backup_revision; claimed = backup_claimed; inherited = 0;
       active_id = NOBODY; backup_revision = 0; backup_claimed = 0;
#ifndef IGNORE_RESTORE
       restored_bound = head
#endif
     }
  od
}
