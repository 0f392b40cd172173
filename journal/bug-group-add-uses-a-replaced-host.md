# `group add` put members on replaced hosts

**How it showed.** A model-run tester replaced hosts, and then ran `group add` with the original host list. It put a replica and both ledger shards on the dead hosts, and exited with 0.

**Cause.** A host without members looks new, and the placement prefers it. The membership log cannot tell: a change has only a member's new address, and the operator's cluster file has the current ones.

**Fix.** Each command that saves a member's new host to the cluster file first leaves an empty file `D/replaced-hosts/HOST` for the old one. `group add` signs nothing if it would use such a host that has no member. Deleting the file allows a repaired host. At first only `replace-host` wrote it, so a copy of `D` from before the replacement lacked the file.

**Test.** `ReplaceHostIT.replacesTheHostsOfALeaderAShardAndAGateway`.
