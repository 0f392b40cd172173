# Replacing a host with one command

## Problem

`cluster replace-host` edited the cluster file. The operator then copied that file to every host, recovered a shard by hand and polled `/readyz`.
The new host got the old keys, so an old machine that returned was a second replica with the same key. The file recorded no sites.

`member rotate --host` already signed an address. So the work needed no new protocol: the command signs the changes that `key_change.pml` models, one member after another.

## Decisions

| question | chosen | rejected on paper |
| --- | --- | --- |
| How is a host moved? | One existing change for each member. It works under version 3 too. | One change for the host. Each group needs its own start epoch and pin anyway, and the offline verifiers would have to learn it. |
| Where is a site? | In each member's entry, so a move carries it. `SiteAssignment` gives an upgraded cluster its sites in one change for each site. | A table of hosts, which every change of an address would have to keep consistent. One member change for each of 1,400 replicas. |
| How does it continue? | `D/replacing-HOST.json` holds the options and the first generation. The log shows which keys are retired since. | The log alone. With the same name for both hosts it cannot tell a repetition from a second failure. |
| Who recovers a shard? | The shard, at its first start, if the bundle has a marker. It deletes the marker. | A journal in the bundle, which would repeat commands if it were installed twice. A recovery at every empty start, which would take an unmounted volume for a lost one. |
| What if a group has no quorum? | `--keep-keys` signs only addresses, and the restore follows. | New keys. Their start epoch and pin need 5 active replicas. |
| Who holds the lock during the rebuild? | Nobody. | The command. A rebuild can take hours, and a second host may die meanwhile. |

## A process that was off

It needs one honest member at an address that it knows. A moved replica dials its own group, so a replica is found even if its 6 peers have all moved.
A client [used to stop polling](bug-liar-hides-moved-replicas.md) once it had any connection. Ledger shards are now polled too.

The simulator used to deliver a dial to a principal wherever it was. It now compares the dialer's address with the one on which the target started.
`HostReplacementScenarioTest` has liars that withhold or forge changes, and in the random seeds that replace keys, 4 of 7 replicas move.
