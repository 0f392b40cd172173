# One reader's pages of history stalled a group

**Found by** a model-run tester: 600 concurrent reads of 1,000 entries made another coordinator's commits take seconds, and deposed leaders.

**Cause.** A connection's time slice was the only limit on reads. Relayed reads, reads deferred behind a block and reads that a block wakes at the barrier all run outside it.

**Fix.** Every answer is computed in one place, `ReadBarrier`, so `ReadPacer` measures it there. Reads over 250 µs share 20% of the event loop, with equal time for each reader and kind. A history record counts at least 2 µs, so the simulator, whose work takes no time, paces too.

**Options.**
- Refusing instead of waiting would fail a state copy or a compensation that pages through a history.
- Pacing before the barrier misses the reads that one block wakes together.
- Charging fast reads too would keep a busy reader paced for ever after one collection.
- `ScanQueue`'s 5% and its burst of 0.5 s suit steps of microseconds. A history page is one step of milliseconds.

**Measured.** In the tester's case, the other coordinator's p50 was 36 ms before the reads and 41 ms during them, with no leader change. Of the reads, 121 were answered, 5,950 refused and 484 timed out.

**A regression.** At first the flows took turns by reads. A model-run tester showed that 4 history readers then cut another coordinator's resource reads from 150 to under 20 a second: each read of 0.3 ms waited for a page of 15 ms and its pause. `ReadPacerTest.dividesTheShareByTimeBetweenShortAndLongReads` covers that.

**Not paced.** A read that a faulty coordinator orders through the log meets only the block budget.

**Cost.** One reader's consecutive slow reads take up to 5 times as long.

**Tests.** `LargeStateScenarioTest.LongHistory.defersAReadersHistoryPagesBeyond25000Blocks`, `ReadPacerTest`.
