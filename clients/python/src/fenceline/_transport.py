"""Sends requests to a set of gateways, with retries and failover."""

import codecs
import ipaddress
import os
import random
import re
import socket
import ssl
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import urlsplit

import msgspec
import requests
import urllib3

from fenceline.decisions import Outcome
from fenceline.errors import FencelineError, OtherBranchCommittedError, OutcomeUnknownError

Result = TypeVar("Result")
JsonObject = dict[str, Any]

MIN_RETRY_DELAY_SECONDS = 0.05
MAX_RETRY_DELAY_SECONDS = 2.0
MAX_CONNECT_SECONDS = 3.0
MAX_IDLE_CONNECTIONS = 32
RETRYABLE_PROXY_STATUSES = frozenset({408, 429, 500, 502, 503, 504})
LOOPBACK_NAMES = frozenset({"localhost", "localhost.localdomain", "ip6-localhost", "ip6-loopback"})
ACTIVE_REPLICAS_METRIC = "fenceline_gateway_active_replicas"
QUORUM_SIZE = 5
# How OpenSSL reports an answer to its first handshake message that is not TLS.
PLAIN_SERVER_REASONS = frozenset({"WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"})
GATEWAY_SPECIFIC_CODES = frozenset(
    {"TLS_FAILED", "TLS_REQUIRED", "UNAUTHENTICATED", "BAD_RESPONSE"}
)


@dataclass(frozen=True)
class Gateway:
    """url may have a path prefix. Each coordinator's gateway has a token of its own."""

    url: str
    token: str = field(repr=False)

    def __post_init__(self) -> None:
        parts = urlsplit(self.url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"url={self.url!r} must start with http:// or https:// and a host")
        _check_token(self.token, "token")

    @classmethod
    def from_token_file(cls, url: str, token_file: str | os.PathLike[str]) -> Self:
        """The file is UTF-8, with or without a byte order mark."""
        content = Path(token_file).read_bytes()
        if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
            raise ValueError(f"{token_file} is UTF-16; save it as UTF-8")
        token = content.decode("utf-8-sig", errors="replace").strip()
        _check_token(token, f"the token in {token_file}")
        return cls(url, token)


class InconclusiveError(FencelineError):
    """An attempt has failed after the gateway may have started to run it."""


@dataclass(frozen=True)
class Attempt:
    """One request of a call."""

    transport: "Transport"
    gateway: Gateway
    timeout_seconds: float

    def get_json(self, path: str, query: Mapping[str, str | int | None]) -> JsonObject:
        return self._check_decision(query, _parse_body(self.send_request("GET", path, query=query)))

    def post_json(self, path: str, body: JsonObject) -> JsonObject:
        try:
            response = self.send_request("POST", path, body=msgspec.json.encode(body))
        except OtherBranchCommittedError as error:
            self._check_decision(body, msgspec.to_builtins(error.winner))
            raise
        return self._check_decision(body, _parse_body(response))

    def send_request(
        self,
        method: str,
        path: str,
        *,
        query: Mapping[str, str | int | None] | None = None,
        body: bytes | None = None,
        is_stream: bool = False,
    ) -> requests.Response:
        """Returns a response with status 200, and raises FencelineError for any other."""
        try:
            response = self.transport.get_session().request(
                method,
                self.gateway.url.rstrip("/") + path,
                params=query,
                data=body,
                headers={"Content-Type": "application/json"} if body else {},
                # As a header, the token would be replaced by an entry in .netrc.
                auth=self._add_token,
                timeout=(min(self.timeout_seconds, MAX_CONNECT_SECONDS), self.timeout_seconds),
                allow_redirects=False,
                proxies=_get_proxy_overrides(self.gateway),
                stream=is_stream,
                verify=self.transport.ca_file or True,
                cert=self.transport.client_certificate,
            )
            self.transport.answered_urls.add(self.gateway.url)
            if response.status_code != 200:
                raise _create_response_error(response)
        except requests.RequestException as error:
            has_answered = self.gateway.url in self.transport.answered_urls
            raise _create_connection_error(self.gateway, error, has_answered) from error
        return response

    def _check_decision(self, request: Mapping[str, object], response: JsonObject) -> JsonObject:
        """Returns response, unless it names another decision than request."""
        decision = (response.get("compensation") or response).get("decision")
        expected = {key: request[key] for key in ("home", "name") if key in request}
        # The gateway also accepts a date as text, but answers with Unix seconds.
        if isinstance(request.get("date"), int):
            expected["date"] = request["date"]
        if decision is not None and any(decision[key] != expected[key] for key in expected):
            # The connection may be one response behind.
            self.transport.close_connections()
            detail = f"{self.gateway.url} answered a request for {expected} with {decision=}"
            raise InconclusiveError("BAD_RESPONSE", detail)
        return response

    def _add_token(self, request: requests.PreparedRequest) -> requests.PreparedRequest:
        request.headers["Authorization"] = f"Bearer {self.gateway.token}"
        return request


