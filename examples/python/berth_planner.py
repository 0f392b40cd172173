#!/usr/bin/env python3
"""Books a berth and its crane for one vessel, takes such a booking over, or cancels it.

The planner stores nothing. The vessel names the decision, so any later run reads back what an
earlier one has booked, and continues where that one stopped.
"""

import argparse
import sys
import time
import uuid
from datetime import UTC, datetime, timedelta

from fenceline import (
    AcquireLease,
    Branch,
    Client,
    CommandStatus,
    DecisionEffects,
    DecisionId,
    ExternalCommand,
    FencelineError,
    Gateway,
    OtherBranchCommittedError,
    PostLedgerLine,
    ReleaseLease,
)

BERTH_COUNT = 3
STAY_SECONDS = 8 * 3600
HORIZON = timedelta(days=7)
BERTH_FEE = 125_000
CREDIT_LIMIT = 9_000_000
COMMAND_TIMEOUT_SECONDS = 30


def find_leases(
    client: Client, terminal: str, holder: str, arrival: datetime
) -> list[AcquireLease]:
    """Returns the earliest free window of each berth that has one, from one snapshot."""
    berths = [f"{terminal}/quay-{number}/berth-{number}" for number in range(1, BERTH_COUNT + 1)]
    snapshot = client.list_free_windows(berths, arrival, arrival + HORIZON, STAY_SECONDS)
    starts = sorted((berth.resource, berth.windows[0].start) for berth in snapshot.items)
    return [AcquireLease(berth, start, start + STAY_SECONDS, holder) for berth, start in starts]


def build_branch(lease: AcquireLease, terminal: str) -> Branch:
    account = f"{terminal}/finance/carrier-1"
    return [
        lease,
        PostLedgerLine(account, -BERTH_FEE, -CREDIT_LIMIT, f"berth fee for {lease.holder}"),
        ExternalCommand(lease.resource.replace("/berth-", "/crane-"), f"serve {lease.holder}"),
    ]


def commit_best_lease(
    client: Client, decision: DecisionId, terminal: str, leases: list[AcquireLease]
) -> None:
    """Prefers an early start, and then a berth with few rival holds."""
    branches = {lease: build_branch(lease, terminal) for lease in leases}
    launch = client.launch(decision, list(branches.values()))
    leases.sort(
        key=lambda lease: (lease.start, launch.get_speculation(branches[lease]).rival_hold_count)
    )
    try:
        outcome = launch.commit([branches[lease] for lease in leases])
    except OtherBranchCommittedError:
        print("Another planner has booked this call meanwhile.")
        return
    for failure in outcome.failures:
        print(f"{failure.resource}: {failure.reason} {failure.conflicting_lease or ''}")


def wait_for_command(client: Client, decision: DecisionId, crane: str) -> CommandStatus:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while True:
        status = client.read_command_status(decision, crane)
        if status.state != "PENDING" or time.monotonic() > deadline:
            return status
        time.sleep(0.1)


def complete_booking(client: Client, booking: DecisionEffects, holder: str) -> bool:
    """Returns whether the crane accepted its command, and cancels the booking if it refused."""
    for lease in client.list_leases("", holder).items:
        print(f"{holder} has {lease.resource} from {datetime.fromtimestamp(lease.start, UTC)}")
    crane = next(
        effect.resource for effect in booking.effects if isinstance(effect, ExternalCommand)
    )
    status = wait_for_command(client, booking.decision, crane)
    print(f"The command for {crane} is {status.state}")
    if status.state == "REFUSED":
        print(f"Reason: {status.refusals[0].reason}")
        cancel_call(client, booking.decision, holder)
    return status.state == "EXECUTED"


def plan_call(
    client: Client, decision: DecisionId, terminal: str, holder: str, arrival: datetime
) -> bool:
    # The leases come first, so that the lookup finds any retained decision that has made them.
    held_leases = client.list_leases("", holder).items
    booking = client.look_up_effects(decision)
    if booking.outcome != "UNDECIDED":
        print("Taking over the decision of an earlier run.")
    elif held_leases:
        print(f"{holder} has {held_leases[0].resource}; its first decision is past retention.")
        return True
    elif leases := find_leases(client, terminal, holder, arrival):
        commit_best_lease(client, decision, terminal, leases)
        booking = client.look_up_effects(decision)
    else:
        print("No berth is free within the horizon.")
        return False
    if booking.is_compensated or booking.outcome == "ABORTED":
        print("This call was cancelled. A new booking needs a new name.")
        return False
    print(booking.outcome)
    return booking.is_committed and complete_booking(client, booking, holder)


def release_leases(client: Client, home: str, holder: str) -> bool:
    """Releases the call's leases in all terminals. Returns False if one has changed meanwhile."""
    leases = client.list_leases("", holder).items
    if not leases:
        return True
    releases = [ReleaseLease(lease.resource, lease.start, holder, lease.end) for lease in leases]
    # A new name lets another run succeed after a rejection.
    outcome = client.commit(DecisionId(home, f"release-{uuid.uuid4().hex}"), [releases])
    print(f"Release of {', '.join(lease.resource for lease in leases)}: {outcome.outcome}")
    return outcome.is_committed


def cancel_call(client: Client, decision: DecisionId, holder: str) -> bool:
    # The abort keeps a planner that is still choosing from committing afterward.
    outcome = client.abort(decision)
    if not outcome.is_committed:
        print(outcome.outcome)
        # A postponed booking can outlast the retention of its first decision.
        if not client.list_leases("", holder).items:
            return True
        print("No retained decision has booked this call, so its fee cannot be refunded.")
        release_leases(client, decision.home, holder)
        return False
    compensation = client.compensate(decision, remainder=True)
    print(f"Compensation: {compensation.status}")
    for effect in compensation.skipped_effects:
        print(f"A later decision has changed {effect.resource}, so that lease was skipped.")
    # The compensation does not cover a lease that a later decision has moved or extended.
    return compensation.status == "REVERSED" and release_leases(client, decision.home, holder)


def main() -> int:
    next_hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0) + timedelta(hours=1)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="gateway_url of `cluster status --json`")
    parser.add_argument("--token-file", required=True, help="its gateway_token_file")
    parser.add_argument("--terminal", default="T01")
    parser.add_argument(
        "--arrival", type=datetime.fromisoformat, default=next_hour, help="ISO 8601, with an offset"
    )
    parser.add_argument("--cancel", action="store_true", help="cancel the vessel's call")
    parser.add_argument("vessel")
    arguments = parser.parse_args()
    terminal, vessel = arguments.terminal, arguments.vessel
    decision = DecisionId(f"{terminal}/quay-1", f"call-{vessel}")
    # The holder names the call, which a later decision may move to another terminal.
    holder = f"{vessel}@{terminal}"
    try:
        with Client(Gateway.from_token_file(arguments.url, arguments.token_file)) as client:
            if arguments.cancel:
                is_success = cancel_call(client, decision, holder)
            else:
                is_success = plan_call(client, decision, terminal, holder, arguments.arrival)
    except (FencelineError, OSError, ValueError) as error:
        print(f"berth_planner: {error}", file=sys.stderr)
        return 1
    return 0 if is_success else 1


if __name__ == "__main__":
    sys.exit(main())
