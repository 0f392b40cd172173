# A paused replica idled for 60 s before it restarted its download

Found by a model-run tester of the core. A replica that was paused for 67 s during a snapshot download was active 89 s after the resume, instead of 29 s.

**Cause.** Since [core/92](bug-core-92-large-blocks-on-slow-link.md), the first timer after the pause no longer ends the download. The buffered chunks then count as progress,
and the stall timeout grows with the time from the start to the last progress. That time included the pause, during which the pins had expired.

**Fix.** After 60 s between two of its own resend timers, a download counts that time from zero. It still continues if its sources have kept their pins.

**Test.** `PausedDownloadTest` failed before, with pauses of 67 s and 200 s.

In the tester's script, the replica is now active after 33 s, in 2 of 2 runs.

**Cost.** Right after such a pause, a download whose requests are lost restarts after its minimum timeout, even if the pins remain.

**Unexplained.** Before the fix, on overloaded cores, the tester's replica was once inactive 200 s after the resume and logged no restart. That run kept no full log.
It did not recur after the fix. In 41 runs on processes, with pauses of 35 to 67 s and a load average of up to 270, the replica was active after 6 to 31 s. The simulator showed only [review/360](bug-review-360-shorter-pause-stalls-download.md), which logs a restart.
A download that is merely slow logs none, and its chunks are written at nice 8: beside 40 busy processes on 10 cores, one took 21 s instead of 9. That may be the cause, but nothing shows it.
