# A reload installed an expired certificate

**Found by** a model-run tester. An old file replaced the valid certificate within 1 s, and every new handshake failed.

**Cause.** The gateway checked the PEM data and the key, but not the validity period.

**Fix.** A first certificate outside its period is invalid, at the start too. Each poll parses a refused file again, so one that is not valid yet is loaded in time.
Later certificates are not checked: working chains have had an expired cross-signature.

**Test.** `CredentialsTest.keepsAValidCertificateInsteadOfAnExpiredOne`.
