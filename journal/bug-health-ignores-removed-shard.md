# `cluster health` ignored the commits that a removed shard had not delivered

**How it showed.** A group's shard was removed while it was behind, which left only application consumers. `cluster health` exited with 0, although the group's commands had not run.

**Cause.** The check compared only the positions of the members of the cluster file.

**Fix.** A replica's status has the position that the group holds for a removed shard. `ConsumerAlarms` compares it with the last block that has an effect.

**Test.** `ConsumerAlarmsTest.raisesAnAlarmForCommitsThatARemovedShardHasNotDelivered` and `HealthIT.reportsAConsumerThatIsNotCurrent`.
