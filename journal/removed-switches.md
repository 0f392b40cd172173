# Which switches could be deleted

A model's design review named three mechanisms that are off or unused by default. Each adds branches to code that the faster commit path will change.

| mechanism | decision | reason |
| --- | --- | --- |
| `all_to_all_votes` | Deleted. `09359e4` has its code. | It was slower and took 40% more CPU time ([vote-topology.md](vote-topology.md)), and no stored data depends on it. The random tests that drew it now draw `pipeline_depth=1` from the same random number, so the other seeds keep their schedules. |
| `exclusive_reservations` | Kept. | It is a replicated setting, so the blocks of a cluster that has it replay only with its 3 branches. Ending it at protocol version 4 would add a condition and remove none. |
| Grants that are withdrawn by an edit of the cluster file (`FileWithdrawals`) | Kept. | A stored cluster file can have such an edit. Ignoring it would give the member its access back. Refusing the file is [the bug](bug-known-10-hand-edited-withdrawal.md) that this class fixed: a power loss would leave the group down. |
