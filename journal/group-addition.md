# Adding groups

The group count was fixed by `cluster init`. The one thing that depends on it in replicated state is the commit timestamp,
which is congruent to the group that issued it modulo the count.

| option | result |
| --- | --- |
| Use the new count as the modulus | Classes overlap while the groups switch one by one: 4 mod 5 meets every class mod 4. |
| Reserve a large modulus from the start | Changes every existing cluster's results, and at 16,384 a clock runs ahead above 61 commits a second. |
| Double the modulus | A group's new class is a subset of its old one, so only the added group can collide. Chosen. |

The added group can collide with timestamps that a congruent group issued before it switched, if that group's clock is ahead.
The first design raised the clock when a zone arrives. That misses `terminal add`, so the addition has a second change,
`GroupActivation`, which carries the floor, and no zone is accepted before it. `issuesUniqueTimestampsDuringAddition` runs with group 0 a minute ahead.

The clock takes the modulus from the ordered configuration. With the cluster file's, a restarted replica would replay old blocks with other timestamps
(`replaysEarlierBlocksWithTheEarlierModulus`).

The ledger shard is part of the addition, not a `MemberChange`. A shard that gains a group by a member change must be told what to do about earlier commands,
and a new group has none.

Data directories are formatted before the change is signed. Formatting after it would let a repeated command recreate the directory of a replica that has voted.

`zone list` counts commits in the streams. Counters in the replicas would cost time in each commit, and a liar could falsify them.
Its sizes first came from a snapshot of all resources and leases. That expired on an overloaded cluster, just where the command is needed, so it now lists names and asks the stores for bytes.
