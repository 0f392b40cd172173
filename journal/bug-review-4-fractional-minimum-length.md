# A search for free windows truncated its minimum length

Found by a model that read the client. A minimum of 1.5 s returned a window of 1 s.

**Cause.** `Duration.toSeconds` rounds down.

**Fix.** The length is rounded up.

**Test.** `ReadTest.omitsAFreeWindowThatIsAFractionOfASecondTooShort`.

**Cost.** None.
