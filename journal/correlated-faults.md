# Correlated faults and threads in the simulator

## Problem

Release 0.1.0 passed 200,000 seeds with three wrong answers in it, and 2,300 seeds with the wait removed from `ExecutionChain.getEngine`.

| defect | why no seed found it |
| --- | --- |
| A replica loses its disk, and rejoins below an epoch for which it has reported. | No sync took more than about 500 ms per fault, a stopped replica could not lose its disk, and faults were independent. |
| A snapshot releases reads before later blocks are executed again. | No liar sent unsolicited pages. Only clients' reads were checked, and those need 5 matching answers. |
| A balance from an earlier call rejects a new one. | Calls seldom timed out, and the checker accepted an outcome that any call explained, even one that had ended. |
| The missing wait | A simulated execution is atomic, so the state machine was never seen half changed. |

## Invariants first

As with votes, the monitor now fails at the first wrong step, and does not wait for the schedule that exploits it.

- A probe reads single replicas after their commit votes. The answer must include each certifiable block that the replica had voted for.
- An outcome is judged against the call that made its attempt. The monitor attributes attempts by their order on the network. It
  ignores `call_id`, which is part of the fix under test.
- No vote or report may be from an epoch below an earlier one, whatever the disk lost. A rollback used to excuse everything.
- When a replica turns faulty, all old receipts are counted again with its signature.

A direct check of the fix, that 5 replicas have synced an epoch before anyone signs in it, was left to the consensus module's tests.
In the simulator it would fail on the planted bug without the cascade, and so say nothing about the generators.

## Generators

Each row adds to those above it, on the code of 0.1.0, and counts failures among the seeds of one profile. Counts this small differ by chance too.

| forgotten report: `durability` | failed seeds |
| --- | --- |
| Stalls, disk loss while down, compromises, and cascades with uniformly drawn faults | 0 of 2,000 |
| A stalled disk keeps no unsynced record. Before, each of 6 disks could keep a random prefix, and one kept epoch hides the defect. | 1 of 3,000 |
| Cascades escalate in severity. | 0 of 3,000 |
| Periodic handovers. Traces showed that most stalls ended within one epoch, because timeouts are 4 times longer during warm-up. | 1 of 2,500 |
| Cascades begin at the lowest severity and keep their victim more often; more and shorter faults. | 2 of 1,500 |

| earlier call's balance: `contention` | failed seeds |
| --- | --- |
| Timeouts of 10 to 200 ms, random pauses between calls, one account per group | 2 of 1,200 |
| Shorter runs, accounts that drain faster | 4 of 1,200, then 1 of 2,000 other seeds |
| Tried and dropped: large refills | 1 of 2,000 |
| Tried and dropped, each with 2 groups and 2 or 3 ledger lines a branch: larger credits; short claims and more short calls; one burst | 3, 1 and 2 of 1,200 |
| Retry storms, in that same setup: all calls repeat at multiples of 250 ms. | 16 of 1,200 |
| Tried and dropped: separate refill decisions as well | 17 of 1,200 |

The guess that the balances were the rare part was wrong: only the timing of the second call mattered, which has to meet contention again.

The stale read needed no tuning: 8 of 2,000 `catch_up` seeds.

## Results

The 0.1.0 columns are from seeds 200,000 to 211,999, of all profiles, without the retry storms. The last is the final generator on the fixed
code with a planted bug, over 1,500 seeds of its profile from seed 400,000. The planted snapshot bug needs no commit proof in the page, unlike 0.1.0.

| defect | 0.1.0: seeds to the first failure | 0.1.0: failures | planted: first failure from seed 0 | planted: failures |
| --- | --- | --- | --- | --- |
| forgotten report | 1,794 | 6 | 145 | 3 |
| stale read | 788 | 7 | 2,769 | 7 |
| earlier call's balance | 8,044 | 1 | 2,639 | 9 |

CI searches up to 20,000 seeds of the profile, about 40 times the mean of the rarest bug, so a reshuffled schedule changes only its duration.
On the fixed code, 14,000 seeds passed (before the retry storms), with 1.5 million probe reads and 1,069 groups in which more than 2 members
were faulty at different times.

Seeds find the unsafe signature and the single stale answer. None was run on to the replaced block or to a client's stale read.

## Threads

| option | decision |
| --- | --- |
| A flag in the engine that is set during `executeBlock` | Not built: it fires only on a real overlap, so never in the simulator. |
| Yield points inside the engine | Not built: they would be on the commit path. |
| Ownership that moves when a block is handed over and when its output is collected | Chosen. It does not depend on timing, and costs a thread comparison and a null check per call. |

It is a decorator, so the compiler demands the check for each new method of `StateMachine`. Seed 1 and `ThreadStressIT` both fail without the wait.

One planted bug on the worker path stays undetected: using a prepared payload for another block, without comparing the bytes. It passed
4,000 seeds, and 1,500 `catch_up` seeds in which liars added proposals to their pages. That behavior and the patch were dropped.
