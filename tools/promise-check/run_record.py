"""A run's calls, faults and final state, with the indexes that the checks share."""

import json
import math
import os
import subprocess
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, chain
from pathlib import Path

from reference_model import (
    IMPLICIT_DATE,
    Effects,
    Json,
    ResourceState,
    apply_effects,
    build_marker,
    get_decision_key,
)
from restore_loss import RestoreLoss
from zone_moves import ZoneMoves

FINAL_OUTCOMES = ("COMMITTED", "REJECTED", "ABORTED")
CERTIFICATES_PER_PROCESS = 10_000


def find_certificate_errors(
    cluster: Json, certificates: list[Json], directory: str | None = None
) -> list[str | None]:
    """`directory` is the parent of `receipts`, which a certificate of an expired key set needs."""
    script = Path(__file__).with_name("verify-certificates.mjs")

    def verify_batch(first_index: int) -> list[str | None]:
        batch = certificates[first_index : first_index + CERTIFICATES_PER_PROCESS]
        request = json.dumps({"cluster": cluster, "certificates": batch, "directory": directory})
        errors: list[str | None] = json.loads(
            subprocess.check_output(["node", script], input=request, text=True)
        )
        return errors

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        first_indexes = range(0, len(certificates), CERTIFICATES_PER_PROCESS)
        return list(chain.from_iterable(pool.map(verify_batch, first_indexes)))


def should_retry(call: Json) -> bool:
    return call["status"] in (0, 504) or bool(call["response"].get("retryable"))


def resolve_implicit_dates(calls: list[Json]) -> list[Json]:
    """Replaces each implicit date with the date of the first outcome for its name."""
    implicit = [c for c in calls if c.get("decision", {}).get("date") == IMPLICIT_DATE]
    decisions = {
        call["decision"]["name"]: call["decision"] | {"date": call["response"]["decision"]["date"]}
        for call in reversed(implicit)
        if call["response"].get("outcome") in FINAL_OUTCOMES
    }
    return [
        call | {"decision": decisions[call["decision"]["name"]], "has_implicit_date": True}
        if call.get("decision", {}).get("name") in decisions
        else call
        for call in calls
    ]


def derive_compensation_commits(calls: list[Json]) -> list[Json]:
    """Restates the calls of each committed compensation as commits, for the checks of P1 to P4."""
    compensations = [call for call in calls if call["kind"] == "compensate"]
    reversing_effects = {
        call["decision"]["name"]: call["response"]["reversing_effects"]
        for call in reversed(compensations)
        if call["response"].get("status") == "REVERSED"
    }
    return [
        call
        | {
            "kind": "commit",
            "decision": call["decision"] | {"is_compensation": True},
            "branches": [{"effects": reversing_effects[call["decision"]["name"]]}],
            "response": call["response"].get("compensation") or {},
        }
        for call in compensations
        if call["decision"]["name"] in reversing_effects
    ]


