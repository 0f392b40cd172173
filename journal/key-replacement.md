# Replacing keys

## Problem

The system could name a lying replica, but the only remedy was a new cluster: the replicas' keys were a fixed entry of the state. Other members
were edited into every host's file, with openssl. A revocation lived only in a group's state and in those files, so an older backup with an older file undid it.

## Who authorizes a change

| option | result |
| --- | --- |
| Extend the replicas' [votes on their files](key-revocation.md) | Rejected on paper. A client that slept could follow the votes only through the old keys' signatures, which are the ones that may be stolen. |
| A log of changes for each group | Rejected on paper. Every group verifies the others' proofs during execution, so each would carry 200 positions. |
| **One chain that the operator signs, passed on by every connection** | Chosen. One number says who is behind, and any process can restore a lost revocation. It replaced the votes, the keys in the state and the keyring that followed them. |

A peer's greeting may be signed by a key that only a missed change introduces. So the greeting names its generation, and an unverified peer may send changes and nothing else.

## When the new key counts

| option | result |
| --- | --- |
| From the block after the change | Rejected on paper. Later blocks are prepared before the change executes, and a carried block commits only with a later one. |
| From the next epoch | Rejected on paper. Which epoch that is depends on who holds the commit proof, and others would need the old keys' word for it. |
| **From an epoch that the change names** | Chosen. A key is then a function of the epoch for every verifier, and the switch is an ordinary leader change. |

The start epoch is at most the Unix time in milliseconds, because a restore restarts a group in that epoch.
A commit needs no further message, signature or hash. Its cost was not measured; a signature check looks up the group's replacements first.

One simulator seed in 7 replaces keys continuously. The first run, of about 40 such seeds, failed in 7:

| failure | correction |
| --- | --- |
| Two other members failed before the change was ordered. The successor was running, but its key did not count yet, so the group never resumed. | A replica enters the start epoch 3 s after it has learned the change. Entering an epoch is always safe. |
| A successor on the old disk signed suspects and reports in the old epoch, and its peers penalized it. | It starts in its key's first epoch. |
| A blocked decision's age proof expired with its key set, and the call failed as invalid. | The decision only loses its age. |
| A vote that was signed again with the new key counted as a second vote. | The monitor was wrong. |

After that, 200 such seeds passed, with 5,593 changes. A replica that has forgotten votes also waits for the start epoch, for the reason that applies to skipped epochs.
A scenario checks the epoch in which it rejoins, but no model or seed has shown a fork without the rule.

## Old certificates

| option | result |
| --- | --- |
| An accumulator of receipt hashes in the state | Not built. It adds a hash to each block, omits the blocks of 0.1.0, and a path still needs every leaf. |
| The operator countersigns old certificates | Not built. Every holder would have to act before the third replacement. |
| A signed Merkle root over the saved receipts | Not built, and the next step: a link would take 1 KiB instead of a file. |
| **A file of receipts that leads to the pin** | Chosen. It needs no trust and no change of the certificate, but grows by about 180 bytes a block. |

A consumer cannot hold days of blocks until it reaches a pin, so it asks 3 current replicas for each page's last receipt.

`key_change.pml` had no violation in 256,131 states, and one without each of four rules. It had one epoch for each key set. With several, a retired key and 2 faulty
members could add to 2 honest votes for [a dropped block below the pin](bug-limit-1-retired-key-completes-dropped-block.md). Expiring a set at its first retirement would close that, but every certificate and vote
in flight would then expire with each replacement.

## On real processes

Two groups ran from separate host directories on 4 cores of a shared machine, with the port mix at 50 decisions/s. Each replica of group 0 in turn became a liar
and was replaced on a new address with an empty disk, while its neighbour was killed. The ledger and one replica of group 1 were stopped throughout.

| run | result |
| --- | --- |
| full rate from a cold start | 444 refused and 128 unknown decisions, all started in the first 32 s, before any change. A retired key file broke `cluster start` on its old host, and `audit` warned about each certificate with an expired participant's vote. |
| with a ramp, after both corrections | 21,388 decisions, none refused or unknown. Commits took 29 ms at p50, 289 ms at p99 and 2.7 s at most. Each `member rotate` took 6 to 17 s. |

`check` passed both times, and both offline verifiers accepted the first block's certificate with the saved receipts, which took 175 bytes a block.

## Later corrections

| failure | correction |
| --- | --- |
| A grant that was withdrawn by hand, as 0.1.0 prescribes, stayed in force with one log line. `member edit` would then have called the entry unchanged. | A replica refuses to start with that file, and `member edit` always signs. Halting running replicas was rejected: one copied file would stop the cluster. |
| A host whose file lacked a coordinator refused its revocation, and so every later change. | A change of a coordinator or consumer is valid whatever the file says of that member. |
| Seed 6628: a home could not verify a vote of a key that it had not ordered, and the call failed as invalid. | The release names the group's generation, and the client does not count it. |
| After 3 replacements, `accept-restore` refused the ledger's whole record, so an older backup lost every later decision. | It reads the record twice, and imports what leads to a pin or a valid proof. It holds one hash for each expired block. |
| `save-receipts` after a restore discarded the lost blocks, and with them the only path to their pins. | It keeps the receipts through the last pin. |
| A rotated shard's bundle still had the empty journals of `member add`, which `rsync` would put over the real ones. | `member rotate` deletes them. |
| Seeds 259132 and 261365: with 2 liars, replacing an honest replica's key stopped the group permanently. The pin needed the successor's vote, and `member rotate` wrote the bundle and started the successor only after the pin. | It does both before it waits, and the simulated operator starts the successor after 5 s without a pin. Requiring 6 other `ACTIVE` replicas would not help, since both liars reported `ACTIVE`. |
