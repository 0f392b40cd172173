# What the safety of a restore rests on

Admitted in [backup-restore.md](backup-restore.md) and [lossy-restore.md](lossy-restore.md). A model-run tester of the operator's
tools reproduced all three parts on real processes. Each entry has the cause, the fix, the test and the cost.

| part | entry | what remains |
| --- | --- | --- |
| The restart epoch comes from the wall clock. | [ops/3](bug-ops-3-restart-epoch-below-lost-history.md) | The acceptance refuses only if some holder knows the earlier restore. |
| The operator decides on `--keep-prepared-blocks`. | [ops/9](bug-ops-9-kept-prepared-block-forks.md) | A wrong choice is refused at the acceptance, but can raise the fork alarm before it. |
| A receipt declares at most 8 restores. | [ops/4](bug-ops-4-ninth-restore-false-fork.md) | A real fork against a history from before those 8 raises no alarm. |
