# A hand-encoded part halted every replica (stress/1)

**Found by** a model-run tester of lying members.

**Symptom.** A coordinator committed 40 line pairs with the amount 5 and memos of 1,000 bytes, and ordered a read of the
account's history. All 7 replicas exited, and did so again whenever they replayed that block.

**Cause.** The decoder accepts a line pair of any amount as one record. A history record was encoded again by the client's
encoder, which pairs only the amount 2^63 − 1, so it could have twice the size or twice the records that a part may have.

**Fix.** `PartCodec.encodeSubset` keeps the canonical encoding where it is valid, and otherwise pairs any amount, so stored
parts are readable. An ordered read of rules version 2 keeps the bytes that it was certified with. Rules version 3 refuses
a line pair outside a compensation, because its reversal takes two records and may not fit in a part. For such a part of
rules version 2, `Reversal` reverses each pair with one line of the negated sum, which always fits in 64 bits
(`compensatesLinePairsOfVersion2`). The first fix lacked that, and refused the compensation.

**Test.** `WirePartTest` writes parts byte by byte, and passes each accepted one through both kinds of read, the stream's
decoder, restarts, a compensation and an import.
On real processes, a group of `834f8e4` that this bug had halted twice started after the upgrade without a repair. It
committed, and answered both kinds of read with the balance of 240.

**Cost.** A program with its own encoder can no longer use line pairs in ordinary branches.
