# One event loop per node

## Problem

In the sparse regime a replica has half a core and mostly receives one small message per wake-up. Wake-ups and
system calls then cost more than bytes, so the transport must add neither.

## Design

- One epoll thread reads, runs the state machine and writes. A queue between a network thread and a logic thread
  would add two wake-ups per message. This alternative was not built.
- An iteration does reads, timers, tasks and then one flush per connection. A connection's frames are joined in
  one buffer before TLS, so they share records and one system call.
- Flushing last delays a vote that is followed by a slow task. The loop keeps a moving average of the duration of
  each task class, and flushes before a class that takes over 200 us. Output older than 1 ms leaves after the
  current callback, and `Connection.flush` exists for callers that know better.
- Netty drains its task queue before it polls again, so a task that resubmits itself would starve the sockets.
  Nested tasks get 200 us, and the rest waits for the next poll.
- A connection gets one read of at most 64 KiB per iteration, and a group peer gets 16. This also avoids the
  second `recv` that would only return `EAGAIN`.
- The public-key work of a handshake and DNS run on other threads, so a connecting client does not stall votes.

## Measurements

An echo of 600-byte frames over mutual TLS on loopback, on a shared 32-core EPYC VM. The figure is the server
thread's CPU per frame received and sent, in microseconds, from three alternating runs of 2 s after a warm-up.

| variant | 1 frame per wake-up | 32 frames per wake-up |
| --- | --- | --- |
| Netty's defaults | 63, 47, 49 | 3.7, 3.5, 3.4 |
| `io.netty.noUnsafe=false` | 58, 49, 48 | 4.5, 3.9, 3.3 |
| that, and the pooled allocator | 50, 53, 53 | 3.6, 3.7, 3.4 |

`strace -c` counts one `epoll_pwait2`, one `recvfrom` and one `sendto` per wake-up, which is the floor for epoll.
`perf` puts 78% of the single-frame cost in the kernel, mostly in sleeping and in waking the peer.

Wrong guess: that re-enabling `sun.misc.Unsafe` or changing the allocator would matter. Neither is
distinguishable from noise, so both stay at their defaults. What remains is to send fewer messages.

## One socket per pair

The usual rule, that the lower index dials, makes a restarted higher index wait for its peers' backoff, and leaves
a moved replica unreachable until they learn its address. So both members dial. If each then kept its newest
socket, a simultaneous dial could close both, and a closed connection makes followers suspect their leader.
Instead the lower index answers the greeting on only one socket, and the other uses whichever is answered. A second
socket within 1 s counts as a simultaneous dial and is refused. A later one means that the first is dead.
