# Silent failures of monitoring, periodic tasks and TLS

Found by a model's code review.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| One hung volume stopped the probes of every replica in its process. | File I/O on a virtual thread holds a carrier, which the process shares. | Each server collects on its own platform thread, with a timeout. | `MonitoringServerTest` checks the thread. The hung volume was not repeated. |
| Another cluster's shards hid `FencelineLedgerWithoutStandby`. | Shards exported no `cluster_id`. | They do. | `LedgerMetricsTest.labelsEverySeriesWithItsCluster` |
| A first burst of failures raised no `FencelineCommitsFailing`. | `increase` ignores a series' first value. | The failure series start at 0. | `GatewayHttpTest.servesMetricsByRouteTemplateOnlyWithTheToken` |
| One exception would have ended heartbeats or token reloads. No trigger is known. | An executor cancels a periodic task that throws. | `PeriodicTasks` logs it and continues. | `PeriodicTasksTest` |
| OpenSSL reported an unexpected end after `Connection: close`. | `shutdownOutput` bypasses TLS. | `close_notify` is sent first. | `HttpServerTest.endsATlsResponseWithCloseNotify` |
