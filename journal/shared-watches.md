# Sharing subscriptions among watches

**Problem.** Each reader of `/v1/effects` had a consumer of its own: 2 threads, 7 connections for each group, and its own signature checks.
So a gateway refused the ninth. The goal was 1,000, with a slow reader delaying nobody.

**Options.** Only the last was built.

| design | why not |
| --- | --- |
| One subscription, and a queue for each reader | Memory grows with the readers, and one that overflows must be disconnected. Its cursor then needs a subscription anyway. |
| One subscription with a ring, and a private one for a reader outside it | After a gateway restart, all 1,000 readers are outside it at once. |
| One cache of "the block after this position", filled by any subscription | After a restore it would serve lost blocks that a closed subscription had left. |
| Feeds that merge | |

**Feeds.** A feed is a subscription with its latest blocks, keyed by the position before each. A reader has only a position, and reads the most advanced feed that has it.
Positions are compared with their hashes, so a cursor that no feed has, such as one of another history, gets a feed of its own and the consumer's usual checks.
A feed keeps pace with its fastest reader, and closes when it has none. There is no separate live path: the live feed is the one in front.

- A reader that stops within an event keeps two indexes, not the block. It finds the block again by its position, in whichever feed then has it.
- A feed that waits for its readers for 5 s is closed. That frees its memory, and bounds how long it can hold blocks that a restore has lost. A feed that sees a restore closes the others.
- New feeds first went to the reader that had waited longest. 300 cursors that arrived in descending runs then needed over 40 subscriptions, one each 100 ms.
  They now alternate between that reader and the lowest position.
- Each block is formatted once, in pieces, on the handler's thread. A reader copies the pieces that match its prefix.
- Requests for `now` share head queries, but only one that starts after the request.

**Threads.** An event for 1,000 readers is 1,000 writes, which on the gateway's one event loop would come before the next commit. So a stream's socket moves to a second loop.
A pass over the readers is followed by a rest of the same length, so many readers get several blocks in one write, and the loop takes about half a core at most.
`TCP_NOTSENT_LOWAT` keeps the kernel from holding megabytes for each stopped reader.

**Measured** with `tools/measure_watches.py`; [the table](../docs/performance.md#many-watches) has the runs. An effect costs about 7 µs for each reader that gets it, and 1 to 2 µs for each that
filters it out, ticks included. The machine was too busy to show a difference in commit latency. Readers that never read cost as much as the others until their socket
buffers are full, which 10 s barely did; `WatchHubTest` covers the time after that. No profile was taken, and an index of the readers by prefix was not tried.
