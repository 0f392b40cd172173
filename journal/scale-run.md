# Release 0.3.0 on 500 machines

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

## What ran

The pool refused more than 500 machines, so the run had half the groups, coordinators and rate, and the same load on each host. **The brief's size is still unproven for this release.**
The machines were held for 37 minutes. [The figures](../docs/performance.md#500-small-machines) are in the manual.

| step | result |
| --- | --- |
| Preparing the host list | [Five standbys shared one host](bug-standbys-share-a-host.md). |
| One machine, 2 groups | `check` passed. The figures are void: the load average was 120, and the host scripts of an aborted attempt injected every fault a second time. |
| 50 machines, 10 groups | `check` passed on 1.45 million decisions. Hypervisors took up to 49% of a host, and the steady p99 was 254 ms in one group. When the site returned, one coordinator had 873 refusals while a group changed its leader 5 times. A ledger process had 1.7 GiB and half a core, so the large run gave each its own host. |
| 500 machines | `check` passed. [The hot berth's group collapsed](bug-hot-group-collapse.md), which 10 groups had not shown. |

## Answers

1. Yes, on 13.7 million decisions.
2. Not answered cleanly, since the collapse covered the steady step and most faults. In the 38 s after the faults, p99 was 98 ms in one group, 123 across groups and 328 on the hot berth. All miss.
3. Neither refused anything. The loss raised p99 from 86 to 164 ms.
4. The standby kept saving effects, and took over the commands in about 7 s. Two ledger processes would leave a 4 GiB host no memory; that was inferred, not run.
5. Mostly. 1.3% of the decisions failed, and one coordinator had nearly all refusals. The last came about 5 s after the quorum's return.
6. No backlog formed: p99 was 123 ms during the burst. The earlier run took 25 s to drain.
7. 26,000/s for half the cluster. Nothing saturated at 29,700/s: the replicas' hosts were as busy as at half that rate, since their cost is for each block. The tail is the limit, and its cause was not isolated. I should have let the ramp go higher.
8. The mean CPU use did not grow. The hot group's connections and recovery traffic grow with the number of groups.

"A rehearsal on 50 machines finds what a large run would" was my wrong guess. A cost that grows with the number of groups needs many groups, and they need not be busy.
The simulator could count those messages for 200 groups; nobody has tried it.
