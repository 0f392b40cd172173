# Stream readers that were cut off kept their slots

Found by a model-run tester of connectors. After the loss of the readers' host, every new stream got 429.

**Cause.** Only a write that the kernel had not accepted counted as blocked, and a quiet stream never fills the send buffer.

**Fix.** When all slots are taken, a reader whose host has acknowledged none of 3 retransmissions or probes (`TCP_INFO`) yields
its slot. `TCP_USER_TIMEOUT` was not used, because it also ends a live reader that pauses. The `position` event every 10 s
provides the traffic.

**Test.** `WatchHubTest.countsAnUnreachableReaderAsBlockedAlthoughItsWritesComplete`.

**Cost.** None.
