#!/usr/bin/env python3
"""Books a berth and its crane for one vessel through the Fenceline gateway.

It launches one rival branch for each berth, ranks them by their speculative results, and commits
one. If the external service then refuses the crane's command, it compensates the booking.
"""

import argparse
import sys
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from urllib.parse import quote

from gateway_client import GatewayClient, GatewayError, JsonObject

BERTH_COUNT = 3
STAY_SECONDS = 8 * 3600
HORIZON_SECONDS = 7 * 86400
BERTH_FEE = 125_000
CREDIT_LIMIT = 9_000_000
COMMAND_TIMEOUT_SECONDS = 30


@dataclass(frozen=True)
class Booking:
    """One way to serve the vessel."""

    berth: str
    crane: str
    start: int


def find_bookings(gateway: GatewayClient, terminal: str, arrival: int) -> list[Booking]:
    """Returns the earliest free window of each berth that has one."""
    bookings = []
    for number in range(1, BERTH_COUNT + 1):
        berth = f"{terminal}/quay-{number}/berth-{number}"
        query = {"from": arrival, "to": arrival + HORIZON_SECONDS, "min_seconds": STAY_SECONDS}
        path = f"/v1/resources/{quote(berth)}/free-windows"
        page = gateway.get_json(path, query)
        while page["has_more"] and not page["windows"]:
            page = gateway.get_json(path, {**query, "from": page["next_from"]})
        if windows := page["windows"]:
            crane = f"{terminal}/quay-{number}/crane-{number}"
            bookings.append(Booking(berth, crane, windows[0]["start"]))
    return bookings


def build_branch(booking: Booking, terminal: str, vessel: str) -> JsonObject:
    lease = {
        "op": "acquire_lease",
        "resource": booking.berth,
        "start": booking.start,
        "end": booking.start + STAY_SECONDS,
        "holder": vessel,
    }
    fee = {
        "op": "post_ledger_line",
        "resource": f"{terminal}/finance/carrier-1",
        "amount": -BERTH_FEE,
        "min_balance": -CREDIT_LIMIT,
        "memo": f"berth fee for {vessel}",
    }
    command = {"op": "external_command", "resource": booking.crane, "command": f"serve {vessel}"}
    return {"effects": [lease, fee, command]}


def commit_best_booking(
    gateway: GatewayClient,
    decision: JsonObject,
    bookings: list[Booking],
    branches: list[JsonObject],
) -> Booking | None:
    """Prefers a feasible branch, then an early start, then a berth with few rival holds."""
    launch = gateway.post_json("/v1/decisions/launch", decision | {"branches": branches})
    ranking = sorted(
        zip(launch["branches"], bookings, strict=True),
        key=lambda pair: (not pair[0]["feasible"], pair[1].start, pair[0]["rival_hold_count"]),
    )
    body = decision | {"branch_ids": [result["branch_id"] for result, _ in ranking]}
    # This raises OTHER_BRANCH_COMMITTED if an earlier run has booked another berth or time.
    outcome = gateway.post_json("/v1/decisions/commit", body)
    print(f"{outcome['outcome']}, signed by replicas {outcome['certificate']['signers']}")
    return ranking[int(outcome["branch_index"])][1] if outcome["outcome"] == "COMMITTED" else None


def holds_lease(gateway: GatewayClient, booking: Booking, vessel: str) -> bool:
    query = {"from": booking.start, "to": booking.start + 1}
    state = gateway.get_json(f"/v1/resources/{quote(booking.berth)}", query)
    return any(lease["holder"] == vessel for lease in state["leases"])


def wait_for_command(gateway: GatewayClient, decision: JsonObject, crane: str) -> JsonObject:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while True:
        answer = gateway.get_json("/v1/decisions/commands", decision | {"resource": crane})
        if answer["state"] != "PENDING" or time.monotonic() > deadline:
            return answer
        time.sleep(0.1)


def plan_call(gateway: GatewayClient, terminal: str, vessel: str, arrival: datetime) -> bool:
    """Returns whether this run booked a berth whose crane accepted its command."""
    # The name is the idempotency key: a second run names the same decision.
    decision = {"home": f"{terminal}/quay-1", "name": f"call-{vessel}"}
    bookings = find_bookings(gateway, terminal, int(arrival.timestamp()))
    if not bookings:
        print("No berth is free within the horizon.")
        return False
    branches = [build_branch(booking, terminal, vessel) for booking in bookings]
    booking = commit_best_booking(gateway, decision, bookings, branches)
    if booking is None:
        print("None of this run's branches won.")
        return False
    # A repeated commit returns the first outcome, even after a compensation has reversed it.
    if not holds_lease(gateway, booking, vessel):
        print("This call's booking was cancelled. A new booking needs a new name.")
        return False
    print(f"{vessel} has {booking.berth} from {datetime.fromtimestamp(booking.start, UTC)}")
    answer = wait_for_command(gateway, decision, booking.crane)
    print(f"The command for {booking.crane} is {answer['state']}")
    if answer["state"] == "REFUSED":
        compensation = gateway.post_json("/v1/decisions/compensate", decision)
        print(f"Reason: {answer['refusals'][0]['reason']}. Compensation: {compensation['status']}")
    return bool(answer["state"] == "EXECUTED")


def main() -> int:
    next_hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=1)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="gateway_url of `cluster status --json`")
    parser.add_argument("--token-file", required=True, type=Path, help="its gateway_token_file")
    parser.add_argument("--terminal", default="T01")
    parser.add_argument(
        "--arrival", type=datetime.fromisoformat, default=next_hour, help="an ISO 8601 time"
    )
    parser.add_argument("vessel")
    arguments = parser.parse_args()
    try:
        gateway = GatewayClient(arguments.url, arguments.token_file.read_text().strip())
        is_booked = plan_call(gateway, arguments.terminal, arguments.vessel, arguments.arrival)
    except (GatewayError, OSError) as error:
        print(f"berth_planner: {error}", file=sys.stderr)
        return 1
    return 0 if is_booked else 1


if __name__ == "__main__":
    sys.exit(main())
