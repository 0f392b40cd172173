# The Python example sent its token in plaintext to an https URL

Found by a model-run tester. With `--url https://...`, the first bytes on the connection were an HTTP request with the bearer token.

**Cause.** The client took only the host and port from the URL, and always opened an `HTTPConnection`. It dropped a path prefix in the same way.

**Fix.** The scheme selects the connection type, and any other scheme is refused. A certificate that fails verification ends the call without a retry.
No other example or tool takes a URL: they connect to loopback addresses that they build themselves.

**Test.** `clients/python/tests/test_responses.py`.
