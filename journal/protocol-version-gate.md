# One protocol version for frames, rules and files

**Problem.** Every upgrade stopped all processes. The binary chose the rules, followers refused any other version, and an unknown
field closed the connection. The engine compared versions inline in 75 places. Release 0.2.0 cannot be changed, so the new binary
has to behave exactly like it until the operator decides otherwise.

The options below were compared by reading the code. Only the chosen ones were built.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where a new cluster gets version 4 | The field `protocol_version` in the cluster file. The first version is that value less the log's `VersionChange` entries. | A signed change at generation 1 shifts every generation, and gives each new cluster a file of format 2. |
| How 0.2.0 refuses the cluster file | By that unknown field. | Raising the file's `version` would also stop certificate verifiers that were written from the documents, which the switch does not affect. |
| Who selects a block's rules | The state: `GroupConfig.protocol_version`. Blocks keep naming 3. | If blocks named 4, a follower would need the previous block's result to validate a proposal. |
| When the engine switches | After the checkpoint of the block that orders the change. | At the start of the next block, an idle group would answer reads under the old rules indefinitely. |
| A new field before the group has switched | Replicas answer `UNAVAILABLE`, and the engine refuses the batch if it is ordered anyway. | The engine's refusal alone is certified, so it would fail honest commits. The replicas' alone would not stop a faulty leader. |
| How members announce support | ALPN, used only for status. | 0.2.0 closes the connection at another greeting. |

Voting does not change in version 4, so the switch needs no new epoch and no leader change.

**The corpus.** A recorder compiled into 0.2.0 repeats each engine's blocks on a second engine, during the engine's tests, the restore
acceptance tests and 100 simulation seeds. Recording the outcome of each signature check, instead of keys, lets all three sources share a
format. A greedy cover selects histories by the fields, enum values, refusal texts and key spaces that occur, and the smallest others fill
the budget. 943 histories take 918 KB, replay in 17 s, and cover 662 of the 665 features that were recorded. A history ends at 4 MiB or
1,500 blocks, so limits that need more input are covered only by their own tests.
