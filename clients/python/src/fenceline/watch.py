"""A stream of committed effects that resumes by itself."""

import contextlib
import io
import os
import random
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from dataclasses import replace
from typing import Self

import msgspec
import requests
import urllib3
from msgspec import Struct

from fenceline._transport import (
    MAX_RETRY_DELAY_SECONDS,
    Attempt,
    JsonObject,
    Transport,
    convert_json,
    create_problem_error,
)
from fenceline.decisions import DecisionId
from fenceline.effects import Effect
from fenceline.errors import FencelineError

# The gateway sends an event at least every 10 s.
SILENCE_TIMEOUT_SECONDS = 25.0


class DeliveredEffect(Struct, frozen=True):
    """version is the one that the effect's branch gave its resource."""

    effect: Effect
    version: int


class DeliveredBranch(Struct, frozen=True):
    decision: DecisionId
    branch_id: str
    commit_timestamp: int
    effects: tuple[DeliveredEffect, ...]


class _Event(Struct, frozen=True):
    cursor: str


class EffectsEvent(_Event, frozen=True):
    """The matching effects of one block. A branch that spans groups arrives in several events."""

    group: int
    sequence: int
    branches: tuple[DeliveredBranch, ...]


class PositionEvent(_Event, frozen=True):
    """The watch is connected and no group is stalled. Saving its cursor keeps that recent."""


class StalledEvent(_Event, frozen=True):
    """Effects of group may be late. The other groups continue."""

    group: int
    lag_ms: int
    detail: str
    awaited_group: int | None = None


class ResumedEvent(_Event, frozen=True):
    group: int


class DisconnectedEvent(_Event, frozen=True):
    """No gateway has served the watch for the client's timeout. The watch keeps trying."""

    detail: str


Event = EffectsEvent | PositionEvent | StalledEvent | ResumedEvent | DisconnectedEvent

EVENT_TYPES: dict[str, type[Event]] = {
    "effects": EffectsEvent,
    "position": PositionEvent,
    "stalled": StalledEvent,
    "resumed": ResumedEvent,
}


