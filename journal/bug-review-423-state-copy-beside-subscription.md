# A state copy failed beside its consumer's subscription (review/423)

**Found by** a model-run tester of the client. `StateCopy.readState` failed once with `POSITION_ACKNOWLEDGED`.

**Cause.** The copy replays the blocks that commit during its reads, through an ordinary subscription. If the same consumer acknowledged one of them meanwhile, the copy's start looked like an outdated store.

**Fix.** `BoundedStream` subscribes for a replay. It never acknowledges.

**Test.** `EffectConsumerTest.deliversABoundedRangeThatTheSameConsumerHasAcknowledged`.

**Cost.** None.
