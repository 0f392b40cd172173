# All application consumers were on one host (failover/3)

**Found by** a model-run tester. `cluster init --hosts --application-consumers 2` put both consumers on one host. `replace-host` of it rotated both keys, which ended the executor on the surviving host too.

**Cause.** `ClusterLayout.withApplicationConsumers` used the first coordinator's host. It was written before consumers had standbys.

**Fix.** It assigns the coordinators' distinct hosts round-robin.

**Test.** `ClusterLayoutTest`.
