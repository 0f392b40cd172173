# The last scale run of release 0.4.0

## Questions

These were written before the run. Since [the previous one](scale-run-0.4.0.md), reads are paced, handshakes have left the commit thread, coordinators have disk quotas, and load excuses a slow leader for only 3 minutes.
The final block interval has never run a site's loss, a burst or the ramps. A hot group needs 20 coordinators and 99 partners to show its load, so 50 machines serve only as the rehearsal.

1. Do the promises hold for every decision, through the whole schedule and under a hot account?
2. Is anything refused up to twice the load, outside the step without a quorum? Does the 3-minute rule depose the hot berth's honest leader?
3. At 3 times a hot account's capacity, do the other decisions' commits and deliveries stay within 25%?
4. One pair on 500 machines is no ratio, and their speed differs from day to day. So is this release slower than 0.3.0 on one-core hosts, in three alternating pairs on 25 machines with 4 groups?
