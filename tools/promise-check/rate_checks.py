"""The rates of the open-loop load, computed from the record."""

from collections import Counter
from collections.abc import Iterator

from reference_model import Json
from run_record import RunRecord

MAX_SEND_DELAY_US = 10**6
MIN_OFFERED_FRACTION = 0.99
# The first and the last window of the load have liars, but no other fault.
WINDOW_SECONDS = 10
MIN_ACHIEVED_FRACTIONS = {"achieved": 1 / 3, "achieved_first": 0.9, "achieved_last": 0.9}


def compute_rates(record: RunRecord) -> Json:
    """A decision is offered if a gateway's connection gets it within `MAX_SEND_DELAY_US`.

    It is achieved if a call before the load's end returns its outcome.
    """
    load = next(fault for fault in record.faults if fault["kind"] == "open_loop")
    start_us, end_us = load["start_us"], load["end_us"]
    seconds = (end_us - start_us) / 1e6
    calls = [call for call in record.calls if start_us <= call.get("scheduled_us", -1) < end_us]
    offered_count = sum(c["start_us"] - c["scheduled_us"] <= MAX_SEND_DELAY_US for c in calls)
    answer_times_us = [
        answers[0]["end_us"]
        for call in calls
        if (answers := record.answers.get(call["decision"]["name"]))
        and answers[0]["end_us"] < end_us
    ]
    window_seconds = min(WINDOW_SECONDS, seconds)
    window_us = window_seconds * 10**6
    window_counts = Counter((time_us - start_us) // window_us for time_us in answer_times_us)
    last_count = sum(time_us >= end_us - window_us for time_us in answer_times_us)
    return {
        "seconds": round(seconds),
        "requested": load["rate"],
        "offered": round(offered_count / seconds, 1),
        "achieved": round(len(answer_times_us) / seconds, 1),
        "achieved_first": window_counts[0] / window_seconds,
        "achieved_last": last_count / window_seconds,
        "achieved_in_each_window": [
            round(window_counts[index] / window_seconds)
            for index in range(int(seconds // window_seconds))
        ],
    }


def check_offered_rate(record: RunRecord) -> Iterator[str]:
    rates = compute_rates(record)
    if rates["offered"] < MIN_OFFERED_FRACTION * rates["requested"]:
        yield f"the load offered {rates['offered']} decisions/s, expected {rates['requested']}"


def check_achieved_rate(record: RunRecord) -> Iterator[str]:
    """The cluster keeps up before the faults and after them, and does not collapse in between."""
    rates = compute_rates(record)
    for name, fraction in MIN_ACHIEVED_FRACTIONS.items():
        if rates[name] < (min_rate := fraction * rates["requested"]):
            yield f"{name}={rates[name]} decisions/s, expected at least {min_rate}"
