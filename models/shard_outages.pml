/*
 * One crane's outage in a group with two ledger shards. The operator sends a set-up, which may time
 * out and continue at any later time, and then a set-down. Commands commit at any time. The standby
 * is recovered at any time: it adopts the latest list, and may inherit the other shard's results.
 *
 * The properties: a confirmed set-down stays in effect, and the standby reports no other result
 * than the active shard.
 *
 * Broken variants: SKIP_UNCHANGED_LIST, IGNORE_OBSERVED_ROLE, SKIP_THROUGH_CLAIM,
 * INHERIT_FROM_LAGGING_PEER.
 */

#define MAX_COMMAND_COUNT 3
#define MAX_BLOCK_COUNT 6

mtype = { LIST_UP, LIST_DOWN, EXECUTED, REFUSED, UNKNOWN };

/* Each block is a list, or a command with the result that the active shard gives it. */
mtype blocks[MAX_BLOCK_COUNT + 1];
byte head, list_sequence, claimed_sequence, peer_sequence;
bool is_down = true, has_set_up_started, is_set_down_confirmed;

inline store_list(new_is_down) {
  head++;
  blocks[head] = (new_is_down -> LIST_DOWN : LIST_UP);
  list_sequence = head;
  is_down = new_is_down;
  assert(is_down || !is_set_down_confirmed)
}

active proctype commit_commands() {
  byte count;
end:
  do
  :: atomic {
       count < MAX_COMMAND_COUNT ->
       count++;
       head++;
       blocks[head] = (is_down -> REFUSED : EXECUTED)
     }
  :: atomic { peer_sequence < head -> peer_sequence++ }
  :: atomic { claimed_sequence < peer_sequence -> claimed_sequence = peer_sequence }
  od
}

/* The shard's handling of the set-up. It reads the list, and replaces it if that is unchanged. */
active proctype set_up() {
  byte observed_sequence, read_sequence;
  atomic { observed_sequence = peer_sequence; has_set_up_started = true }
  do
  :: read_sequence = list_sequence;
#ifndef IGNORE_OBSERVED_ROLE
     if
     :: read_sequence > observed_sequence -> break
     :: else
     fi;
#endif
     atomic {
       if
       :: read_sequence == list_sequence -> store_list(false); break
       :: else
       fi
     }
  od
}

active proctype set_down() {
  has_set_up_started;
  atomic {
    if
#ifdef SKIP_UNCHANGED_LIST
    :: is_down
#endif
    :: else -> store_list(true)
    fi;
    is_set_down_confirmed = true
  }
}

active proctype recover_standby() {
  byte sequence, adopted_sequence, skip_end, inherited_sequence;
  bool is_standby_down, has_inherited;
  mtype result;
  atomic {
    adopted_sequence = list_sequence;
    is_standby_down = is_down;
    skip_end = claimed_sequence;
#ifndef SKIP_THROUGH_CLAIM
    skip_end = (adopted_sequence > skip_end -> adopted_sequence : skip_end)
#endif
  }
  if
  :: atomic {
#ifndef INHERIT_FROM_LAGGING_PEER
       peer_sequence >= skip_end ->
#endif
       inherited_sequence = peer_sequence;
       has_inherited = true
     }
  :: skip
  fi;
end:
  do
  :: atomic {
       sequence < head ->
       sequence++;
       if
       :: blocks[sequence] == LIST_UP || blocks[sequence] == LIST_DOWN ->
          is_standby_down = (sequence > adopted_sequence -> blocks[sequence] == LIST_DOWN : is_standby_down)
       :: else ->
          if
          :: sequence > skip_end -> result = (is_standby_down -> REFUSED : EXECUTED)
          :: sequence <= skip_end && !has_inherited -> result = UNKNOWN
          /* Whatever the peer has not refused counts as executed. */
          :: else -> result = (sequence <= inherited_sequence && blocks[sequence] == REFUSED -> REFUSED : EXECUTED)
          fi;
          assert(result == UNKNOWN || result == blocks[sequence])
       fi
     }
  od
}
