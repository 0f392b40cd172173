"""Small correct records of what the peak scenario adds, which the self-test alters."""

from copy import deepcopy

from reference_model import Json, compute_branch_id, find_group
from sample_runs import (
    ACCOUNT,
    CLUSTER,
    COMMAND,
    SampleRun,
    build_call,
    build_decision,
    build_expired_page,
    build_ledger_effects,
)

ZONE = "T01/quay-2"
SOURCE_GROUP = find_group(CLUSTER, ZONE)
TARGET_GROUP = 7


def build_window_effect(operation: str, start: int, end: int, **fields: object) -> Json:
    return {"op": operation, "resource": ACCOUNT, "start": start, "end": end} | fields


class WatchedRun(SampleRun):
    """Adds a prefix stream, and two watches that begin between the credit and the debit."""

    def __init__(self) -> None:
        super().__init__()
        self.calls += [
            self.apply_commit(build_decision(f"fee-{start_us}"), start_us, build_ledger_effects(-1))
            for start_us in (100, 110)
        ]
        self.streamed, self.watched, self.continued = map(
            deepcopy, (self.deliveries, self.deliveries[1:], self.deliveries[1:])
        )
        self.stream = build_call("prefix_stream", 120, {"branches": self.streamed}, prefix=ZONE)
        self.watch = build_call("watch", 120, {"branches": self.watched}, prefix=ZONE, watch_id="a")
        self.watch |= {"requested_us": 16, "opened_us": 17}
        self.snapshot_watch = build_call(
            "watch", 120, {"branches": self.continued}, prefix=ZONE, watch_id="b"
        ) | {"snapshot_timestamp": 16}
        self.calls += [self.stream, self.watch, self.snapshot_watch]


class ReplannedRun(SampleRun):
    """Adds a lease of [10, 20), a block of [30, 40), and the queries that show them."""

    def __init__(self) -> None:
        super().__init__()
        lease = build_window_effect("acquire_lease", 10, 20, holder="vessel")
        booking = self.apply_commit(build_decision("booking"), 100, [lease])
        self.calls.append(booking)
        self.commit_effect(110, build_window_effect("block_resource", 30, 40))
        self.block = self.calls[-1]
        self.block["response"]["retained_until"] = 604840
        self.blocked_state = {"version": 4, "balance": 6, "leases": [lease]}
        self.blocked_state["blocked_windows"] = [{"start": 30, "end": 40}]
        page = {"snapshot_timestamp": 120, "next_page_token": None}
        query = {"prefix": ZONE, "from": 5, "to": 50}
        self.windows = [{"start": 20, "end": 30}, {"start": 40, "end": 50}]
        self.search = build_call(
            "free_windows",
            120,
            page | {"resources": [{"resource": ACCOUNT, "windows": self.windows}]},
            query=query | {"min_seconds": 10},
        )
        self.leases = [dict(lease)]
        self.holder_search = build_call(
            "holder_leases", 120, page | {"leases": self.leases}, query=query | {"holder": "vessel"}
        )
        self.outcome = booking["response"] | {"effects": [dict(lease)], "is_compensated": False}
        self.calls += [
            build_call("read", 120, self.blocked_state, resource=ACCOUNT),
            build_call(
                "lookup", 120, self.outcome, decision=booking["decision"], include="effects"
            ),
            self.search,
            self.holder_search,
        ]

    def commit_effect(self, start_us: int, effect: Json) -> None:
        self.calls.append(self.apply_commit(build_decision(f"at-{start_us}"), start_us, [effect]))


class ExecutedRun(SampleRun):
    """Adds the commands lift and lower. The second is `UNKNOWN`, and then gets two reports.

    A recovery of the ledger shard skips the second.
    """

    def __init__(self) -> None:
        super().__init__()
        for start_us, text in ((100, "lift"), (110, "lower")):
            effect = COMMAND | {"resource": ACCOUNT, "command": text}
            self.calls.append(self.apply_commit(build_decision(text), start_us, [effect]))
        self.skipped_delivery = self.deliveries.pop()
        self.skipped_commands.append(
            {"name": "lower", "resource": ACCOUNT, "commit_timestamp": 110, "group": 0}
        )
        self.recovery = {"kind": "wipe_shard_disk", "skipping_groups": [0], "end_us": 120}
        self.faults.append(self.recovery)
        self.lift = self.add_execution("start", "lift", 120, "EXECUTED", "handler")
        self.lower = self.add_execution("start", "lower", 130, "UNKNOWN", "handler")
        self.add_execution("report", "lower", 140, "FAILED", "first")
        self.add_execution("confirmation", "lower", 150, "FAILED", "first")
        self.add_execution("report", "lower", 160, "EXECUTED", "second")
        self.lift_report = self.add_observation("lift", 170, "EXECUTED", "handler")
        self.early_report = self.add_observation("lower", 132, "UNKNOWN", "handler")
        self.lower_report = self.add_observation("lower", 170, "FAILED", "first")

    def add_execution(self, event: str, text: str, time_us: int, state: str, result: str) -> Json:
        row = {"event": event, "instance": "consumer-1", "time_us": time_us, "name": text}
        row |= {"resource": ACCOUNT, "command": text, "group": 0, "token": [0, 1]}
        self.executions.append(row | {"state": state, "result": result})
        return self.executions[-1]

    def add_observation(self, text: str, start_us: int, state: str, result: str) -> Json:
        report = {"command": text, "state": state, "result": result}
        response = {"state": state, "source": "application", "reports": [report]}
        fields = {"decision": build_decision(text), "resource": ACCOUNT}
        self.calls.append(build_call("commands", start_us, response, **fields))
        return report

    def replace_definite_result(self) -> None:
        """Neither report is confirmed, so either could have been the first."""
        self.executions = [row for row in self.executions if row["event"] != "confirmation"]
        self.add_observation("lower", 180, "EXECUTED", "second")


class MovedRun(SampleRun):
    """Adds a move of the zone from 100 to 110 us, and a commit in its target."""

    def __init__(self) -> None:
        super().__init__()
        self.move: Json = {"kind": "zone_move", "zone": ZONE, "target": TARGET_GROUP}
        self.move |= {"start_us": 100, "end_us": 110, "is_complete": True}
        self.faults.append(self.move)
        decision, effects = build_decision("moved"), build_ledger_effects(1)
        self.moved = self.apply_commit(decision, 120, effects)
        branch_id = compute_branch_id(CLUSTER, decision, effects, {ZONE: TARGET_GROUP})
        for row in (self.moved["response"], self.entries[-1], self.deliveries[-1]):
            row["branch_id"] = branch_id
        for call in (self.credit, self.debit, self.rejected, self.lookup):
            call["response"]["certificate"] = {"group": SOURCE_GROUP}
        self.moved["response"]["certificate"] = {"group": TARGET_GROUP}
        self.expired_page = build_expired_page(105, 120)
        self.calls += [self.moved, self.expired_page]
        for row in self.deliveries:
            row |= row["decision"] | {"group": SOURCE_GROUP}
        self.deliveries[-1]["group"] = TARGET_GROUP
        # The records of the groups have no common order.
        self.deliveries.insert(0, self.deliveries.pop())


class OpenLoopRun(SampleRun):
    """The 3 commits are all of the decisions that a rate of 3 starts in 1 s."""

    def __init__(self) -> None:
        super().__init__()
        self.load = {"kind": "open_loop", "rate": 3, "start_us": 0, "end_us": 10**6}
        self.faults.append(self.load)
        for call in (self.credit, self.debit, self.rejected):
            call["scheduled_us"] = call["start_us"]
