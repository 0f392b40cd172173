# What a replica's Resolve may learn and store

**Problem.** `Resolve` names an attempt, and an attempt is not signed. The home accepted the request from any replica of any
group. With a forged attempt, one lying replica could read every decision's outcome. With a distant expiry or date it could
also make the home write two rows for each request, under a date that pruning never reaches. A coordinator, a consumer and the
operator could write such rows too. This was found by reading. All 6 cases of `ResolveAuthorizationTest` failed on the old code.

## Options

| option | why not, or what it costs |
| --- | --- |
| Require the participant's vote certificate | A replica does not keep the certificate of an old vote, so it needs another ordered request to get one. That adds a round to every resolution. |
| Require the coordinator's signature | It covers a whole batch, which a reservation would have to keep. |
| A quota of rows for each replica | A faulty coordinator could use up the honest replicas' quotas, and then strand reservations for good. |
| **Answer so that a forgery gains nothing** | Chosen. No new field and no further round. |

1. The sender's group must be a participant of the attempt.
2. A replica gets the outcome only for the attempt that produced it, whose bytes it cannot guess. Any other attempt gets the
   answer that an open decision would give.
3. A release needs a row only if the attempt could commit later. The clock, the epoch and the date floor never decrease, so
   that leaves the attempts whose expiry or date is too far ahead. Only a faulty coordinator or a large clock error makes one.
   It is released once 3 replicas of one group have asked, which proves a reservation. The requests are expiring records, at
   most 128 for each replica.
4. A coordinator's `Resolve` is refused if its date is over a day above the accepted range. Other readers store nothing.

**Cost.** If a coordinator crashes and another attempt or an abort decides, its reservation now lasts until the attempt's
expiry (2 s) instead of 0.5 s. That was already so for an open decision.

## The other requests

| request or query | who may send it | what it can make a replica store |
| --- | --- | --- |
| `Commit`, `Abort` | a coordinator of the home terminal; each part needs its own grants | one row, with an accepted date |
| `Reserve` | the attempt's coordinator | a vote until the capped expiry, 131,072 for each coordinator; reservations within the quota |
| `Finalize` | anyone with a certificate | a tombstone for 30 s, 131,072 in all |
| `GetWatermark`, `ReportWatermark` | a replica of that home; anyone with a certificate | nothing new |
| `Acknowledge`, `ResumePruning` | a consumer of the group; the operator | one number |
| reads, streams, status details | readers of the terminal, or of all the group's terminals | waiters, 32 MiB for each principal |

One thing stays open by design. Every ordered request, even a refused one, leaves a result in its block until retention ends.
Only the sender's share of the blocks bounds that rate.