class Transport:
    """Uses one gateway until a request to it fails, and then the next."""

    def __init__(
        self,
        gateways: Sequence[Gateway],
        timeout_seconds: float,
        attempt_timeout_seconds: float,
        ca_file: str | None,
        client_certificate: tuple[str, str] | None,
    ) -> None:
        if not gateways:
            raise ValueError("gateways is empty")
        if not (timeout_seconds > 0 and 0 < attempt_timeout_seconds <= 600):
            raise ValueError(
                f"{timeout_seconds=} must be positive, "
                f"and {attempt_timeout_seconds=} positive and at most 600"
            )
        self.ca_file = ca_file
        self.client_certificate = client_certificate
        self.answered_urls: set[str] = set()
        # A child never finalizes an inherited session, whose locks a thread may have held at fork.
        self._sessions_by_process_id: dict[int, requests.Session] = {}
        self._gateways = list(gateways)
        self._current_index = 0
        self._timeout_seconds = timeout_seconds
        self._attempt_timeout_seconds = attempt_timeout_seconds

    def get_session(self) -> requests.Session:
        """Each process has its own, since a shared socket delivers a response to any reader."""
        if session := self._sessions_by_process_id.get(os.getpid()):
            return session
        session = requests.Session()
        for scheme in ("http://", "https://"):
            session.mount(scheme, requests.adapters.HTTPAdapter(pool_maxsize=MAX_IDLE_CONNECTIONS))
        return self._sessions_by_process_id.setdefault(os.getpid(), session)

    def close_connections(self) -> None:
        self.get_session().close()

    def get_json(self, path: str, query: Mapping[str, str | int | None]) -> JsonObject:
        return self.run_call(lambda attempt: attempt.get_json(path, query))

    def run_call(
        self,
        send_attempt: Callable[[Attempt], Result],
        *,
        is_deciding: bool = False,
        describe_unrecorded: Callable[[Result], str | None] = lambda _: None,
    ) -> Result:
        """Repeats send_attempt until it succeeds, is refused for good, or the timeout has passed.

        With is_deciding, only a recorded outcome settles an inconclusive attempt, which may still
        run. A refusal, or a result that describe_unrecorded names, raises OutcomeUnknownError then.
        """
        deadline = time.monotonic() + self._timeout_seconds
        delay_seconds = MIN_RETRY_DELAY_SECONDS
        indexes = list(range(len(self._gateways)))
        indexes = indexes[self._current_index :] + indexes[: self._current_index]
        inconclusive_error: FencelineError | None = None
        while True:
            remaining_seconds = max(deadline - time.monotonic(), MIN_RETRY_DELAY_SECONDS)
            index = indexes.pop(0)
            timeout_seconds = min(remaining_seconds, self._attempt_timeout_seconds)
            try:
                result = send_attempt(Attempt(self, self._gateways[index], timeout_seconds))
            except OtherBranchCommittedError:
                raise
            except FencelineError as attempt_error:
                error = attempt_error
            else:
                if inconclusive_error and (description := describe_unrecorded(result)):
                    raise OutcomeUnknownError(f"{inconclusive_error.detail}; then {description}")
                return result
            if isinstance(error, InconclusiveError):
                inconclusive_error = error
            if error.is_retryable:
                indexes.append(index)
            elif not indexes or error.code not in GATEWAY_SPECIFIC_CODES:
                break
            self._current_index = indexes[0]
            if time.monotonic() + delay_seconds >= deadline:
                break
            time.sleep(random.uniform(delay_seconds / 2, delay_seconds))
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)
        if is_deciding and inconclusive_error:
            later_error = "" if error is inconclusive_error else f"; then {error}"
            raise OutcomeUnknownError(inconclusive_error.detail + later_error) from error
        raise error

    def skip_gateway(self, gateway: Gateway) -> None:
        self._current_index = (self._gateways.index(gateway) + 1) % len(self._gateways)

    def leave_isolated_gateway(self, gateway: Gateway, group: int) -> bool:
        """Selects another gateway that may reach group, if gateway does not, and returns True."""
        if len(self._gateways) > 1 and not self._check_group(gateway, group):
            for index, other in enumerate(self._gateways):
                if other != gateway and self._check_group(other, group):
                    self._current_index = index
                    return True
        return False

    def _check_group(self, gateway: Gateway, group: int) -> bool:
        """A gateway that has not used the group has no series for it, and is worth a try."""
        timeout_seconds = min(self._attempt_timeout_seconds, MAX_CONNECT_SECONDS)
        try:
            metrics = Attempt(self, gateway, timeout_seconds).send_request("GET", "/metrics").text
        except FencelineError:
            return False
        series = re.search(rf'^{ACTIVE_REPLICAS_METRIC}{{group="{group}"}} (\d+)', metrics, re.M)
        return series is None or int(series[1]) >= QUORUM_SIZE


