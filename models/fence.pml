/*
 * The epoch fence with leader changes, in one group of 7 with 2 Byzantine replicas.
 *
 * Every leader is Byzantine: it proposes any blocks, with any parents and any replayed commit
 * request, and shows each certificate to any subset. The 2 Byzantine replicas sign everything, so
 * a quorum of 5 needs 3 of the 5 honest replicas.
 *
 * Epochs run one after another. That loses no behavior, because a replica never returns to an
 * earlier epoch and acts only on messages of its epoch or earlier ones. Learning an old
 * certificate late is left out: it raises a report, which only restricts the next leader.
 *
 * Branch k of one decision ran provisionally in epoch k. The properties:
 *   agreement  all committed blocks are on one chain
 *   one winner all committed blocks that name a winner name the same one
 *   fence      once a block of a later epoch commits with no winner, branch k never commits
 *
 * Broken variants: NO_FENCE, COMMIT_CARRIED_BLOCK, IGNORE_REPORTS, QUORUM_OF_FOUR.
 */

#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#define HONEST_COUNT 5
#ifdef QUORUM_OF_FOUR
#define HONEST_QUORUM 2
#else
#define HONEST_QUORUM 3
#endif

/* Block 0 is the genesis. Epoch e has blocks 2e+1 and 2e+2: rivals, or a parent and its child. */
#define BLOCK_COUNT (2 * EPOCH_COUNT + 1)
#define FIRST (2 * epoch + 1)
#define SECOND (2 * epoch + 2)
#define GET_EPOCH(b) (((b) - 1) / 2)
#define GET_RANK(b) ((b) == 0 -> 0 : GET_EPOCH(b) * BLOCK_COUNT + sequence[b])
#define NO_WINNER 0

byte parent[BLOCK_COUNT];
byte sequence[BLOCK_COUNT];
byte winner[BLOCK_COUNT]; /* After the block's execution: 1 plus the branch, or NO_WINNER. */
bool is_certified[BLOCK_COUNT];
byte lock[HONEST_COUNT]; /* Each replica's highest certified block, in ascending order. */

byte epoch;
byte committed_head;
byte committed_winner;
byte fenced_branch_count;

bool is_needed[BLOCK_COUNT];
byte replica, block, count, first_votes, second_votes;

/*
 * Merges equivalent states. Replicas are interchangeable. A quorum of reports always includes the
 * HONEST_QUORUM-th lowest lock, so lower locks and certificates have no further effect.
 */
inline normalize_state() {
  for (count : 1 .. HONEST_COUNT - 1) {
    for (replica : 1 .. HONEST_COUNT - 1) {
      if
      :: lock[replica - 1] > lock[replica] ->
         block = lock[replica];
         lock[replica] = lock[replica - 1];
         lock[replica - 1] = block
      :: else
      fi
    }
  }
  for (replica : 0 .. HONEST_QUORUM - 1) {
    lock[replica] = lock[HONEST_QUORUM - 1]
  }
  is_needed[committed_head] = true;
  for (count : 1 .. SECOND) {
    block = SECOND + 1 - count;
#ifndef IGNORE_REPORTS
    is_certified[block] = is_certified[block] && block >= lock[0];
#endif
    if
    :: is_certified[block] || is_needed[block] -> is_needed[parent[block]] = true
    :: else -> parent[block] = 0; sequence[block] = 0; winner[block] = NO_WINNER
    fi;
    is_needed[block] = false
  }
  is_needed[0] = false;
  block = 0;
  first_votes = 0;
  second_votes = 0
}

/* Chooses a certified parent that the reports of 5 replicas do not outrank. */
inline choose_justified_parent(child) {
  select (block : 0 .. FIRST - 1);
  count = 0;
  for (replica : 0 .. HONEST_COUNT - 1) {
    count = count + (GET_RANK(lock[replica]) <= GET_RANK(block))
  }
#ifdef IGNORE_REPORTS
  count = HONEST_COUNT;
#endif
  if
  :: (block == 0 || is_certified[block]) && count >= HONEST_QUORUM -> parent[child] = block
  :: else -> goto end_of_run
  fi
}

