# A lost launch was never repeated beside 2 liars

Found by a model-run tester, once. Around a leader handover in a group with 2 liars, 164 commits ended `UNKNOWN` with "timed out after 10000 ms waiting for 5 acknowledgements from group=1 (4 arrived)".

## Cause

With 2 liars, a launch needs every honest replica, and one of them can lose it: a follower drops what the leader of another epoch relays. The client takes a launch with 5 answers to wait at the read barrier, where a copy would not help. It counted refusals among those answers.
So a direct launch was repeated only at its third timeout, after 2.1 s. A relayed one was repeated only from the retry budget, which is closed while the client is saturated, and so possibly never.

The simulator gives the same error with one dropped frame and a saturated client. The tester's run has no trace of frames, so which frame it lost is unknown.

## Fix

- A refusal is no answer. Liars that refuse now delay a launch like replicas that are down: until its first timeout.
- That alone does not suffice, since a liar can report the barrier instead. So a relayed request goes directly after 2 s, whatever the budget. That age excludes the client's own lag, so lateness still adds no work.

`LostLaunchScenarioTest` has three cases, which all failed before. The first change fixes two, and the third needs the second.
