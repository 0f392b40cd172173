# Deposing a leader that withholds votes or verdicts

**Problem.** A leader that sent nothing to another group kept its role. That group asked after 500 ms and subscribed to a follower for 30 s, so the liar
cost one slow settlement, and the reads behind it, every 30 s. Its own followers cannot see what it sends, and the recipient's leader may be the liar.

**Decision: first-hand reports, checked against the follower's own blocks** (`5a1a23e`). [The manual](../docs/commit-protocol.md#votes-and-verdicts-between-groups) has the rule.

| option | verdict |
| --- | --- |
| Suspect the leader if the other group's leader complains | One liar could depose the leaders of all its neighbours. |
| Suspect it if 3 replicas of that group have old reservations | Their own leader causes that by dropping what it receives. |
| A recipient accuses the leader of omitting what a follower has sent | A lying follower can send a block that the leader never owed. It is kept as the trigger only. |
| Always send to all 7 recipients | Seven times the frames, and 5 signature checks for each. |
| Start reporting whenever `Resolve` finds a result | That happens after most leader changes, and would add up to 49 handshakes for each pair of groups to the recovery. |
| All 7 recipients subscribe to the leader and report what it has sent | **Chosen.** A follower knows what the leader owes, and one of 3 reporters is honest. It costs no frame until a result is withheld. |

Only the last was built. In simulation a leader that withholds votes, or verdicts, is deposed within 10 s. Two accusers, one of them the other group's leader, depose
nobody; with a threshold of 2 that test fails.

**Limit.** A leader that delivers whenever it is watched, or that omits only some results, stays. It is then bypassed as before. A report holds only the highest block
received, and nobody can tell a sender that omits a frame from a recipient that denies it.