/* Puts any one commit request, or none, in the block and executes it. */
inline execute_block(child) {
  sequence[child] = sequence[parent[child]] + 1;
  winner[child] = winner[parent[child]];
  select (block : 0 .. epoch);
  if
#ifdef NO_FENCE
  :: winner[child] == NO_WINNER -> winner[child] = block + 1
#else
  :: winner[child] == NO_WINNER && block == GET_EPOCH(child) -> winner[child] = block + 1
#endif
  :: skip
  fi;
  block = 0;
  count = 0
}

/* A replica votes along one chain in an epoch, so it votes for at most one of two rivals. */
inline cast_prepare_votes() {
  select (first_votes : 0 .. HONEST_COUNT);
  select (second_votes : 0 .. HONEST_COUNT);
  d_step {
    is_certified[FIRST] = first_votes >= HONEST_QUORUM;
    if
    :: parent[SECOND] == FIRST -> count = (is_certified[FIRST] -> HONEST_COUNT : first_votes)
    :: else -> count = HONEST_COUNT - first_votes
    fi;
    is_certified[SECOND] = second_votes >= HONEST_QUORUM && second_votes <= count;
    normalize_state()
  }
}

/* A replica that receives a certificate locks it, and commit-votes for this epoch's blocks. */
inline cast_commit_votes() {
  for (replica : 0 .. HONEST_COUNT - 1) {
    if
    :: is_certified[FIRST] -> lock[replica] = FIRST; first_votes++
    :: is_certified[SECOND] ->
       lock[replica] = SECOND;
       second_votes++;
       first_votes = first_votes + (parent[SECOND] == FIRST)
    :: skip
    fi
  }
}

inline commit_block(new_head) {
  block = (sequence[new_head] > sequence[committed_head] -> new_head : committed_head);
  count = (block == new_head -> committed_head : new_head);
  committed_head = block;
  do
  :: sequence[block] > sequence[count] -> block = parent[block]
  :: else -> break
  od;
  assert(block == count); /* agreement */
  if
  :: winner[new_head] == NO_WINNER ->
     fenced_branch_count = (GET_EPOCH(new_head) > fenced_branch_count
                            -> GET_EPOCH(new_head) : fenced_branch_count)
  :: else ->
     assert(committed_winner == NO_WINNER || committed_winner == winner[new_head]); /* one winner */
     assert(winner[new_head] > fenced_branch_count); /* fence */
     committed_winner = winner[new_head]
  fi
}

active proctype group() {
  for (epoch : 0 .. EPOCH_COUNT - 1) {
    atomic {
      choose_justified_parent(FIRST);
      execute_block(FIRST)
    }
#ifdef COMMIT_CARRIED_BLOCK
    /* A quorum accepts the parent, locks it and commit-votes for it; then the epoch ends. */
    if
    :: parent[FIRST] != 0 ->
       d_step {
         for (replica : 0 .. HONEST_QUORUM - 1) {
           lock[replica] = parent[FIRST]
         }
         commit_block(parent[FIRST]);
         normalize_state()
       }
       goto end_of_epoch
    :: skip
    fi;
#endif
    atomic {
      if
      :: parent[SECOND] = FIRST
      :: choose_justified_parent(SECOND)
      fi;
      execute_block(SECOND)
    }
    atomic { cast_prepare_votes() }
    atomic {
      cast_commit_votes();
      replica = 0;
      d_step {
        if
        :: first_votes >= HONEST_QUORUM -> commit_block(FIRST)
        :: else
        fi;
        if
        :: second_votes >= HONEST_QUORUM -> commit_block(SECOND)
        :: else
        fi;
        normalize_state()
      }
    }
end_of_epoch:
    skip
  }
end_of_run:
  skip
}
