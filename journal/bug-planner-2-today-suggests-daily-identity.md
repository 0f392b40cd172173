# A daily fee with the date `today` was billed twice in 12 days

Found by a model-run tester. One name with `today` got 200 `COMMITTED` on each of 12 dates, and only 2 of those requests applied anything.

**Cause.** The word suggests that the date is part of the identity, but it means "any retained date". Nothing in the response told a replay from a new commit.

**Fix.** `date` is optional, and the manual calls the name the idempotency key. An outcome has `is_replay`. For a commit, it is false only if the outcome
names an attempt of this call. For an abort, it is false only if the outcome has this call's nonce. Protocol version 3 records no nonce, so there the certified block must have recorded the outcome.

**Test.** `GatewayIT.marksTheRepetitionOfARequestWithoutADateAsAReplay`.
