# The engine's state and its cost

The budget at saturation is 7 us to speculate on a decision's 4.5 parts, 4 us to execute it and 7 us for
the decision index. **The engine misses it.** The versions below ended at about 31 + 26 us on the event loop and 18 us
in the background; `engine-cache-misses.md` continues from there.

## Method

A throwaway driver ran `bench`'s port generator through one `Engine` on RocksDB, in one group with 16 zones,
on virtual time. It timed `speculate` and `executeBlock`, and read the store threads' CPU from the kernel.
Saturated: 50,000 decisions/s for 20 s, which keeps millions of leases in the 10 s booking horizon. Sparse:
150/s for 600 s. The first 40% was warm-up. The 32-core EPYC VM was shared with other work, so the versions
ran alternately, three times each.

Microseconds per decision, saturated, all three runs:

| version | speculate | execute | of which store reads | background | rows | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 1. pages written at each checkpoint (`dee3e7b`) | 65, 67, 84 | 48, 48, 57 | 5.8 | 50, 36, 42 | 3.0 | 2,980 |
| 2. deferred flush, Bloom filter, prefetch (`41eb790`) | 44, 43, 44 | 33, 33, 34 | 0.5 | 19, 18, 21 | 1.8 | 1,850 |
| 3. interleaved directory search (`4105675`) | 31, 63, 33 | 26, 53, 27 | 0.4 | 17, 27, 21 | 1.8 | 1,850 |

The machine's load average passed 100 during the second run of version 3. In the sparse regime the ranges
were 21-37 us to speculate and 16-33 us to execute in every version, with no clear gain from prefetching. The
background fell from 61-79 us to 22-36 us, and rows from 10.8 to 3.7.

## What each change gained

Version 2 has three changes, which show in separate columns.

- **Deferred flush** (background, rows, bytes). Planners book at random within a horizon, so nearly every
  page in it changed in every checkpoint: a lease of 30 bytes cost a share of a page of 1.3 KiB, again and
  again. Pages are now written every 10 s, and the checkpoints between store only the order of the commits.
  That halves the background cost. The price is a slower rebuild: 0.1 s sparse and 2-4 s saturated, against
  1 ms. Per-calendar delta rows would avoid it, but need a replicated list of unflushed calendars; not built.
- **Bloom filter** (store reads): 5.3 us. A miss in RocksDB cost 5.8 us, twice the estimate. Rebuilding the
  filter at a restart would make restart time grow with history, so a restarted replica goes without it until
  the next date.
- **Prefetch and interpolation in a page** (speculate): 22 us, and about 10 us of execution.
- **Interleaved search** (version 3): 11 us more, and 7 us of execution.

A checkpoint block took up to 31-36 ms in version 1, because it touched each dirty page to snapshot it. A page
now registers its write when it first changes, and is copied only if it changes while a flush is in flight.
The longest such block, with its 250 decisions, takes 9-12 ms.

## Why the budget is out of reach

My guess was that parsing and hashing would dominate. They do not. Speculating on each part twice and timing
the second run gives 9 us, so the rest is cache misses. A dependent load takes 7 ns within 256 KiB, but 149 ns
at 4 MiB and 230 ns at 256 MiB: beyond the L2 cache, everything costs a trip to memory. A decision has 40 lease
lookups, and one unoverlapped miss for each would already use the whole 7 us. A lookup touches about 18 lines
in about 12 dependent steps; taking each step for all of a part's lookups together is what the prefetcher does.

Transparent huge pages gave version 1 about 15% in one run (51 + 40 us). Not tried: prefetching across the parts
of a launch, and merging a page with its lease list, which would save one step of the twelve.
