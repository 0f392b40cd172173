# A busy client spun if `max_block_interval_us` was 0

**Found by** simulator seed 41046569, one of 50,000 fresh seeds: `PROGRESS: events repeat without time passing`. It was not shown on processes.

**Cause.** A stack trace of the repeating event showed `Batcher.flushQueues` scheduling itself, with an interval of 0 and a multiple of 2 for group 0.
A busy client holds a queue until the next slot of its group. With an interval of 0, a slot changes only with the wall clock's millisecond, and the delay
until the next flush is 0. So the flush repeated until the wall clock advanced, which a simulated one never does within an instant.
By reading, a real client would spin and hold the queue for about a millisecond each time, and lose nothing. The default interval is unaffected.

**Fix.** An interval of 0 holds no queue, as the manual says: "0 turns pacing off".

**Test.** `ClientPacingSeedTest.flushesWithoutSpinningIfTheBlockIntervalIsZero`.
