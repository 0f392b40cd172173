# Commit order during a key replacement held with an honest leader (known/13)

**Found by** a model-run tester of the documented limits, by reading.

**Symptom.** None on real processes. The home's clock was an hour ahead, and the participant had not yet ordered the key replacement
when the client's next commit arrived. The order was right in 7 runs, because an honest leader puts the change first in that block.

**Cause.** The group ignored a timestamp proof that it could not verify, so a leader that withheld the change could reverse the order.

**Fix.** That of [limit/3](bug-limit-3-commit-order-during-rotation.md): the attempts of such a batch are released, and the client retries them.

**Test.** `TimestampProofTest.releasesOnlyTheAttemptsOfThatBatch`, and `KeyReplacementScenarioTest.ordersAClientsNextCommitAfterOneWhoseKeySetHasExpired`.

**Cost.** See limit/3.
