# Changing the scope of a group's executors

## Problem

Model-run testers broke the change between an unfiltered executor and filtered ones in six ways: a repeated command, a lower fencing token, a pending command that read `EXECUTED`,
[dropped commands](bug-split-drops-a-standbys-commands.md) beside a stopped and a running standby, and [a refused second instance](bug-second-unfiltered-executor-refused.md).
Each fix had added a rule. The common cause was that one instance's takeover changed the scope of one state, while other members and other states still had the old one.

## Decision

**The states of a group have one scope, which changes only once no member declares it.** `SharedConsumers.admitInstance` owns that, and `replaceStates` replaces all states in one step.
Only the chosen options were built.

| question | rejected | chosen |
| --- | --- | --- |
| When does the scope change? | At once, and the old instances become subscribers. A running standby acknowledges the blocks that the new filter passes, and can take the old scope back. | When the last member has followed. Until then the old instances keep running every command. |
| What does an early instance get? | A refusal. The process would end in every ordinary rolling restart. | A result that names a conflicting consumer. |
| Is a waiting instance recorded? | Never. Two instances that both restart would wait for each other. | Yes. The exception is a subscriber that waits beside filters, since it must keep the unselected commands pending. |
| Where do filtered states start? | As at a first start. That skips returned claims, and what a subscriber that only reads has acknowledged. | Each declared index gets a copy of the unfiltered state. |
| Where does a merged state start? | At the highest claimed cursor, as before. A rolling restart then drops the commands of whichever executor stopped first. | At the lowest finished cursor. It names its claims through the highest claimed one, under an id that no earlier state had. |
| Can a replayed update change a scope? | Accepting that. A faulty leader could end a healthy epoch. | A member's scope changes only with the current revision. |

## Cost

- A member that is down delays a change of scope until it returns or is revoked. A change takes up to 2 further polls of 1 s.
- A merge skips the blocks that a subscriber has acknowledged, and [no longer](bug-named-claims-outlast-their-return.md) the returned claims. Those commands read `UNKNOWN`.
- The aim of fewer lines was missed: the main code grew by about 100 lines. Four scattered rules and two refusals are gone, but the waiting and the lossless merge are new.

## What the group cannot see

| case | why no rule helps |
| --- | --- |
| A subscriber runs commands while an instance is a member, or beside a filter that is later widened. | Its acknowledgements equal those of a subscriber that only reads. Skipping them would drop the commands of every failover beside such a reader. Only a dropped filter is visible, and that now skips them. |
| A filter becomes narrower before another executor has the remainder. | The updates equal those of a filter that excludes those resources on purpose, for which the ledger must answer. |

Both need a new option, by which a subscriber declares that it runs commands, or a filter that the group can evaluate.

## Verification

`models/executor_scopes.pml` has 9.6 million states and 9 broken variants.
`ExecutorScopeScenarioTest` restarts, adds and revokes real clients in a random order, and names no bug. These changes of the engine each fail it:

| change | failed seeds of 60 |
| --- | --- |
| The scope changes beside an unfiltered standby. | 19 |
| A split creates only the sender's state. | 15 |
| A first start ignores the unfiltered claims. | 6 |
| A change leaves the pending commands to the ledger. | 58 |
| Each state counts its own epochs. | 7 |
| A merge starts at the highest cursor. | 48 |
| A merged state names no claim. | 54 |

Its first version found neither a change beside a standby nor forgotten claims. Its spare consumers had never started, so they kept every command pending, and hid the drops. Some seeds now have none.

On real processes, a split and a merge by rolling restarts ran each of 14 commands once and in order.
