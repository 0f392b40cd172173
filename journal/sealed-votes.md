# Sealed commit votes

## The problem

The [fix for a healed rollback and a later liar](bug-limit-2-rollback-and-later-liar.md) made each commit vote wait for 5 confirmations. That is a
message delay and 42 packets for each block. On one-core machines a packet costs 50 to 115 us of CPU time, and an unsafe prototype without the phase cut
the p99 of a commit by about 30%. The guarantee had to stay: nobody can read an honest vote for a block that a leader change drops.

## Options

| option | result |
| --- | --- |
| No confirmations | Unsound: `rollback.pml` forks. |
| Confirmations as MACs, relayed by the leader | Sound, with fewer packets, but it adds a second delay. A prototype was no faster. |
| Distrust a restarted replica's report | It stalls with 2 members down and one restart. Not built. |
| Skip the phase if all 7 have synced before their prepare votes | It needs a second rule for leader changes, and the tail takes the slow path. Not built. |
| **Encrypt the vote under its peers' confirmations** | No extra message, and the same certificates. It adds an assumption about erased keys, so a setting keeps the old path. |

[docs/sealed-votes.md](../docs/sealed-votes.md) has the protocol. These choices were made within it.

| question | choice | why |
| --- | --- | --- |
| Sign the ephemeral key? | No. | It is taken only from its owner's connection. Whoever can send it can already send that member's unsigned confirmation of any sequence. That saves 6 verifications for each leader change. |
| Send each peer a random secret over TLS, without X25519? | No. | The secret would pass through buffers that nobody zeroes, and a connection's keys outlive the epoch. |
| Which X25519? | Bouncy Castle's, on arrays. | The JDK's key objects keep the scalar on the heap for the whole epoch, and Corretto 2.5.0 has none. One temporary array still holds it until the heap is reused, which the fault model states. |
| What must be erased? | Only the private key and the pair keys. | A replica's expected tokens and its plain signature open only its own vote, and whoever reads them has its signing key. |
| Answer each direct confirmation with one's own? | Only if fewer than 4 usable peers remain. | Otherwise one liar could keep the group on the old path. |
| Stay in the fallback after one timeout? | After two in a row. | One is usually a stall of the leader, on a host that least needs 42 more packets for each block. |
| Renew the key when the leader's connection closes? | Erase at once, and draw the next only when it is back. | A failover would otherwise pay for 12 more X25519 operations in an epoch that is ending. |

## What failed

- **The old schedule forked.** `certifiesNoDroppedBlockAfterRollbackAndLaterLiar` plays its later liar with a paused process, while a twin reports in the next epoch. With sealed votes that is a
  restored memory image. The pause lasted just over 1 s, and the first threshold for a renewal was 1 s plus a tick, so the old keys opened the dropped block's votes. With a threshold of 1 s the schedule passes.
  Since that depends on the renewal, two more tests run it with half the pause. If the liar has erased its keys and announces a new one, nothing forks. If it has not, the group forks: that test is expected to fail, and is the stated assumption.
- **One derivation for each peer and tick was too strict.** When all clocks jumped, or members restarted in quick succession, an honest key waited for the next tick, and two existing tests measured commits of 49 and 46 ms instead of under 4 and 8.
  Now only a second replacement within a tick waits.
- **A key in every repeat of an epoch's confirmation** raised a recovering replica's inbound traffic from under 12.5 to 13.4 kB/s while the group had no quorum. Only the first 5 repeats and the statuses carry it.

## Checks

| check | result |
| --- | --- |
| `sealed_rollback.pml` | No violation in 683,983 states, and none in 5,862,360 with a restored image that renews its key first. Five broken variants fork. |
| `key_change.pml` with `SEALED_VOTES` | No violation in 17,791,122 states. It forks if token keys are stolen with the signing key. |
| consensus tests | Their checker keeps every message, and counts a sealed vote once 4 released tokens match its hashes. |
| simulator | `AGREEMENT` counts the votes that the liars can open. A monitor reads each process's key memory. Four seeds in 5 seal their votes. |

## Measurements

`benchmark --profile port --groups 1 --rate 150` on loopback, with the replicas on 4 cores, for 30 s after 30 s of warm-up. The runs alternated in this order, on a
32-core machine with a load average of 58 to 126. Each made 60 to 63 blocks a second. Packets and bytes are all data between the replicas, relayed requests included.

| form | packets a block | kB a block | event loop, ms a block: leader; follower | replica CPU ms a commit | commit p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| direct | 86.1 | 62.2 | 3.94; 2.72 | 13.3 | 17.8 / 46 |
| sealed | 46.8 | 66.3 | 4.16; 2.71 | 14.4 | 14.7 / 39 |
| direct | 80.6 | 60.4 | 4.64; 3.49 | 18.4 | 20.8 / 67 |
| sealed | 42.5 | 65.4 | 4.83; 3.30 | 18.0 | 19.4 / 58 |
| direct | 82.9 | 61.6 | 5.00; 3.56 | 17.7 | 19.7 / 71 |
| sealed | 41.3 | 66.6 | 4.69; 3.29 | 17.4 | 20.7 / 64 |

The packets halve, and no sealed run had a fallback. **The difference in CPU time is within the noise here,** where a packet is cheap. The p99 was lower in each pair, and the median in two of three.

| operation, in a loop on one thread | CPU time | allocation |
| --- | --- | --- |
| 12 tokens and one sealed signature | 11 to 15 us | 2.5 kB |
| opening one vote | 1.3 to 1.7 us | 0.5 kB |
| a replica's 7 X25519 operations for a new epoch | 1.1 ms; 2.0 before they are fully compiled | |
