# The client in layers

## Problem

Of the 47 classes of the released client's core, 27 formed one cycle, and 31 depended on one `ClientContext`. Each speed problem had added its own controller, so a change to one timeout had to be
checked against five others.

## Options

| option | verdict |
| --- | --- |
| Move the classes into packages, and keep the mechanisms | The cycles would have crossed the packages. |
| One retry entry for each launch | A tick would scan every launch, and a retransmission would have to pack them again anyway. |
| One entry for each flush: a batch, a frame of launches or a query | **Chosen.** Broadcasting a batch, bypassing the relay and repeating a read turned out to be one rule: start on the cheapest route, and go to all 7 after a timeout. |
| One suspicion for each replica | A leader that is late with one reply would also lose the relay, and a direct frame costs 14 packets. So there is one table and one duration, with a row for each duty. |

## Result

| | before | after |
| --- | --- | --- |
| flush timers | 2 for each group | 1 for the client |
| retry loops | 4 | 1 |
| admission controllers | 2 | 1 |
| named time constants | 38 | 20, in `Timing` |
| lines of code, without imports, comments and blank lines | 4,955 | 5,316 at `08cf082` |

**It did not become smaller**, as I had expected. The deleted mechanisms were short, and explicit constructors cost more than they saved. Forwarded votes, MACs, the attempt limit and the
[overload rules](client-admission.md) then added about 320 lines. The classes of `decision` still refer to each other in a cycle; the other three packages have none.

Deleted, since no measurement showed a gain of each by itself: asking only the 5 replicas whose reads last matched, the score of mismatched hints, the launch pacer's cubic rate, and the
estimate of the interval between requests. Some constants were merged into a neighbour: the relay is suspended for 5 s instead of 3, a launch is first repeated after 300 ms instead of 400,
and an explanation waits 1.5 s for a status instead of 1.

The leader probe and the witness are unchanged. No scenario's bound changed.
