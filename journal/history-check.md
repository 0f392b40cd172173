# Checking 20 million decisions without moving them

## Problem

The largest run has 40 coordinators with about 500,000 decisions each, on one-core machines that cannot send their files anywhere.
The check has to cover every decision, in a few minutes. Two promises are not local to one history: a branch is applied in
all its groups or none, and nothing is applied that no coordinator asked for.

## Options

These were compared on paper; only the last was built.

| option | why not |
| --- | --- |
| Merge the histories on one machine | A compact history measured 4.0 kB a decision, or 1.2 kB compressed: 24 GB. |
| Each host digests its history, and one owner for each group digests the stream | A digest cannot say whether one read matched one version. A commit that ended `UNKNOWN`, or that two racing coordinators both report, makes the sums differ on a correct run. |
| Each host replays the groups that it touched | Repeats each group's replay on about 3 hosts, and the hot berth's on all. Everything about the host's own calls is exact. Chosen. |

What remains for the merge is small. Atomicity needs no history at all: the home group's verdict names each part's digest, so "committed parts"
and "applied parts" are two multisets for each pair of groups, compared by count and hash sum. Coverage uses a bit for each outcome in
stream order instead of a sum, because OR is idempotent and two coordinators may ask for the same winner. A check of one history is the
merge of one summary, so there is one code path.

## What the check needed from the system

A part with only `expect_version` produced no `Applied` result. From the streams, that is the same as a part that was lost, so the
engine now emits one with all versions 0.

## Real time in linear time

Each real-time rule has the form "nothing that was certified before X started is ordered after X". Walking a resource's versions in order, it is enough to
keep the latest start seen so far, and compare each version's return time with it.

One trap: in a shard, a standby's call can return a winner that another coordinator launched long before, and its own launch time would
raise a false alarm. A shard therefore uses a call's start only if the verdict's attempt is the winning attempt.

## Settling

Streams are read one after another, so under concurrent load the last commits always look half applied. The check remembers the mismatches of the first pass and
reads on; only one that never resolves is a violation. It waits for reservations first, so the state for a group's replay can be freed as soon as that group is done.

## Signatures

In the sparse regime nearly every certificate has its own proof. At 5 checks of about 40 us, 500,000 certificates are 100 s of one core.
`--signature-interval 16` removes 94% of that. Each certificate is still tied to the verified stream by its Merkle path and receipt, so the
outcome is proven either way; what sampling can miss is a client that accepted bad signatures on a true result. It is off by default.

## Measured

233,000 decisions of one group, with every signature verified, took 19.6 s on 8 cores (one run). One group's replay is a single thread, so
more cores help only the history and further groups. Two shards of 6,000 decisions each wrote summaries of 4 kB.

## A shard on one core

A shard of the largest run has about 520,000 decisions of its own, and replays 8 or 9 groups with about 900,000. The machines of
the whole cluster wait for it. I expected a hot spot, but the profile is flat: no Java method has over 3%, and intrinsics such as SHA-256 have 9%.
The largest item was not the checker at all: the JIT compilers took 38% of the CPU time, and the collector 8%.

All runs are on one CPU of a busy host, with `--signature-interval 16`, on 2 groups with 3.2 `Applied` results a decision.

| step | decisions | seconds | us a decision |
| --- | --- | --- | --- |
| compressed JSON history, the old part encoding, under a profiler | 145,000 | 39.4 | 273 |
| binary history, and parts of half the size | 199,000 | 38.4; 41.4; 45.7 | 208 |
| + `bin/jvm/check.options`, a 3 GB initial heap, 4 stream threads | 199,000 | 26.4; 34.1; 30.1 | 151 |

The last two rows alternate. The threads alone gain nothing on loopback (37.9 against 37.8 s). They are for a real network, where a
shard that reads one group at a time is idle during each 1 MiB page and each of a group's 80 sampled reads; that gain is not measured.
Less inlining cut the optimizing compiler's share from 32% to 17%.

Not built: comparing parts only in a group's owner. It would save about a tenth, but the merge could no longer use the longest
view of each group, so a coordinator that ends late would cause a false alarm.

`SummaryMergerTest` writes and merges 40 summaries of 20 million outcomes in 2 s. Each is under 300 kB.
