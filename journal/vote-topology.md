# Votes through the leader, or all-to-all

With votes through the leader, a follower handles one message in and one out per round, and a block
takes 4 message delays to commit. With all-to-all votes it takes 3, but a follower sends and receives 6
messages for each vote, and the two phases of successive blocks share a sync only by chance.

Both are built. Every replica has the same vote collector, and `all_to_all_votes=1` only changes who
receives votes. A quarter of the random fault schedules run with it.

One group at 150 decisions/s on loopback, on an idle 8-core machine, alternating, seconds 35 to 50 of
each run. The JIT compiler was still running, which inflates both CPU figures.

| votes | p50, ms | p99, ms | replica CPU, ms a decision |
| --- | --- | --- | --- |
| through the leader | 3.0; 3.1; 2.7 | 9.8; 11.0; 16.2 | 12.5; 12.6; 11.6 |
| all-to-all | 3.7; 3.6; 4.3 | 16.0; 17.8; 15.8 | 16.9; 16.5; 18.9 |

All-to-all costs about 40% more CPU, and is slower too: on loopback a message delay is worth less than the
handling of the extra messages. Votes through the leader are the default. All-to-all also loses on one-core machines
with a 2 ms round trip: see [one-core-hosts.md](one-core-hosts.md).

The same comparison on a busy shared machine showed no difference at all (29 to 33 ms a decision for both),
because compilation and contention hid it.
