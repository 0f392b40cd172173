# A group that only a fallback used blocked commits

Found by a model-run tester. While one group had no quorum, 35 of 40 commits timed out whose first branch was feasible in a healthy group. Release 0.3.0 committed all of them.

**Cause.** Two parts of the overload control took all of an attempt's groups for needed. A commit queued in the window of a fallback's group, and its home voted after that late group.

**Fix.** `CandidateSelector` names the required groups: those that vote on the expected winner and the branches above it. Only they have a window to pass or can vote first.
A fallback that needs a vote of another group with a closed window is left out, so it adds no load there.

**Tests.** `FallbackOutageScenarioTest`, and `LateVoteScenarioTest.defersNoVoteForASlowGroupThatOnlyAFallbackUses`.
