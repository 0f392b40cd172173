"""Responses that a cluster cannot be made to send on demand, from a scripted server on loopback."""

import json
import os
import pickle
import socket
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import cast
from unittest import mock

from fenceline import (
    Client,
    DecisionId,
    FencelineError,
    Gateway,
    Lease,
    OutcomeUnknownError,
    PositionEvent,
    PostLedgerLine,
    ResumedEvent,
    StalledEvent,
)

DECISION = DecisionId("T01/quay", "call")
DECISION_JSON = {"home": DECISION.home, "name": DECISION.name, "date": 86_400}
BRANCHES = [[PostLedgerLine("T01/quay/account", 1)]]
TLS_HANDSHAKE_RECORD = b"\x16\x03"
STREAM_HEAD = "HTTP/1.0 200 OK\r\nContent-Type: text/event-stream\r\n\r\n"


def format_response(status: int, body: object) -> str:
    return f"HTTP/1.0 {status} Reason\r\n\r\n{json.dumps(body)}"


def format_problem(status: int, code: str) -> str:
    return format_response(status, {"code": code, "detail": "", "retryable": status in (429, 503)})


def format_compensation(status: str, outcome: object) -> str:
    effects: dict[str, object] = {"reversing_effects": [], "irreversible_commands": []}
    return format_response(200, effects | {"status": status, "compensation": outcome})


def format_event(event_type: str, cursor: str, **data: object) -> str:
    return f"event: {event_type}\nid: {cursor}\ndata: {json.dumps(data)}\n\n"


def format_metrics(*active_replica_counts: int) -> str:
    return "HTTP/1.0 200 OK\r\n\r\n" + "".join(
        f'fenceline_gateway_active_replicas{{group="{group}"}} {count}.0\n'
        for group, count in enumerate(active_replica_counts)
    )


def format_page(
    timestamp: int, lease_start: int, next_page_token: str | None, names: str = "b"
) -> str:
    leases = [{"start": lease_start, "end": lease_start + 1, "holder": "h"}]
    resources = [
        {"resource": f"T01/a/{name}", "version": 1, "balance": 0, "leases": leases}
        for name in names
    ]
    page = {"snapshot_timestamp": timestamp, "cursor": "c", "next_page_token": next_page_token}
    return format_response(200, page | {"resources": resources})


COMMITTED = format_response(200, {"outcome": "COMMITTED", "decision": DECISION_JSON})


