# What reads and delivery wait for

**Problem.** On one-core hosts at the design load, reads took 24 / 97 ms and delivery 60 / 120 (p50 / p99). The targets for the p99 are 40 and 80.

**No change was made.** Each wait that was found is either paid for in packets or in the leader's CPU time, and the shared machine could measure neither.

## Simulation

`LatencyStudy 1 0 default` with `-Dgroups=4 -Drate=600 -Dseconds=16 -Dcoordinators=1`, one run of each. CPU time is free, so `-Dround_trip_us=4000` stands in for a slow host.
Each read follows its own commit's certificate, which is the slowest case. The last two rows needed temporary switches.

| p50 / p99, ms | round trip of 2 ms | 4 ms |
| --- | --- | --- |
| multi-group commit | 14.2 / 20.6 | 21.0 / 26.8 |
| a participant has applied its part | 25.4 / 35.7 | 42.5 / 53.0 |
| delivery of a part, from a follower | 29.1 / 41.1 | 44.2 / 61.4 |
| urgent read | 13.4 / 24.1 | 27.6 / 35.9 |
| delivery of a part, from the leader | 23.5 / 35.1 | 40.6 / 53.5 |
| read that waits for other packets | 23.9 / 48.4 | 36.0 / 83.8 |

- **The largest wait is the second block**, which orders the other groups' votes: 11 to 22 ms after the certificate. A reserved resource's reads and all delivery across groups wait for it.
- **A follower gets its commit proof with the leader's next message**, which delays delivery by 4 to 8 ms. Streaming from the leader removes that, and adds no packet in total. But it moves a poll and a page for each block
  and each consumer to the commit path's busiest process. It is worth trying on separate hosts, for registered consumers only.
- **A read waits for other packets at each hop** once the client is saturated or a batch's processing takes 24 ms. That adds 8 to 10 ms to the median. Faster commits end it by themselves.
- Ordering every verdict without `finalize_linger_ms` [changed nothing](shared-proofs.md).

## A wrong guess

In the last row, 2 to 3% of the reads went through the log, and they set the p99. In most of a sample, 5 digests matched but both replicas that send the whole answer differed. Any 5 include one of 3,
so I asked 3. The count did not fall: the simulator delivers the two relayed frames of a read separately, and a proposal passed between them. With arrivals in steps of 0.5 ms, no read was ordered, and the p99 was 36.5 ms with a round trip of 3 ms.
So the last row's p99 is an artifact.

On the hosts, 0.4 to 1.1% of the reads were ordered. In one overloaded group of real processes, only 19 of 359 ordered reads had 5 matching digests, so a third answer would not help there either.
