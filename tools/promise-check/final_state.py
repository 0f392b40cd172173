"""After the faults end: settles every decision, and reads every resource and the ledger."""

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain
from pathlib import Path

from effect_stream import EffectStream
from local_cluster import wait_until
from recording_client import Gateway, get_time_us, parse_json_lines, record_command, run_command
from reference_model import Json, find_group
from run_record import resolve_implicit_dates, should_retry

PROGRESS_TIMEOUT_SECONDS = 120
COMPENSATION_TIMEOUT_SECONDS = 20
LEDGER_ROW_TYPES = ("delivery", "skipped_command")


def list_resources(calls: list[Json]) -> list[str]:
    branches = [branch for call in calls for branch in call.get("branches", [])]
    return sorted(
        {effect["resource"] for branch in branches for effect in branch["effects"]}
        | {call["resource"] for call in calls if "resource" in call}
    )


def read_ledger_record(
    directory: Path, group: int, row_types: tuple[str, ...] = ("delivery",)
) -> list[Json]:
    result = run_command("external", "record", "--directory", directory, "--group", group)
    rows = parse_json_lines(result.stdout)
    return [row | {"group": group} for row in rows if row["type"] in row_types]


class FinalStateCollector:
    def __init__(self, directory: Path, gateway: Gateway) -> None:
        self.directory, self.gateway = directory, gateway
        self.histories: dict[str, list[Json]] = {}
        self.added_groups: set[int] = set()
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

    def read_ledger_rows(self, groups: list[int], histories: dict[str, list[Json]]) -> Json:
        """Polls the records until they have the last entry of each history, or the deadline."""
        expected = {(r, each[-1]["commit_timestamp"]) for r, each in histories.items() if each}
        read_rows = partial(read_ledger_record, self.directory, row_types=LEDGER_ROW_TYPES)
        while True:
            with ThreadPoolExecutor() as pool:
                rows = list(chain.from_iterable(pool.map(read_rows, groups)))
            skipped = [row for row in rows if row["type"] == "skipped_command"]
            deliveries = [
                row
                for row in rows
                if any(effect["resource"] in histories for effect in row.get("effects", []))
            ]
            recorded = {(row["resource"], row["commit_timestamp"]) for row in skipped} | {
                (e["resource"], row["commit_timestamp"])
                for row in deliveries
                for e in row["effects"]
            }
            if expected <= recorded or time.monotonic() > self.deadline:
                return {"deliveries": deliveries, "skipped_commands": skipped}
            time.sleep(1)

    def drain_stream(self, stream: EffectStream, histories: dict[str, list[Json]]) -> None:
        remaining = [resource for resource in histories if resource.startswith(stream.prefix)]

        def is_done() -> bool:
            while remaining and stream.versions.get(remaining[-1], 0) >= len(
                histories[remaining[-1]]
            ):
                remaining.pop()
            return not remaining or time.monotonic() > self.deadline

        while not is_done():
            stream.follow_until(self.gateway, is_done)

    def settle_other_logs(self, output_directory: Path) -> set[str]:
        """Settles the decisions that calls.jsonl lacks, and returns their resources."""
        return set()

    def read_command_states(self, output_directory: Path) -> None:
        """Only executors report results, so a cluster without them has none to read."""

    def collect_state(self, output_directory: Path, operator_directory: Path) -> None:
        """`operator_directory` has the current cluster file and the saved receipts."""
        cluster = json.loads((operator_directory / "cluster.json").read_text())
        calls = parse_json_lines((output_directory / "calls.jsonl").read_text())
        calls = resolve_implicit_dates(calls)
        start_us = get_time_us()
        other_resources = self.settle_other_logs(output_directory)
        self.reset_deadline()
        decisions = {c["decision"]["name"]: c["decision"] for c in calls if "decision" in c}
        compensated = {c["decision"]["name"] for c in calls if c["kind"] == "compensate"}
        resources = sorted(other_resources.union(list_resources(calls)))
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(self.settle_decision, decisions.values()))
            list(pool.map(self.settle_compensation, [decisions[name] for name in compensated]))
            histories = dict(zip(resources, pool.map(self.read_entries, resources), strict=True))
        for terminal in sorted({resource.split("/")[0] for resource in resources}):
            self.drain_stream(EffectStream(terminal, calls), histories)
        for prefix in sorted({call["prefix"] for call in calls if call["kind"] == "prefix_stream"}):
            self.drain_stream(EffectStream(prefix, calls, "prefix_stream"), histories)
        groups = {find_group(cluster, resource) for resource in resources} | self.added_groups
        ledger_rows = self.read_ledger_rows(sorted(groups), histories)
        self.read_command_states(output_directory)
        final_state = {
            "cluster": cluster,
            "operator_directory": str(operator_directory.resolve()),
            "start_us": start_us,
            "histories": histories,
            **ledger_rows,
            "commands": {
                name: record_command(*name.split(), "--directory", self.directory)
                for name in ("external status", "audit")
            },
        }
        (output_directory / "final.json").write_text(json.dumps(final_state))
