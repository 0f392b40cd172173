# After an instance was revoked, a command that the crane would refuse read `EXECUTED`

Found by a model-run tester, on real processes.

- **How it showed:** the first and active instance died and was revoked. Until the standby took over, the simulated ledger answered.
- **Cause:** lookups ignored a shared consumer whose own index and last active instance were no members.
- **Fix:** from protocol version 5 a shared consumer is permanent.
- **Tests:** `SharedConsumerTest.staysPendingAfterEveryInstanceIsRevoked`, and the simulator's lookups beside revocations.
