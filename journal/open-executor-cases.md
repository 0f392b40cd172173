# The executor cases that stay open

Each has a row in the [known issues](../docs/known-issues.md) and a test.

## A widened filter overtakes a backlog

The group sees neither a filter nor its change, so it cannot refuse one. The only repair without a new option is to start every filtered process at the slowest state, as a first start does.
That path was timed in the simulator, with the default of 64 claims, as the delay of the next command after a start:

| finished commands since the slowest state | 0 | 2,500 | 10,000 | 30,000 |
| --- | --- | --- | --- | --- |
| delay | 0.15 s | 2.3 s | 9.4 s | 27 s |

Every restart would pay that while another executor is down, and miss the 10 s of a takeover after 11,000 commands. So only a new index takes this path, and the manual passes resources to one.
A filter that the group can evaluate, such as a list of prefixes, would end this case and that of the narrowed filter. It would replace `withResourceFilter`.

## A subscriber beside an executor

Two rows demand opposite starts from the same history: a subscriber has acknowledged a block, and has or has not run its commands. No rule can satisfy both tests, so a subscriber would have to declare which kind it is.

## A retry after the reconciliation

If the backup and every record lack the decision, the restored group equals one in which it never committed. Only the equipment can tell the retry from a new command.

## A loss in an idle group

Heartbeats without work take two lines, and made `takesOverInAnIdleGroup` pass. They added 30 blocks in 30 idle seconds, which is 86,400 certified and stored blocks a day in each group, and fail `addsNoBlockToAnIdleGroup`.
They would save the first command after an idle loss its 5 s, which is within the 10 s of any other takeover. So they were taken out again. The manual had been narrowed to this behavior, and now has the promise and the known issue.

## Over 8,192 restored reservations

Without their list, an undelivered command may be one that the shard must skip. A list without a limit was [rejected](bug-skip-with-many-reservations.md), and `UNKNOWN` claims nothing false.
