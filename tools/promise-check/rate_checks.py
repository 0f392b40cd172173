"""The rates of the open-loop load, computed from the record."""

from collections import Counter
from collections.abc import Iterator

from reference_model import Json
from run_record import RunRecord

MAX_SEND_DELAY_US = 10**6
MIN_OFFERED_FRACTION = 0.99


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
    window_counts = Counter((time_us - start_us) // 10**7 for time_us in answer_times_us)
    return {
        "seconds": round(seconds),
        "requested": load["rate"],
        "offered": round(offered_count / seconds, 1),
        "achieved": round(len(answer_times_us) / seconds, 1),
        "achieved_in_each_10_seconds": [window_counts[i] // 10 for i in range(int(seconds // 10))],
    }


def check_offered_rate(record: RunRecord) -> Iterator[str]:
    rates = compute_rates(record)
    if rates["offered"] < MIN_OFFERED_FRACTION * rates["requested"]:
        yield f"the load offered {rates['offered']} decisions/s, expected {rates['requested']}"
