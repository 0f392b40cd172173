# The cost of a block on one-core hosts

## Questions for separate machines

Loopback charges almost nothing for a packet, and its cores have no CPU quota. So these are measured on the small terminal: 4 groups on 19 one-core hosts, a coordinator and a ledger shard, at 600 decisions/s.

1. Which threads, packets and methods make a leader's host and a host with two followers busy?
2. Which block interval gives the lowest p99, with one coordinator and with two?
3. What do the changes to the commit path gain against 0.2.0, alternating on the same hosts?
