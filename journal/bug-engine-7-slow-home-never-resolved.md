# A slow home never resolved a reservation (engine/7)

**Found by** a model-run tester of the engine.

**Symptom.** With 1 s of delay each way between two groups, a dead coordinator's reservation was still there after 75 s.

**Cause.** `Resolver` moves to the next replica of the home each second, and discarded the replies of all but the
current one.

**Fix.** It counts the awaited replies for each replica, up to 32, and accepts them however late. The rotation keeps its
pace, on which the lifetime of the home's reports depends. A liar still gets one reply ordered for each batch that it
was sent.

**Test.** `ResolverScenarioTest.resolvesAReservationWhoseHomeAnswersAfterTwoSeconds`.

**Cost.** None.