class Watch:
    """An iterator of events that delivers each effect once, also across gateways and restarts.

    cursor is that of the last returned event. Only close may be called from another thread.
    A forked process continues from cursor on a connection of its own.
    """

    def __init__(self, transport: Transport, prefix: str, cursor: str) -> None:
        self.cursor = cursor
        self._transport = transport
        self._prefix = prefix
        self._closure = threading.Event()
        self._read_lock = threading.Lock()
        self._response: requests.Response | None = None
        self._stalled_groups: set[int] = set()
        self._process_id = os.getpid()
        self._events = self._generate_events(transport.run_call(self._open_stream))

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        self._detach_from_parent()
        with self._read_lock:
            if self._closure.is_set():
                raise StopIteration
            event = next(self._events)
        self.cursor = event.cursor
        return event

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the iteration, also one that waits for an event."""
        self._detach_from_parent()
        self._closure.set()
        if response := self._response:
            # The stream may have ended already.
            with contextlib.suppress(OSError, ValueError, RuntimeError):
                response.raw.shutdown()
            # Otherwise the reading thread closes the response, which is not thread-safe.
            if self._read_lock.acquire(blocking=False):
                response.close()
                self._read_lock.release()

    def _detach_from_parent(self) -> None:
        """After a fork, reading or shutting down the inherited socket would affect the parent."""
        if self._process_id != os.getpid():
            self._process_id = os.getpid()
            self._read_lock = threading.Lock()
            self._response = None
            self._events = self._generate_events(None)

    def _open_stream(self, attempt: Attempt) -> Iterator[Event]:
        """Reads the first event, which turns the cursor `now` into a position."""
        if self._closure.is_set():
            return iter(())
        events = self._read_events(attempt)
        self.cursor = next(events).cursor
        return events

    def _generate_events(self, events: Iterator[Event] | None) -> Iterator[Event]:
        while not self._closure.is_set():
            try:
                if events is None:
                    events = self._transport.run_call(self._open_stream)
                for event in events:
                    yield from self._track_stalls(event)
            except FencelineError as error:
                if self._closure.is_set():
                    return
                if not error.is_retryable:
                    raise
                if events is None:
                    yield DisconnectedEvent(self.cursor, str(error))
                events = None
                self._closure.wait(random.uniform(0, MAX_RETRY_DELAY_SECONDS / 4))

    def _track_stalls(self, event: Event) -> Iterator[Event]:
        """A new connection does not report the end of a stall that an earlier one reported."""
        if isinstance(event, StalledEvent):
            self._stalled_groups.add(event.group)
        elif isinstance(event, ResumedEvent):
            self._stalled_groups.discard(event.group)
        elif isinstance(event, PositionEvent):
            while self._stalled_groups:
                yield ResumedEvent(event.cursor, self._stalled_groups.pop())
        yield event

    def _read_events(self, attempt: Attempt) -> Iterator[Event]:
        """Ends only with FencelineError."""
        query = {"prefix": self._prefix, "cursor": self.cursor}
        with _request_stream(attempt, query) as response:
            self._response = response
            if not response.headers.get("Content-Type", "").startswith("text/event-stream"):
                raise FencelineError("BAD_RESPONSE", f"{response.url} is not an event stream")
            cause = "the stream has ended"
            try:
                for event in _parse_events(_read_lines(response.raw, self._closure)):
                    yield event
                    if isinstance(event, StalledEvent) and self._transport.leave_isolated_gateway(
                        attempt.gateway, event.group
                    ):
                        detail = f"{attempt.gateway.url} does not reach group={event.group}"
                        raise FencelineError("UNAVAILABLE", detail, is_retryable=True)
            except (urllib3.exceptions.HTTPError, OSError) as error:
                cause = str(error)
        if not self._closure.is_set():
            self._transport.skip_gateway(attempt.gateway)
        raise FencelineError("UNAVAILABLE", f"{attempt.gateway.url}: {cause}", is_retryable=True)


def _request_stream(attempt: Attempt, query: dict[str, str]) -> requests.Response:
    """Waits for the head only for the attempt's timeout, although the socket's is longer."""
    future: Future[requests.Response] = Future()

    def send_request() -> None:
        stream_attempt = replace(attempt, timeout_seconds=SILENCE_TIMEOUT_SECONDS)
        try:
            future.set_result(
                stream_attempt.send_request("GET", "/v1/effects", query=query, is_stream=True)
            )
        except Exception as error:
            future.set_exception(error)

    def close_response(_: object) -> None:
        if not future.exception():
            future.result().close()

    threading.Thread(target=send_request, daemon=True).start()
    try:
        return future.result(attempt.timeout_seconds)
    except TimeoutError:
        future.add_done_callback(close_response)
        detail = f"{attempt.gateway.url} has not answered within {attempt.timeout_seconds:g} s"
        raise FencelineError("UNAVAILABLE", detail, is_retryable=True) from None


def _read_lines(body: urllib3.BaseHTTPResponse, closure: threading.Event) -> Iterator[bytes]:
    """Yields each complete line as soon as it has arrived."""
    line = bytearray()
    while not closure.is_set() and (chunk := body.read1(1 << 16, decode_content=True)):
        for piece in io.BytesIO(chunk):
            line += piece
            if piece.endswith(b"\n"):
                yield bytes(line[:-1])
                line.clear()


def _parse_events(lines: Iterator[bytes]) -> Iterator[Event]:
    """Drops an event that the end of the connection has truncated, and any of an unknown type."""
    fields: dict[bytes, bytes] = {}
    for line in lines:
        if line:
            name, _, value = line.partition(b": ")
            fields[name] = value
            continue
        event_type = fields.get(b"event", b"").decode()
        if event_type == "error":
            raise create_problem_error(msgspec.json.decode(fields[b"data"]))
        if event_type in EVENT_TYPES:
            data: JsonObject = msgspec.json.decode(fields[b"data"])
            for branch in data.get("branches", ()):
                branch["effects"] = [
                    {"effect": effect, "version": effect["version"]} for effect in branch["effects"]
                ]
            yield convert_json(data | {"cursor": fields[b"id"].decode()}, EVENT_TYPES[event_type])
        fields = {}
