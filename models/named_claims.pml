/*
 * Two filtered executors whose filters both select one crane. Each claims commands by name, returns
 * claims that it has not started, and can be replaced by a standby.
 *
 * The properties: no command starts twice; a command starts only once every earlier one has a
 * report; and a returned command is free for the other executor.
 *
 * Broken variants: SKIP_UNREPORTED, KEEP_RETURNED_NAME, DELETE_FOREIGN_NAME.
 */

#define COMMAND_COUNT 3
#define NOBODY 2

#define UNCLAIMED 0
#define CLAIMED 1
#define RUNNING 2
#define DONE 3

/* The group. */
byte claimant[COMMAND_COUNT] = NOBODY;
bool has_report[COMMAND_COUNT];

/* The active instances. */
byte phases[2 * COMMAND_COUNT];
#define PHASE(e, k) phases[(e) * COMMAND_COUNT + (k)]

bool has_started[COMMAND_COUNT];

inline claim_commands(e) {
  for (k : 0 .. COMMAND_COUNT - 1) {
    if
    :: PHASE(e, k) != UNCLAIMED
    :: else ->
       if
       :: has_report[k] -> PHASE(e, k) = DONE
       :: !has_report[k] && claimant[k] == 1 - e ->
#ifdef SKIP_UNREPORTED
          PHASE(e, k) = DONE
#else
          is_returned = true
#endif
       :: else ->
          /* The group does not know the crane, so it also names the commands behind a return. */
          claimant[k] = e;
          PHASE(e, k) = (is_returned -> UNCLAIMED : CLAIMED)
       fi
    fi
  }
}

inline return_commands(e, first) {
  for (k : first .. COMMAND_COUNT - 1) {
    if
    :: PHASE(e, k) <= CLAIMED ->
       PHASE(e, k) = UNCLAIMED;
#if defined(DELETE_FOREIGN_NAME)
       claimant[k] = NOBODY;
#elif !defined(KEEP_RETURNED_NAME)
       if :: claimant[k] == e -> claimant[k] = NOBODY :: else fi;
#endif
       assert(claimant[k] != e)
    :: else
    fi
  }
}

inline advance_first_command(e) {
  k = 0;
  do :: k < COMMAND_COUNT && PHASE(e, k) == DONE -> k++ :: else -> break od;
  if
  :: k < COMMAND_COUNT && PHASE(e, k) == CLAIMED ->
     assert(!has_started[k] && (k == 0 || has_report[k - 1]));
     has_started[k] = true; PHASE(e, k) = RUNNING
  :: k < COMMAND_COUNT && PHASE(e, k) == RUNNING -> has_report[k] = true; PHASE(e, k) = DONE
  :: else
  fi
}

/* The standby reports the inherited claims as unknown. The fencing token stops their start. */
inline take_over(e) {
  for (k : 0 .. COMMAND_COUNT - 1) {
    if
    :: PHASE(e, k) == CLAIMED || PHASE(e, k) == RUNNING -> has_report[k] = true; PHASE(e, k) = DONE
    :: else
    fi
  }
}

active [2] proctype executor() {
  byte k;
  bool is_returned;
  do
  :: atomic {
       if
       :: claim_commands(_pid)
       :: return_commands(_pid, 0)
       :: return_commands(_pid, 1)
       :: return_commands(_pid, 2)
       :: advance_first_command(_pid)
       :: take_over(_pid)
       fi;
       k = 0; is_returned = false }
  od
}