class VersionTimeline:
    """The highest version among the (time_us, version) events that precede a time."""

    def __init__(self, events: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(events)
        self.times = [time_us for time_us, _ in ordered]
        self.versions = list(accumulate((version for _, version in ordered), max, initial=0))

    def get_version_before(self, time_us: float) -> int:
        return self.versions[bisect_left(self.times, time_us)]


class RunRecord:
    def __init__(
        self,
        calls: list[Json],
        faults: list[Json],
        final_state: Json,
        executions: Iterable[Json] = (),
    ) -> None:
        """`executions` has the rows of RecordingExecutor.java."""
        self.executions = list(executions)
        self.zone_moves = ZoneMoves(final_state["cluster"], faults)
        self.loss = RestoreLoss(final_state["cluster"], faults)
        calls = self.loss.remove_lost_reads(resolve_implicit_dates(calls))
        self.calls = sorted(calls, key=lambda call: call["start_us"])
        self.faults, self.final_state = faults, final_state
        self.cluster: Json = final_state["cluster"]
        self.histories: dict[str, list[Json]] = final_state["histories"]
        self.decision_calls: dict[str, list[Json]] = defaultdict(list)
        # The calls that returned an outcome, by decision key, in order of their end.
        self.answers: dict[str, list[Json]] = defaultdict(list)
        self.branches: dict[str, Effects] = {}
        self.commit_calls: dict[str, list[Json]] = defaultdict(list)
        self.launch_times: dict[tuple[str, str], int] = {}
        self.answered_calls: dict[str, list[Json]] = defaultdict(list)
        for call in self.calls:
            if call["status"] == 200:
                self.answered_calls[call["kind"]].append(call)
        calls = [c for c in self.calls + derive_compensation_commits(self.calls) if "decision" in c]
        self.winning_ids = {call["response"].get("branch_id") for call in calls}
        for call in calls:
            self.index_decision_call(call)
        for answers in self.answers.values():
            answers.sort(key=lambda call: call["end_us"])
        self.outcomes = {name: answers[0]["response"] for name, answers in self.answers.items()}
        self.winners = {n: o for n, o in self.outcomes.items() if o["outcome"] == "COMMITTED"}
        self.resources = sorted(self.histories)
        self.states = {resource: self.replay_history(resource) for resource in self.histories}
        self.certified = {resource: self.build_certified(resource) for resource in self.histories}
        self.requested = {
            resource: VersionTimeline(
                (self.get_request_time(entry["branch_id"]), entry["version"]) for entry in entries
            )
            for resource, entries in self.histories.items()
        }

    def index_decision_call(self, call: Json) -> None:
        decision = call["decision"]
        self.decision_calls[get_decision_key(decision)].append(call)
        if call["response"].get("outcome") in FINAL_OUTCOMES:
            self.answers[get_decision_key(decision)].append(call)
        call["ranked_ids"] = []
        if decision["date"] == IMPLICIT_DATE:
            return
        for branch in call.get("branches") or call.get("ranking", []):
            branch_ids = self.zone_moves.list_branch_ids(decision, branch["effects"])
            if decision.get("is_compensation") and decision["name"] in self.loss.missing_keys:
                marked_effects = [*branch["effects"], build_marker(self.cluster, decision)]
                branch_ids += self.zone_moves.list_branch_ids(decision, marked_effects)
            self.branches |= dict.fromkeys(branch_ids, branch["effects"])
            branch_id = next(filter(self.winning_ids.__contains__, branch_ids), branch_ids[0])
            call["ranked_ids"].append(branch_id)
            self.launch_times.setdefault((branch_id, call["client"]), call["start_us"])
            if call["kind"] == "commit":
                self.commit_calls[branch_id].append(call)

    def replay_history(self, resource: str) -> list[ResourceState]:
        """Returns the state at each version, up to the first infeasible entry."""
        states = [ResourceState()]
        for entry in self.histories[resource]:
            if (state := apply_effects(states[-1], entry["effects"])) is None:
                break
            states.append(state)
        return states

    def build_certified(self, resource: str, client: str | None = None) -> VersionTimeline:
        """When each version's certificate was returned, to `client` or to any client."""
        return VersionTimeline(
            (call["end_us"], entry["version"])
            for entry in self.histories[resource]
            for call in self.answers.get(get_decision_key(entry["decision"]), [])
            if client in (None, call["client"])
        )

    def get_request_time(self, branch_id: str) -> float:
        """Returns the start of the first commit call that names the branch, or infinity."""
        calls = self.commit_calls.get(branch_id)
        return calls[0]["start_us"] if calls else math.inf

    def list_possible_versions(self, resource: str, start_us: int, end_us: int) -> range:
        """Returns the replayed versions that may have been current in [start_us, end_us]."""
        lowest = self.certified[resource].get_version_before(start_us)
        highest = self.requested[resource].get_version_before(end_us)
        return range(lowest, min(highest + 1, len(self.states[resource])))

    def list_resources(self, prefix: str) -> list[str]:
        names = self.resources
        return names[bisect_left(names, prefix) : bisect_left(names, prefix + chr(0x10FFFF))]

    def find_version(self, resource: str, timestamp: int) -> int:
        """Returns the version after exactly the commits up to `timestamp`."""
        return bisect_right(
            self.histories[resource], timestamp, key=lambda e: e["commit_timestamp"]
        )

    def find_state(self, resource: str, timestamp: int) -> ResourceState | None:
        """Returns None if an entry up to `timestamp` is infeasible."""
        version, states = self.find_version(resource, timestamp), self.states[resource]
        return states[version] if version < len(states) else None

    def was_committed_before(self, key: str, time_us: int) -> bool:
        return key in self.winners and self.answers[key][0]["end_us"] < time_us

    def get_winning_effects(self, key: str) -> Effects:
        return self.branches.get(self.winners.get(key, {}).get("branch_id", ""), [])

    def select_calls(self, kind: str) -> list[Json]:
        return self.answered_calls[kind]


def read_rows(directory: Path, pattern: str) -> list[Json]:
    rows: list[Json] = []
    for path in sorted(directory.glob(pattern)):
        with path.open() as file:
            # The rows of one parse share the strings of their keys.
            while lines := file.readlines(2**24):
                rows += json.loads(f"[{','.join(lines)}]")
    return rows


def load_record(output_directory: Path) -> RunRecord:
    return RunRecord(
        read_rows(output_directory, "calls*.jsonl"),
        read_rows(output_directory, "faults.jsonl"),
        json.loads((output_directory / "final.json").read_text()),
        read_rows(output_directory, "executions-*.jsonl"),
    )
