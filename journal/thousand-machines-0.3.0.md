# Release 0.3.0 on 1,000 machines

The [earlier run](thousand-machines.md) was before 0.1.0, with tuned settings and JVM options. This one uses the defaults, and `tools/scale-run`.

## Questions

These were written before the run. One machine cannot answer them, because loopback hides the cost of packets, and 32 cores carry a sixth of the load.

1. Do the promises hold for every decision at 30,000/s, with sealed votes, certificate format 2, shared processes and ledger standbys, under all the faults?
2. What are p99 and p99.9, steady and under faults, against the targets of 50 ms in one group, 100 ms across groups and on the hot berth, and 500 ms?
3. Does the loss of a site, with a quarter of the leaders at once, refuse anything? Does its return?
4. How long does delivery stop when a ledger host is lost? Does a host of 4 GiB carry a shard and a standby?
5. Does a group without a quorum affect only the decisions that use it?
6. How fast does a skewed 2x burst drain, against 2 s?
7. What is the highest rate with a p99 of 100 ms, against 60,000/s, and which kind of host limits it?
8. Does any cost of a host grow from 50 machines to 1,000?
