# Four commands reported what they had not checked

Found by model-run testers, on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `group add` put 3 replicas into one site, silently. | It placed by the sites of the host list, and looked up the recorded ones afterwards. | It places by both, and prints the result as `cluster init` does. | `SitesTest.placesAnAddedGroupByTheRecordedSitesOfAListWithoutSites` |
| `prepare-restart` approved the host of the only working shard. | It checked only replicas. | Another shard of each group must be healthy. If there is none, it says that delivery pauses. | `StoppedClusterTest.refusesTheRestartOfAShardWhoseStandbyIsDown` |
| `replace-host` waited forever beside replicas of 0.2.0. | It needed their `peer_versions`, which they lack. | Under protocol version 3 it asks the shard itself, and says at once that it cannot observe a gateway. | `StoppedClusterTest.asksAReplacedShardItselfUnderVersion3` |
| `zone move --cancel` named a group that the zone had left. | It reported the last move with those arguments. | It names the later move. | `MoveZoneCommandTest` |
