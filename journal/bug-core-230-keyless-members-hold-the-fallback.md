# Two members without token keys held a group in the fallback

**Found** by a model-run tester.

**Symptom.** Two voting members announced no key, and a third paused for 1.3 s. Every later block of the epoch was confirmed directly, which costs 42 packets.

**Cause.** After two timeouts, `FallbackTimer` stayed in the fallback until every voting peer had a key. Faulty members never need to send one.

**Fix.** The fallback ends after 2 s. A replica with fewer than 4 keys falls back for that reason anyway, and a stale key times out again.

**Test.** `SealedVoteTests.leavesTheFallbackAlthoughTwoVotingMembersAnnounceNoKey`.
