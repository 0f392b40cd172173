"""Checks of the queries that re-planning uses. See docs/replanning.md and docs/queries.md."""

from collections.abc import Iterator
from itertools import chain

from reference_model import COMPENSATION_SUFFIX, Json, ResourceState, group_by_resource
from run_record import RunRecord


def compute_free_windows(state: ResourceState, query: Json) -> list[tuple[int, int]]:
    windows, free_start = [], query["from"]
    occupied = sorted(chain((lease[:2] for lease in state.leases), state.blocked_windows))
    for start, end in [*occupied, (query["to"], query["to"])]:
        if (free_end := min(start, query["to"])) - free_start >= query["min_seconds"]:
            windows.append((free_start, free_end))
        free_start = max(free_start, end)
    return windows


def list_searches(record: RunRecord, kind: str) -> Iterator[tuple[Json, dict[str, ResourceState]]]:
    """Yields each search of one page, with the states of the resources that exist at its time."""
    for call in record.select_calls(kind):
        if not call["response"]["next_page_token"]:
            timestamp = call["response"]["snapshot_timestamp"]
            states = {
                resource: record.find_state(resource, timestamp)
                for resource in record.list_resources(call["query"]["prefix"])
            }
            yield call, {name: state for name, state in states.items() if state and state.version}


def check_free_windows(record: RunRecord) -> Iterator[str]:
    """Free windows are exactly the gaps between the leases and the blocked windows."""
    for call, states in list_searches(record, "free_windows"):
        actual = {
            each["resource"]: [(window["start"], window["end"]) for window in each["windows"]]
            for each in call["response"]["resources"]
        }
        for resource in states.keys() | actual.keys():
            state = states.get(resource)
            expected = compute_free_windows(state, call["query"]) if state else []
            if (windows := actual.get(resource, [])) != expected:
                yield f"{resource}: the search at {call['start_us']} has {windows=}, {expected=}"


def check_holder_leases(record: RunRecord) -> Iterator[str]:
    for call, states in list_searches(record, "holder_leases"):
        query = call["query"]
        expected = sorted(
            (resource, start, end, holder)
            for resource, state in states.items()
            for start, end, holder in state.leases
            if holder == query["holder"] and start < query["to"] and query["from"] < end
        )
        actual = sorted(
            (lease["resource"], lease["start"], lease["end"], lease["holder"])
            for lease in call["response"]["leases"]
        )
        if actual != expected:
            yield f"the search at {call['start_us']} has the leases {actual}, {expected=}"


def check_effect_lookups(record: RunRecord) -> Iterator[str]:
    """A lookup returns the winner's effects, and says whether a compensation has committed."""
    for call in record.select_calls("lookup"):
        name, response = call["decision"]["name"], call["response"]
        if call.get("include") != "effects" or response["outcome"] != "COMMITTED":
            continue
        expected = record.get_winning_effects(name)
        if group_by_resource(response["effects"]) != group_by_resource(expected):
            yield f"decision={name} has the effects {response['effects']}, {expected=}"
        key, is_compensated = name + COMPENSATION_SUFFIX, response["is_compensated"]
        if (is_compensated and key not in record.winners) or (
            not is_compensated and record.was_committed_before(key, call["start_us"])
        ):
            yield f"decision={name} has {is_compensated=} at {call['start_us']}"
