# `cluster status` printed `http://` for a gateway with TLS

**How it showed.** The printed URL and `gateway_url` did not work for a gateway with `--tls-certificate`.

**Cause.** The certificate is an option of the process, and the status read only the cluster file.

**Fix.** Such a gateway locks one more byte of its pid file, so the mark ends with the process. A gateway that is stopped or on another host has no URL in the status.

**Test.** `test_shows_the_scheme_of_a_gateway_in_the_status` in `clients/python/tests/test_gateway_pair.py`, and `StoppedClusterTest.reportsNoUrlForAGatewayThatDoesNotRun`.
