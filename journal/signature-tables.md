# Verifying signatures with precomputed tables (rejected)

## Problem

On one-core hosts a verification takes about 70 us. That is 13 to 15% of a coordinator's core, and 8% of a replica's, of which 3.4 points are other groups' proofs.
A process verifies only a few dozen keys, so multiples of each key could be precomputed.

## What was built

About 400 lines of Java: a field with 5 limbs, and for each busy key a table of 280 kB, with which a verification is 74 point additions and one inversion. It could only accept;
the provider decided every rejection.

I had expected 10 us. The JIT compiler's field multiplication takes 22 to 30 ns, since Java has no 128-bit product. In a loop on a busy machine, a verification took 28 to 47 us against
the provider's 32 to 48, and 94 us without the optimizing compiler.

It did better on the hosts, presumably because the provider's large unrolled code is cold there. One run, by [the same method](extra-rounds.md#method), as p50 / p99 in ms:

| | typical coordinator: single-group | multi-group | slow one: single-group | multi-group | busy: coordinators; one follower; two |
| --- | --- | --- | --- | --- | --- |
| provider | 24.0 / 49.0 | 45.2 / 77.7 | 28.9 / 76.5 | 55.3 / 121.2 | 62%, 83%; 33%; 61% |
| tables | 21.8 / 47.2 | 41.2 / 74.9 | 26.3 / 62.2 | 50.4 / 94.7 | 59%, 81%; 31%; 56% |

## Decision

**Rejected, and never committed.** Every promise would rest on unreviewed curve arithmetic, for a tenth of the median. A maintained library with such tables would be worth adopting.

## A second attempt, measured in place

A busy coordinator still spends 13% of its process on verification, so I tried again (`3abb0b6`, reverted). It has tables of 165 kB, 86 additions, Bouncy Castle's inversion (3 us), and copies all addends first so that their cache misses overlap.
I again expected 10 us, and got 30 against the provider's 49 in a loop. Three arrangements of the multiplication took 30 to 48 ns on a busy machine, and Bouncy Castle's field 45 to 78.

In a running cluster, each process switched between the two every 5 s and timed each verification by its thread's CPU clock. Each cell is a mean of at least 8,000, in the first 90 s.

| host | tables, us | provider, us |
| --- | --- | --- |
| typical coordinator | 50; 44; 41 | 57; 56; 54 |
| slow coordinator | 69; 59 | 75; 69 |
| two followers | 62; 60 | 63; 65 |

That is 3 to 25% of a verification, or at most 2 points of a core. The tables are probably as cold there as the provider's code. **Rejected again.**

Batch verification was not built. It needs the cofactored equation, and so accepts signatures that the provider rejects.
