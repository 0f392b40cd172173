/*
 * One honest replica that signs prepare votes under a durable ceiling, in one epoch, with any number
 * of power losses. Each keeps any prefix of the log that includes the synced records. The leader is
 * Byzantine, and proposes any sequence at any time.
 *
 * The property is the one that fence.pml assumes: the replica signs its prepare votes in ascending
 * sequence, and so never two rivals.
 *
 * Broken variants: IGNORE_CEILING, UNSYNCED_CEILING, WITHDRAW_INHERITED, WITHDRAW_DURING_SYNC.
 */

#define MAX_SEQUENCE 6
#define MARGIN 2
#define MAX_UNSYNCED_COUNT 4

/* The state that a replay would yield: entry 0 for the synced prefix, entry i for i more records. */
byte logged_vote[MAX_UNSYNCED_COUNT + 1];
byte logged_ceiling[MAX_UNSYNCED_COUNT + 1];
byte unsynced_count;

/* The process's memory. */
byte last_vote, ceiling, inherited_ceiling, durable_ceiling;

/* The sync in flight, if sync_record_count > 0, and the vote that waits for it. */
byte sync_record_count, sync_ceiling, sync_vote;

byte highest_signed;
byte sequence, position;

inline append_record() {
  unsynced_count++;
  logged_vote[unsynced_count] = last_vote;
  logged_ceiling[unsynced_count] = ceiling
}

inline set_ceiling(value) {
  ceiling = (value > inherited_ceiling -> value : inherited_ceiling)
}

inline sign_vote(value) {
  assert(value > highest_signed);
  highest_signed = value
}

inline make_durable(count) {
  for (position : 0 .. MAX_UNSYNCED_COUNT) {
    sequence = (position + count <= unsynced_count -> position + count : unsynced_count);
    logged_vote[position] = logged_vote[sequence];
    logged_ceiling[position] = logged_ceiling[sequence]
  }
  unsynced_count = unsynced_count - count;
  sequence = 0
}

active proctype replica() {
end:
  do
  :: atomic { /* A proposal. */
       sync_record_count == 0 && unsynced_count + 2 <= MAX_UNSYNCED_COUNT ->
       select (sequence : 1 .. MAX_SEQUENCE);
       if
#ifdef IGNORE_CEILING
       :: sequence > last_vote ->
#else
       :: sequence > last_vote && sequence > inherited_ceiling ->
#endif
          last_vote = sequence;
          append_record();
          if
          :: last_vote <= durable_ceiling -> sign_vote(last_vote)
          :: sync_ceiling = last_vote + MARGIN;
             set_ceiling(sync_ceiling);
             append_record();
             sync_record_count = unsynced_count;
#ifdef UNSYNCED_CEILING
             sign_vote(last_vote)
#else
             sync_vote = last_vote
#endif
          fi
       :: else
       fi;
       sequence = 0
     }
  :: atomic { /* The sync ends. */
       sync_record_count > 0 ->
       make_durable(sync_record_count);
       durable_ceiling = sync_ceiling;
       if
       :: sync_vote > 0 -> sign_vote(sync_vote)
       :: else
       fi;
       sync_record_count = 0; sync_ceiling = 0; sync_vote = 0
     }
  :: atomic { /* Another sync, or the kernel's write-back. */
       sync_record_count == 0 && unsynced_count > 0 -> make_durable(1)
     }
  :: atomic { /* The idle replica withdraws its ceiling. */
#ifdef WITHDRAW_DURING_SYNC
       unsynced_count < MAX_UNSYNCED_COUNT ->
#else
       sync_record_count == 0 && unsynced_count < MAX_UNSYNCED_COUNT ->
#endif
       durable_ceiling = 0;
#ifdef WITHDRAW_INHERITED
       ceiling = 0;
#else
       set_ceiling(0);
#endif
       append_record()
     }
  :: atomic { /* A power loss and a restart. */
       select (sequence : 0 .. unsynced_count);
       unsynced_count = sequence;
       make_durable(unsynced_count);
       last_vote = logged_vote[0];
       ceiling = logged_ceiling[0];
       inherited_ceiling = ceiling;
       durable_ceiling = 0;
       sync_record_count = 0; sync_ceiling = 0; sync_vote = 0
     }
  od
}
