# Attempts with a distant expiry took many minutes to release

Found by a model-run tester. A coordinator filled its quota with 5,500 attempts whose home fence expired in a year, and exited. Thousands were still reserved after 130 s.

**Cause.** The home releases such an attempt once 3 replicas have reported it. It kept 128 reports of each replica for 10 s, and each replica sends its own random samples, so few attempts got a second report.

## Options

| option | result |
| --- | --- |
| The participant refuses a distant home fence. | No. A group's clock keeps its offset after a wall clock has stepped back, so an honest home can be a year ahead for good. |
| One report suffices. | No. One lying replica could then store rows for 400 days, which [the reports](resolve-authorization.md) exist to prevent. |
| **Keep 8,192 reports for 60 s** | Chosen, under rules version 5. They share the count and the memory of the sender's tombstones, so a liar gets no more memory than before. |

I expected that to suffice. With 2 silent replicas in each group it did not, because a follower sent each of them 4 batches, and doubled its interval each time.
Simulated seconds until 5,120 reservations were gone:

| a replica moves on | no liars | 2 silent liars in each group |
| --- | --- | --- |
| after 4 batches, as before | 6.8 | over 120 |
| also after 1 s without an answer | 6.8 | 24 |
| **only if it is connected to the next one** | 6.8 | 62 |

The second row adds handshakes with an overloaded group, which [once collapsed under them](bug-hot-group-collapse.md), so I chose the third.

**Tests.** `DistantExpiryScenarioTest`, `ResolveAuthorizationTest.limitsTheReportsOfOneReplicaUntilTheyExpire`.
