# A group without a quorum was healthy in every monitor

**Found** by a model-run tester of the operator's procedures.

**Symptom.** A partition between replicas 0 to 3 and 4 to 6 stopped all commits. For 100 s every `/readyz` was 200, the status page said `HEALTHY`, and no alert fired. Missing history and a full disk were as invisible.

**Cause.** Every monitor counted `ACTIVE`, which means only that a replica has once caught up.

**Fix.** A peer's status says whether it is active and hears the recipient. An active replica is stalled while fewer than 4 such peers are connected and heard, or after more than 4 epochs without a commit.
`ReplicaStatus` reports that and a nearly full disk, and `Readiness` has the one set of rules behind `/readyz`, the metrics, `cluster status` and the status page. Epoch notices carry the flag to the gateway's `/readyz`.
A replica with a nearly full disk also declines to lead, since it refuses every new commit. One that lacks history still may: that costs one leader change if a read needs its history, and no answer depends on it.

**Test.** `ReadinessScenarioTest`, `GroupReportTest.isHealthyOnlyIfEveryActiveReplicaIsReady`, `RecoveryIT.servesMetricsAndReportsReadinessOnlyWithAQuorum` and `tools/alerts-test.yml`.

**Cost.** New fields in `PeerStatus`, `ReplicaStatus` and `EpochNotice`. The rule is conservative: followers that reach only their leader are reported as stalled although they commit.
