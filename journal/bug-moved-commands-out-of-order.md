# After a move, a crane's commands ran out of order

Found by a model-run tester, on real processes.

- **How it showed:** the only instance died and was revoked, the zone moved, and a new instance ran the target's command before the source's.
- **Cause:** the seal waited for the acknowledgements of current members, and the executor took that as proof that the commands had run.
- **Fix:** from protocol version 5 the seal waits for each shared consumer's finished cursor. For a move that began earlier, every executor holds the target's commands, where only one without acknowledgements did.
- **Cost:** after such an earlier move, a new process needs an answer from the source before it runs that zone's commands.
- **Tests:** `SharedConsumerTest.refusesSealForAbandonedRow`, `MovedZoneClientScenarioTest.startsNoCommandInTheTargetBeforeTheSourceHasFinished`, and the simulator's order check.
