# A booking inside a blocked window could never be cancelled

**Found by** a model-run tester. One branch unblocked a window, booked it and blocked it again. Once the lease had moved, every remainder compensation returned `WINDOW_STILL_HELD`, so the fee was never refunded.

**Cause.** The lease's `void_window` came after the step that restores the earlier blocked window. The group takes a window's origin from the committed state, but its existence from the earlier effects, and so saw the decision's own window as kept.

**Fix.** The client puts each `void_window` before the steps that block again. A change in the engine would have needed protocol version 5, whereas this also cancels such bookings under version 4.

**Test.** `CompensationScenarioTest.skipsAMovedLeaseWithTheBoundsOfAWindowThatItBlocksAgain`.
