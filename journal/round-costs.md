# The cost of a round

## Problem

At 150 decisions/s a group makes about 120 blocks a second, so nearly every decision pays for a whole block. The replicas used 0.66 of
BFT-SMaRt's CPU time, against a target of 0.5.

| a follower's cost for each block | `f167fa2` | now | with `commit_proof_interval_us=20000` |
| --- | --- | --- | --- |
| syncs | 2 | 1 | 1 |
| switches to and from the sync thread, on several cores | 4 | 0 | 0 |
| consensus messages in / out | 2 to 3 / 2 | 2 to 3 / 2 | about 2 / 2 |
| verifications of votes | 8 to 10 | 8 to 10 | about 6 |

Now a follower makes 400 polls, 390 reads, 350 sends and 120 syncs a second, and no spare system call. Its profile is flat: certificates 17%, the log 10%,
polls and input 12%, sends 8%, execution 6%, the compilers 7 to 20%, client signatures 4%, signing 4%. Each wake-up starts with cold caches.

## Method

One group on 7 cores, with the load on an eighth, seconds 50 to 66. Four variants ran at once on an otherwise idle large machine with one disk, and moved to the next cores in each run.
Every run passes `check`. The four sets of cores differ by up to 10%, and the sittings differ too, so compare only within a table. Latencies are in ms.

```sh
bin/fenceline benchmark --profile port --rate 150 --think-ms 200:1800 --seconds 66 --warmup-seconds 50 --no-reference --replica-cpus 0-6 --client-cpus 7
```

## Each change by itself

| variant | replica CPU time a commit, ms | commit p50 | read p50 | result |
| --- | --- | --- | --- | --- |
| two syncs | 10.5; 11.1; 11.2 | 5.3; 6.6; 6.0 | 2.1; 2.9; 1.9 | |
| + [one sync](vote-ceiling.md) | 10.0; 10.7; 10.4 | 4.7; 5.5; 5.2 | 2.7; 3.3; 2.7 | kept |
| + [syncs on the event loop](log-sync.md) | 9.1; 9.9; 9.8 | 4.5; 5.3; 5.2 | 2.9; 3.3; 3.3 | kept |
| + the vote before the proof, and votes verified on arrival | 8.9; 9.8; 9.6 | 4.5; 4.8; 4.7 | 3.3; 3.1; 3.2 | kept |
| + a proof waits 15 ms for a proposal | 9.7; 8.6; 11.0 | 4.8; 4.1; 4.9 | 3.8; 4.0; 4.1 | no gain |
| that, and a thrifty second phase | 8.9; 9.5; 9.7 | 4.9; 4.8; 5.7 | 4.3; 3.9; 5.8 | no gain |
| that wait, and a proof every 20 ms | 8.6; 8.5; 9.4 | 4.6; 4.2; 5.2 | 12.0; 14.8; 13.2 | a setting |
| that wait, and an interval of 300% | 7.7; 8.4; 8.1 | 8.0; 7.6; 10.1 | 7.6; 7.1; 9.0 | too slow |

The last five rows also omitted a proof that an earlier round had carried. That is about 1% of a profile, and was not kept.

The thrifty phase sent a prepare certificate only to its 4 signing followers, and to the others after a timeout. I had expected a third of the second phase's cost.
But the two others then verify all 5 signatures of the proof and still execute the block, and the commit waits for the slowest of 4 instead of the fourth of 6.

## Fewer proofs

A proof commits its ancestors, so the leader can omit some, with no change to any voting rule. The followers' read barriers then open in steps.

