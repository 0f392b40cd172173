# A group that hung syncs had stopped was healthy in every monitor

Found by a model-run tester of the core. The log syncs of 3 followers hung. Every commit ended as `UNKNOWN` for 45 s, while all 7
replicas and the gateway were ready, and `cluster status` had no alarm.

**Cause.** A replica counted as a voter while it was active and heard. The other test for a stall counts epochs without a commit,
but a change of epoch needs 5 working disks too.

**Fix.** A replica whose oldest pending log sync is over 5 s old reports that as its stall, and tells its peers that it is not
active. They count it as they count a stopped peer. A sync that hangs on the event loop already makes its replica silent. A disk
that hangs in an idle group shows with the first block that needs it.

**Test.** `ReadinessScenarioTest.reportsHungSyncsUntilTheyEnd`.

**Cost.** A replica whose syncs take over 5 s is reported as not ready during each, although it votes afterwards. Voting is
unchanged.
