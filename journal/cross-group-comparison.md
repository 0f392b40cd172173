# The cross-group changes together, against 0.1.0

Bulk verdicts, forwarded votes, MACs, the event-driven barrier, the rebuilt client and new block pacing were each measured on 2 groups.
This entry compares their sum, `ebfe636`, with `b4276b1`. [Performance](../docs/performance.md) has the checked figures.

**The result is mixed.** At 600/s, replica CPU time falls by 46% and the median commit rises by 7 ms. On one-core hosts latency is
no better, and at 4,000/s on 14 cores the new code refused more than the old.

The correctness fixes alone (`3b04197`) cost 2% of replica CPU time at 600/s: 16.5; 16.3; 16.6 ms against 16.2; 16.4; 16.2.

## Saturation: the runs disagree

| run | 0.1.0 | new |
| --- | --- | --- |
| 4 groups on 14 cores: 2,100/s by second 48, then from second 65 to 9,000/s in 60 s. No history or `check`; `08e9898`. Commits/s at the end | 3,487; 4,380; 5,384 | 6,189; 6,499; 6,317 |
| the same: the first sampled second with refusals | 97; 97; 88 | 106; 106; 106 |
| 4 groups on 14 cores: 4,000/s by second 68, with a history and `check`; `ebfe636`. Commits/s in seconds 90 to 110 | 3,545; 3,966; 3,924 | 3,233; 3,520; 3,443 |
| 2 groups on 6 cores: 2,500/s by second 58, with a history but no `check`; `ebfe636`. Median commits/s of 9 machines in seconds 52 to 64 | 1,281 | 1,797 |

The first and third rows differ in the build, the ramp and the history. In all of them the compilers still compete for the cores, so a run that
saturates early warms up late. We looked for a regression between the two builds with the last row's setting, one run of each variant on each machine:

| variant | median commits/s | `ebfe636` on the same machines |
| --- | --- | --- |
| `08e9898`, seconds 62 to 74 | 2,004 | 1,823 |
| the old pacing (150%, 16 ms), seconds 62 to 74 | 1,748 | 1,823 |
| without followers' verdict subscriptions (`ec0eef0`) | 1,670 | 1,797 |
| without `AlwaysPreTouch` | 1,679 | 1,797 |

Machines ranged from 900 to 2,500 commits/s, so none of these differences is established. The 12 ms cap and the subscriptions were our guesses, and neither showed.
Not tried: both builds under the third row's command, and a profile of that run. [Later profiles](replica-cpu.md) found several causes.

## One-core hosts

A replica host's CPU time barely depends on the load: 55, 35 and 54% busy (a leader, one follower, two followers) at 1,500/s, and 50, 34 and 58% at about 3,000/s, on `a1ef3bb`.
Blocks and packets set it, so cheaper signatures gain little there. The coordinator saturates first, near 1,300 to 1,500/s.

## Contention and faults

2 groups on 6 cores, 300/s of the port mix, seconds 70 to 100, on two machines. Cells are p99 in ms.
The listed runs pass `check`. A fourth flood run of each version gave no result within its limit of 230 s.

| profile | 0.1.0 | `ebfe636` |
| --- | --- | --- |
| hot berth, its decisions | 62; 46; 63; 42 | 44; 70; 60; 38 |
| exhausted account, its decisions | three runs with refusals; 196 | 500; 198; 211; 82 |
| flood, the other coordinator | 418; 682; 527 | 916; 477; 501 |
| orphans, with two leaders killed | 158; 159; 211; 122 | **304; 285; 322; 322** |

A leader's loss now costs more. A guess, not tested: votes and verdicts that were sent to the dead leader wait for a timeout.

In a 50-machine run at 1,500/s, all 7 hosts of one group and a ledger host lost power. Most could not restart, because the test had not synced its copy of the
cluster file. With that file copied again after the run, `check` passed. The time to recover was therefore not measured.
