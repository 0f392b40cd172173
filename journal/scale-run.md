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
The machines were held for 37 minutes. [The figures](#figures) are below.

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

## Figures

This is [the scale run](../docs/benchmarking.md#the-scale-run) at half the brief's size, because 1,000 machines were not available: 100 groups on 460 hosts in 4 sites, 20 coordinators, and 10 ledger shards with a standby each.
It offers 15,000 decisions/s and a hot berth with 500 branches/s, with default settings and JVM options. Each host has the load that it would have at the full size, except that the hot berth's group hears from half as many groups.
**`check` passed on all 13.7 million decisions**, in under 3 minutes, with `--signature-interval 16`.

One run of `b2f1aa3e`. Latencies are in ms, as p50 / p99, and each is the upper bound of a 7% bucket. A p99 is infinite if over 1% of the decisions are refused or unknown.

| seconds | step | commits/s | refused or unknown | single-group | multi-group | hot berth | p99.9 of all | delivery p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | target | | 0 | p99 50 | p99 100 | p99 100 | 500 | 200 |
| 220-280 | no fault | 14,675 | **1.7%** | 20 / **infinite** | 24 / **infinite** | **infinite** | **infinite** | **infinite** |
| 280-520 | the brief's faults | 14,777 | **1.1%** | 20 / **1,507** | 24 / **infinite** | 4,456 / **infinite** | **infinite** | **infinite** |
| 558-588 | a ledger host is lost | 14,928 | 0 | 19 / **78** | 22 / 94 | 70 / **279** | 180 | 139 |
| 598-638 | a site is lost | 14,922 | 0 | 22 / **139** | 26 / **197** | 61 / **344** | **508** | **328** |
| 638-710 | the site returns | 14,934 | 0 | 22 / **90** | 25 / **115** | 49 / **188** | 197 | 164 |
| 710-740 | one group has no quorum | 14,700 | 1.3% | 19 / 115 | 22 / infinite | 49 / 172 | infinite | infinite |
| 770-780 | a skewed 2x burst | 27,675 | 0 | 24 / **111** | 28 / **139** | 82 / **238** | 246 | 188 |
| 870-890 | ramp | 26,239 | 0 | 22 / **78** | 25 / **102** | 63 / **188** | 205 | **221** |
| 900-910 | twice the design load | 29,712 | 0 | 23 / **90** | 26 / **115** | 74 / **197** | 213 | **254** |

- **The hot berth's group was overloaded from second 35 to about 490**, with one break, by the recovery traffic of the other 99 groups. That is the first two rows' loss, and it hides the cost of the faults.
- The faults were 5 leaders a minute killed or paused for 10 s, 2 liars in each of 5 groups, 3 hosts without power, 2 partitions of 2 hosts, and an empty disk.
- The site had 120 hosts, with a quarter of the first leaders. They lost power and their unsynced writes. The standbys of lost shards took over their commands in 5 to 8 s.
- In the burst, half of the coordinators sent 3 times their load. In the 2 s that start 1 s after it, p99 was 127 ms.
- **The highest rate with an overall p99 of at most 100 ms was 26,000/s**, against a target of 30,000 for this size. At 29,700/s, where the ramp ended, it was 102 ms.
- After second 520, the commit share was 98.7 to 98.8% and the first-choice share 90.2 to 90.9%, except without a quorum. The serial reference had 98.7% and 90.4% over 5 s.

[The overload is now mostly fixed](bug-hot-group-collapse.md). The first 260 s were repeated once on the same hosts with that fix, and `check` passed on 3.1 million decisions. The rest of the schedule was not repeated.

| seconds | step | refused or unknown | single-group | multi-group | hot berth | delivery p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 30-260 | before the fix | 54,097 | 22 / infinite | 26 / infinite | infinite | infinite |
| 30-260 | with it | **1,624** | 19 / **102** | 23 / **164** | 61 / **4,194** | **655** |
| 230-260 | the hot berth's leader is killed | 0 | 19 / **82** | 23 / **115** | 47 / **147** | 164 |

The remaining refusals came in two episodes of up to 20 s, in which that group changed its leader several times: see the [known issues](../docs/known-issues.md).

| host | count | % busy at 15,000/s, mean / highest | at 28,000/s |
| --- | --- | --- | --- |
| one follower | 121 | 35 / 85 | 33 / 85 |
| one leader | 99 | **60** / 98 | 64 / 97 |
| two followers | 239 | **61** / 100 | 60 / 100 |
| coordinator | 20 | 60 / 81 | 69 / 80 |
| ledger shard of 10 groups | 20 | 48 / 66 | 54 / 85 |

That is the whole host's time in the first run, with the tunnel and with what the hypervisor took: 2 to 3% on average, and up to 48% of single hosts.
