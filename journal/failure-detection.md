# Failure detection

The targets conflict: replace a paused leader within 500 ms, never replace a healthy one at peak
load or on a cold one-core host, and replace one that is slow on purpose.

## What the timeout adapts to

| option | verdict |
| --- | --- |
| A fixed timeout | No progress once a round takes longer than it. |
| A multiple of the observed commit latency | The leader controls that input, so it can slow down step by step and raise its own timeout. Not built. |
| The follower's own timer delays and voting latency, plus the third largest round trip to its peers | Chosen. Two liars cannot inflate any of them, and they rise when the hosts or the network are slow. |

The round trip comes from timestamps in the once-a-second status, so it costs no message. In
simulation, with a 600 ms round trip and the default 350 ms timeout, the group settles on one
leader and keeps it.

The detector runs on its own clock, which advances by at most 1.5 ticks per tick. A follower that
was paused for 2 s therefore sees 75 ms of silence. Cold starts are different, because the leader
can stall alone on code that only it runs, so every limit starts at 4 times its value and shrinks
over the first 128 blocks.

## Suspects expire

Suspects do not bind, so they must also not accumulate: three followers with unrelated stalls on
three different days would otherwise start a leader change. A suspect counts for 10 ticks after it
was last received. Two liars that always suspect still lower the threshold to one honest replica.

## A slow leader

A leader that keeps every block just under the timeout never trips it. A score gains 2 for each
tick on which the oldest uncommitted block is older than `slow_leader_margin_ms` plus 6 estimated
rounds, and loses 1 otherwise; above 80 the leader is suspected. A leader that delays its messages by
100 ms is replaced within 4 s in simulation.

That left two holes: just under 100 ms on every block, and holding requests before proposing them,
which followers see only once a client resends. `SlowLeaderScenarioTest` has three such leaders.

| behavior | worst commit after 18 s, undetected | what detects it now |
| --- | --- | --- |
| `delay_blocks` | 171 ms | A second score, by time: blocks slower than a quarter of the margin plus 6 rounds add their share, the others subtract it, and 10 s deposes. |
| `delay_requests` | 308 ms | The client sends 4 batches a second to all replicas. Followers forward them, and keep the same kind of score. |
| `delay_direct_requests` | 135 ms | This leader orders forwarded batches at once. The client sees that its samples are fast, and sends everything to all replicas for a minute. |

Each now returns to under twice the healthy latency. An honest leader that stalls for 100 ms in every 300 is not
deposed. Stalls never reach the limit unless they fill half of the time, and a noisy follower raises its own threshold.

On real processes (`bin/measure-liars BEHAVIOR 1 150 40`, one run each), both lying leaders in a row were deposed after 31 s
for `delay_blocks` and 26 s for `delay_requests`. The median fell from 127 to 11-18 ms, and from 295 to 8-12 ms. No leader
changed with 7 replicas on 4 cores under a tenfold overload for 25 s, nor in 80 s with 7 replicas on 7 cores that each also
ran 100 ms busy loops for 30% of the time.

Options that were not built:

- Timing requests by the expiry in their attempts. A coordinator chooses that value, so it could depose any leader.
- Probes that followers create. The leader can tell them from clients' requests.
- A bound on the tail. A leader that delays 2% of its blocks by 300 ms decides p99, and looks like a host that
  collects garbage. Only a comparison between leaders could tell them apart. So the 2x bound still fails against it.

## Measured stalls

One group at 150 decisions/s on an idle 8-core machine, with default settings and 4 faults a run:

| fault | target | longest stall | p99 in the second of each fault, ms |
| --- | --- | --- | --- |
| SIGKILL | 150 ms | 69 ms | 82, 55, 49, 59 |
| SIGSTOP | 500 ms | 425 ms | 410, 442, 426, 393 |
| handover | 50 ms | 92 ms, a miss | 90, 86, 16, 14 |

Only the first two handovers miss. Timestamps in a separate run showed every step slower the first time,
not one wait, which points to code that had never run. On a machine with a load average of 30 to 70 the
stalls were 176, 516 and 125 ms, and no run there changed leader without a fault.

## Latency with two liars

`bin/measure-liars BEHAVIORS 1 150 40` runs one group whose first two leaders lie, at 150 decisions/s for 40 s, and measures the
last 20 s. These are three alternating rounds at `969b459`, before block pacing, on 7 cores of a busy AMD EPYC virtual machine, with
`FENCELINE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1`. Every run passed `check`, and `audit` raised no alarm.

| behaviors | commit p99, ms | worst ratio to that round's healthy run |
| --- | --- | --- |
| `none` | 19.3, 18.7, 18.3 | |
| `equivocate,pick_winner,hide_certificates,false_hints,stale_reads,false_replies,omit_results` | 23.3, 26.7, 19.3 | 1.4 |
| `silent` | 21.1, 26.4, 21.3 | 1.4 |
| `refuse_clients` | 24.1, 25.0, 25.6 | 1.4 |
| `flood`, 20,000 votes/s from each liar, on the same cores | 33.3, 36.9, 37.2 | 2.03 |
