"""Checks of retention and pruning. Each yields one message for each violation."""

from collections.abc import Iterator

from reference_model import Json
from run_record import RunRecord

CLOCK_TOLERANCE_SECONDS = 2
DEFAULT_RETENTION_SECONDS = 604800


def list_pruned_pages(record: RunRecord) -> list[Json]:
    return [call for call in record.select_calls("history") if call["response"].get("is_pruned")]


def check_retention(record: RunRecord) -> Iterator[str]:
    """No date is refused, and no version is pruned, within `retention_seconds`."""
    settings = record.cluster.get("settings", {})
    retention_seconds = settings.get("retention_seconds", DEFAULT_RETENTION_SECONDS)
    min_age_us = (retention_seconds - CLOCK_TOLERANCE_SECONDS) * 10**6
    for call in record.calls:
        if (
            call["response"].get("code") != "DATE_OUT_OF_RETENTION"
            or call["kind"] == "pruned_stream"
        ):
            continue
        if "decision" not in call or call["end_us"] < call["decision"]["date"] * 10**6 + min_age_us:
            yield f"{call['kind']} of {call.get('decision')} within retention: {call['response']}"
    for call in list_pruned_pages(record):
        resource, version = call["resource"], call["response"]["pruned_version"]
        highest = record.requested[resource].get_version_before(call["end_us"] - min_age_us)
        if not call["from_version"] <= version <= highest:
            yield f"{resource}: pruned_version={version} at {call['start_us']}, with {highest=}"


def check_pruning(record: RunRecord) -> Iterator[str]:
    """In the pruning scenario, old versions, dates and cursors are all reported as pruned."""
    if not list_pruned_pages(record):
        yield "no history page has is_pruned"
    if not any(call["kind"] == "commit" and call["status"] == 410 for call in record.calls):
        yield "no commit of an old date has status=410"
    statuses = {call["status"] for call in record.calls if call["kind"] == "pruned_stream"}
    if statuses != {410}:
        yield f"the streams from pruned cursors have {statuses=}, expected 410"
