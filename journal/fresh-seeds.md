# Fresh simulator seeds for 0.3.0

| build | seeds | failed |
| --- | --- | --- |
| `db46c8ec` | 12,000 from 4,000,000 | 1 |
| `77274cce` | 50,000 from 5,000,000 | 2 |

A seed replays only on its build.

**4005884: the simulated operator was wrong.** The acceptance refused [recorded votes of version 3](bug-restore-recorded-votes.md), as documented, and the operator repeated it unchanged.
In a run that starts at version 3 it now follows the message and passes `--ignore-unreachable`. The seed passes with that.

**5041479: a false alarm of `REAL_TIME_ORDER`, by the trace.** A snapshot of the faulty coordinator lacked an earlier commit. That coordinator alters its own frames, and had removed the timestamp from one copy of a scan.
An honest replica answered that other query, two liars answered from an old state, and the client accepted the three. An honest coordinator sends every replica the same query, so no promise is broken.
The simulator [now skips](bug-weakened-tests.md) the snapshots of a coordinator with `CORRUPT_FRAMES`.

**5048744: open.** An executor ended with `COMMITS_LOST`, although `RestoreOracle` found that no command was lost. Its group had been restored from an old backup with a complete record, and then twice without any loss.
It resembles the fixed case in which a restore reinstated nothing, but the cause was not found, and the oracle's own rule is new. The executor stops, and nothing runs twice. No test reproduces it on later builds.
