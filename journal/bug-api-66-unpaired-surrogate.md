# An unpaired surrogate in ASCII text was stored as `?`

Found by a model-run tester of the API. Two resources, holders or decisions that differed only in such a surrogate were one, a command
committed with other text, and a committed decision was `UNKNOWN` on every retry.

**Cause.** The ASCII fast path of `Names.checkText` compared the encoded length with the text's, and looked for `?` in the text. The encoder
puts the `?` into the bytes, so both tests passed. `LedgerClient` also encoded a resource and an outage's reason without any check.

**Fix.** `checkText` has only its loop over the code points. `LedgerClient` checks those arguments. Replicas take their text from UTF-8, which
decodes to no unpaired surrogate, so stored blocks replay as before.

**Test.** `NamesTest.rejectsAnUnpairedSurrogate`, and `ExternalServiceIT.marksAResourceWithAHomoglyphDownOnlyIfItIsStored` for the ledger client.

**Cost.** A loop over the characters replaces an encoding; that was not measured. Text that was stored with `?` stays so.
