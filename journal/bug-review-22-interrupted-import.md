# review/22: a repeated acceptance left a missing part unreported

Found by `RandomRestoreTest`, in 2 of its first 800 seeds. A group was restored from a backup that was taken during an
import, after an outcome and before the mark of its missing part. No other holder still had the decision, so the next
acceptance neither reported nor marked the part. An interrupted run that is repeated without its files does the same.

**Cause.** The survey asked every holder except the restored group, whose blocks after the cut hold the outcomes that
an earlier run has imported.

**Fix.** The survey reads those blocks too.

**Test.** `RestoreAcceptanceTest.reportsAMissingPartWhoseCertificateOnlyAnInterruptedRunHad`.

**Cost.** A repeated run reads the blocks of the earlier ones.
