# Changing a plan without a database

## The problem

A model-run tester planned a week of calls from the manual. A standby learned only the winner's hash, a moved call could not be cancelled, and a broken crane was still booked.
Commits that use none of the remedies must not pay for them. Only the chosen options were built; the others were rejected on paper.

## The conflicting lease

A read after the rejection would add a round, and could find another lease. So the group names it in the failure, and searches for it only once a part has failed.
Hints stay without it: they need 3 equal answers, and one frame has up to 65,536 of them.

It has two costs. The holder enters the home's outcome, where a reader with only the home's grant sees it. And the quota still counts 16 bytes for each
candidate of a collected vote, which can now take about 170. Raising that would have charged every format 2 attempt.

## Blocked windows

| option | drawback |
| --- | --- |
| Leases of a special holder | A calendar's leases are disjoint, but a block covers bookings. |
| A union of intervals | The end of a maintenance would reopen a broken crane, and an undo needs the earlier state. |
| With a reason text | An unblock must repeat it, or every result must record it for the undo. The history already names the decision. |
| **A set of windows in the resource's row** | At most 128. An acquisition checks that a list is empty. |

A window has an origin like a lease, so a compensation never removes a later block of the same window.

A change of the windows excludes every other reserved write on the resource, as `expect_version` does. Excluding only overlapping acquisitions would have needed
a third kind of interval in `Footprint`, `HoldSummary` and `HoldIndex`, and a reserved count for the limit. The price is that a block in doubt delays its whole resource.
Nothing is checked again at the commit, so a reserved effect cannot fail.

A reversal cannot simply run backward. "Block the crane, release its booking" would restore the booking inside the block. So it unblocks first, and blocks last.

## Reversing a remainder

A books and B moves the booking. A's compensation skips the lease. If B's then restored it, nothing could cancel it any more. The two can have different homes, so only the lease's group can order them.

| option | drawback |
| --- | --- |
| B's client looks up A's compensation | It races, and an origin does not name its decision. |
| `expect_version` in A's compensation | It never commits on a busy berth, and leaves no record for B. |
| "Release if held" | A consumer cannot tell from the effect what happened. |
| A mark outside the part | Redo logs, reinstated results and imports would each need to carry it. |
| **The effect `void_window`** | Consumers see one more operation. |

It is feasible only while the lease is absent, excludes other writes like a block, and stores a row by resource and origin that fails every later restoration.
The row is never pruned. It stands for a lease, which would not be pruned either. `models/voided_lease.pml` shows that each of the three rules is needed.

The client learns one failure from each attempt. After the first it reads all windows concurrently, so 255 skipped leases take two attempts. If a void finds its lease restored, the plan starts again.

## Measurements

Medians through the gateway, in milliseconds, with 2 groups and all processes on 3 shared cores of a busy machine. Only the ratios mean anything.

| call | 1 lease (40 runs) | 255 leases (7 runs) |
| --- | --- | --- |
| commit | 52 | 183 |
| commit of as many blocks | 60 | 388 |
| lookup with effects | 67 | 303 |
| remainder that skips every lease | 130 | 892 |
| its repetition | 79 | 199 |

The cost for plain commits was not measured. It is a few comparisons for each effect, and one reference in each cached resource.
