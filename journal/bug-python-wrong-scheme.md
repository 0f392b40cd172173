# The Python client reported a wrong scheme as an unknown outcome

**Found by** a model-run tester.

**Cause.** A plain server fails the handshake, and a TLS gateway closed a plain connection without a word. Both looked like a lost response.

**Fix.** A handshake that gets no TLS is `TLS_FAILED`. A TLS gateway answers plain HTTP with 400 `TLS_REQUIRED`.
Another service that closes the connection cannot be told from a gateway that was killed, so that outcome stays unknown, and its message names the scheme and the port.

**Tests.** `test_reports_a_wrong_scheme_as_a_failure_without_effect`, `test_names_the_port_if_a_server_has_never_answered` and `HttpServerTest.refusesPlainHttpOnATlsPortWithItsCause`.
