"""Checks of added groups and of zone moves. See docs/groups.md and docs/zones.md."""

from collections.abc import Iterator

from reference_model import get_decision_key, get_zone
from run_record import RunRecord


def check_unique_timestamps(record: RunRecord) -> Iterator[str]:
    """No two commits have one timestamp, also after an added group has split a residue class."""
    names: dict[int, str] = {}
    for name, winner in record.winners.items():
        timestamp = winner["commit_timestamp"]
        if (other_name := names.setdefault(timestamp, name)) != name:
            yield f"the decisions {other_name} and {name} have commit_timestamp={timestamp}"


def check_zone_owners(record: RunRecord) -> Iterator[str]:
    """Only a zone's current group certifies its decisions, and delivers its effects."""
    zone_moves = record.zone_moves
    for answers in record.answers.values():
        for call in answers:
            home, group = call["decision"]["home"], call["response"]["certificate"]["group"]
            first_call = record.decision_calls[get_decision_key(call["decision"])][0]
            groups = zone_moves.list_owners(home, first_call["start_us"], call["end_us"])
            if group not in groups:
                yield f"{call['decision']} has a certificate of {group=}, expected one of {groups}"
    for row in record.final_state["deliveries"]:
        answers = record.answers.get(get_decision_key(row), [])
        interval = (
            record.get_request_time(row["branch_id"]),
            answers[0]["end_us"] if answers else 0,
        )
        for zone in {get_zone(effect["resource"]) for effect in row["effects"]}:
            if row["group"] not in (groups := zone_moves.list_owners(zone, *interval)):
                yield f"{zone} has a delivery outside its {groups=}: {row}"


def check_moved_zones(record: RunRecord) -> Iterator[str]:
    """Each move's target commits in the zone, so the other checks have covered that target."""
    for move in record.zone_moves.moves:
        if not any(
            row["group"] == move["target"]
            and record.get_request_time(row["branch_id"]) > move["start_us"]
            and any(get_zone(effect["resource"]) == move["zone"] for effect in row["effects"])
            for row in record.final_state["deliveries"]
        ):
            yield f"group={move['target']} committed nothing in zone={move['zone']} after its move"