| variant | replica CPU time a commit, ms | commit p50 | launch p99 |
| --- | --- | --- | --- |
| `f167fa2` | 11.4; 9.8; 10.3; 10.3; 10.9; 10.6 | 6.9; 5.5; 5.8; 5.2; 5.6; 6.1 | 12 to 14 |
| the defaults | 10.8; 9.9; 9.3; 9.4; 9.3; 9.4 | 5.1; 4.5; 4.6; 4.6; 4.5; 4.6 | 12 to 13 |
| an interval of 200% | 9.5; 9.1; 9.0 | 6.0; 5.3; 5.0 | 15 |
| a proof every 20 ms | 8.0; 8.2; 8.2 | 4.0; 4.4; 4.0 | 26 to 27 |
| 200%, and a proof every 30 ms | 8.5; 8.3; 8.1; 8.2; 7.9; 7.5 | 5.4; 4.9; 5.1; 5.5; 4.7; 4.8 | 38 |

| variant, in another sitting | replica CPU time a commit, ms | commit p50 | commit p99 |
| --- | --- | --- | --- |
| `f167fa2` | 11.7; 10.7; 11.2; 12.7; 11.5; 12.9 | 7.4; 5.9; 6.1; 6.7; 5.9; 7.0 | 15.9; 14.7; 14.0; 22.5; 13.9; 17.2 |
| a proof every 20 ms | 9.8; 8.4; 9.0; 9.1; 9.0; 9.2 | 5.2; 4.6; 5.1; 5.0; 4.9; 5.0 | 11.4; 12.4; 13.5; 11.8; 11.4; 11.3 |
| that, and 200% | 9.1; 8.1; 8.5; 8.6; 8.2; 8.7 | 6.4; 5.0; 5.7; 5.3; 4.7; 5.7 | 14.2; 11.6; 13.0; 13.5; 11.4; 14.6 |
| that, and 250% | 8.4; 7.8; 8.2; 9.5; 8.1; 8.0 | 7.8; 6.1; 6.5; 7.1; 6.4; 7.1 | 17.7; 13.2; 15.0; 16.8; 14.7; 17.4 |

The defaults use 0.90 of the old CPU time, and a proof every 20 ms with 200% uses 0.74. The gain is larger than the verifications saved, probably because the answers to launches leave together.

I meant to make 20 ms the default, and two tests refused it. Under a leader that feigns overload, clients get their replies from the followers, and a commit took 26 ms against
a bound of 14. A follower also lagged by 4 blocks. A median read takes 12 ms instead of 3. **So it is off.** Not built: sending the proof at once when a block holds a forwarded batch,
or when a read waits. That would remove most of the cost.

The interval stays at 150%, because p99 is the first goal.

## Ed25519

Microseconds for a message of 180 bytes, in four rounds on a busy machine.

| operation | time |
| --- | --- |
| ACCP verification, in a loop | 52; 42; 44; 39 |
| the same, after a sleep of 5 ms | 99; 96; 98; 101 |
| ACCP with an out-of-range scalar, which it rejects at once | 0.4; 0.2; 0.3; 0.2 |
| Bouncy Castle, with a decoded public point | 105; 71; 115; 108 |
| ACCP signature | 11; 9; 9; 12 |

The third row may not reach native code, so it does not bound the cost of JNI. Keys are parsed once. I found no maintained Java library with per-key tables or batch verification.
Batches also need the cofactored equation, which is another acceptance rule. One signature for a prepare vote and the previous commit vote helps only when phases overlap,
which paced blocks do not, and it would change the certificate format.

## Other options without a gain

Four runs each. The defaults had 10.2; 9.7; 10.5; 10.1 ms beside the first row, and 10.7; 10.1; 10.2; 10.3 ms in the runs of the others.

| variant | replica CPU time a commit, ms |
| --- | --- |
| the relay at any load, with launches at a p50 of 23 ms | 10.0; 11.0; 9.5; 12.0 |
| C1 alone | 13.0; 13.1; 13.2; 12.2 |
| the JDK's default C2 thresholds, 3 to 5 times ours | 11.4; 11.0; 11.3; 11.4 |
| a third of our C2 thresholds | 10.3; 10.9; 10.5; 10.5 |
