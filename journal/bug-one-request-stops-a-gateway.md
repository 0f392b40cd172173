# One read-only request stopped a gateway

Found by model-run testers, on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A body with 105,000 `_exact` fields blocked the event loop for minutes. | `FieldMap` inherited a `remove` that searches all entries. | It removes by hash. | `JsonTest.mergesTheExactFormsOfALargeObjectInLinearTime` |
| A listing of 10,000 resources with 128 blocked windows each exhausted the heap. | A page counted only leases. | Blocked windows count too. A replica's answer has up to 65,536 of them, so a page can exceed its target by that. | `LargeStateScenarioTest.endsAPageAtItsBlockedWindows` |

Pages were still limited by counts and not by bytes, which was [fixed later](bug-snapshot-pages-fill-gateway-heap.md).
