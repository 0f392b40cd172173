# A rejection named the very lease that its release matches

Found by a model-run tester, in 3 of 415,000 recorded calls. Outside the home's terminal, the client reads the conflicting lease after the rejection, and that lease had been acquired in between.
Such a lease cannot be the cause, so the field is now absent.

**Test.** `ConflictReaderTest`.
