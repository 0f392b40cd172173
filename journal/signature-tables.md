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
