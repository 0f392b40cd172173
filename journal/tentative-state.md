# Executing prepared blocks without an overlay

## Problem

A replica commit-votes on a block's results, so it executes the block before it commits. A leader change can drop that
block. Meanwhile reads and hints must show committed state only. Under load there is always an uncommitted block.

## Options

These were compared by reasoning, not by building them.

| option | cost |
| --- | --- |
| An overlay for each uncommitted block | Each of a decision's 67 provisional effects looks through one or two overlays, and each commit merges one. |
| Execute in place, with an undo log | A log write for every effect, and a rarely run inverse of every operation. Reads still need the committed view. |
| **Execute in place, hold the answers, rebuild on rollback** | Nothing in steady state. A rollback replays up to a second of blocks with a cold cache. |

The third works because the read barrier already makes a replica wait for the blocks that it has commit-voted for. An
answer that is computed on the executed state, and sent when that state commits, is an answer about committed state.

A rollback is rare. A prepared block is dropped only if none of the 5 reporters of the new epoch admits to holding its
certificate. The rebuild is the code of a restart, so it needs no tests of its own beyond the simulator's.

## What was wrong at first

- Hints were computed on arrival and sent after the barrier. A planner's own last cross-group commit, still unapplied on
  arrival, was then missing from its next hints. A part whose barrier was not clear is now run again when it clears.
- Segments were to be freed only when empty or expired. The 1% of abandoned branches kept every segment alive for the
  whole time to live: 41 MiB at 300 decisions/s. A segment is now compacted when a quarter of it is live.

## Related choices

- An ordered read does not wait in the log. The client sends it after 5 replicas have passed the barrier, which gives
  the same guarantee and keeps waiting reads out of the replicated state.
- Block results are rows of the replicated state. Snapshots then carry the consumers' stream and the history, and the
  write-ahead log stays short. The price is a second write of each result.
- A group learns that it may prune commits from one watermark per participant and date. An acknowledgement per commit
  would have cost 5 more signature checks for each participant of each decision.
