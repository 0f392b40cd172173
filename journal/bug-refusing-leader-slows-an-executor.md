# A leader that refuses an executor's updates slows each by 700 ms

**Found** by simulator seed 41031573: `PROGRESS`, still waiting until the commands of group 0 are finished. The bug is open.

**Cause.** `FailoverChannel` sends each update only to the leader, ignores an uncertified refusal, and sends it to all replicas after 700 ms.
The leader orders the forwarded copy promptly, so no follower suspects it, and the next update starts at the leader again.
A coordinator's client adapts to such a leader; this channel does not.

In the seed the leader is a faulty twin. The active instance reaches the copy that answers "is recovering", while the other copy leads.
It claims one command at a time, so it finishes one every 770 ms. At the timeout it had finished block 273 of 306, and was still advancing.

No command is lost or repeated. A real faulty leader can limit an executor to `maxClaimedCommands` commands in about 0.75 s, until `group handover`. That was not run on real processes.

| experiment | result |
| --- | --- |
| the seed with a progress timeout of 120 s, only for diagnosis | passes; the backlog ends at 89.7 s, 12 s after the regular timeout |
| the seed with every update sent to all replicas at once | passes, on a different schedule |
| 30 commands, one claim at a time, honest leader | 1.6 s |
| the same under a leader with `refuse_clients` | 21.4 s |
| the same before 1a2f62a0 and c95393fc, which were suspected | 21.4 s; `FailoverChannel` is unchanged since 0.3.0 |

**Fix.** None yet. Sending to all replicas at the first refusal would not cover a leader that stays silent.
The channel should keep sending to all of them once an update has needed a retry, until the leader changes.
That changes the schedule of other seeds with executors, and there was no time left to run them again.

**Test.** `RefusedExecutorScenarioTest.finishesABacklogPromptlyUnderALeaderThatRefusesClients`, which is expected to fail.
