# Start-up cost of the cluster file and keys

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
