# MAC authenticators

## Problem

With 4 groups, signatures and proofs took 36% of the replicas' CPU time in 0.1.0, more than half of it for other groups' proofs. Every one of a
group's 7 replicas verified the same signatures, at 31 to 47 us each. Counters in the keyring showed 17.4 verifications for each block at a
follower, with 2 groups at 600 decisions/s.

## What was built

[The rules](../docs/agreement.md#mac-authenticators) have three uses: other groups' proofs, coordinators' batches and the group's own commit proofs.
Prepare certificates keep their signatures, because a leader change must prove a lock to others.

Signature operations for each block, counted in the keyring with 2 groups at 300 decisions/s:

| | follower without MACs | follower with MACs | leader, either way |
| --- | --- | --- | --- |
| signs | 2 | 2 | 2 |
| verifies: prepare votes | 4.4 | 4.4 | 4 |
| own commit votes | 4.4 | 1.2 to 1.8 | 4 |
| other groups' commit votes | 3.7 to 4.0 | 0.2 to 0.7 | 3.4 to 3.9 |
| batches | 1.6 to 1.9 | 0 | 1.4 to 1.9 |
| all verifications | 14.1 to 14.8 | 6.1 to 6.5 | 12.8 to 13.7 |

A coordinator still signs each batch and verifies 5 signatures for each block that answers it. In a warm loop on a busy machine, 7 MACs take 4 us to
make and one takes 0.9 us to check. A new process spends 20 ms on its X25519 key, and 0.5 to 3 ms on each peer's.

**Roofline.** Under these rules a follower needs 4 verifications a block and 4 a tick, which is 4.8 a block at 100 blocks/s. The rest comes from followers that
are not among a certificate's 5 signers, followers that serve a stream, and foreign proofs without MACs. Retries that carry their own votes and verdicts that a home's
follower sends are of the last kind; I did not count them apart. The leader is at its minimum, and only fewer blocks can make it cheaper.

## Each use by itself

`benchmark --groups 2 --terminals 1 --profile port` at 300 decisions/s, with 14 replicas on 6 cores of an 8-core EPYC VM, in seconds 60 to 90. One build had
temporary switches and counters, and the variants alternated on each of two VMs. Every cell lists all 3 runs. `check` passed and nothing was refused in any.
Times for a block are thread CPU time, without the compilers and the collector, which the time for a commit includes.

| VM | MACs for | blocks/s | follower's verifying, us a block | follower's total, us a block | replicas, ms a commit |
| --- | --- | --- | --- | --- | --- |
| A | nothing | 84, 92, 73 | 725, 707, 776 | 2,735, 2,379, 2,906 | 15.5, 14.4, 15.3 |
| A | own proofs | 72, 81, 76 | 646, 604, 669 | 3,079, 2,658, 2,802 | 14.9, 14.3, 15.5 |
| A | all three | 95, 110, 87 | 339, 307, 366 | 2,183, 1,825, 2,300 | 14.6, 14.1, 14.8 |
| B | nothing | 146, 110, 130 | 621, 752, 727 | 1,524, 2,068, 1,769 | 12.9, 13.5, 13.4 |
| B | other groups' proofs | 159, 139, 120 | 512, 505, 561 | 1,337, 1,523, 1,778 | 12.4, 12.7, 13.8 |
| B | batches | 144, 149, 128 | 575, 608, 642 | 1,519, 1,462, 1,765 | 13.0, 12.7, 13.3 |

| VM | MACs for | commit p50, ms | commit p99 | launch p99 | read p99 | delivery p99 |
| --- | --- | --- | --- | --- | --- | --- |
| A | nothing | 24.5, 17.2, 24.0 | 107, 69, 88 | 199, 148, 187 | 100, 72, 100 | 194, 129, 160 |
| A | own proofs | 32.9, 25.7, 22.7 | 108, 80, 95 | 200, 162, 189 | 145, 84, 92 | 201, 149, 178 |
| A | all three | 14.6, 13.9, 19.0 | 71, 62, 70 | 138, 137, 130 | 76, 74, 68 | 129, 124, 125 |
| B | nothing | 8.7, 14.8, 10.3 | 36, 48, 39 | 84, 100, 93 | 51, 61, 52 | 74, 94, 79 |
| B | other groups' proofs | 7.7, 9.8, 11.1 | 32, 41, 44 | 78, 92, 96 | 48, 52, 57 | 68, 82, 90 |
| B | batches | 8.3, 8.0, 10.2 | 32, 31, 37 | 85, 81, 84 | 49, 48, 53 | 70, 70, 81 |

By the medians, the three uses cut a follower's verification time by 30% (other groups), 16% (batches) and 11% (own proofs) alone, and by 53% together.
**No single use moves the CPU time of a commit or a latency beyond the spread of its runs**, and own proofs alone had slightly worse latencies. Together they
save about 5% of a commit's CPU time. I had expected more. The leader paces blocks by their commit time, so much of the saving becomes more blocks and lower latency.
More than 2 groups, where a block holds more foreign proofs, were not measured.

All three were kept, for the verification time that each saves. 0.2.0 [removed the use for other groups' proofs](bug-limit-5-unflagged-forks.md). The case for own proofs is the weakest: it saves nothing below 20 blocks/s.

## Keys

| option | result |
| --- | --- |
| A random key on each TLS connection, as the relay has | Reused for coordinators, which connect to all 7 anyway. Between groups, each follower would need 7 more connections for each neighboring group. |
| Converting the Ed25519 public keys of the cluster file to X25519 | It needs no message, but the JDK has no such conversion, and curve arithmetic of our own was ruled out. Not built. |
| A new X25519 key for each process | A liar could replay an old announcement, so keys would need versions that survive a lost disk. Not built. |
| An X25519 key derived from the signing key, signed and passed on by any member | Chosen. It never changes, so replays and restarts need no handling. It has no forward secrecy, which authentication does not need. |

## Own proofs

The first design committed a block under MACs, and marked its proof as unverified. Every reader of a proof would have had to check that mark: the log,
envelopes, pages, checkpoints, replies, streams, statuses and evidence. Instead the proof stays in `CertificateInbox`, and only the read barrier learns of it. This does
what `commit_proof_interval_us` does, without that setting's delay of reads.

## What failed

- **The slow-leader detector** must not count a follower's own delay. With long ticks it deposed an honest leader, so a block's latency now ends when its proof arrived.
- **Verdicts were ordered twice.** The MACs are inside the batch, so a copy from the home's follower, which has none, got another digest. A profile
  showed signature verification under the MAC check. The leader now compares verdicts without their MACs.
- **Median delivery was about 5 ms slower** in early runs with own proofs. A poll that found some verified blocks left out the newer ones. A stream request now verifies the newest proof first.
- **The simulator missed a follower that accepts any MAC**, in 500 seeds, since no liar's altered block committed. An invariant on prepare votes finds that bug at seed 60.
- **Three lookups for each foreign proof**, by deep protobuf equality, are now one, by serialized bytes. I did not measure that by itself.
