# A replica's memory

## The problem

A flush came after 80,000 changed pages, which stayed on the heap until then. With 128-byte holders a page has 10 KiB. After 5.6 million such leases, bookings in random gaps took
replicas of release 0.1.0 to 1,756 MiB, and all 7 ran out of heap. A restart repeats the same changes, and failed again.

## Options

| option | why not, or why |
| --- | --- |
| Count bytes in the flush rule | Done for new blocks, but not enough. Flushes drive pruning, so stored blocks must keep their schedule, and a settlement cannot be refused. |
| A low limit on changed bytes, such as 24 MiB | Not tried. It would rewrite the same pages far more often under ordinary load. |
| Keep a changed page as a difference from the store | Not tried. New leases are all difference, and the base moves with each stored flush. |
| Spill changed pages to a temporary file | Chosen. It affects no result, so it bounds stored blocks and settlements too. A page's position in the sparse file is its index among the changes, so there is no allocator. |

The flush itself was one write batch and one memtable, each as large as the changed pages. RocksDB's Java API ingests table files into one column family at a time, and a separate journal file would
be missing from an online backup. So a large flush is staged as rows of the same database. It is written twice, and the staged copies take disk space until a compaction.

## What failed

- The staged rows first had the highest keys, and the first was 23 MiB. Stack samples showed the event loop mostly in seeks, probably because a seek in such a table file reads its next row. They now have the lowest keys. The gain was not measured by itself.
- With all limits in place and an empty provisional store, replicas peaked at 1,249 to 1,283 MiB, about 250 above the sum. `jcmd System.trim_native_heap` freed 217 MiB: glibc raises its mmap threshold after a large
  free, and then keeps such buffers. With a fixed threshold and staged batches of 1 MiB, it freed 81 MiB.
- The limits did not add up. The provisional store could reach nearly twice its setting, and votes, the request pool and queued launches had a limit for each sender only.

## Results

One group with the default JVM options, on 5 cores that other work shared. Each booking has 100 leases in random gaps of 1,000 calendars, with 64 bookings in flight. No memory limit was enforced; the figures are `VmHWM`.

| run | peak, MiB |
| --- | --- |
| the start of the cluster that 0.1.0 left failing, which took 69 s | 1,044 to 1,100 |
| 40 s of bookings on it, with at most 211 MiB of heap after the last five full collections | 1,144 to 1,198 |
| a provisional limit of 352 MiB: 3.1 million leases, 128-byte names and holders, 50 s of bookings, and a provisional store that the `fill` profile had filled with 353 MiB | 1,402 to 1,443 |

This load stays slow: 30 to 40 bookings a second, each of which reads and rewrites 1 MB. Another coordinator's small commits all succeeded, and took up to 1.6 s in the last run and 4 s in earlier ones.

For the documented sum, native memory tracking showed 98 MiB outside the heap, and mapped files were 43 MiB, of which 14 count twice. A reserved lease effect took 380 bytes beyond its resource in
large parts, and 490 in parts of three effects. The 12 MiB of an idle replica's heap are an estimate.

## Under an enforced limit

The sum was 1,534 of 1,536 MiB, without the allocator's share or the kernel's. Only a flood fills the provisional store, so its default fell from 352 to 160 MiB.
The smaller limits on caches would have slowed ordinary load. `cluster start` also lacked the mmap threshold, which only `bin/fenceline` set.

The runs have the phases of [the memory page](../docs/memory.md#measured), on two virtual machines. 35 coordinators left 2 MiB frames incomplete and 4 read no answers, so the replicas kept closing connections.
To fill the provisional store, `launch_rate_floor`, `provisional_ttl_ms` and `provisional_quota_bytes` were raised. No replica ran out of memory in any run.

| `provisional_total_bytes`, MiB | peak, MiB | notes |
| --- | --- | --- |
| 352 | 1,136 to 1,202 | The store stayed nearly empty: most launches were refused, and there were 8 leader changes. Later runs fill it first, with `leader_timeout_ms` at 60 s. |
| 352; 192 | 1,398 to 1,423; 1,226 to 1,234 | Every booking was refused, since its coordinator was above its share of the full store. Later runs use fresh coordinators. |
| 352 | 1,432 to 1,454 | The group stalled for 60 s. |
| 192 | 1,319 to 1,375 | 16 to 18 bookings a second. |
| 160 | 1,262 to 1,290 | The group stalled for the last 43 s or more before the kill. |

In a wall-clock profile of the 192 MiB run, the event loop spent about half its time in `pread` under `Calendar.loadPage`. A later sample showed the host reading 835 MiB/s.
A page is found by a seek, which no filter helps, so it probably reads a block from every file of level 0. The block budget does not reflect that cost.

During the 60 s stall the replicas were idle, until a leader change for "a block is not committed". The likely cause: a follower that executes one block for longer than
`clock_tolerance_ms` reads the next proposal late, and so never votes for it. The raised leader timeout then sets the length of the stall. That defect was [reproduced and fixed](late-proposals.md). The cost of the reads remains.
