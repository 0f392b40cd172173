"""Checks of reads, histories and deliveries. Each yields one message for each violation."""

import heapq
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import pairwise, zip_longest

from reference_model import (
    Json,
    get_decision_key,
    get_observed_version,
    get_page_offset,
    group_by_resource,
    parse_state,
    select_writes,
)
from run_record import RunRecord, VersionTimeline


def check_only_winners_visible(record: RunRecord) -> Iterator[str]:
    for resource, entries in record.histories.items():
        for entry in entries:
            winner_id = record.winners.get(get_decision_key(entry["decision"]), {}).get("branch_id")
            resources = group_by_resource(record.branches.get(entry["branch_id"], []))
            if entry["branch_id"] != winner_id or resource not in resources:
                yield f"{resource} shows an effect that no winner has: {entry}"


def check_read_values(record: RunRecord) -> Iterator[str]:
    for call in record.select_calls("read"):
        resource, state = call["resource"], parse_state(call["response"])
        if record.states[resource][state.version : state.version + 1] != [state]:
            yield f"{resource}: the read at {call['start_us']} is no committed state: {state}"
        elif state.version > record.requested[resource].get_version_before(call["end_us"]):
            yield f"{resource}: version={state.version} was read before its commit was requested"
    for call in record.select_calls("history"):
        entries, offset = call["response"]["entries"], get_page_offset(call)
        if entries != record.histories[call["resource"]][offset : offset + len(entries)]:
            yield f"{call['resource']}: the page at {call['start_us']} differs from the final one"


def list_skipped_commands(record: RunRecord) -> frozenset[tuple[str, int]]:
    """Returns the resource and timestamp of each command that `external recover` has skipped.

    A recovery may skip only its own groups' commands, whose commit was requested before its end.
    """
    return frozenset(
        (row["resource"], row["commit_timestamp"])
        for row in record.final_state.get("skipped_commands", [])
        for fault in record.faults
        if row["group"] in fault.get("skipping_groups", [])
        and record.get_request_time(record.winners.get(row["name"], {}).get("branch_id", ""))
        < fault["end_us"]
    )


def check_deliveries(record: RunRecord) -> Iterator[str]:
    return compare_deliveries(
        record, record.final_state["deliveries"], "", list_skipped_commands(record)
    )


def list_stream_rows(events: list[Json]) -> list[Json]:
    return [
        branch | {"time_us": event["end_us"]}
        for event in events
        for branch in event["response"]["branches"]
    ]


def check_effect_streams(record: RunRecord) -> Iterator[str]:
    rows = [
        row
        for row in list_stream_rows(record.select_calls("stream"))
        if any(effect["resource"] in record.histories for effect in row["effects"])
    ]
    return compare_deliveries(record, rows)


def compare_deliveries(
    record: RunRecord,
    rows: list[Json],
    prefix: str = "",
    skipped: frozenset[tuple[str, int]] = frozenset(),
) -> Iterator[str]:
    """`rows` has exactly the committed effects of `prefix`, in order and never early.

    The external service's rows have a `group`. A moved zone's order spans several such records.
    """
    delivered: dict[str, dict[int | None, list[Json]]] = defaultdict(lambda: defaultdict(list))
    for row in rows:
        if row["time_us"] < record.get_request_time(row["branch_id"]):
            yield f"delivery before any commit request: {row}"
        stamp = {key: row[key] for key in ("branch_id", "commit_timestamp")}
        for effect in select_writes(row["effects"]):
            delivered[effect["resource"]][row.get("group")].append(effect | stamp)
    for resource in sorted(delivered.keys() | record.list_resources(prefix)):
        actual = list(heapq.merge(*delivered[resource].values(), key=lambda e: e["version"]))
        expected = [
            effect | {key: entry[key] for key in ("branch_id", "commit_timestamp", "version")}
            for entry in record.histories.get(resource, [])
            for effect in select_writes(entry["effects"])
            if "command" not in effect or (resource, entry["commit_timestamp"]) not in skipped
        ]
        if not resource.startswith(prefix):
            yield f"{resource} is outside {prefix=}"
        elif actual != expected:
            pair = next(pair for pair in zip_longest(actual, expected) if pair[0] != pair[1])
            yield f"{resource}: the delivery {pair[0]} differs from the history's {pair[1]}"


def check_commit_order(record: RunRecord) -> Iterator[str]:
    for resource, entries in record.histories.items():
        if [entry["version"] for entry in entries] != list(range(1, len(entries) + 1)):
            yield f"{resource}: versions are not consecutive"
        for earlier, later in pairwise(entries):
            if earlier["commit_timestamp"] >= later["commit_timestamp"]:
                yield f"{resource}: the timestamp is out of order at version={later['version']}"


def check_feasibility(record: RunRecord) -> Iterator[str]:
    """Each winner is feasible on the state that precedes its commit timestamp."""
    for resource, entries in record.histories.items():
        if len(record.states[resource]) <= len(entries):
            yield f"{resource}: version={len(record.states[resource])} is infeasible"
    for name, winner in record.winners.items():
        for effect in record.branches.get(winner["branch_id"], []):
            is_missing = record.loss.is_reported_missing(name, effect["resource"])
            if effect["op"] == "expect_version" and not is_missing:
                entries, timestamp = (
                    record.histories[effect["resource"]],
                    winner["commit_timestamp"],
                )
                version = bisect_left(entries, timestamp, key=lambda e: e["commit_timestamp"])
                if version != effect["version"]:
                    yield f"decision={name} committed {effect} on version={version}"


def check_read_freshness(record: RunRecord) -> Iterator[str]:
    """A read includes every certificate, and every read, that was returned before its start."""
    reads = record.select_calls("read")
    observed = {
        resource: VersionTimeline((call["end_us"], call["response"]["version"]) for call in calls)
        for resource, calls in group_by_resource(reads).items()
    }
    for call in reads + record.select_calls("history"):
        resource, response = call["resource"], call["response"]
        timelines = [record.certified[resource], observed.get(resource, VersionTimeline([]))]
        lowest = max(timeline.get_version_before(call["start_us"]) for timeline in timelines)
        version = get_observed_version(call)
        if version < lowest and not response.get("next_version"):
            yield f"{resource}: {call['kind']} at {call['start_us']} has {version=}, below {lowest}"


def check_real_time_order(record: RunRecord) -> Iterator[str]:
    """A branch follows the certificates returned before its launch, or to its own client."""
    get_certified = cache(record.build_certified)
    for resource, entries in record.histories.items():
        for entry in entries:
            branch_id = entry["branch_id"]
            bounds = [
                max(
                    record.certified[resource].get_version_before(
                        record.launch_times[branch_id, call["client"]]
                    ),
                    get_certified(resource, call["client"]).get_version_before(call["start_us"]),
                )
                for call in record.commit_calls.get(branch_id, [])
            ]
            if entry["version"] <= min(bounds, default=0):
                yield f"{resource}: version={entry['version']} was sent after version={min(bounds)}"
