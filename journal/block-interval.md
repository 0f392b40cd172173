# A block interval that follows the host

## Questions for separate machines

Loopback charges almost nothing for a packet, and its cores have no CPU quota. These were written before the runs.

1. Which interval gives the lowest p99 on one-core hosts, for a leader that has its host alone, and for one that shares it? Which brings the first below 50% busy?
2. Which signal, available to the leader's own thread, separates those hosts from a fast host under a high load?
3. Do deferred frames, urgent reads and the sync on the event loop undo a longer interval's gain?

The smallest cluster with several leaders of each kind and a hot berth with many peers has 100 machines: 20 groups and 4 coordinators.
