"""A client for the Fenceline gateway that needs only the standard library."""

import http.client
import json
import ssl
import time
from typing import Any
from urllib.parse import urlencode, urlsplit

JsonObject = dict[str, Any]

HTTP_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 1
MAX_ATTEMPTS = 10
# HTTPSConnection verifies the server's certificate and host name.
CONNECTION_TYPES = {"http": http.client.HTTPConnection, "https": http.client.HTTPSConnection}


class GatewayError(Exception):
    """A problem+json response, or a request that still has no answer after every retry."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(f"{code}: {detail}")
        self.code = code


class GatewayClient:
    """Sends requests on one persistent connection.

    It repeats a request after a timeout or a retryable refusal. That is safe because the caller
    names each decision, and a decision's first outcome is final.
    """

    def __init__(self, url: str, token: str) -> None:
        parts = urlsplit(url)
        if parts.scheme not in CONNECTION_TYPES:
            raise GatewayError(
                "INVALID_ARGUMENT", f"url={url!r} must start with http:// or https://"
            )
        self._connection = CONNECTION_TYPES[parts.scheme](
            parts.netloc, timeout=HTTP_TIMEOUT_SECONDS
        )
        self._path_prefix = parts.path.rstrip("/")
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

    def get_json(self, path: str, query: JsonObject) -> JsonObject:
        return self._send_request("GET", f"{path}?{urlencode(query)}", None)

    def post_json(self, path: str, body: JsonObject) -> JsonObject:
        return self._send_request("POST", path, json.dumps(body).encode())

    def _send_request(self, method: str, target: str, body: bytes | None) -> JsonObject:
        last_error = ""
        for attempt in range(MAX_ATTEMPTS):
            if attempt > 0:
                time.sleep(RETRY_DELAY_SECONDS)
            try:
                self._connection.request(method, self._path_prefix + target, body, self._headers)
                response = self._connection.getresponse()
                result: JsonObject = json.load(response)
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                self._connection.close()
                last_error = str(error)
                continue
            if response.status == http.HTTPStatus.OK:
                return result
            if response.status != http.HTTPStatus.GATEWAY_TIMEOUT and not result["retryable"]:
                raise GatewayError(result["code"], result["detail"])
            last_error = f"status={response.status}"
        raise GatewayError("UNKNOWN", f"no result after {MAX_ATTEMPTS} attempts: {last_error}")
