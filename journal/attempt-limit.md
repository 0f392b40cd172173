# The limit on concurrent cross-group attempts

[The commit window](commit-window.md) has replaced this limit.

## The problem

Four coordinators start 4,000 cross-group commits of 64 ledger lines at once. On an otherwise idle host, a new cluster committed none for 16 to 18 s, although it committed
another coordinator's blocks. An attempt has a timestamp window of 250 ms and a lifetime of 2 s, and both run while it is queued. That coordinator's calls took
3 to 8 s, so we infer that the attempts were released and their retries joined the same queue. Release reasons were not counted. The admission window reacts only after the burst is admitted.

## Options

| option | why not, or why |
| --- | --- |
| Longer windows | Not tried. They lengthen the wait after a home's failure. |
| A limit on retries only | Not tried. The whole first round would still be wasted. |
| A limit for each home | Not tried. Attempts that wait for one failed participant would fill it. |
| A limit on effects for each set of groups | Chosen. Such attempts fail together anyway. A call keeps its share across late attempts, and returns it when it meets a rival, so that a hot resource cannot fill the limit. |

Only 4,096 effects, a quarter of a coordinator's reservation quota, was tried.

## Results

Two groups with the one-core JVM options, a ledger and the clients share a virtual machine with 8 cores. Each run has one burst in the new cluster, and then two more.
Times count from the start of the client's JVM, which needs about 2.5 s to connect. The versions were not alternated, and differ in other changes too. The last run used a second machine.

| | without the limit, 2 runs | with it, 3 runs |
| --- | --- | --- |
| first burst: first commit by, s | 16.6; 18.9 | 10.0; 11.0; 10.7 |
| first burst: 99% committed by, s | 21.0; 28.7 | 23.9; 26.7; 26.8 |
| first burst: timeouts | 3,278; 3,382 | 2,552; 1,400; 2,606 |
| later bursts: all committed by, s | 7.6 to 15.5 | 7.9 to 11.3 |
| later bursts: timeouts | 0; 1,032 | 0 |
| leader changes | 1; 1 | 0 |

The first burst is still poor, and ends no sooner. The 14 replicas compile their code while they run 8,000 launches, at a load average of 25 in one sample. That phase was not profiled.
