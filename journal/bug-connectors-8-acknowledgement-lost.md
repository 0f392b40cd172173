# A resumed consumer's acknowledgement was lost

Found by a model-run tester of the connectors. With replica 0 down, or with a `close` directly after `acknowledge`, the group
never got the acknowledgement.

**Cause.** The consumer took replica 0 for the leader until its first block, ignored a failed send, and sent nothing at `close`
before its position was confirmed.

**Fix.** The leader comes from the proven head, and a failed send goes to all replicas. A closing stream stays open until its
acknowledgement is certified.

**Test.** `EffectConsumerTest.acknowledgesAtCloseWhileTheLeaderIsDownAndThePositionIsUnchecked`.

**Cost.** `close` waits up to 3 s if the group does not answer.
