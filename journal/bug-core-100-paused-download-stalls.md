# A paused replica idled for 60 s before it restarted its download

Found by a model-run tester of the core. A replica that was paused for 67 s during a snapshot download was active 89 s after the resume, instead of 29 s.

**Cause.** Since [core/92](bug-core-92-large-blocks-on-slow-link.md), the first timer after the pause no longer ends the download. The buffered chunks then count as progress,
and the stall timeout grows with the time from the start to the last progress. That time included the pause, during which the pins had expired.

**Fix.** After 60 s between two of its own resend timers, a download counts that time from zero. It still continues if its sources have kept their pins.

**Test.** `PausedDownloadTest` failed before, with pauses of 67 s and 200 s.

In the tester's script, the replica is now active after 33 s, in 2 of 2 runs.

**Cost.** Right after such a pause, a download whose requests are lost restarts after its minimum timeout, even if the pins remain.

**Unexplained.** Before the fix, on overloaded cores, the tester's replica was once inactive 200 s after the resume and logged no restart. That run kept no full log.
