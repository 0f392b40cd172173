# Reserving only the best candidate, against fallbacks too

## Problem

An attempt must name every branch down to the first that speculation found feasible. That hint is a second old, and
in the port profile it is wrong for 2 to 5% of decisions, which is inside p99. A fallback in the same attempt saves
those decisions a second attempt. But every candidate's part is written to the log, a fallback in another group turns a
one-round commit into two rounds, and its reservations can block others.

| policy | fallbacks |
| --- | --- |
| `BEST_ONLY` | none |
| `ALL` | every acknowledged branch |
| `ADAPTIVE` | the next branch that is hinted feasible, if it needs no further group; after a stale hint, all that need no further group, or all if the attempt spans groups anyway |

## Simulated machines

`LatencyStudy SEED 500 default best-only all`, as in `speculation-on-off.md`. Ranges over seeds 1 to 3. A decision is
classed by its winner.

| | `BEST_ONLY` | `ADAPTIVE` | `ALL` |
| --- | --- | --- | --- |
| one group, p50 / p99 (ms) | 7.7-7.9 / 21.6-23.4 | 7.6-7.7 / 16.2-16.6 | 15.7-15.8 / 19.7 |
| several groups | 15.7-15.8 / 30.8-31.4 | 15.5-15.6 / 25.2-25.4 | 16.3 / 19.8-19.9 |
| hot berth | 16.1-16.3 / 76.8-78.8 | 14.2-14.5 / 34.4-34.8 | 13.1-13.5 / 19.6-19.7 |
| attempts per decision | 1.173 | 1.052 | 1.001-1.003 |
| parts in the log per decision | 1.95 | 2.96 | 6.8 |
| signed batches per decision | 1.81 | 1.68 | 2.25 |

The first-choice shares agree within 0.05 points.

## Real processes

The hosts and the command of `speculation-on-off.md`, with `--fallback-policy`. No hot berth. p50 / p99 in ms.

| host, run | one group: `BEST_ONLY` | `ADAPTIVE` | `ALL` | several: `BEST_ONLY` | `ADAPTIVE` | `ALL` |
| --- | --- | --- | --- | --- | --- | --- |
| A 1 | 19.1 / 53.2 | 15.9 / 43.7 | 44.5 / 94.9 | 37.5 / 80.3 | 32.2 / 63.8 | 51.2 / 94.0 |
| A 2 | 17.0 / 57.5 | 13.7 / 46.0 | 46.3 / 96.7 | 34.0 / 92.1 | 26.7 / 59.7 | 53.5 / 104.3 |
| A 3 | 18.2 / 69.7 | 18.7 / 56.6 | 43.4 / 94.8 | 37.9 / 110.7 | 37.6 / 102.0 | 50.9 / 97.8 |
| B 1 | 18.7 / 56.2 | 15.5 / 47.6 | 48.7 / 97.1 | 37.8 / 75.5 | 31.1 / 82.4 | 54.0 / 101.1 |
| B 2 | 21.7 / 62.0 | 21.9 / 54.5 | 46.1 / 100.2 | 43.5 / 90.9 | 43.8 / 112.1 | 50.5 / 101.9 |
| B 3 | 19.1 / 53.3 | 19.4 / 47.9 | 38.6 / 90.4 | 37.9 / 72.1 | 38.4 / 70.8 | 43.9 / 87.2 |

Attempts per decision were 1.022-1.045, 1.004-1.012 and at most 1.003. `ALL` used up to 11% more replica CPU. In run B 2
its first-choice share was 1.3 points below the reference; the cause was not found. For several groups, the difference
between `BEST_ONLY` and `ADAPTIVE` is within the noise of these runs.

## Variants of `ADAPTIVE` that were dropped

Seed 1 with the hot berth, each against `ADAPTIVE` at that commit (1.052 attempts, 2.98 parts; p99 25.1 ms for several
groups and 34.3 ms for the hot berth).

| variant | attempts | parts | p99, several / hot (ms) |
| --- | --- | --- | --- |
| two fallbacks, not one | 1.029 | 3.64 | 25.6 / 33.7 |
| a cross-group attempt's fallback may add a group | 1.049 | 3.09 | 24.1 / 35.0 |
| both | 1.027 | 3.83 | 24.0 / 33.4 |
| all fallbacks if any branch is hinted infeasible | 1.028 | 3.32 | 25.5 / 33.9 |

They save attempts, but none moves p99 by more than 1.1 ms. The count of rival holds looked like the natural signal of
contention, but it counts holds on a resource, not on a window, and almost every branch touches a popular account; it
was not tried.

## Result

`ADAPTIVE` is the default: it has the best single-group p99 in every run and halves the hot berth's. `ALL` has the flattest
tail when CPU is free, at twice the median for single-group decisions and 2.3 times the logged parts; it suits a
coordinator that mostly bids for hot resources. `BEST_ONLY` writes a third fewer parts, and suits a group that is bound
by its log and has few conflicts.
