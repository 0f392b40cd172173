# Accepting a lossy restore

## Problem

Back up a group, commit 1,500 decisions and restore it. Release 0.1.0 reported a healthy cluster, gave one decision a
second winner and never delivered 492 new commits, because the ledger waited for the new chain to pass its old
position. When it did, a fork alarm disabled the group for good. The only trace of the restore was a log record with
a large epoch, which the state machine never saw.

The options below were compared on paper, except where a test is named.

## How the state learns of the restore

| option | outcome |
| --- | --- |
| `restore` edits the database | Rejected. The log's blocks after the checkpoint replay on top of it, and would be refused. |
| The engine infers it from a jump of the epoch | Rejected. Two restores can be seconds apart, and failed leader changes also skip epochs. |
| A request from 3 replicas | Rejected. A faulty leader could order commits before it. |
| Every block names the restart epoch, and followers compare it with a file in their data directory | Chosen. It is the first thing that the restored group agrees on, and costs other groups nothing. |

## How verifiers learn of the acceptance

The first design sent an operator-signed record to clients, consumers and replicas. Each would have had to store it, and
to revoke an alarm raised between the restart and the acceptance: a certified refusal already conflicts with a lost
receipt. Instead, each receipt carries the record. Evidence stays self-contained, and no party has new state. The price
is about 115 bytes a receipt for each of a group's last 8 restores. Consensus capped a certificate at 1,024 bytes, which
would have stopped a group after a few restores, so that cap is now 2,048.

An unsigned record must excuse conflicts too, or the alarm would fire before the operator can act. That would let 5
colluders hide a fork, so the verifier accepts no verdict, vote, effect or read under such a receipt.

## What to import

| option | outcome |
| --- | --- |
| Outcomes only; the ledger undoes its lost effects | Rejected. A command cannot be undone, and a lost lease could be booked again. |
| Append the ledger's blocks to the chain | Impossible. They hold results, not requests, so reservations and claims cannot be rebuilt. |
| Commit each lost winner again, in timestamp order | Rejected for recorded blocks. A consumer's results would not be a prefix of the new stream, so it would need a durable set of them. |
| Repeat each `Applied` result, with only the effects that it covered | Chosen. The order and versions are the same, so a consumer skips a prefix and keeps only its old position. |

A whole part cannot be committed at its first result: it may depend on an earlier commit that was still queued on
another resource. The ledger now keeps whole blocks, so the import also has rejections and aborts, and can verify them.

A participant's stream does not show a commit that is queued behind a reservation of the failed home, which is likely
at a crash under load. The operator's inspection therefore lists queued commits as well.

## What the tests found

- A group that refused every `Finalize` while suspended kept reservations that its lost blocks had released. In 1 of
  40 random seeds, one blocked a commit from a history. It now ends losing reservations, and gives no version.
- A consumer that missed two restores met a commit of the middle history before it had learned that its own position
  was covered, and stopped. The import now repeats each earlier import's heads at their place in the stream.
- `audit` read one page from each replica for each certificate file, and had not finished 2,199 files after 100 s. It now
  takes them in order, and reads a page only for a certificate that the last page does not cover.

Review found one more hole. A client accepted any certified outcome of its decision, because an outcome never changed.
After a restore, one lying leader could answer with a lost outcome that was never imported. Every verdict now names its
attempt, or the nonce of its abort.

Three more holes were each confirmed by a failing test:

- A consumer's acknowledgement named only a sequence. One liar could replay it once the new history was that long, which
  allowed pruning of undelivered blocks and would stop the consumer with `POSITION_ACKNOWLEDGED`. It now names its block's epoch.
  That replaced a rule by which a consumer acknowledged only within 2 s of a complete poll.
- The survey took any reservation of a decision for its winner's, so a backup with only a losing attempt hid missing effects.
- After a change of the operator's key, a lost receipt and an earlier receipt of the new history verified as a fork. Signing
  again did not help, since certified receipts cannot change. The cluster file now lists retired keys. Signing with the
  certificate authority's key was rejected, because no process needs that key and an operator may not have kept it.

The rule for unsigned restores was also too weak. Five colluders could cover the conflicting sequences with unsigned receipts, then drop the
declaration and certify results. Evidence now judges an unsigned receipt by its first descendant that can certify results.

`check` failed now and then directly after an acceptance. The first guess, a 0.1.0 journal entry that spans the cut, was wrong: the journal of a failed run had no
rewind at all. The check had compared the external service's sequence in the lost history with the new history's, and so did not wait for it.

A part that was applied to only some resources, and whose remainder the import refused, was answered as complete. Refusing it like a missing part would have
made a compensation skip the effects that do exist. Clients cannot infer it from a version of 0 either, since an ordered read also shows that for a queued effect. The answer now has a flag.
