# Telling a stalled process from an idle one

**Problem.** A partitioned stream, shard or gateway looked like one without work: see [the stream](bug-service-2-stream-hides-partition.md) and [the alerts](bug-service-3-stall-raises-no-alert.md).
The rejected options below were reasoned about, not built.

| signal of a stall | verdict |
| --- | --- |
| The age of the last block | An idle group makes no block, so it would alarm. |
| The lag in blocks | A partitioned process does not know the head, and a threshold depends on the load. |
| The state of the connections | A silent partition keeps them open for 30 s. They still give the best cause, so the text uses them. |
| A heartbeat frame | It needs a new protocol version, and one faulty source could fake it. |
| **The head polls that each stream already sends** | Chosen. The fifth latest answer of a voting replica dates the head, and 2 faulty replicas can neither cause nor hide a stall of 5 honest ones. |

The timeout is 5 s: a poll asks 5 of 7 replicas in rotation, so an honest one can go unasked for 3 s.

**Application consumers** export no metrics. A lag in seconds at the replica would need a time for each block, and a restart would lose it. Instead the replicas export
two sequences, and the rule compares the acknowledgement with the last effect of 30 s earlier. Prometheus holds the history.

**Two clusters.** A target label such as `cluster` depends on the operator, and often names a site, which would split a group that spans sites. Each replica exports `cluster_id` itself.

**A second process with a consumer's keys** shows as an acknowledgement that this one has not sent. Ending the subscription could stop both processes, so it only reports.

**One monitoring server.** The shard needed `/readyz`, so it shares the replica's server. That is a module of its own, because the transport would pass Prometheus on to every Java client.
