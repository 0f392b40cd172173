# An effect stream looked idle while its gateway reached no replica

Found by a model-run tester. For 90 s of a partition, the stream sent normal `position` events and none of the commits.

**Cause.** `position` was a timer of the gateway. A subscription polled the replicas each second, but told nobody when they stopped answering.

**Fix.** `StallDetector` turns those polls into `Subscription.getStatus()`, and the stream sends `stalled` and `resumed`. See [the design](stall-detection.md).

**Test.** `DeliveryStatusTest` and `HealthIT.reportsAGroupThatIsDownThroughEveryInterface`.
