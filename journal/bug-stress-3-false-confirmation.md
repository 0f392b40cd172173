# A lying leader confirmed acknowledgements that it never ordered

Found by a model-run tester with lying replicas. The leader answered each acknowledgement without a proof, and dropped it. The
group never pruned, and the leader stayed.

**Cause.** `Acknowledger` took any reply with the batch's digest as a confirmation, so no follower ever saw the batch.

**Fix.** Only a certified result that names the batch confirms it. A retry goes to all 7 replicas after 1 s.

**Test.** `StreamConsumerTest.sendsAnAcknowledgementToFollowersAfterAFalseConfirmation` and
`EffectConsumerTest.confirmsAPositionOnlyWithACertifiedResultOfItsBatch`.

**Cost.** One proof verification for each acknowledgement. The interval is 4 s instead of 5, which leaves time for one retry.
