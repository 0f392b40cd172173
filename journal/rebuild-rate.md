# The rate of a rebuild

## The problem

A wiped replica rebuilt at 22 MB/s, so a week of data left its group short of a member for 2.2 hours. The target was 100 MB/s with p99 within 25%. It is not reached.

## Setup

One group at 150 decisions/s, on 8 virtual CPUs of a busy machine, with replica 6 wiped. The state had about 930 MB of live rows and 350 MB of results. Of the live rows, 706 MB were copies of real ones in unused key spaces.
The sources shared their files by hard links, all in the page cache, and none lied. Each line is one run. The p99 is the median of each second's p99.

| build | CPUs | live state | history | p99 before, ms | during, ms |
| --- | --- | --- | --- | --- | --- |
| before, with a limit of 32 MiB/s | shared | 25 MB/s | 15 s | 19.5 | 22.5 |
| a limit of 160 MiB/s, and the changes below | shared | 51 MB/s | 7 s | 24.6 | 53.2 |
| also 6 manifest chunks in each background task (dropped) | shared | 50 MB/s | 7 s | 20.5 | 65.5 |
| as the second | one for each replica | 50 MB/s | 13 s | 22.5 | 22.5 |

The first bottleneck was simply `snapshot_bytes_per_second`, which every source spends on the manifest of the whole state. Three smaller changes came with the higher limit, and were not timed alone in a cluster:

- The recipient asks for the next manifest page as soon as it has accepted one. It used to wait for 16 written chunks, during which the sources computed nothing. A slower peer still gets that time to finish its page.
- A source hashes a chunk only for a manifest.
- The recipient fills one memtable while the previous one is flushed. In one process, that cut the writer's wait for flushes from 3.4 to 0.5 ms for each MB.

The guess that the sources' thread switches were the next limit was wrong: reading 6 chunks in each task changed nothing. With that build, the recipient's background thread ran for 5.8 s of a 16.7 s download and waited 8.1 s for a CPU.

## CPU time

In one process without a network, in ms for each MB, with the range of two runs:

| step | live state | results |
| --- | --- | --- |
| source: read the rows | 4.1 to 5.6 | 1.9 to 2.8 |
| source: hash | 0.7 to 0.8 | 0.6 to 0.7 |
| recipient: hash, parse and insert | 5.8 to 6.9 | 1.7 to 1.9 |
| recipient: flush | 3.4 to 3.5 | 0.9 to 1.3 |
| recipient: compact and compress | 3.7 to 3.8 | 4.3 (the final layout only) |

In the cluster a source's background thread used about 5 ms for each MB, and the recipient's storage threads 13. So one core cannot exceed 75 MB/s, and the recipient's event loop and cold compiler take their share too.

## What remains

Live rows are small, so the cost is that of each row's insertion, flush and compaction. Writing a table of such rows directly took 2 to 5.5 ms for each MB, compression included.
Ingesting such tables would need the chunks in order, and a separate path for lease pages, which belong in blob files. It was not built.
