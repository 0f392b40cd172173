# Start-up cost of the cluster file and keys

[A later entry](aot-cache.md) reverses three decisions of this one: there is an AOT cache, ACCP is unsigned, and `WarmUpGroup` is gone.

## Problem

Every process validates every public key when it loads the cluster file, because Ed25519 verifiers disagree on
keys outside the prime-order subgroup. The largest cluster has 1,451 keys and one-core hosts, and the demo starts
16 JVMs on 2 cores.

## Measurements

Milliseconds in a cold JVM pinned to one core of a shared EPYC VM; the range of three alternating runs.

| variant | load 1 group | load 200 groups | load the keyring |
| --- | --- | --- | --- |
| The libraries' jars as published | 900-1,030 | 1,490-1,880 | 560-830 |
| Without the jar signatures of Bouncy Castle and ACCP | 340-360 | 940-1,380 | 440-640 |
| That, and an AOT cache trained on the same steps | 290-370 | 940-1,120 | 340-450 |

Wrong guess: that the subgroup checks would dominate. They cost about 0.6 s for 200 groups. As much went into
verifying Bouncy Castle's jar, whose manifest and signature file have 850 KB each, before its first class loaded.

## Decision

- The build repackages Bouncy Castle without its signature. It is not used as a JCE provider, and the JVM checks
  that signature only against the certificate in the same jar.
- ACCP stays signed, because it is a JCE provider and some JDKs require that.
- Keys are validated at load and not on first use. Lazy validation would save 0.6 s in the largest cluster, but
  would report a bad key in the middle of a commit instead of with its line.
- The file is read with Jackson's streaming parser, which also gives each value's line.
- No AOT cache: it must be rebuilt for each JDK and class path, and gained about 0.3 s here, mostly in creating the
  TLS context and the event loop.

## Warming up the leader change

The first planned handovers stalled commits for up to 92 ms, and later ones far less. A log of class loading showed why. Each
replica loaded or linked 16 to 24 classes and lambdas, one protocol step after another, and the old leader, a follower for the
first time, loaded over 200.

| option | verdict |
| --- | --- |
| Load the classes by name | It leaves the lambdas, the string concatenations and the type switches, which were most of the list. |
| An AOT cache | As above: it must be rebuilt for each JDK and class path. |
| Run two handovers in a throwaway group in memory | Chosen. `WarmUpGroup` runs on the main thread once the replica listens, with no key, socket or file. |

One group at 150 decisions/s on 10 cores of a busy machine, with a handover after 22 s, in three alternating runs:

| | without | with |
| --- | --- | --- |
| classes loaded during the handover, by replica (two runs) | 16-24, and 205-207 on the old leader | 1-7 |
| longest stall, ms | 107, 115, 85 | 66, 52, 89 |
| p99 in that second, ms | 156, 221, 123 | 115, 61, 148 |

The target of 50 ms is still missed on that machine. The code is linked but not compiled, and the client's side is still cold.
The warm-up takes about a second in a JVM that has loaded nothing else. It runs before the compiler has seen the real
implementations, since a later run would invalidate compiled code.
