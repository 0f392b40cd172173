# `external recover --set-down` made two shards disagree

Found by a model-run tester, on real processes.

- **How it showed:** the option succeeded on a standby. A later command read `EXECUTED`, and `REFUSED` once the active shard had stopped.
- **Cause:** the options were refused only if the group had stored an outage list, or was suspended. `--through-sequence 0` skipped both checks.
- **Fix:** `recover` and `copy-state` refuse them whenever the cluster file gives the group several shards. That one check replaces the two.
- **Test:** `StandbyOutageOptionsTest.refusesAnOutageThatOnlyOneOfSeveralShardsWouldGet`.
