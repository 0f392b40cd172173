"""Checks of what the executors started, and of the results. See docs/commands.md."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from reference_model import Json
from run_record import RunRecord

DEFINITE_STATES = ("EXECUTED", "REFUSED", "FAILED")
MAX_CLAIMED_COMMANDS = 64


def index_commands(record: RunRecord) -> dict[str, Json]:
    """Returns each committed command's history entry by its text, which is unique in a run."""
    return {
        effect["command"]: entry | {"resource": resource}
        for resource, entries in record.histories.items()
        for entry in entries
        for effect in entry["effects"]
        if effect["op"] == "external_command"
    }


def list_starts(record: RunRecord) -> list[Json]:
    starts = (row for row in record.executions if row["event"] == "start")
    return sorted(starts, key=lambda row: row["time_us"])


def index_observations(record: RunRecord) -> dict[str, list[Json]]:
    """Returns the reports that planners read for each command, in the order of the calls' start."""
    observations = defaultdict(list)
    for call in record.select_calls("commands"):
        for report in call["response"].get("reports", []):
            times = {"start_us": call["start_us"], "end_us": call["end_us"]}
            observations[report["command"]].append(report | times)
    return observations


def check_command_starts(record: RunRecord) -> Iterator[str]:
    """Only a winner's command starts, at most once, and never before its commit request."""
    commands, first_starts = index_commands(record), dict[str, Json]()
    for start in list_starts(record):
        entry = commands.get(start["command"])
        if not entry or (entry["resource"], entry["decision"]["name"]) != (
            start["resource"],
            start["name"],
        ):
            yield f"no winner has the command of {start}"
        elif start["time_us"] < record.get_request_time(entry["branch_id"]):
            yield f"a command started before any commit request: {start}"
        if (first := first_starts.setdefault(start["command"], start)) is not start:
            yield f"a command started twice: {first} and {start}"


def check_command_order(record: RunRecord) -> Iterator[str]:
    """Equipment that refuses lower tokens gets each resource's commands in commit order."""
    commands = index_commands(record)
    instances: dict[tuple[int, ...], str] = {}
    highest_tokens: dict[int, list[int]] = {}
    accepted_versions = defaultdict(list)
    for start in list_starts(record):
        group, token = start["group"], start["token"]
        if instances.setdefault((group, *token), start["instance"]) != start["instance"]:
            yield f"two instances have {token=} in {group=}"
        highest_tokens[group] = max(token, highest_tokens.get(group, []))
        if token == highest_tokens[group] and start["command"] in commands:
            accepted_versions[start["resource"]].append(commands[start["command"]]["version"])
    for resource, versions in accepted_versions.items():
        for earlier, later in pairwise(versions):
            if later < earlier:
                yield f"{resource}: the command of version={later} started after version={earlier}"


def list_definite_reports(rows: list[Json]) -> list[Json]:
    """Adds `confirmed_us` to the definite results in one command's `rows`."""
    confirmations = {
        (row["state"], row["result"]): row["time_us"]
        for row in rows
        if row["event"] == "confirmation"
    }
    return [
        row | {"confirmed_us": confirmations.get((row["state"], row["result"]), math.inf)}
        for row in rows
        if row["event"] != "confirmation" and row["state"] in DEFINITE_STATES
    ]


def check_command_results(record: RunRecord) -> Iterator[str]:
    """A definite result is the first that was reported, and it never changes."""
    rows_by_command = defaultdict(list)
    for row in record.executions:
        rows_by_command[row["command"]].append(row)
    for command, observations in index_observations(record).items():
        reports = list_definite_reports(rows_by_command[command])
        definite = [each for each in observations if each["state"] in DEFINITE_STATES]
        if len(results := {(each["state"], each["result"]) for each in definite}) > 1:
            yield f"{command=} has the definite {results=}"
        confirmed_us = min((report["confirmed_us"] for report in reports), default=math.inf)
        known_us = min([confirmed_us, *(each["end_us"] for each in definite)])
        for each in observations:
            if each["state"] not in DEFINITE_STATES:
                is_correct = each["start_us"] <= known_us
            elif not rows_by_command[command]:
                # Its instance lost its epoch before the start.
                is_correct = each["state"] == "REFUSED"
            else:
                is_correct = any(
                    (report["state"], report["result"]) == (each["state"], each["result"])
                    and report["time_us"] <= min(each["end_us"], confirmed_us)
                    for report in reports
                )
            if not is_correct:
                yield f"{command=} has {each}, but its executors have {rows_by_command[command]}"


def check_command_progress(record: RunRecord) -> Iterator[str]:
    """Every command gets a result, and a takeover leaves only claimed ones without a start."""
    commands, observations = index_commands(record), index_observations(record)
    for command in commands:
        states = [each["state"] for each in observations.get(command, [])]
        if not states or states[-1] in ("PENDING", "EXPIRED"):
            yield f"{command=} has no result: {states=}"
    starts = list_starts(record)
    epochs: dict[int, int] = defaultdict(int)
    for start in starts:
        epochs[start["group"]] = max(epochs[start["group"]], start["token"][1])
    skipped_count = len(commands.keys() - {start["command"] for start in starts})
    takeover_count = sum(max(0, epoch - 1) for epoch in epochs.values())
    if skipped_count > MAX_CLAIMED_COMMANDS * takeover_count:
        yield f"{skipped_count} commands never started, with {takeover_count=}"
