# The verifiers accepted an altered `is_compensation`

Found by a model-run tester of clients. A history line passed as proof of a reversal that never happened, and the reverse.

**Cause.** The field was not among the compared claims. A history line omits it when false, so comparing only present fields is
not enough.

**Fix.** If a document names a decision at its top level, both verifiers compare `is_compensation`, with an absent field as false.

**Test.** `CertificateVectorsTest.checksWhetherAHistoryLineIsOfACompensation`, and its counterpart in
`examples/node/certificate.test.mjs`.

**Cost.** None.
