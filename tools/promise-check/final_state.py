"""After the faults end: settles every decision, and reads every resource and the ledger."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from effect_stream import EffectStream
from local_cluster import wait_until
from recording_client import Gateway, get_time_us, parse_json_lines, record_command, run_command
from reference_model import Json, find_group
from run_record import resolve_implicit_dates, should_retry

PROGRESS_TIMEOUT_SECONDS = 120
COMPENSATION_TIMEOUT_SECONDS = 20


def list_resources(calls: list[Json]) -> list[str]:
    branches = [branch for call in calls for branch in call.get("branches", [])]
    return sorted(
        {effect["resource"] for branch in branches for effect in branch["effects"]}
        | {call["resource"] for call in calls if "resource" in call}
    )


def read_ledger_record(directory: Path, group: int) -> list[Json]:
    result = run_command("external", "record", "--directory", directory, "--group", group)
    return [row for row in parse_json_lines(result.stdout) if row["type"] == "delivery"]


class FinalStateCollector:
    def __init__(self, directory: Path, gateway: Gateway) -> None:
        self.directory, self.gateway = directory, gateway
        self.histories: dict[str, list[Json]] = {}
        self.reset_deadline()

    def reset_deadline(self) -> None:
        self.deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS

    def retry_call(self, send_call: Callable[[], Json]) -> Json:
        """Also returns a refusal of the date, which `check_retention` judges."""
        while (call := send_call())["status"] not in (200, 410):
            if time.monotonic() > self.deadline:
                raise TimeoutError(f"P5: no answer for {PROGRESS_TIMEOUT_SECONDS} s: {call}")
            time.sleep(0.2)
        response: Json = call["response"]
        return response

    def settle_decision(self, decision: Json) -> None:
        response = self.retry_call(lambda: self.gateway.call_decision("lookup", decision))
        if response.get("outcome") == "UNDECIDED":
            self.retry_call(lambda: self.gateway.call_decision("abort", decision))

    def settle_compensation(self, decision: Json) -> None:
        """`check_progress` reports a timeout, so that the other checks still get a record."""
        wait_until(
            lambda: not should_retry(self.gateway.call_decision("compensate", decision)),
            COMPENSATION_TIMEOUT_SECONDS,
        )

    def read_history_page(self, resource: str, from_version: int) -> Json:
        return self.retry_call(lambda: self.gateway.read_history(resource, from_version, 500))

    def read_entries(self, resource: str) -> list[Json]:
        """Returns the whole history, of which it reads the part after the previous call's."""
        self.retry_call(lambda: self.gateway.read_resource(resource))
        entries = self.histories.setdefault(resource, [])
        next_version = len(entries) + 1
        while next_version:
            page = self.read_history_page(resource, next_version)
            entries += page["entries"]
            next_version = page["next_version"]
        return entries

    def read_deliveries(self, group: int, histories: dict[str, list[Json]]) -> list[Json]:
        """Polls the record until it has the last version in `histories`, or until the deadline."""
        expected = {(resource, len(entries)) for resource, entries in histories.items() if entries}
        while True:
            rows = [
                row
                for row in read_ledger_record(self.directory, group)
                if any(effect["resource"] in histories for effect in row["effects"])
            ]
            delivered = {(e["resource"], e["version"]) for row in rows for e in row["effects"]}
            if expected <= delivered or time.monotonic() > self.deadline:
                return rows
            time.sleep(1)

    def drain_stream(self, stream: EffectStream, histories: dict[str, list[Json]]) -> None:
        def is_done() -> bool:
            return time.monotonic() > self.deadline or all(
                stream.versions.get(resource, 0) >= len(entries)
                for resource, entries in histories.items()
                if resource.startswith(f"{stream.terminal}/")
            )

        while not is_done():
            stream.follow_until(self.gateway, is_done)

    def collect_state(self, output_directory: Path, operator_directory: Path) -> None:
        """`operator_directory` has the current cluster file and the saved receipts."""
        cluster = json.loads((operator_directory / "cluster.json").read_text())
        calls = parse_json_lines((output_directory / "calls.jsonl").read_text())
        calls = resolve_implicit_dates(calls)
        start_us = get_time_us()
        self.reset_deadline()
        decisions = {c["decision"]["name"]: c["decision"] for c in calls if "decision" in c}
        compensated = {c["decision"]["name"] for c in calls if c["kind"] == "compensate"}
        resources = list_resources(calls)
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(self.settle_decision, decisions.values()))
            list(pool.map(self.settle_compensation, [decisions[name] for name in compensated]))
            histories = dict(zip(resources, pool.map(self.read_entries, resources), strict=True))
        for terminal in sorted({resource.split("/")[0] for resource in resources}):
            self.drain_stream(EffectStream(terminal, calls), histories)
        deliveries = []
        for group in sorted({find_group(cluster, resource) for resource in resources}):
            selected = {r: each for r, each in histories.items() if find_group(cluster, r) == group}
            deliveries += self.read_deliveries(group, selected)
        final_state = {
            "cluster": cluster,
            "operator_directory": str(operator_directory.resolve()),
            "start_us": start_us,
            "histories": histories,
            "deliveries": deliveries,
            "commands": {
                name: record_command(*name.split(), "--directory", self.directory)
                for name in ("external status", "audit")
            },
        }
        (output_directory / "final.json").write_text(json.dumps(final_state))
