"""Checks of a lossy restore. Each yields one message for each violation."""

from collections.abc import Iterator

from reference_model import Json, get_decision_key, select_writes
from run_record import RunRecord


def is_in_history(record: RunRecord, delivery: Json) -> bool:
    """Whether each effect of `delivery` has the same version in the final history."""
    return all(
        [
            entry["branch_id"]
            for entry in record.histories[effect["resource"]][
                effect["version"] - 1 : effect["version"]
            ]
        ]
        == [delivery["branch_id"]]
        for effect in delivery["effects"]
    )


def may_be_recorded_after_cut(record: RunRecord, key: str) -> bool:
    """A voted outcome names the block of the home's vote, and a later block records it."""
    restore = record.loss.restore
    calls = [c for c in record.calls if "decision" in c and get_decision_key(c["decision"]) == key]
    if not any(call.get("certificate_format") == 2 for call in calls):
        return False
    certificates = [call["response"].get("certificate") or {} for call in calls]
    sequences = [c["receipt"]["sequence"] for c in certificates if c.get("format_version") == 1]
    sequences += [row["sequence"] for row in restore["deliveries"] if get_decision_key(row) == key]
    return all(sequence > restore["kept_sequence"] for sequence in sequences)


def compare_outcomes(record: RunRecord, command: str) -> Iterator[str]:
    restore = record.loss.restore
    rows = [row for row in restore[command]["rows"] if row["type"] == "outcome"]
    reported_keys = set(map(get_decision_key, rows))
    for key, sequence in restore["certified_sequences"].items():
        is_lost = sequence > restore["kept_sequence"] or (
            key in reported_keys and may_be_recorded_after_cut(record, key)
        )
        if is_lost != (key in reported_keys):
            yield f"`{command}` misreports whether decision={key} at {sequence=} was lost"
    for row in rows:
        outcome = record.outcomes.get(get_decision_key(row), {})
        if any(row.get(field) != outcome.get(field) for field in ("outcome", "branch_id")):
            yield f"`{command}` reports {row}, but the clients got {outcome}"


def check_restore_report(record: RunRecord) -> Iterator[str]:
    """The reports name exactly the lost outcomes. `check_atomicity` finds unreported effects."""
    for command, expected_exit_code in (("audit", 1), ("accept", 0), ("repeated_accept", 0)):
        result = record.loss.restore[command]
        if result["exit_code"] != expected_exit_code:
            yield f"`{command}` exited with {result['exit_code']}: {result['output']}"
    yield from compare_outcomes(record, "audit")
    yield from compare_outcomes(record, "accept")
    for key in record.loss.missing_keys:
        resources = {e["resource"] for e in select_writes(record.get_winning_effects(key))}
        is_applied = [
            any(get_decision_key(entry["decision"]) == key for entry in record.histories[resource])
            for resource in filter(record.loss.is_restored, resources)
        ]
        if key not in record.winners or (is_applied and all(is_applied)):
            yield f"decision={key} is reported with missing effects, but lacks none"


def check_repairs(record: RunRecord) -> Iterator[str]:
    """A part is repaired as reported. `check_atomicity` finds a repair with other effects."""
    for row in record.loss.part_rows:
        if row["type"] == "repaired_effects" and row["repair_name"] not in record.winners:
            yield f"the repair of {row} has not committed"
    result = record.loss.restore["repair"]
    for name in record.loss.originals_by_repair:
        lines = [line for line in result["output"].splitlines() if name in line]
        if ["REPAIRED:" in line for line in lines] != [name in record.winners]:
            yield f"`group repair` has {lines=} for {name=}, with {record.outcomes.get(name)}"


def check_reinstated_effects(record: RunRecord) -> Iterator[str]:
    for delivery in record.loss.restore["deliveries"]:
        if not is_in_history(record, delivery):
            yield f"a delivery from before the restore is not reinstated: {delivery}"


def check_suspension(record: RunRecord) -> Iterator[str]:
    """The group answers no read between the loss and the acceptance, and names the cause."""
    restore = record.loss.restore
    calls = [
        call
        for call in record.calls
        if restore["start_us"] < call["start_us"] <= call["end_us"] < restore["end_us"]
        and call["kind"] in ("read", "history")
        and record.loss.is_restored(call["resource"])
    ]
    if not any(call["response"].get("code") == "RESTORE_PENDING" for call in calls):
        yield "no read of the suspended group has code=RESTORE_PENDING"
    for call in calls:
        if call["status"] == 200:
            yield f"the suspended group answered {call}"


def check_lost_cursor(record: RunRecord) -> Iterator[str]:
    """A stream that delivered an effect that was not reinstated resumes with `COMMITS_LOST`."""
    restore = record.loss.restore
    if all(
        is_in_history(record, branch)
        for call in record.select_calls("lost_stream")
        for branch in call["response"]["branches"]
    ):
        yield "the restore lost no effect that the stream had delivered"
    events = [
        call["response"]
        for call in record.calls
        if call["kind"] == "lost_stream" and call["start_us"] > restore["end_us"]
    ]
    if not any(event.get("code") == "COMMITS_LOST" for event in events):
        yield "the stream from a lost cursor has no event with code=COMMITS_LOST"
    if any(event.get("group") == restore["group"] for event in events):
        yield "the stream from a lost cursor delivered effects of the restored group"
