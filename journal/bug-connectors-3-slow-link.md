# A consumer on a slow link downloaded one burst for ever

Found by a model-run tester of the connectors. At 1 Mbit/s, a burst of 4.4 MB was never delivered.

**Cause.** A source had at most 12.8 s to reach a proof, and a change of source discards the unproven blocks.

**Fix.** Once 3 replicas have sent blocks that were late or had no proof yet, an honest one is among them, and the timeout may
grow eightfold. That repeats without a limit, and ends when the head is reached. The reproduction now delivers everything in 90 s,
of which the link needs 38.

**Test.** `StreamConsumerTest.deliversBlocksWhoseProofTakesLongerThanTheUsualTimeout`.

**Cost.** On such a link, a liar's turn lasts as long as the grown timeout.
