# A leader repeated a block of an earlier epoch as a proposal

**Found** by the simulator, with seed 495376, and traced by a model-run tester.

**Symptom.** The invariant `EXPORTED_SIGNATURE` failed: an honest leader sent a proposal with a client signature that it had never verified, and that was invalid.

**Cause.** A liar asked for the attachments of a committed block. `BlockServer.serveAttachments` answered with it although an earlier leader had proposed it.

**Fix.** It answers only for a block of the current epoch, which is all that an honest follower asks for. The invariant is unchanged.

**Test.** `LeaderChangeTests.repeatsNoBlockOfAnEarlierEpochAsAProposal`. The seed draws another schedule after any change to the messages, so it is no regression test.

**Cost.** None.
