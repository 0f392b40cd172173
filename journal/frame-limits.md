# Limits of frames, and which exceptions stop a process

## Problem

Release 0.1.0 limited only a frame's bytes, and let any member send any kind. Two reproductions stopped all 7 replicas:

- A signed `Finalize` of 520 kB with 260,000 empty signatures, repeated. Parsed, each one holds 10.1 MB.
- An `Evidence` frame with a 1.1 MB receipt. The signature provider throws above 1 MiB, and any exception halted the process.

## Limits

| option | result |
| --- | --- |
| Check counts after parsing | 0.1.0 did this for some fields. The memory is spent by then, and each new field needs someone to remember it. |
| Discard unknown fields and lower the size limit | Not built. Blocks need 4 MiB, which is still 2 million empty messages. |
| Scan the bytes first, with limits as field options | Chosen. A test walks the descriptors, so a field without a limit fails the build. |

The scan requires ascending field numbers, which every protobuf serializer here produces. A repeated field is then one run, and
its count needs no table. The same rule excludes merged occurrences of a singular message.

Counts alone were not enough, because they multiply: 256 requests with 32 votes of 256 receipts are each within their limit. A
minimum size for each receipt and vote was written and removed, since it could not cover a configuration's short strings.
Instead, a message has at most 2^18 values, and a batch, which queues retain, at most 8 for each request plus one for every
5 bytes.

A block's payload is scanned where it is validated, not inside its frame. A page of certified blocks may hold what 0.1.0
accepted, and must still arrive.

### Cost

Thread CPU time, as the median of 9 runs of 50 ms in one JVM, on a busy 32-core EPYC VM:

| message | bytes | scan | parse |
| --- | --- | --- | --- |
| Two votes | 147 | 0.22 us | 0.29 us |
| 64 launches | 45,764 | 2.0 us | 6.0 us |
| Their reply, with 4 hints each | 1,603 | 5.9 us | 8.4 us |
| A `Submit` of 64 commits | 11,911 | 0.06 us | 0.74 us |
| Its batch; the parse includes the digests | 11,905 | 23 us | 194 us |
| Its reply | 29,635 | 4.1 us | 11 us |

That is about 0.4 us for each decision in a replica. The effect on peak throughput was not measured.

### Heap of a parsed batch

Retained size of 100 copies after a full collection, with compact object headers:

| batch | bytes | requests | heap | ratio |
| --- | --- | --- | --- | --- |
| 260,000 empty signatures (now refused) | 520,092 | 1 | 10,084,868 | 19.4 |
| Ordinary commits of 3 candidates | 11,905 | 64 | 131,705 | 11.1 |
| Empty requests | 587 | 256 | 22,340 | 38.1 |
| 256 tiny receipts in each request | 330,828 | 256 | 2,793,802 | 8.4 |
| 32 tiny votes in each request | 301,132 | 256 | 4,048,196 | 13.4 |
| A configuration of 16,384 short terminals | 82,009 | 1 | 810,684 | 9.9 |

The guess was that ordinary batches take far less than the worst one. They do not, so refusing odd batches gains less than a factor
of 2 here. What protects the heap is that queues charge the parsed size. All accepted rows are below 14 times the bytes plus 1 KiB
for each request.

## Exceptions

Catching everything around a frame handler would leave a replica running on half-changed state. Marking each state change as
fatal and containing the rest fails in the unsafe direction when a mark is missing. So two conditions must both hold before an
exception costs only a connection: its type reports an invalid value, and it did not pass through agreement, snapshot transfer or
the end of a block's execution. A `NullPointerException` is fatal, because protobuf never returns null.

The price is that a missing check in those three parts still stops replicas. Only the generated frames defend against that.

## Time

A socket was limited to 64 KiB for each iteration of the event loop, but that is 8,000 status requests. Each member now gets 4 ms.
One coordinator flooded all 7 replicas over 8 connections each, while another committed one decision at a time for 15 s. All
processes shared 4 cores of a busy machine, and each cell is one run:

| flood | 0.1.0 | with time slices |
| --- | --- | --- |
| None | 521 commits, p50 27 ms | 504 commits, p50 27 ms |
| Status requests | 0 commits, and a leader change | 115 commits, p50 125 ms |
| Batches with a wrong signature | 3 commits, p50 7,220 ms | 174 commits, p50 80 ms |
| Legal batches of 65,536 receipts, from 3 coordinators | not run | 6 commits, p50 3,004 ms |

The last row is a limit that remains: full blocks of legal requests are slow, although no commit fails and no leader changes.
Carrying a member's overrun into later slices was rejected on paper, since a leader's frame also pays for the block that it commits.

## Generated frames

The first generator drew independent frames. It covered 30 of the 109 lines of `Claims` and none of `HoldIndex`, because
hardly any request left unsettled state. With runs of valid attempts on 3 shared resources, 20 seeds covered 92% of the lines
of the engine's main package, 93% of agreement and 90% of the replica's services.

To test the generator, input checks were removed:

| removed check | found |
| --- | --- |
| The count of a relayed request's tags | in the first seed |
| A negative replica index in a relayed reply | in the first seed |
| A commit proof without a receipt | in the first seed |
| An empty key in a snapshot request | in 2 of 10 seeds, after sparse messages and weighted kinds were added |
| The size of a part's digest | in 3 of 6 seeds, after valid attempts were altered in one field |
| A page request beyond the head | not in 10 seeds; by reading, the remaining code also answers without an exception |

On unmodified code, 140 seeds of 6 roles with at least 1,500 frames each found no exception. Neither did 40,000 frames from each of
two members against real processes. The remaining defects came from reading and from the floods above: time on the event loop,
deferred reads, the read barrier's total, a client's unmatched answers, caches of long proofs, the capacity of a nearly empty
receive buffer, and replies of an honest replica that could exceed the new limits.

The generator does not reach a suspended group's restore steps, or calendars of several pages.
