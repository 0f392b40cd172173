"""Checks of streams that select a prefix. See docs/queries.md and docs/http-api.md."""

from collections import defaultdict
from collections.abc import Iterator

from reference_model import Json, group_by_resource, select_writes
from resource_checks import compare_deliveries, list_stream_rows
from run_record import RunRecord


def check_prefix_streams(record: RunRecord) -> Iterator[str]:
    """A stream from the first block has exactly the effects of its prefix, once and in order."""
    calls = [call for call in record.calls if call["kind"] == "prefix_stream"]
    for prefix in sorted({call["prefix"] for call in calls}):
        events = [call for call in calls if call["prefix"] == prefix and call["status"] == 200]
        yield from compare_deliveries(record, list_stream_rows(events), prefix)


def is_first_version(record: RunRecord, event: Json, resource: str, version: int) -> bool:
    """Whether the watch of `event` may begin with this `version` of `resource`."""
    if "snapshot_timestamp" in event:
        return version == record.find_version(resource, event["snapshot_timestamp"]) + 1
    if version <= record.certified[resource].get_version_before(event["requested_us"]):
        return False
    return version - 1 <= record.requested[resource].get_version_before(event["opened_us"])


def check_watches(record: RunRecord) -> Iterator[str]:
    """A watch continues its snapshot, or `now`, with the committed effects of its prefix."""
    versions_by_watch: dict[str, dict[str, int]] = defaultdict(dict)
    for event in record.select_calls("watch"):
        versions = versions_by_watch[event["watch_id"]]
        for branch in event["response"]["branches"]:
            for resource, effects in group_by_resource(branch["effects"]).items():
                version = effects[0]["version"]
                label = f"{resource}: {version=} of watch_id={event['watch_id']}"
                entries = record.histories.get(resource, [])[version - 1 : version]
                expected = [
                    (entry["branch_id"], effect | {"version": version})
                    for entry in entries
                    for effect in select_writes(entry["effects"])
                ]
                if not resource.startswith(event["prefix"]):
                    yield f"{label} is outside prefix={event['prefix']}"
                elif [(branch["branch_id"], effect) for effect in effects] != expected:
                    yield f"{label} has {effects=}, {expected=}"
                elif resource not in versions:
                    if not is_first_version(record, event, resource, version):
                        yield f"{label} does not follow its first cursor"
                elif version != versions[resource] + 1:
                    yield f"{label} follows version={versions[resource]}"
                versions[resource] = version
