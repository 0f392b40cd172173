# A zone move ended a Java watch whose consumer also read the target

**Found by** a model-run tester. With two watches on one consumer, a move ended the first with "group=1 already has a subscription".

**Cause.** A replica serves one stream on each connection, so a consumer has one subscription for each group.

**Fix.** The watch reads such a group through a further consumer, on the same handler thread, and closes it at its end. Making a watch exclusive would have broken programs that work until a move.

A second tester showed that a registered consumer's watch then got `POSITION_ACKNOWLEDGED`, from the acknowledgements of the group's other reader. The further consumer now ignores those.

**Tests.** `ZoneMoveIT.checkWatch`, and `EffectConsumerTest.watchesAGroupWhoseOtherReaderHasAcknowledgedLaterBlocks`.
