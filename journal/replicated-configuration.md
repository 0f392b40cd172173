# Configuration in the replicated state

## Problem

A review found that execution read grants, consumers, terminals and the replicated settings from the cluster file.
A restart executes the blocks after the last durable checkpoint again, and an idle group has such blocks too, because
only a later block triggers a checkpoint. With a revoked grant those blocks give other receipts:

- If the log has the block's commit proof, the replica sees the mismatch and stops participating. All 7 can do so at once.
- If only the old leader has the proof, 5 restarted replicas can certify other results for a block whose certificate a
  client already holds. That is a fork without a faulty member.

With execution on the file, `ClusterFileScenarioTest` shows honest replicas signing two commit votes for one epoch and
sequence after a restart, and a group that stops committing in the middle of a rolling restart. The complete fork was
not reproduced.

## Options

| option | why not |
| --- | --- |
| Pin a fingerprint in the data directory | It stops the start, but leaves no way to change a grant. It does not cover an empty disk or a snapshot. |
| Allow a change only at a checkpoint with no later block | It needs a command that forces a checkpoint, and a stop of the whole group at one sequence. |
| An operator request that carries the change | It needs a command, and the first configuration still comes from a file that may have been edited since. |
| Activation times in the file | The file must reach every host before that time, and nothing checks that it has. |
| **The leader puts its file's entries in a block** | Chosen. |

A follower votes for such a block only if its own file gives the same entries, so 2 liars cannot change a grant, and
the operator needs no command. The first block carries the first configuration. The cost is one reference comparison
per round.

A faulty leader can delay a change by omitting it. A removed coordinator is refused by the transport regardless.

[Changes that the operator signs](key-replacement.md) have since replaced edits of the file.
