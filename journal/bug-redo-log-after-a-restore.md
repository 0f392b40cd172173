# A restored group's replica could not load its state

**How it showed.** In 3 of the first 500 restore seeds, a replica threw `the part has 0 bytes` while it created its engine from a stored state.

**Cause.** The redo log took every result after a block's replies for an `Applied` result. After a restore, a block can end with
a declaration of the restored reservations. If that block also applied a commit, no checkpoint before the next flush of the resources could be loaded.

**Fix.** The replay of a block ends at the declaration. Nothing that is stored changes.

**Test.** The simulator's restore seeds. The planted bug `redo-of-declaration` removes the fix.
