# ops/20: `audit` failed on a block of more than 2 MiB

Found by a model-run tester of the operator's tools. With a certificate from such a block, `audit` said that no replica
serves it, exited with 1, and compared no later proof.

**Cause.** A replica sends that block in fragments. `ReplicaProbe` returned the first, which has no block.

**Fix.** The probe joins the fragments with the stream's `FragmentAssembler`. Asking only for the receipt would not give
the proof that evidence needs.

**Test.** `AuditIT.comparesACertificateWhoseBlockArrivesInFragments`.

**Cost.** The audit downloads the whole block.
