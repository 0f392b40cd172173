# A pause just below 60 s still idled a download for 60 s

Found by a model-run fixer in the simulator, with random pauses of a replica during its catch-up. In 5 of 132 runs, each with a pause of 59 s, the replica was ready 59 to 63 s after the resume.

**Cause.** [core/100](bug-core-100-paused-download-stalls.md) discounts only pauses above 60 s. A shorter one still counted as progress, although the pins can expire right after it. The backfill has the same timeout.

**Fix.** An interval between two of a download's timers counts as at most 3 s.

**Test.** `PausedDownloadTest.restartsSoonAfterAPauseBelowThePinsIdleTimeout` failed before. In 279 runs, which include the 132, the replica is now ready within 11 s. It was not seen on processes.

**Cost.** After a pause, a download whose requests are lost restarts as early as one that was not paused, even if its pins remain.
