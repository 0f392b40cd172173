# Keys that stay valid, and ports that stay open

A model collected these from the manual. None had been reproduced as an attack.

| exposure | decision | test |
| --- | --- | --- |
| A gateway with `--listen` and no certificate took tokens in plain text. | Fixed: it refuses to start, unless `--allow-plain-http` says that the network is encrypted. | `InitCommandTest.refusesAGatewayWithoutTlsOnAnExternalAddress` |
| Swap and core dumps kept erased keys. | Fixed for the shipped units (`MemorySwapMax=0`, `LimitCORE=0`), and the JVM writes no core dump. The units were not run. | none |
| `replace-host --keep-keys` leaves valid keys on the old host. | Reduced: the command names the rotations, and `cluster health` fails until each is done. | `InitCommandTest.replacementHostGetsKeysButNoData` |
| Metrics ports have no authentication. | [Fixed later](bug-open-metrics-ports.md). | `MonitoringServerTest` |

## Why these are not closed

**Kept keys.** The option is for a group that has lost 3 hosts. A replica's new key needs a pin, and so a commit, before the group's next key can be replaced. Such a group commits only after its restore.
Retiring 3 keys first would also expire the key set that certifies the backups. After the restore, each new key must be installed on its host, so no command can finish that alone.
The keys of the host's other members could be replaced at once, which was not done.

**Metrics.** A loopback default would silently blind every existing Prometheus, and `replace-host` reads `/readyz` from another host. A token needs a file in every bundle and in the scrape configuration.
The port is read-only, names no terminal or resource, and has bounded connections.

**A token covers its coordinator's terminals.** Replicas enforce grants for each coordinator. A narrower scope in the gateway would not hold against its host, so a narrower caller needs its own coordinator.

**A reader of a live heap.** The X25519 provider's temporary values are not reachable from the caller, and the collector copies them. Whoever reads that heap also has the signing key, and so is a faulty member already.

**A host that has missed a retirement.** Its inputs equal those of a run without that change, in which it must accept the key. Only expiring keys would differ, and they would make safety depend on clocks, and stop a cluster whose operator is away.
It learns the change from its first connection to any member that has it. With at most 2 faulty members, counting stolen keys, no promise depends on it.

**A conflict with an ancestor of an evicted proof.** A process sees an unbounded chain with bounded memory, so for any bound a fork can wait until the receipt is evicted.
More memory only moves the threshold. A party that still holds both sides raises the alarm, and `audit` compares the stored chains.
