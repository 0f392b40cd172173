# What grows with the cluster

## Problem

Nothing in a process may grow much between 50 and 1,000 hosts, and 1,400 replicas on 940 hosts cannot all have a core.

## Measured

Clusters of 10 and 200 groups were generated, and single processes started from them on one CPU of a busy host, alternately.

| measure | 50 hosts | 1,000 hosts |
| --- | --- | --- |
| replica, until it serves metrics | 4.0; 4.7; 5.3 s | 4.9; 4.0; 4.1 s |
| ledger shard | 3.3; 3.9; 4.6 s | 4.4; 4.0; 5.0 s |
| `bench`, until its first attempt to connect has failed | 2.7; 3.9; 3.9 s | 3.8; 5.0; 4.5 s |
| resident memory then: replica, ledger shard | 173, 143 MiB | 172, 141 MiB |
| a command that only reads the cluster file | 1.2; 1.0 s | 1.7; 1.4 s |

The cluster file has 250 kB, and parsing it and validating its 1,470 keys costs 0.4 s. Lazy validation would save part of that, but
an invalid key would then surface in the middle of a run. Not changed. `cluster init` and packing its bundles take 13 s of CPU time.

I expected the hot berth's group to suffer from 40 bidding coordinators, which cannot batch with each other. It does not: at 500
branches/s its leader used 47% of a core against 48% with 4 coordinators, two followers 42 and 43% against 41 and 42%, and p99 was
103 against 95 ms (one run each, seconds 40 to 60). Each replica has one more connection for each coordinator. The hot berth alone
is as much work as an ordinary group's whole load, though, so its group should hold no other zone: use `zone_overrides`.

Watermarks looked like a fan-in of 199 groups on that group. A home asks for one only when a date has left retention, which is once
a day by default. With a short `date_granularity_seconds` it is up to 160 requests a second there; that is read from the code, not measured.

## Placement

The old rule protected only index 0, so a group's second leader usually shared its core. Replicas are now placed in index order, each on
the host with the fewest replicas and then the least likely leaders. With 940 hosts, indexes 0 and 1 and 80 replicas of index 2 have a host each, and
index 2 shares only with index 6. With few hosts the greedy rule could leave counts 2 apart, so a last pass evens them.

60 terminals of 8 zones on 200 groups give 120 groups of 2 zones and 80 of 3, so the busiest carry 1.25 times the mean. Whole zones allow
nothing better. A coordinator uses 7 to 9 groups, whatever the cluster's size.
