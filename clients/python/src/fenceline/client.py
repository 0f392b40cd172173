"""The calls of the HTTP API."""

import os
import time
from collections.abc import Iterator, Sequence
from typing import Self
from urllib.parse import quote

from fenceline._paging import PageReader, read_snapshot
from fenceline._requests import Time, format_branches, format_decision, format_window, send_commit
from fenceline._transport import Gateway, JsonObject, Transport, convert_json
from fenceline.decisions import (
    CommandStatus,
    Compensation,
    DecisionEffects,
    DecisionId,
    Explanation,
    Outcome,
    Window,
)
from fenceline.effects import Branch
from fenceline.errors import FencelineError
from fenceline.launch import Launch
from fenceline.resources import FreeWindows, HeldLease, HistoryEntry, Resource, Snapshot
from fenceline.watch import Watch

FilePath = str | os.PathLike[str]

MAX_WAIT_MS = 1000


class Client:
    """Calls one or more gateways of a cluster. Threads and forked processes may share it.

    Each request is repeated, on the gateways in turn, until it has an answer or timeout_seconds
    have passed. That is safe because the caller names each decision, whose first outcome is final.
    """

    def __init__(
        self,
        gateways: Gateway | Sequence[Gateway],
        *,
        timeout_seconds: float = 30,
        attempt_timeout_seconds: float = 12,
        ca_file: FilePath | None = None,
        client_certificate: tuple[FilePath, FilePath] | None = None,
    ) -> None:
        """client_certificate is a certificate file and a key file, for a proxy that needs one."""
        self._transport = Transport(
            [gateways] if isinstance(gateways, Gateway) else gateways,
            timeout_seconds,
            attempt_timeout_seconds,
            None if ca_file is None else os.fspath(ca_file),
            client_certificate
            and (os.fspath(client_certificate[0]), os.fspath(client_certificate[1])),
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections. Each watch has its own close."""
        self._transport.close_connections()

    def launch(self, decision: DecisionId, branches: Sequence[Branch]) -> Launch:
        """Runs the branches early, and returns once each has a speculative result."""
        return Launch(self._transport, decision, branches)

    def commit(
        self,
        decision: DecisionId,
        branches: Sequence[Branch],
        *,
        certificate_format: int | None = None,
    ) -> Outcome:
        """Commits the first feasible branch, or returns the decision's earlier outcome.

        Raises OutcomeUnknownError if there is no answer, and OtherBranchCommittedError if the
        winner is not among branches.
        """
        body = format_decision(decision) | {"branches": format_branches(branches)}
        return self._transport.run_call(
            lambda attempt: send_commit(attempt, body, certificate_format), is_deciding=True
        )

    def abort(self, decision: DecisionId) -> Outcome:
        """Returns ABORTED, or the decision's earlier outcome."""
        body = format_decision(decision)
        return self._transport.run_call(
            lambda attempt: convert_json(attempt.post_json("/v1/decisions/abort", body), Outcome),
            is_deciding=True,
        )

    def compensate(self, decision: DecisionId, *, remainder: bool = False) -> Compensation:
        """Reverses a committed decision, at most once.

        With remainder, it skips the leases that later decisions have moved, released or taken.
        """
        body = format_decision(decision) | ({"remainder": True} if remainder else {})
        return self._transport.run_call(
            lambda attempt: convert_json(
                attempt.post_json("/v1/decisions/compensate", body), Compensation
            ),
            is_deciding=True,
            describe_unrecorded=lambda result: None if result.compensation else result.status,
        )

    def look_up_decision(self, decision: DecisionId) -> Outcome:
        answer = self._transport.get_json("/v1/decisions", format_decision(decision))
        return convert_json(answer, Outcome)

    def look_up_effects(self, decision: DecisionId) -> DecisionEffects:
        """Like look_up_decision, but it also reads from each group of the winner."""
        query = format_decision(decision) | {"include": "effects"}
        return convert_json(self._transport.get_json("/v1/decisions", query), DecisionEffects)

    def explain_decision(self, decision: DecisionId) -> Explanation:
        answer = self._transport.get_json("/v1/decisions/explanation", format_decision(decision))
        return convert_json(answer, Explanation)

    def read_command_status(self, decision: DecisionId, resource: str) -> CommandStatus:
        query = format_decision(decision) | {"resource": resource}
        answer = self._transport.get_json("/v1/decisions/commands", query)
        return convert_json(answer, CommandStatus)

    def wait_for_commands(
        self, decision: DecisionId, resource: str, timeout_seconds: float
    ) -> CommandStatus:
        """Returns once the state is not PENDING, or with that state after timeout_seconds."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            # Each request is short, so that it stays within the timeout of one attempt.
            wait_ms = max(0, min(MAX_WAIT_MS, round((deadline - time.monotonic()) * 1000)))
            query = format_decision(decision) | {"resource": resource, "wait_ms": wait_ms}
            answer = self._transport.get_json("/v1/decisions/commands", query)
            status = convert_json(answer, CommandStatus)
            if status.state != "PENDING" or wait_ms == 0:
                return status

    def read_resource(
        self, resource: str, start: Time | None = None, end: Time | None = None
    ) -> Resource:
        """Returns the resource with all its leases that overlap the window, at one version."""
        state = self._transport.get_json(_format_path(resource), format_window(start, end))
        if state["has_more_leases"]:
            return self.read_resources([resource], start, end).items[0]
        return convert_json(state, Resource)

    def read_history(self, resource: str, from_version: int = 1) -> Iterator[HistoryEntry]:
        """Yields the committed branches in order, and requests each page when it is needed."""
        next_version: int | None = from_version
        while next_version is not None:
            query = {"from_version": next_version}
            page = self._transport.get_json(f"{_format_path(resource)}/history", query)
            if page["is_pruned"]:
                raise FencelineError(
                    "DATE_OUT_OF_RETENTION",
                    f"the history is pruned; pass from_version={page['pruned_version'] + 1}",
                )
            yield from convert_json(page["entries"], list[HistoryEntry])
            next_version = page["next_version"]

    def find_free_windows(
        self, resource: str, start: Time, end: Time, min_seconds: int = 1
    ) -> Iterator[Window]:
        """Yields one resource's free windows in order, and requests each page when it is needed."""
        query = format_window(start, end) | {"min_seconds": min_seconds}
        while query["from"] is not None:
            page = self._transport.get_json(f"{_format_path(resource)}/free-windows", query)
            yield from convert_json(page["windows"], list[Window])
            query["from"] = page["next_from"]

    def list_resources(
        self, prefix: str, start: Time | None = None, end: Time | None = None
    ) -> Snapshot[Resource]:
        """Returns the written resources whose names start with prefix."""
        query = format_window(start, end) | {"prefix": prefix}
        return read_snapshot(self._create_getter("/v1/resources", query), "resources", Resource)

    def read_resources(
        self, resources: Sequence[str], start: Time | None = None, end: Time | None = None
    ) -> Snapshot[Resource]:
        body = format_window(start, end) | {"resources": _list_names(resources)}
        return read_snapshot(self._create_poster("/v1/resources/read", body), "resources", Resource)

    def list_free_windows(
        self, selection: str | Sequence[str], start: Time, end: Time, min_seconds: int = 1
    ) -> Snapshot[FreeWindows]:
        """selection is a prefix, which covers only written resources, or a list of names."""
        fields = format_window(start, end) | {"min_seconds": min_seconds}
        if isinstance(selection, str):
            read_page = self._create_getter("/v1/free-windows", fields | {"prefix": selection})
        else:
            read_page = self._create_poster(
                "/v1/free-windows", fields | {"resources": list(selection)}
            )
        return read_snapshot(read_page, "resources", FreeWindows)

    def list_leases(
        self, prefix: str, holder: str, start: Time | None = None, end: Time | None = None
    ) -> Snapshot[HeldLease]:
        query = format_window(start, end) | {"prefix": prefix, "holder": holder}
        return read_snapshot(self._create_getter("/v1/leases", query), "leases", HeldLease)

    def watch_effects(self, prefix: str, cursor: str = "now") -> Watch:
        """Streams the effects on the resources whose names start with prefix.

        cursor is now, start, or that of an event or of a snapshot. With now, the watch gets every
        commit that starts after this call has returned.
        """
        return Watch(self._transport, prefix, cursor)

    def _create_getter(self, path: str, query: JsonObject) -> PageReader:
        return lambda token: self._transport.get_json(path, query | token)

    def _create_poster(self, path: str, body: JsonObject) -> PageReader:
        return lambda token: self._transport.run_call(
            lambda attempt: attempt.post_json(path, body | token)
        )


def _format_path(resource: str) -> str:
    segments = resource.split("/")
    if len(segments) != 3:
        raise ValueError(f"{resource=} is not of the form terminal/zone/name")
    if not {".", ".."}.isdisjoint(segments):
        raise ValueError(f"a URL cannot name {resource=}; use read_resources")
    return "/v1/resources/" + quote(resource)


def _list_names(resources: Sequence[str]) -> list[str]:
    if isinstance(resources, str):
        raise TypeError("resources must be a list of names, not one name")
    return list(resources)
