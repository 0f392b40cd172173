"""The fields that several requests share."""

from collections.abc import Sequence
from datetime import datetime

from fenceline._transport import Attempt, JsonObject, convert_json
from fenceline.decisions import DecisionId, Outcome
from fenceline.effects import Branch

Time = int | datetime
"""Unix seconds, or a datetime with a time zone."""

# The gateway then answers UNKNOWN, with a reason, before the attempt times out.
COMMIT_SHARE_OF_TIMEOUT = 0.8


def format_decision(decision: DecisionId) -> JsonObject:
    if decision.is_compensation:
        raise ValueError("decision is a compensation; pass the decision that it reverses")
    date = {} if decision.date is None else {"date": decision.date}
    return {"home": decision.home, "name": decision.name, **date}


def format_branches(branches: Sequence[Branch]) -> list[JsonObject]:
    return [{"effects": list(branch)} for branch in branches]


def format_window(start: Time | None, end: Time | None) -> JsonObject:
    bounds = {"from": start, "to": end}
    return {name: _get_unix_seconds(time) for name, time in bounds.items() if time is not None}


def send_commit(attempt: Attempt, body: JsonObject, certificate_format: int | None) -> Outcome:
    timeout_ms = max(1, int(attempt.timeout_seconds * COMMIT_SHARE_OF_TIMEOUT * 1000))
    options = {"timeout_ms": timeout_ms}
    if certificate_format is not None:
        options["certificate_format"] = certificate_format
    return convert_json(attempt.post_json("/v1/decisions/commit", body | options), Outcome)


def _get_unix_seconds(time: Time) -> int:
    if not isinstance(time, datetime):
        return time
    if time.utcoffset() is None:
        raise ValueError(f"{time!r} has no time zone")
    return int(time.timestamp())