def convert_json(value: object, result_type: type[Result]) -> Result:
    try:
        return msgspec.convert(value, result_type, str_keys=True)
    except msgspec.ValidationError as error:
        raise InconclusiveError("BAD_RESPONSE", f"{result_type.__name__}: {error}") from error


def create_problem_error(problem: JsonObject) -> FencelineError:
    is_inconclusive = problem["code"] in ("UNAVAILABLE", "INTERNAL", "GROUP_DISTRUSTED")
    error_type = InconclusiveError if is_inconclusive else FencelineError
    return error_type(problem["code"], problem["detail"], problem["retryable"])


def _check_token(token: str, description: str) -> None:
    if not token or not all("!" <= character <= "~" for character in token):
        raise ValueError(f"{description} must consist of visible ASCII characters")


def _get_proxy_overrides(gateway: Gateway) -> dict[str, str]:
    """A proxy would get the token of a loopback gateway, and cannot reach that gateway."""
    host = urlsplit(gateway.url).hostname or ""
    return {"no_proxy": host} if _is_loopback(host) else {}


def _is_loopback(host: str) -> bool:
    try:
        # Unlike ipaddress, this accepts spellings such as 127.1. It sends no DNS query.
        numeric_host = socket.getaddrinfo(host, None, flags=socket.AI_NUMERICHOST)[0][4][0]
    except (OSError, UnicodeError):
        name = host.rstrip(".")
        return name in LOOPBACK_NAMES or name.endswith(".localhost")
    address = ipaddress.ip_address(numeric_host)
    address = getattr(address, "ipv4_mapped", None) or address
    return address.is_loopback or address.is_unspecified


def _find_json(response: requests.Response) -> JsonObject | None:
    try:
        return msgspec.json.decode(response.content, type=JsonObject)
    except msgspec.DecodeError:
        return None


def _parse_body(response: requests.Response) -> JsonObject:
    body = _find_json(response)
    if body is None:
        detail = f"{response.url.partition('?')[0]} did not return a JSON object"
        # Without a length, a truncated body looks complete.
        raise InconclusiveError("BAD_RESPONSE", detail, "Content-Length" not in response.headers)
    return body


def _create_response_error(response: requests.Response) -> FencelineError:
    body = _find_json(response) or {}
    status = response.status_code
    if body.get("code") == "OTHER_BRANCH_COMMITTED":
        return OtherBranchCommittedError(body["detail"], convert_json(body, Outcome))
    if body.keys() >= {"code", "detail", "retryable"}:
        return create_problem_error(body)
    if status == 504 and "UNKNOWN" in (body.get("outcome"), body.get("status")):
        reason = body.get("reason", "the groups did not answer in time")
        return InconclusiveError("UNAVAILABLE", reason, is_retryable=True)
    detail = f"{response.url.partition('?')[0]} answered {status} {response.reason}"
    if status in RETRYABLE_PROXY_STATUSES:
        return InconclusiveError("UNAVAILABLE", detail, is_retryable=True)
    return (InconclusiveError if status >= 500 else FencelineError)("BAD_RESPONSE", detail)


def _create_connection_error(
    gateway: Gateway, error: BaseException, has_answered: bool
) -> FencelineError:
    reason = getattr(error.args[0], "reason", error.args[0]) if error.args else error
    detail = f"{gateway.url}: {reason}"
    causes = reason.args if isinstance(reason, urllib3.exceptions.SSLError) else ()
    if any(isinstance(cause, ssl.SSLCertVerificationError) for cause in causes):
        return FencelineError("TLS_FAILED", detail)
    if not has_answered:
        detail += "; it has never answered this client, so check the URL's scheme and port"
    if any(_is_plain_server_error(cause) for cause in causes):
        return FencelineError("TLS_FAILED", detail)
    # Its subclass NewConnectionError covers a refused connection and an unknown host.
    if isinstance(reason, urllib3.exceptions.ConnectTimeoutError):
        return FencelineError("UNAVAILABLE", detail, is_retryable=True)
    return InconclusiveError("UNAVAILABLE", detail, is_retryable=True)


def _is_plain_server_error(error: object) -> bool:
    """The same reason after the handshake means damaged data, when a request may have been sent."""
    return (
        isinstance(error, ssl.SSLError)
        and error.reason in PLAIN_SERVER_REASONS
        and traceback.extract_tb(error.__traceback__)[-1].name == "do_handshake"
    )
