# Forgotten signatures

## The problem

A wiped replica rejoins after a commit above the epoch `P` that 5 intact peers prove. That is safe only if its lost signatures
reach no further than `P + 1`. A scripted schedule broke this in release 0.1.0. Six disks stalled, and since suspects were signed before
the epoch's sync, the group went from epoch 0 to 2 in memory. The seventh replica reported for epoch 2. After a power loss that also wiped it,
it rejoined in epoch 1 and helped certify a block, which two liars then replaced with its old report. A rollback that lost only
a report did the same at any later time. 200,000 simulated seeds had missed both: no disk stalled across epochs, and no member turned faulty late.

## Options

| option | wiped disk | undetected rollback | cost |
| --- | --- | --- | --- |
| Rejoin at `P + k` | No `k` suffices, since a stall has no bound. | Open | |
| Sign suspects after the own sync | Closed: signatures reach `P + 1`. The model has no violation in 353,722 states without rollbacks. | Open: the model finds a fork within 5,891 states. | None |
| Treat every restart as a wipe | Closed | Closed | Not live after a power loss of all 7, or with 2 members down. Not built. |
| The same, but trust the disk after a timeout | Closed | Open: delays can force the timeout. | A leader change for each restart. Not built. |
| Keep voting, and hand over after each restart | Closed | Shorter, but open until that handover commits. | The same, and it fences all speculation. Not built. |
| **Sign suspects and reports once 5 intact replicas have synced the epoch** | Closed: signatures reach `P`. | Closed for reports; open for votes in flight. | One message delay and one broadcast for each leader change. |
| Commit-vote once 5 replicas have synced the certificate | Closed | Would close it for commit votes too. | A third phase for every block. [Built later](bug-limit-2-rollback-and-later-liar.md). |

In `TestGroup`, with 0.5 ms links and 0.25 ms syncs, the median time from a handover to the next commit over 101 handovers is 4.0 ms with the own sync
alone, and 4.4 ms with confirmations. The commit path gains one flag in the leader's message, and a restart nothing, since status replies carry the flag.

Two phases cannot close the case of votes. A faulty leader may show a certificate to one replica alone. After a rollback, no honest peer knows of
that commit vote, and the replica cannot wait for more than 4 peers, because it looks the same as an intact one with 2 members down.

## Wrong guesses

- That a rollback stops mattering once a later epoch commits. If the replica has reported below a forgotten commit vote by then, its two
  signatures contradict each other for good, and 2 later liars can complete a certificate for the dropped block.
- That a wiped replica always rejoins strictly above its signatures. The model refuted it within 730 states: 2 peers lose their record of
  an epoch in undetected rollbacks, and a third lies. It then rejoins in that same epoch, which is still safe.
- That a lost confirmation is harmless. A chain of rollbacks can erase a quorum's knowledge of an epoch, one replica at a time
  (`UNCOUNTED_ROLLBACKS`). So such a replica counts against further rollbacks, and a restart counts no answer from a marked peer.

## A side effect

Seven empty data directories used to change leaders 220 times a second, since each marked leader stepped down. A marked replica confirms
no epoch, so that group now signs no suspect and stays in epoch 0. No rate limit was needed.
