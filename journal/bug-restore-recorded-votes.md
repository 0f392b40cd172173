# A restore lost a commit whose votes were all in the record

**How it showed.** Simulator seeds 6044 and 30604. Every voter of a format 2 commit was restored from before its vote. The external service had recorded each vote, but no verdict.
The plan left the decision undecided, and it got a second winner.

**Cause.** The scan counted votes only for attempts that a group still reserved. Counting the others was not enough, which was the first guess: a vote has the attempt's id,
but neither its branches nor its groups, and no result had the attempt. So the blocks of a format 2 certificate, unlike that of a format 1, did not determine its outcome.

| option | result |
| --- | --- |
| Call such a commit lost, and name its certificate as `NOT IMPORTED`. | Not built: format 2 would promise less than format 1. |
| Refuse the acceptance while such votes exist. | Not built: any loss under load can leave some, and the operator may have no certificate to give. |
| Put the attempt into the home's vote. | Not built: certificates would hold it twice, and every participant would order it again. |
| **One more result in each block with a home's vote, which lists those attempts.** | Chosen. Votes and certificates keep their formats. |

**Fix.** Under rules version 4 the engine appends `RestoreAnswer.voted_attempts`. `CertifiedChain` keeps those without a verdict, and the scan treats them like reserved ones.

**Cost.** One Merkle leaf for each such block, and each attempt's bytes once more in the home's results, stream and record. An attempt that the home's vote decides at once is not listed.
The effect on throughput is not measured.

**Test.** `RecordedResultsTest.keepsACommitThatSurvivesOnlyAsRecordedVotes`.

## Votes under rules version 3

Those blocks must stay as release 0.2.0 wrote them, so their votes stayed open as a known issue. No source can name the winner, nor even tell whether all voters have voted.
Recording a commit without a branch, or an abort, would report an unknown as a fact. So the option that was rejected above is the only sound one here, and it is rare: format 2 was not the default of 0.2.0.

`UndeclaredAttempts` refuses the acceptance and names the decision, if the record has the home's vote, another group has a vote, and no source has the attempt or an outcome.
The remedy is the planner's certificate. `--ignore-unreachable` gives it up, as for any other source that cannot be read.

**Test.** `Version3AcceptanceTest.keepsACommitThatSurvivesOnlyAsRecordedVotesOfVersion3` now expects that refusal first, and the same winner afterwards.
