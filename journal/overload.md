# Overload

## Method

One group of real processes, warmed up and then pinned to 3 CPUs, so that 4 coordinators on 4 other CPUs can offer far more than its
peak of about 2,800 decisions/s. The other CPUs of the machine were busy. **One run of each version**, so trust only the large differences.

```sh
fenceline bench --directory D --profile port --rate 1000 --seconds 40 --warmup-seconds 10 --think-ms 500:1500 \
  --burst 15:10:8 --window burst=18:25 --window drain=27:32 --window after=35:40    # and --burst 15:10:40
```

| version | commits/s at 3x the peak | commits/s at 14x | leaders deposed at 14x | commits/s 10-15 s after 14x (of 1,000) |
| --- | --- | --- | --- | --- |
| refuse above 750 ms of backlog | 1,994 | 159 | 1 | 25 |
| + a 250 ms window, as an allowance for each tick | 2,770 | 58 | 3 | 9 |
| + reads share the allowance | 2,844 | 3,137 | 0 | 1,009 |

## What was wrong

**The first rule oscillated**, between 317 and 4,084 commits a second. It was a flag, renewed every 20 ms, on a backlog long enough to
trigger the client's retransmissions. Now that threshold only starts the throttling. While it lasts, the client keeps 16 requests plus 250 ms of
answers outstanding, and each tick hands out the difference as an allowance. The constant 16 makes the clients' shares converge.

**A wrong guess:** I expected that to cure the collapse at 14x too. It made no difference there. The clue was the read latency, 8.7 s at the
median, while almost no decision was admitted. The driver makes one read for every 10 *offered* decisions, 4,000 a second, and only `maxRequestCount`
limited them. The group spent its time on reads that then timed out, for longer than the burst itself. Reads now draw on the same allowance.

## Result

At 14x: no unknown outcome, a median refusal in 0.1 ms, the four coordinators within 4% of each other, and the first second after the burst's last
choice back at normal latency. `check` passed on the 3x history of each version.

## What remains

- The protection above is in the client. A coordinator that ignores it meets only the replicas' byte quotas, launch limit and fair request queues.
- A history read parses whole blocks, so its cost grows with the load. Its share in the collapse was not measured.
- **A flooding coordinator slows its neighbours.** With `--profile flood --flood-rate 10000` beside 300 decisions/s (before these changes; replicas and
  clients sharing 7 CPUs), no neighbour was refused, but their p99 went from 39 to 311 ms, against a target of 20% more. The flooder committed 9,000/s:
  with no think time it never reaches the provisional quota, and fair queues do not shorten the blocks that it fills.

## A launch limit in the replicas

A coordinator that shares a group may now launch 1,500 decisions/s, or 4 times the next busiest one's rate if that is more. A fixed limit
would have capped a lone coordinator and equal ones for no benefit. On 8-core machines, the neighbours' p99 at 300 decisions/s, in ms:

| neighbour | before | after |
| --- | --- | --- |
| none | 13, 17, 24 | 17, 23, 28 |
| floods at 20,000/s | 402, 416 | 39, 43, 94 |
| abandons 5,000/s | 31, 36 | 29, 36, 57 |

The flood's effect fell about tenfold, but **the 20% target is still missed**. The flooder keeps five times its neighbours' total load, and
its generator and refused launches run on the same 8 cores.
