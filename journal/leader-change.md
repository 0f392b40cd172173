# Leader change and catch-up

## Which certificate a new leader extends

The first plan was the textbook one: the first block carries 5 reports, each with its prepare
certificate, and extends the highest. Working through it on paper showed two problems.

- A follower would verify up to 30 signatures for one block.
- The highest certificate can be for a block that nobody honest still holds. A liar hides a
  certificate from epoch 1, its voters replace that block with a proposal of epoch 2, and the liar
  reports the certificate in epoch 3. The leader then waits for data that may never come.

What is built: a report signs only a rank, and a replica adopts a certificate only when it holds
the whole path to it. The leader counts the reports that are at most its own highest block, and
fetches to raise that. An honest report can always be served by its sender, and a false one never
counts. A follower verifies 5 report signatures and at most one certificate. The cost is a tree of
uncommitted blocks instead of a list, since the certified path and the voted path can differ.

A rollback rebuilds the engine, so three rules exist only to avoid one. Suspects carry their
sender's certificates, so the highest one has spread before the epoch ends. A leader that hands
over first lets its blocks in flight commit, for at most 20 ms. And once an epoch has its first
block, certificates from older epochs are ignored; otherwise a deposed liar could reveal one late
and force every replica to execute it and roll it back.

## A restarted leader hands over

The leader sends a proposal before it syncs it, which takes its own sync off the critical path. So
after a restart it does not know what it proposed. It could ask its followers, but a handover needs
no new messages, and its first block also commits whatever was prepared before a restart of all 7.
That is why a commit proof needs no sync. The cost is that a restart of a whole group moves its
leader by one.

## Verifying a page of blocks

Fetching backward by hash is always verified, but holds the whole gap in memory. Fetching forward
needs a certificate at the end of each page, and a run of carried blocks has none and can exceed a
frame. The block hash is therefore `H(parent hash, H(block))`: 32 bytes per block link a page to any
later certificate, and nothing unverified is ever buffered.

## Proving that a disk is old

Certificates alone are a weak proof: they hold the 5 fastest signatures, so a slow follower is in
none. Each status now carries its sender's last signed vote, which peers keep unverified and return
to it after a restart. That costs no extra signature. Votes of the last second before the crash can
still go unnoticed.

## Planted bugs

The random schedules passed on their first run, which says little, so bugs were planted one at a
time, 600 seeds each.

| planted bug | failing seeds |
| --- | --- |
| the report names the committed block, not the highest certificate | 579 |
| a commit vote for a carried block | 576 |
| a vote before the sync | 468 |
| the replay ignores prepare certificates | 316 |
| the marker clears in the same epoch | 5 |
| log truncation drops the voting state | 3 |
| a report before the epoch is synced | 1 |
| a wiped disk gets no marker | 0 |
| a vote for any block of the epoch, whatever its parent | 0 |

The high counts come from checking each signature against the voting rules instead of waiting for a
fork. The two misses are each covered by a second mechanism, as far as the code shows: a wiped disk
is also a provably old one, and the proposal queue accepts only one block per sequence. The
unmodified code passed 40,000 seeds.

## The models

The first fence model chose every replica's prepare vote separately and did not finish 3 epochs in
8 s. Choosing only the vote counts, and merging states that differ in locks below the third lowest,
brought 3 epochs to 802,057 states. The 2 liars are not processes: they sign everything, which
turns a quorum of 5 into 3 of 5 honest replicas. The carried-block bug needs 4 epochs to show.
