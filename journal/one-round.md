# One voting round with 6 of 7 votes

## Problem

Two voting phases take about 11 of the 25 ms of a round on one-core hosts. With 7 replicas and 2 faults, a protocol can commit in one phase
if 6 replicas vote (arXiv 2102.12825 and 2312.05869). We measured the most that this could gain before we built it.

## The design

A follower executes a block before its first vote, and signs the receipt. Six matching votes commit. Five are a prepare certificate, and the second phase runs only
if the sixth is late. A leader-change report then also lists the blocks that its sender voted for above its highest certificate. The new leader must extend a block that
2 of 5 reports list, or 3 if it leaves out the old leader's report and proves that it signed two blocks for one sequence.

Commit `ead51ca`, which the next one reverts, has a patch for `b4276b1` and a SAT model. The patch does only the fault-free work, and is unsafe.

## Gain

Five standard clusters at once, at the design load, seconds 140 to 210, without `check`. Each variant ran on other hosts in each of two runs, and hosts differ.
Cells are p99 in ms, single-group / multi-group, for each coordinator.

| variant | one-core coordinators | four-core coordinators | % busy, a host with two followers |
| --- | --- | --- | --- |
| 0.1.0 | 57 / 87; 49 / 77 | 49 / 75; 47 / 74 | 65; 65 |
| MACs for every signature | 41 / 62; 44 / 64 | 48 / 76; 49 / 77 | 49; 49 |
| one round | 54 / 83; 40 / 59 | 41 / 63; 42 / 65 | 56; 59 |
| both | 58 / 85; 54 / 78 | 35 / 53; 35 / 53 | 43; 47 |

One round alone gains about 15% at p99. It makes more blocks a second, so a one-core coordinator, which verifies each block's signatures, loses much of that.

## What the model found

It searches exhaustively over 7 replicas, 2 of them Byzantine, and 4 epochs of 4 blocks. It omits clocks, timers, execution, the fence and disk loss. Agreement holds, and
each of 17 weakened variants has a fork, a deadlock, a forged request or a stale read. But:

- **The old leader and one accomplice can insert a valid block that no honest replica saw.** Two reports must suffice to carry a block over, and both can be lies.
  That is unavoidable with 6 votes. Requiring all 7 prevents it, but then one slow replica ends the gain.
- The fence would hold only from the new epoch's first commit.
- A certificate would need 6 signatures, in a new format, and [the vote ceiling](vote-ceiling.md) would be unsafe.

The last two follow from reasoning, not from the model.

## Decision

**Rejected.** The user requires that liars cannot steer recovery, and that 5 signatures make a certificate. The safe uses of MACs were [built separately](mac-authenticators.md).