class ResponseTest(unittest.TestCase):
    def start_server(self, *responses: str, keeps_last_open: bool = False) -> Gateway:
        """Repeats the last response, and records each request's target in self.targets."""
        targets: list[str] = []
        self.targets = targets

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                targets.append(self.path)
                self.wfile.write(responses[min(len(targets), len(responses)) - 1].encode())
                if keeps_last_open and len(targets) >= len(responses):
                    self.rfile.read()

            do_POST = do_GET

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        self.addCleanup(server.shutdown)
        return Gateway(f"http://127.0.0.1:{server.server_port}", "secret")

    def create_client(self, *gateways: Gateway, timeout_seconds: float = 30) -> Client:
        return self.enterContext(Client(gateways, timeout_seconds=timeout_seconds))

    def create_closed_gateway(self) -> Gateway:
        bound_socket = self.enterContext(socket.socket())
        bound_socket.bind(("127.0.0.1", 0))
        return Gateway(f"http://127.0.0.1:{bound_socket.getsockname()[1]}", "secret")

    def test_repeats_a_commit_after_each_kind_of_transient_failure(self) -> None:
        gateway = self.start_server(
            "",
            "HTTP/1.0 502 Bad Gateway\r\n\r\n<html>",
            "HTTP/1.0 200 OK\r\nContent-Length: 100\r\n\r\n{",
            "HTTP/1.0 200 OK\r\n\r\n{",
            format_response(504, {"outcome": "UNKNOWN", "reason": "timeout"}),
            format_problem(429, "RESOURCE_EXHAUSTED"),
            COMMITTED,
        )
        self.assertTrue(self.create_client(gateway).commit(DECISION, BRANCHES).is_committed)
        self.assertEqual(len(self.targets), 7)

    def test_reports_a_refusal_after_a_lost_response_as_unknown(self) -> None:
        gateway = self.start_server("", format_problem(403, "PERMISSION_DENIED"))
        with self.assertRaisesRegex(OutcomeUnknownError, "PERMISSION_DENIED") as caught:
            self.create_client(gateway).commit(DECISION, BRANCHES)
        self.assertEqual(str(pickle.loads(pickle.dumps(caught.exception))), str(caught.exception))

    def test_reports_a_refusal_after_a_refused_connection_as_itself(self) -> None:
        gateway = self.start_server(
            format_problem(429, "RESOURCE_EXHAUSTED"), format_problem(400, "X")
        )
        with self.assertRaises(FencelineError) as caught:
            self.create_client(self.create_closed_gateway(), gateway).commit(DECISION, BRANCHES)
        self.assertEqual(caught.exception.code, "X")

    def test_leaves_a_gateway_that_refuses_the_token(self) -> None:
        refusing = self.start_server(format_problem(401, "UNAUTHENTICATED"))
        refused_targets = self.targets
        client = self.create_client(refusing, self.start_server(COMMITTED))
        for _ in range(2):
            self.assertTrue(client.commit(DECISION, BRANCHES).is_committed)
        self.assertEqual(len(refused_targets), 1)

    def test_follows_no_redirect(self) -> None:
        gateway = self.start_server("HTTP/1.0 302 Found\r\nLocation: /login\r\n\r\n")
        with self.assertRaisesRegex(FencelineError, "BAD_RESPONSE.*302"):
            self.create_client(gateway).commit(DECISION, BRANCHES)
        self.assertEqual(len(self.targets), 1)

    def test_uses_the_forward_proxy_of_the_environment(self) -> None:
        proxy, gateway = self.start_server(COMMITTED), Gateway("http://gateway.invalid", "secret")
        with mock.patch.dict(os.environ, {"http_proxy": proxy.url}, clear=True):
            self.create_client(gateway).commit(DECISION, BRANCHES)
        self.assertEqual(self.targets, [f"{gateway.url}/v1/decisions/commit"])

    def test_sends_no_token_of_a_loopback_gateway_to_a_proxy(self) -> None:
        proxy = self.start_server(COMMITTED)
        proxy_targets = self.targets
        url = self.start_server(COMMITTED).url
        for variable in ("http_proxy", "ALL_PROXY"):
            for host in ("127.0.0.1", "127.1", "LOCALHOST"):
                with mock.patch.dict(os.environ, {variable: proxy.url}, clear=True):
                    gateway = Gateway(url.replace("127.0.0.1", host), "secret")
                    self.create_client(gateway).commit(DECISION, BRANCHES)
        self.assertEqual((proxy_targets, len(self.targets)), ([], 6))

    def test_reads_a_token_file_with_a_byte_order_mark_and_names_an_invalid_one(self) -> None:
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "planner.token"
        path.write_bytes("secret\r\n".encode("utf-8-sig"))
        self.assertEqual(Gateway.from_token_file("http://127.0.0.1:1", path).token, "secret")
        for content, cause in (("secret".encode("utf-16"), "is UTF-16"), (b"\xe9", "must consist")):
            path.write_bytes(content)
            with self.assertRaisesRegex(ValueError, f"planner.token {cause}"):
                Gateway.from_token_file("http://127.0.0.1:1", path)

    def test_refuses_a_response_that_names_another_decision(self) -> None:
        decision = DecisionId(DECISION.home, DECISION.name, 86_400)
        for difference in ({"home": "T01/other"}, {"name": "other"}, {"date": 0}):
            outcome = {"outcome": "COMMITTED", "decision": DECISION_JSON | difference}
            client = self.create_client(
                self.start_server(
                    format_response(200, outcome),
                    format_response(
                        409, outcome | {"code": "OTHER_BRANCH_COMMITTED", "detail": ""}
                    ),
                    format_compensation("REVERSED", outcome),
                    format_response(200, outcome),
                )
            )
            for _ in range(2):
                with self.assertRaisesRegex(OutcomeUnknownError, "answered a request for"):
                    client.commit(decision, BRANCHES)
            with self.assertRaisesRegex(OutcomeUnknownError, "answered a request for"):
                client.compensate(decision)
            with self.assertRaisesRegex(FencelineError, "BAD_RESPONSE"):
                client.look_up_decision(decision)

    def test_accepts_the_unix_seconds_of_a_date_that_was_sent_as_text(self) -> None:
        decision = DecisionId(DECISION.home, DECISION.name, cast(int, "1970-01-02"))
        client = self.create_client(self.start_server(COMMITTED))
        self.assertEqual(client.commit(decision, BRANCHES).decision.date, 86_400)

    def test_reports_an_unrecorded_compensation_after_a_lost_response_as_unknown(self) -> None:
        for status in ("INFEASIBLE", "NOT_COMMITTED", "NOTHING_TO_REVERSE"):
            client = self.create_client(self.start_server("", format_compensation(status, None)))
            with self.assertRaisesRegex(OutcomeUnknownError, f"then {status}"):
                client.compensate(DECISION)
            self.assertEqual(client.compensate(DECISION).status, status)

    def test_returns_a_recorded_compensation_after_a_lost_response(self) -> None:
        outcome = {"outcome": "COMMITTED", "decision": DECISION_JSON | {"is_compensation": True}}
        gateway = self.start_server("", format_compensation("REVERSED", outcome))
        self.assertEqual(self.create_client(gateway).compensate(DECISION).status, "REVERSED")

    def test_keeps_the_path_prefix(self) -> None:
        gateway = Gateway(self.start_server(COMMITTED).url + "/fenceline/", "secret")
        self.create_client(gateway).abort(DECISION)
        self.assertEqual(self.targets, ["/fenceline/v1/decisions/abort"])

    def test_starts_a_tls_handshake_for_https(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        gateway = Gateway(f"https://127.0.0.1:{listener.getsockname()[1]}", "secret")
        with self.assertRaises(FencelineError):
            self.create_client(gateway, timeout_seconds=0.5).look_up_decision(DECISION)
        received = self.enterContext(listener.accept()[0]).recv(65536)
        self.assertEqual(received[:2], TLS_HANDSHAKE_RECORD)
        self.assertNotIn(b"secret", received)

    def test_refuses_an_unknown_scheme_and_hides_the_token(self) -> None:
        with self.assertRaisesRegex(ValueError, "must start with"):
            Gateway("htps://127.0.0.1:1", "secret")
        self.assertNotIn("secret", repr(Gateway("https://127.0.0.1:1", "secret")))

    def test_restarts_an_expired_snapshot_and_joins_a_split_resource(self) -> None:
        gateway = self.start_server(
            format_page(1, 0, "first"),
            format_problem(410, "SNAPSHOT_EXPIRED"),
            format_page(2, 10, "second"),
            format_page(2, 20, None),
        )
        snapshot = self.create_client(gateway).list_resources("T01/")
        self.assertEqual(snapshot.timestamp, 2)
        leases = [state.leases for state in snapshot.items]
        self.assertEqual(leases, [(Lease(10, 11, "h"), Lease(20, 21, "h"))])

    def test_joins_a_split_resource_that_is_not_at_the_end_of_its_page(self) -> None:
        gateway = self.start_server(format_page(1, 0, "first", "bc"), format_page(1, 5, None, "ab"))
        items = self.create_client(gateway).list_resources("T01/").items
        self.assertEqual(
            [(state.resource, [lease.start for lease in state.leases]) for state in items],
            [("T01/a/a", [5]), ("T01/a/b", [0, 5]), ("T01/a/c", [0])],
        )

    def test_resumes_before_a_truncated_event_and_ends_an_earlier_stall(self) -> None:
        gateway = self.start_server(
            STREAM_HEAD
            + format_event("position", "a")
            + format_event("stalled", "b", group=1, lag_ms=5, detail="down")
            + format_event("position", "c")[:-1],
            STREAM_HEAD
            + format_event("position", "b")
            + format_event("position", "d")
            + format_event("error", "", code="COMMITS_LOST", detail="", retryable=False),
        )
        watch = self.create_client(gateway).watch_effects("T01/")
        self.assertEqual(
            [next(watch) for _ in range(3)],
            [StalledEvent("b", 1, 5, "down"), ResumedEvent("d", 1), PositionEvent("d")],
        )
        self.assertEqual([target.rpartition("=")[2] for target in self.targets], ["now", "b"])
        with self.assertRaisesRegex(FencelineError, "COMMITS_LOST"):
            next(watch)

    def test_opens_a_watch_on_the_next_gateway_after_the_attempt_timeout(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        silent = Gateway(f"http://127.0.0.1:{listener.getsockname()[1]}", "secret")
        healthy = self.start_server(STREAM_HEAD + format_event("position", "a"))
        with Client([silent, healthy], timeout_seconds=20, attempt_timeout_seconds=1) as client:
            self.assertEqual(client.watch_effects("T01/").cursor, "a")

    def test_moves_a_watch_from_a_gateway_that_reaches_only_other_groups(self) -> None:
        stalled = StalledEvent("a", 1, 5, "down")
        stall = format_event("stalled", "a", group=1, lag_ms=5, detail="down")
        partitioned = self.start_server(
            STREAM_HEAD + format_event("position", "a") + 5 * stall,
            format_metrics(0, 5),
            format_metrics(7, 4),
        )
        other = self.start_server(
            format_metrics(7, 4),
            format_metrics(0, 5),
            STREAM_HEAD + format_event("position", "a") + format_event("position", "b"),
        )
        watch = self.create_client(partitioned, other).watch_effects("T01/")
        # It stays while its gateway reaches the group, and while the other does not either.
        self.assertEqual([next(watch) for _ in range(4)], [*3 * [stalled], ResumedEvent("b", 1)])
        self.assertEqual(self.targets, [*2 * ["/metrics"], "/v1/effects?prefix=T01%2F&cursor=a"])

    def test_reports_a_wrong_scheme_as_a_failure_without_effect(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        gateway = Gateway(f"https://127.0.0.1:{listener.getsockname()[1]}", "secret")
        with ThreadPoolExecutor() as executor:
            commit = executor.submit(self.create_client(gateway).commit, DECISION, BRANCHES)
            self.enterContext(listener.accept()[0]).sendall(format_response(400, {}).encode())
            with self.assertRaisesRegex(FencelineError, "TLS_FAILED.*scheme and port"):
                commit.result()

    def test_names_the_port_if_a_server_has_never_answered(self) -> None:
        client = self.create_client(self.start_server(""), timeout_seconds=0.5)
        with self.assertRaisesRegex(OutcomeUnknownError, "never answered.*scheme and port"):
            client.commit(DECISION, BRANCHES)

    def test_keeps_its_gateway_after_another_thread_closes_a_watch(self) -> None:
        other = self.start_server(COMMITTED)
        other_targets = self.targets
        stream = STREAM_HEAD + format_event("position", "a")
        client = self.create_client(self.start_server(stream, keeps_last_open=True), other)
        watch = client.watch_effects("T01/")
        with ThreadPoolExecutor() as executor:
            rest = executor.submit(list, watch)
            with self.assertRaises(TimeoutError):
                rest.result(timeout=0.2)
            watch.close()
        with client.watch_effects("T01/"):
            self.assertEqual((len(self.targets), other_targets), (2, []))

    def test_closes_a_waiting_watch_from_another_thread(self) -> None:
        events = format_event("position", "a") + format_event("position", "b")
        gateway = self.start_server(STREAM_HEAD + events, keeps_last_open=True)
        watch = self.create_client(gateway).watch_effects("T01/")
        self.assertEqual(next(watch), PositionEvent("b"))
        with ThreadPoolExecutor() as executor:
            rest = executor.submit(list, watch)
            with self.assertRaises(TimeoutError):
                rest.result(timeout=0.2)
            watch.close()
            self.assertEqual(rest.result(timeout=10), [])
