# What a client may believe from one replica

## Problem

A batch goes to the leader alone, and the leader's reply lists one certified result for each request. The
proof shows that a result is in a committed block. It does not show that the result answers this request,
so a lying leader can answer with any result that the group has ever certified.

## Each kind of result, and what a replay of it would do

| result | bound by | effect of replaying an older one |
| --- | --- | --- |
| outcome | at first the decision id; now the attempt id or the abort's nonce | none, unless a [restore](lossy-restore.md) has lost it |
| release, vote | attempt id and the receipt's group | none: they never change |
| ordered read | digest of the request, with a 16-byte nonce | rejected |
| refusal | batch digest and index | rejected |
| acknowledgement | nothing, in the first wire format | see below |

Going through this table found one hole. `Acknowledged` was an empty message, so a leader could drop a
`Finalize` and answer it with any earlier acknowledgement. The client would stop carrying that `Finalize`,
and its next commit on the same resource could get a lower timestamp, against P4. `Acknowledged` now carries
the batch digest and the index. `CommitTest.startsEveryBatchWithTheUnacknowledgedFinalize` replays one.

Two batches with equal requests (two aborts of one decision) had the same digest. The first fix linked
duplicate requests inside the client; a nonce in the batch is three lines and also keeps an old refusal
from answering a later retry.

## A refusal does not end the doubt

A commit that is refused, even with a certificate (`DISK_FULL`), is still signed, and a liar can replay it
until it expires. Reporting "refused" and then committing would be a wrong answer. The options were to
report every refusal as `Unknown`, which hides a clear error, or to release the attempt first. The client
sends `Resolve`, which a full disk still admits, and fails the call only after the release is certified.
The cost is one more round on a path that is already an error.

## A leader that commits but does not reply

Such a leader makes progress, so no follower suspects it, and each batch would cost the client a 150 ms
timeout for as long as it leads. Always sending to all 7 would multiply the messages of the healthy case
by 7. The client instead remembers the follower that answered after a timeout, and sends it a copy of each
batch for 5 s. The cost is one timeout every 5 s. This is reasoned and tested with a scripted leader, not
measured under load.

## One attempt at a time

After a leader change the client could start a new attempt without waiting for the old one's verdict, since
a decision has one outcome. It waits instead: the old batch goes to the new leader in parallel with the
rerun of the branches, which the new attempt needs anyway. That costs no round for one group and up to two
for several, and it means that a call never has two sets of reservations.

## An outcome lookup needs no abort

`readOutcome` returns the same kind of certificate as a commit. An `Abort` would fetch it, but operators
and consumers may not abort, and a read should be unable to change anything. The client first reads the
outcome from 5 replicas, and only if there is one sends `Resolve` for an attempt that was never made.
