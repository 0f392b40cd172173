# The SQLite example ran commands twice from an old backup

Found by a model-run tester of the connectors. Started on a backup with pending commands, it ran 58 to 75 of them again before it
exited with `POSITION_ACKNOWLEDGED`.

**Cause.** It took commands while the subscription was still connecting. A backup at the last acknowledged position, or from the
first catch-up, was not detectable at all.

**Fix.** It takes a command only after `getVerifiedRestartEpoch`. It marks the command, and runs it once `confirmPosition` has
certified a later position, beyond the first catch-up. After a restore of the group that it has not followed, it marks that
group's unfinished commands `UNKNOWN`.

**Test.** `check_old_backup` in tools/check_sqlite_consumer.py, and
`EffectConsumerTest.neitherVerifiesNorConfirmsAnOutdatedPosition`. The branch for a restore of the group has no test in the
repository.

**Cost.** Each command takes one or two commit rounds, adds as many blocks, and waits while its group has no quorum. The database
gains two columns when it is opened.
