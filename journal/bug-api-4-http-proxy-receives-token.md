# `HTTP_PROXY` received the token of a loopback gateway

**Found by** a model-run tester. With `HTTP_PROXY` and no `NO_PROXY`, the proxy got a write token in plaintext, and the gateway got nothing.

**Cause.** `requests` has no exception for loopback.

**Fix.** The Python client reaches a loopback address or name directly. It asks no DNS server for this, since that query would have no timeout.

**Test.** `test_sends_no_token_of_a_loopback_gateway_to_a_proxy`.
