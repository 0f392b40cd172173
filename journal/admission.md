# Admission and commit order

The problem: cross-group branches reserve resources for a few milliseconds, Zipf traffic puts several
reservations on the popular ones at all times, and the result must equal a serial execution in timestamp
order. `hot-resources.md` has the measurements; this entry has the reasoning and the checks.

## Queued commits are part of the state

A commit that waits behind a lower proposal could be kept as an overlay that every later admission scans.
Instead it changes the balance and the calendar at once, and only its version waits. This is sound
because whatever is admitted later gets a higher timestamp. For any entry, take the last-admitted entry
that precedes it: that admission checked it against every subset of the reservations of the time.

The cost moves to reads, which undo the queue. They are ten times rarer than decisions, and the fast path
needs no overlay at all. It also blocks less: a part may release a lease that a queued commit acquired.

## Escrow in 64 bits

A part's net change can need 65 bits (`+MAX, +MAX` from `MIN`). A part is reduced to the range of starting
balances for which it succeeds, and an unsigned debit or credit. Admission keeps every reachable balance
in range, so wrapping arithmetic is exact. That holds only if rivals count once, as the largest debit of
their decision: a sum over rivals is not a reachable balance. Claims are not reachable either, so their
debits are subtracted one at a time, each after a check that it fits.

## Changes to the design

- A launch waits only for reservations to be settled, not applied. The clock has then passed their
  timestamps, which is all that real-time order needs. Reads wait for both.
- A claim lasts 250 ms after the last attempt, not the 30 s of an age. A dead coordinator would otherwise
  close a window for 30 s. A claim whose part has become infeasible is invalidated when it would first block.
- A retried ledger line can be `INFEASIBLE` because of a balance that was visible while it waited, and not
  only at that point of the log: see `hot-resources.md`.
- A decision that has been blocked also claims what it reserves. With claims only where it is blocked, it
  loses its priority in one group whenever another blocks it.
- An expired attempt's release is not stored: the clock is monotonic, so the answer repeats, and a lying
  replica cannot add rows by resolving invented, expired attempts. An attempt whose home expiry or date is
  too far ahead is released at once and stored. Otherwise a faulty coordinator could hold a participant's
  resources until that expiry.
- Unique timestamps: there is no room for a group number below 2^53 microseconds, so the home rounds up to
  its residue modulo the group count. With 200 groups the logical clock outruns real time above 5,000
  commits/s in one group, which shortens the life of ages and nothing else.

## How it was checked

`SerializabilityTest` runs racing coordinators on 3 groups with delays, replays, losses, epoch changes and
clock jumps. It compares every read, history and stream with a serial model, and checks each `RESERVED` and
`INFEASIBLE` vote against all orders of up to 3 reservations. A second replica without a cache is rebuilt
from its checkpoint after a quarter of the blocks, and must match results and rows byte for byte.

1,500 seeds found nothing in the first version, which could have meant a weak test. Nine planted bugs, one
at a time, against the 40 default seeds:

| planted bug | failing seeds |
| --- | --- |
| `INFEASIBLE` without considering reservations | 37 |
| apply without waiting for lower proposals | 32 |
| evict a row before it is stored | 30 |
| a write passes a reserved `expect_version` | 25 |
| two releases of one lease do not conflict | 21 |
| a read includes a queued ledger line | 19 |
| the home ignores proposals | 4 |
| a debit may break a reservation's minimum | 3 |
| a participant ignores the commit timestamp | 1 |
