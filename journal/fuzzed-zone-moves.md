# Fuzzing zone moves

**Problem.** An exception in execution stops all 7 replicas, and two parts of a zone move were not fuzzed. No generated frame arrived during a move, and the engine fuzzer treated a page's records as opaque bytes, so its alterations were refused as unparsable.

**Change.** `GeneratedFrameTest.zonesMoveWithoutAnException` runs the production move, with its interruptions, while a faulty member sends generated frames and variants of the operator's. The corpus now parses a page's records.

| attempt | result |
| --- | --- |
| Frames without a pause | No move passed its copy beside a faulty coordinator, whose abandoned reservations stayed older than the freeze timeout, or without the consumer's honest acknowledgements. |
| **Bursts of 0.5 s after each clearing, freeze and activation, beside the honest consumer** | About 13 moves complete in a run. 30 seeds for each of 5 senders threw no exception. In 6 the consumer rightly refused to start below a generated acknowledgement, so the test now lets it start first. |
| The engine fuzzer, 160 zone-move seeds with 30 rounds each | No failure. |
| The same, changed to alter the records of every page: 100 seeds with 40 rounds each | No exception, and one false alarm. |

The false alarm was a page with a forged `guaranteed_lease_end`, for which the target promised a retention that it did not keep. A group trusts its operator's pages, so the check of outcomes omits the decisions that a forged one names. At first it ended at such a page for all decisions, which a review by a model undid. Exceptions and differences between engines still count.

**Not covered.** The records of a restore's `StatePage` stay opaque. The fuzzers reach that step too rarely: it was accepted once in those 4,800 rounds.
