# `finalize-upgrade` did not end beside a restored source of a move

- **Found by** a model-run tester, on real processes.
- **How it showed:** a zone had moved under version 4, and its source was restored from before that, but not accepted yet. The command neither ended nor failed.
- **Cause:** it read the source's blocks up to the seal's sequence, which the restored group had not reached. It checked the source's own restores only afterwards.
- **Fix:** it checks them before the scan too.
- **Test:** `Version4MoveRestoreTest.endsTheUpgradeBesideASourceThatHasLostTheSeal`.
