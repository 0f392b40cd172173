# Rotations left a group without its history

Found by a model-run tester of membership. Five rotations to new hosts, each followed by the documented wait for `ACTIVE`, left
the history on 2 replicas: reads failed, and the last replica never rejoined.

**Cause.** `ReplacementSteps` counted `ACTIVE` peers, and a replica is `ACTIVE` while it still fetches its history. `cluster
replace-host` checked nothing.

**Fix.** `member rotate` needs 5 other active replicas with the whole history, and names the others. `replace-host` refuses while
peers are fetching and fewer than 5 are complete. It still works for a group that is down, which a restore needs.

**Test.** `MembershipTest.refusesAReplacementUntilFiveOthersHaveTheHistory` and `ReplacementChecksIT`.

**Cost.** A series of moves waits for the backfills. `replace-host` asks the replicas, and waits 3 s for a silent one.
