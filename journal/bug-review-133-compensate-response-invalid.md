# The verifiers called a genuine compensate response invalid

Found by a model-run reviewer, by reading, and reproduced in unit tests. `certificate verify` and the Node example printed
`INVALID` for a response of `/v1/decisions/compensate`.

**Cause.** They looked for `certificate` only at the top level, and that response has it in `compensation`.

**Fix.** Both verify that object, and require that it is of a compensating decision whose outcome agrees with `status`.

**Test.** `CertificateVectorsTest.checksTheStatusOfACompensateResponse`, and "checks the status of a compensate response" in
`certificate.test.mjs`.

**Cost.** None.
