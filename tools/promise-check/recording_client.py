"""Calls the gateways and the command line, and records each call with its start and end time."""

import http.client
import json
import os
import subprocess
import threading
import time
from pathlib import Path
from urllib.parse import urlencode, urlsplit

from reference_model import Json

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = str(REPOSITORY_ROOT / "bin/fenceline")
SHORT_RUN_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:+UseSerialGC -Xmx640m"
# Recorded for a commit that omits them, and not sent.
COMMIT_DEFAULTS: Json = {"certificate_format": 2}
QUERY_ROUTES = {"lookup": "", "explain": "/explanation", "commands": "/commands"}
CLOCK_ORIGIN_NS = time.time_ns() - time.monotonic_ns()


def get_time_us() -> int:
    """Returns Unix microseconds that are monotonic within this process."""
    return (CLOCK_ORIGIN_NS + time.monotonic_ns()) // 1000


def run_command(*arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [LAUNCHER, *map(str, arguments)],
        input=stdin,
        capture_output=True,
        text=True,
        timeout=180,
        env=os.environ | {"FENCELINE_JAVA_OPTIONS": SHORT_RUN_JAVA_OPTIONS},
    )


def record_command(*arguments: object) -> Json:
    try:
        result = run_command(*arguments)
    except subprocess.TimeoutExpired as error:
        return {"exit_code": None, "output": f"no result in {error.timeout} s"}
    return {"exit_code": result.returncode, "output": result.stdout + result.stderr}


def parse_json_lines(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


def build_decision_request(
    kind: str, decision: Json, fields: Json
) -> tuple[str, Json | None, Json]:
    """Returns the path, the body and the recorded fields.

    `ranking` is recorded and not sent: the branches that `branch_ids` stands for.
    """
    defaults = COMMIT_DEFAULTS if kind == "commit" else {}
    recorded = {"kind": kind, "decision": decision} | defaults | fields
    if kind in QUERY_ROUTES:
        return f"/v1/decisions{QUERY_ROUTES[kind]}?{urlencode(decision | fields)}", None, recorded
    body = decision | {key: value for key, value in fields.items() if key != "ranking"}
    return f"/v1/decisions/{kind}", body, recorded


class JsonLinesLog:
    def __init__(self, path: Path) -> None:
        self.file = path.open("a", buffering=1)
        self.lock = threading.Lock()
        self.rows: list[Json] = []

    def append_row(self, row: Json) -> None:
        with self.lock:
            self.file.write(json.dumps(row) + "\n")
            self.rows.append(row)


class Gateway:
    """One coordinator's gateway. A call whose connection fails has the status 0."""

    def __init__(self, directory: Path, index: int, url: str, log: JsonLinesLog) -> None:
        self.name = f"coordinator-{index}"
        self.address = urlsplit(url).netloc
        token = (directory / f"keys/{self.name}.token").read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}"}
        self.log = log
        self.thread_state = threading.local()

    def send_request(self, path: str, body: Json | None, fields: Json) -> Json:
        if not hasattr(self.thread_state, "connection"):
            self.thread_state.connection = http.client.HTTPConnection(self.address, timeout=30)
        connection = self.thread_state.connection
        call = fields | {"client": self.name, "start_us": get_time_us()}
        try:
            payload = json.dumps(body).encode() if body else None
            connection.request("POST" if body else "GET", path, payload, self.headers)
            response = connection.getresponse()
            call |= {"status": response.status, "response": json.loads(response.read())}
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            call |= {"status": 0, "response": {"detail": repr(error)}}
        self.log.append_row(call | {"end_us": get_time_us()})
        if call["status"] in (0, 429):
            time.sleep(0.2)
        return call

    def call_decision(self, kind: str, decision: Json, **fields: object) -> Json:
        return self.send_request(*build_decision_request(kind, decision, fields))

    def read_resource(self, resource: str) -> Json:
        fields = {"kind": "read", "resource": resource}
        return self.send_request(f"/v1/resources/{resource}", None, fields)

    def read_history(self, resource: str, from_version: int, limit: int) -> Json:
        query = {"from_version": from_version, "limit": limit}
        fields = {"kind": "history", "resource": resource} | query
        path = f"/v1/resources/{resource}/history?{urlencode(query)}"
        return self.send_request(path, None, fields)


class CommandLineClient:
    """Each call is a new client process. Output that is not JSON has the status 0."""

    def __init__(self, directory: Path, log: JsonLinesLog) -> None:
        key_names = sorted(path.stem for path in directory.glob("keys/coordinator-*.token"))
        coordinator = key_names[-1].removeprefix("coordinator-")
        self.options = ["--directory", str(directory), "--coordinator", coordinator]
        self.log = log

    def run_call(self, fields: Json, arguments: list[str], stdin: str = "") -> Json:
        start_us = get_time_us()
        result = run_command(*arguments, *self.options, stdin=stdin)
        call = fields | {"client": f"cli-{start_us}", "start_us": start_us, "end_us": get_time_us()}
        if result.stdout.startswith("{"):
            response = json.loads(result.stdout)
            status = 504 if response.get("outcome") == "UNKNOWN" else 200
            if response.get("outcome") == "COMMITTED" and result.returncode != 0:
                status = 409
            call |= {"status": status, "response": response}
        else:
            call |= {"status": 0, "response": {"detail": result.stderr[-300:]}}
        self.log.append_row(call)
        return call

    def commit_decision(self, decision: Json, branches: list[Json]) -> Json:
        date = str(decision["date"])
        if decision["date"] % 86400 == 0:
            date = time.strftime("%Y-%m-%d", time.gmtime(decision["date"]))
        arguments = ["decision", "commit", "--home", decision["home"], "--name", decision["name"]]
        fields = {"kind": "commit", "decision": decision, "branches": branches} | COMMIT_DEFAULTS
        arguments += ["--date", date, "--timeout-ms", "5000", "-"]
        return self.run_call(fields, arguments, json.dumps({"branches": branches}))

    def read_resource(self, resource: str) -> Json:
        return self.run_call({"kind": "read", "resource": resource}, ["resource", "read", resource])
