"""Checks of snapshots and of the streams from their cursors. See docs/queries.md."""

from collections.abc import Iterator

from reference_model import Json, ResourceState, parse_state
from run_record import RunRecord
from snapshot_workload import WALLET_MARKER


def list_snapshots(record: RunRecord) -> list[Json]:
    """A snapshot from before a restore may hold lost commits."""
    start_us = record.loss.restore.get("end_us", 0)
    return [call for call in record.select_calls("snapshot") if call["start_us"] >= start_us]


def parse_states(record: RunRecord, call: Json) -> dict[str, ResourceState]:
    """Returns the state of each selected resource of the run. An omitted one has version 0."""
    selection = call["selection"]
    listed = {state["resource"]: parse_state(state) for state in call["response"]["resources"]}
    if "prefix" in selection:
        resources = record.list_resources(selection["prefix"])
    else:
        resources = [name for name in selection["resources"] if name in record.histories]
    return {resource: listed.get(resource, ResourceState()) for resource in resources}


def check_snapshot_values(record: RunRecord) -> Iterator[str]:
    """A snapshot holds each resource once, after exactly the commits up to its timestamp."""
    for call in list_snapshots(record):
        timestamp = call["response"]["snapshot_timestamp"]
        names = [state["resource"] for state in call["response"]["resources"]]
        if len(names) != len(set(names)):
            yield f"the snapshot at {timestamp=} repeats a resource"
        for resource, state in parse_states(record, call).items():
            if state != (expected := record.find_state(resource, timestamp)):
                yield f"{resource}: the snapshot at {timestamp=} has {state}, {expected=}"


def check_transfer_sums(record: RunRecord) -> Iterator[str]:
    """It needs no history. A restore that has lost a part may have lost half of a transfer."""
    for call in [] if record.loss.missing_keys else list_snapshots(record):
        states = call["response"]["resources"]
        total = sum(state["balance"] for state in states if WALLET_MARKER in state["resource"])
        if "resources" in call["selection"] and total != 0:
            yield f"the wallets sum to {total} in the snapshot at {call['start_us']}"


def check_snapshot_freshness(record: RunRecord) -> Iterator[str]:
    for call in list_snapshots(record):
        for resource, state in parse_states(record, call).items():
            lowest = record.certified[resource].get_version_before(call["start_us"])
            if state.version < lowest:
                yield f"{resource}: the snapshot at {call['start_us']} lacks version={lowest}"


def check_snapshot_streams(record: RunRecord) -> Iterator[str]:
    """Each resource's versions continue after the snapshot, without a gap or a repeat."""
    snapshots = {
        (call["selection"].get("prefix"), str(call["response"]["snapshot_timestamp"])): call
        for call in record.select_calls("snapshot")
    }
    versions_by_snapshot = {
        key: {state["resource"]: state["version"] for state in call["response"]["resources"]}
        for key, call in snapshots.items()
    }
    for call in record.select_calls("snapshot_stream"):
        key = (f"{call['terminal']}/", call["cursor"].rpartition("@")[2])
        if key not in snapshots:
            yield f"the event id {call['cursor']} has lost its snapshot's timestamp"
            continue
        versions = versions_by_snapshot[key]
        for branch in call["response"]["branches"]:
            for resource, version in {(e["resource"], e["version"]) for e in branch["effects"]}:
                if version != (expected := versions.get(resource, 0) + 1):
                    yield f"{resource}: the stream of {key} has {version=}, not {expected}"
                versions[resource] = version
