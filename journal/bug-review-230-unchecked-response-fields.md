# The verifiers printed `VALID` for a response with an altered `branch_index`

Found by a model-run tester. By reading, the same held for `reversing_effects`, `irreversible_commands` and `failures`.

**Cause.** Both verifiers compared a fixed list of a response's fields with its certificate, and were silent about the others.

**Fix.** Both begin a valid result with `unchecked_fields`: every field of the response that is not null and that they have not compared.
So a later field of the gateway is listed without a change of the verifiers.

`branch_index` cannot be checked: it is an index in the caller's ranking, which the certificate lacks. The effects and failures could be
checked in part, with the effect encoding in both verifiers; that was not built.

**Test.** `CertificateVectorsTest.listsTheFieldsThatItHasNotChecked`, and the test of the same name in `certificate.test.mjs`.

**Cost.** One more field in the output. The first line and the exit code are as before.
