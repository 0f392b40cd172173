/*
 * The choice of a snapshot's timestamp T. Each group is one correct state machine with a hybrid
 * clock that starts with or without skew. Groups 0 and 1 hold the selection; group 2 is only
 * a home. Each commit is a transfer between groups 0 and 1: it reserves in its groups in any order,
 * takes the highest proposal as its timestamp, returns to its caller, and is then settled in each.
 *
 * The properties: both groups' pages hold exactly the commits up to T, also those that commit
 * later; the snapshot holds every commit that returned before it was opened; and no commit above T
 * precedes the cursor's position.
 *
 * Broken variants: NO_BARRIER, NO_TIMESTAMP_PROOF, NO_PAGE_BARRIER, LATE_POSITION.
 */

#define GROUP_COUNT 3
#define SELECTED_GROUP_COUNT 2
#define COMMIT_COUNT 2
#define MAX_SKEW 3
#define INDEX(commit, group) ((commit) * GROUP_COUNT + (group))
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define IS_RESERVED(commit, group) (proposal[INDEX(commit, group)] > 0 && !is_settled[INDEX(commit, group)])
#define HAS_RESERVATION(group, limit) \
  ((IS_RESERVED(0, group) && proposal[INDEX(0, group)] <= (limit)) || \
   (IS_RESERVED(1, group) && proposal[INDEX(1, group)] <= (limit)))

byte clock[GROUP_COUNT];
byte proposal[COMMIT_COUNT * GROUP_COUNT];
bool is_settled[COMMIT_COUNT * GROUP_COUNT];
byte commit_timestamp[COMMIT_COUNT];

byte snapshot_timestamp, timed_count, read_count;
bool has_returned_before[COMMIT_COUNT];
bool is_in_page[COMMIT_COUNT * GROUP_COUNT], is_before_position[COMMIT_COUNT * GROUP_COUNT];

inline reserve(group) {
  atomic { proposal[INDEX(commit, group)] == 0 -> clock[group]++; proposal[INDEX(commit, group)] = clock[group] }
}

inline settle(group) {
  atomic {
    commit_timestamp[commit] > 0 && !is_settled[INDEX(commit, group)] ->
    clock[group] = MAX(clock[group], commit_timestamp[commit]);
    is_settled[INDEX(commit, group)] = true
  }
}

inline record_position() {
  is_before_position[INDEX(0, group)] = is_settled[INDEX(0, group)];
  is_before_position[INDEX(1, group)] = is_settled[INDEX(1, group)]
}

proctype transfer(byte commit) {
end:
  do
  :: reserve(0)
  :: reserve(1)
  :: reserve(2)
  :: atomic {
       commit_timestamp[commit] == 0 && proposal[INDEX(commit, 0)] > 0 &&
       proposal[INDEX(commit, 1)] > 0 && proposal[INDEX(commit, 2)] > 0 ->
       commit_timestamp[commit] =
         MAX(MAX(proposal[INDEX(commit, 0)], proposal[INDEX(commit, 1)]), proposal[INDEX(commit, 2)])
     }
  :: settle(0)
  :: settle(1)
  od
}

proctype read_group(byte group) {
  byte arrival_clock;
#ifndef NO_BARRIER
  arrival_clock = clock[group];
  atomic { !HAS_RESERVATION(group, arrival_clock) -> arrival_clock = 0 }
#endif
  atomic { /* The ordered GroupTimeQuery. */
    snapshot_timestamp = MAX(snapshot_timestamp, clock[group]);
    record_position();
    timed_count++
  }
  atomic { /* The second one, with the timestamp proof. */
    timed_count == SELECTED_GROUP_COUNT ->
#ifndef NO_TIMESTAMP_PROOF
    clock[group] = MAX(clock[group], snapshot_timestamp)
#endif
  }
#ifdef LATE_POSITION
  atomic { record_position() }
#endif
  atomic { /* The page. */
#ifndef NO_PAGE_BARRIER
    !HAS_RESERVATION(group, snapshot_timestamp) ->
#endif
    is_in_page[INDEX(0, group)] = is_settled[INDEX(0, group)] && commit_timestamp[0] <= snapshot_timestamp;
    is_in_page[INDEX(1, group)] = is_settled[INDEX(1, group)] && commit_timestamp[1] <= snapshot_timestamp;
    read_count++
  }
}

init {
  byte index, group;
  atomic {
    for (group : 0 .. GROUP_COUNT - 1) {
      if
      :: clock[group] = 0
      :: clock[group] = MAX_SKEW
      fi
    }
    run transfer(0);
    run transfer(1)
  }
  atomic {
    has_returned_before[0] = commit_timestamp[0] > 0;
    has_returned_before[1] = commit_timestamp[1] > 0;
    run read_group(0);
    run read_group(1)
  }
  atomic {
    read_count == SELECTED_GROUP_COUNT && commit_timestamp[0] > 0 && commit_timestamp[1] > 0 ->
    for (index : 0 .. COMMIT_COUNT - 1) {
      for (group : 0 .. SELECTED_GROUP_COUNT - 1) {
        assert(is_in_page[INDEX(index, group)] == (commit_timestamp[index] <= snapshot_timestamp));
        assert(!has_returned_before[index] || is_in_page[INDEX(index, group)]);
        assert(!is_before_position[INDEX(index, group)] || is_in_page[INDEX(index, group)])
      }
    }
  }
}
