# One sync per block

## Problem

A paced block had two rounds, and a replica synced in both. A sync costs 0.3 to 0.4 ms of CPU time and 0.6 to 0.9 ms of latency on
the large machine, and 0.9 to 1.6 ms on a one-core host. At 150 decisions/s the sync threads were 14% of the replicas' profile.

## Which sync safety needs

| sync | what it protected | can it go? |
| --- | --- | --- |
| before the commit vote | The lock. After a power loss of all 7, 3 honest reports must still name the certificate, and their owners must hold the block. | No. |
| before the prepare vote | That a replica never signs two rivals in one epoch. | Yes, if the replica knows which sequences it may have signed. |

The block's own durability was a side effect of the first sync. The log is a prefix, so the second sync covers the block and its ancestors.
A prepare certificate may now exist for a block that no disk holds. That was already harmless: a leader counts a report only once it holds the block.

## The argument

Before a replica signs an unsynced vote at `s`, every prefix of its log that a power loss can leave holds either that vote or, as its last ceiling, one
of at least `s`. The next process votes only above both, and only for a block whose parent is certified, since it knows no hash to extend. That is the rule
under which a replica could always skip sequences. An epoch's first vote may extend an older epoch's block, so it is synced, and no ceiling precedes it.

`vote_ceiling.pml` checks this for every prefix. Its broken variants include two easy mistakes: withdrawing a ceiling
while the sync that raises it is in flight, and withdrawing one that the previous process left.

The simulator's check that a prepare vote is synced was replaced by the prefix condition above. It now also checks the sync before each commit vote,
which it had left to the schedules. A planted bug that ignores the ceiling after a restart survived 1,000 seeds, because no lying leader sends a rival to a replica that has just
restarted. So the monitor also flags any new vote under an inherited ceiling. The full-disk scenario now allows the one prepare vote that precedes the failed sync.

## Costs

- A replica that restarts within half a second of its last vote skips up to 8 blocks. With 3 such replicas, or 1 and two faults, the group changes its leader after the commit timeout.
- [Block pacing](block-pacing.md) had rejected the idea, because a replica that restarts in an idle group could not vote on the next block. Withdrawing the ceiling
  when idle solves that. A group with under 2 blocks a second therefore pays three syncs a block, of which two are on the commit path, as before.
- A disk that was rolled back by less than the margin is not detected through its prepare votes. It does not need to be: the replica skips them.

The pacer now measures the time to a commit proof, times 1.5, because the time to a prepare certificate no longer includes a sync.

## Gain

One group at 150 decisions/s on 7 cores, seconds 50 to 66. Four variants ran at once on an otherwise idle large machine, and moved to the next cores in each of three runs. All pass `check`.

| syncs per block | replica CPU time a commit, ms | commit p50, ms | p99, ms |
| --- | --- | --- | --- |
| 2 | 10.5; 11.1; 11.2 | 5.3; 6.6; 6.0 | 12.1; 17.1; 14.7 |
| 1 | 10.0; 10.7; 10.4 | 4.7; 5.5; 5.2 | 11.8; 14.4; 13.6 |

The faster commits raise the number of blocks by 5%, which the CPU figure includes.
