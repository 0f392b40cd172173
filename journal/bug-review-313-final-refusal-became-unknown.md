# A final refusal of an implicit date was UNKNOWN

Found by a model in a review of [the retry after midnight](bug-api-76-low-disk-refuses-retry-after-midnight.md).

**Cause.** Any failure of the read after a refusal gave `UNKNOWN`. If the date left the retention or the grant was withdrawn after the launch, that read is refused too.

**Fix.** The call fails with `DATE_OUT_OF_RETENTION` or `PERMISSION_DENIED`, as with an explicit date. Its attempts are released by then.

**Test.** `CommitTest.keepsAFinalRefusalOfAnImplicitDateThatAlsoRefusesTheRead`.

**Cost.** None.
