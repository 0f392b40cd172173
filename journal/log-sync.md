# The log's sync path

A follower syncs once per block, and the sync is on the commit path twice. Figures are from a shared 32-core
EPYC VM with ext4 on a virtual disk, while other work ran; ranges span three or four alternating runs.

## File allocation

One 2 KiB write and `fdatasync`, back to back.

| file | p50, us | CPU, us |
| --- | --- | --- |
| appended | 364-488 | 113-163 |
| `fallocate` | 327-356 | 89-115 |
| zero-filled | 214-246 | 71-95 |
| zero-filled, plus the `sync-mark` write | 183-247 | 63-99 |

Zero-filling gains 40% by itself. It doubles the bytes written, so discarded segments are renamed and reused.
The size of the zero-filling writes (4 KiB, 64 KiB, 1 MiB) made no difference, although large page cache folios
were expected to hurt.

With 2 ms between syncs, `O_DIRECT|O_DSYNC` had a p50 of 293-363 us against 304-470 us. That is inside the noise,
and catch-up and replay would read from the disk, so it was not built.

## Torn write or damage

A torn tail is harmless, while damage means lost votes. Calling a torn write damage is not a safe default: after
a power loss of a whole group, 3 such replicas would stop it for good.

The usual rule, that a valid record after an invalid one means damage, is wrong for a write of several pages,
of which any subset may survive. Each header therefore records how far the log was durable when it was appended.
That leaves the last synced write without a witness, and that write holds the last vote. A second sync would
double the cost, so `sync-mark` is written without one. Its cost is not measurable above.

Surviving records after a torn one must be erased. With equal record sizes they line up with the next appends
and would return at the following restart; `LogRecoveryTest` uses equal sizes for that reason.

## Sync thread or event loop

| | sync thread | event loop |
| --- | --- | --- |
| the log alone on one core, 300 syncs/s: CPU per sync, us | 273-331 | 192-229 |
| the same: p50, us | 502-624 | 419-521 |
| 7 replicas on 5 cores, 300 decisions/s, C1 only: replica CPU per commit, ms | 12.4, 12.2 | 11.8, 11.6 |
| the same: commit p50, ms | 19.6, 20.0 | 19.2, 18.0 |
| the same: commit p99, ms | 44.8, 40.9 | 50.1, 45.8 |

A first pair of cluster runs was disturbed by other load (p99 119 against 52 ms) and is omitted from the table.
The loop saves 80 us a sync and 5% of the CPU, but loses 5 ms at p99, probably because a slow sync also holds
back launches and reads. p99 is the goal, so the thread was the default. After this measurement, the loop path was changed to leave the next sync to the
thread once one takes over 2 ms.

On one-core hosts the loop is now the default. There, every switch to another thread waits behind the host's other
replica, and relayed launches and reads wait for the vote anyway. It was adopted together with other changes
([block pacing](block-pacing.md)), so its gain by itself is not known: the sync thread had used 2 to 3% of a core.

With [one sync per block](vote-ceiling.md), hosts with several cores sync small writes on the loop too. One group at 150 decisions/s on 7 cores, three runs:

| sync | replica CPU time a commit, ms | commit p50, ms | p99, ms |
| --- | --- | --- | --- |
| thread | 10.0; 10.7; 10.4 | 4.7; 5.5; 5.2 | 11.8; 14.4; 13.6 |
| event loop | 9.1; 9.9; 9.8 | 4.5; 5.3; 5.2 | 13.1; 12.0; 13.0 |

The size limit applies to a decaying maximum. A saturated replica also makes a few small writes, of a certificate alone, and its loop must not wait for those.

## Direct I/O, again

A C program wrote 3,000 bytes every 5 ms to a zero-filled file, 400 times, in three alternating runs on a busy machine.

| method | p50, us | CPU, us |
| --- | --- | --- |
| `pwrite` and `fdatasync` | 831; 743; 642 | 391; 356; 286 |
| that, and the `sync-mark` write | 836; 833; 692 | 359; 414; 302 |
| `O_DIRECT` and `fdatasync` | 873; 777; 774 | 358; 349; 356 |
| `O_DIRECT` and `O_DSYNC` | 962; 623; 838 | 415; 338; 373 |
| `O_DSYNC` | 898; 751; 853 | 397; 355; 379 |

None is better. The virtual disk has a write cache and no FUA, so every method is a write and a flush, with a sleep for each.
