# A half-written token became the write token

**Found by** a model-run tester. A writer paused after 16 of 64 characters. That part authorized a commit, and the previous token got 401.

**Cause.** Any 16 characters were a valid token, so only a pause of under 0.5 s was detected.

**Fix.** A reload needs a final newline, or the 64 characters of a generated token. The start still accepts a token without either, since refusing it would stop a gateway at its upgrade.
A chain that ends after its first certificate had the same mistake. A reload now refuses it if the chain in use has an intermediate. A longer chain's end cannot be recognized, since authorities do drop a cross-signature.

A UTF-16 file was reported as "malformed JSON". The error now names the encoding.

**Tests.** `CredentialsTest`: `keepsTheDefaultTokenUntilItsReplacementIsComplete`, `keepsAChainUntilItsRenewalHasAnIntermediate` and `namesTheEncodingOfAUtf16File`.
