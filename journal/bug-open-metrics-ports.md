# Anybody could read a replica's metrics

**Found by** a model's review of the admitted limits.

**Cause.** The metrics ports listened on all interfaces, without authentication.

**Options.** Listening only on loopback would break the probes of orchestrators and of `replace-host`. Mutual TLS would need a principal for Prometheus. The bundles have no secret that all hosts share.

**Fix.** Another host needs the token of `FENCELINE_METRICS_TOKEN_FILE` for `/metrics` and for the cause of a 503. A probe's status stays public, as on a gateway.

**Cost.** One upgrade step. The token travels without TLS.

**Test.** `MonitoringServerTest`.
