"""Checks of retention and pruning. Each yields one message for each violation."""

from collections.abc import Iterator

from reference_model import Json
from run_record import RunRecord

CLOCK_TOLERANCE_SECONDS = 2
DEFAULT_RETENTION_SECONDS = 604800
MAX_EXTENDED_SECONDS = 400 * 86400


def list_pruned_pages(record: RunRecord) -> list[Json]:
    return [call for call in record.select_calls("history") if call["response"].get("is_pruned")]


def get_retention_seconds(record: RunRecord) -> int:
    return int(
        record.cluster.get("settings", {}).get("retention_seconds", DEFAULT_RETENTION_SECONDS)
    )


def list_late_answers(record: RunRecord) -> list[Json]:
    """Lists the calls by name that found a commit whose date was past retention."""
    min_age_seconds = get_retention_seconds(record) + CLOCK_TOLERANCE_SECONDS
    return [
        call
        for call in record.calls
        if "has_implicit_date" in call
        and call["response"].get("outcome", call["response"].get("status"))
        in ("COMMITTED", "REVERSED")
        and call["start_us"] > (call["decision"]["date"] + min_age_seconds) * 10**6
    ]


def check_retention(record: RunRecord) -> Iterator[str]:
    """No date is refused, and no version is pruned, within `retention_seconds`."""
    min_age_us = (get_retention_seconds(record) - CLOCK_TOLERANCE_SECONDS) * 10**6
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


def check_retained_outcomes(record: RunRecord) -> Iterator[str]:
    """`retained_until` covers the winner's windows, and every call before it finds the outcome."""
    for key, answers in record.answers.items():
        if not answers or "retained_until" not in (outcome := answers[0]["response"]):
            continue
        date, retained_until = outcome["decision"]["date"], outcome["retained_until"]
        effects = record.branches.get(outcome["branch_id"], [])
        windows = [e for e in effects if e["op"] in ("acquire_lease", "block_resource")]
        lease_end = max((window["end"] for window in windows), default=0)
        expected = min(lease_end + get_retention_seconds(record), date + MAX_EXTENDED_SECONDS)
        if (
            retained_until < expected
            and record.cluster.get("protocol_version", 3) >= 4
            and not outcome["decision"].get("is_compensation")
        ):
            yield f"{key} has {retained_until=}, expected at least {expected}"
        end_us = (retained_until - CLOCK_TOLERANCE_SECONDS) * 10**6
        for call in record.decision_calls[key]:
            response = call["response"]
            is_forgotten = (
                "covered_dates" in response
                or response.get("code") == "DATE_OUT_OF_RETENTION"
                or (response.get("certificate") and response["decision"]["date"] != date)
            )
            if is_forgotten and answers[0]["end_us"] < call["start_us"] and call["end_us"] < end_us:
                yield f"{call['kind']} of {key} before {retained_until=}: {response}"


def check_replays(record: RunRecord) -> Iterator[str]:
    """At most one call has caused an outcome."""
    for key, answers in record.answers.items():
        call_count = sum(call["response"].get("is_replay") is False for call in answers)
        if call_count > 1:
            yield f"{key} has {call_count} answers with is_replay=false"


def check_pruning(record: RunRecord) -> Iterator[str]:
    """In the pruning scenario, old versions, dates and cursors are all reported as pruned."""
    if not list_pruned_pages(record):
        yield "no history page has is_pruned"
    if not any(call["kind"] == "commit" and call["status"] == 410 for call in record.calls):
        yield "no commit of an old date has status=410"
    late_kinds = {call["kind"] for call in list_late_answers(record)}
    for kind in sorted({"lookup", "abort", "commit"} - late_kinds):
        yield f"no {kind} by name found a commit whose date was past retention"
    statuses = {call["status"] for call in record.calls if call["kind"] == "pruned_stream"}
    if statuses != {410}:
        yield f"the streams from pruned cursors have {statuses=}, expected 410"
