"""Small correct records, which the self-test alters."""

import json
from copy import deepcopy

from check_report import CHECKS
from recording_client import REPOSITORY_ROOT
from reference_model import IMPLICIT_DATE, Effects, Json, compute_branch_id
from run_record import RunRecord

VECTOR_DIRECTORY = REPOSITORY_ROOT / "docs/certificate-vectors"
CLUSTER = json.loads((VECTOR_DIRECTORY / "cluster.json").read_text())
CERTIFICATE = json.loads((VECTOR_DIRECTORY / "vectors.json").read_text())["valid"]["committed"]
ACCOUNT = "T01/quay-2/account"
COMMAND = {"op": "external_command", "command": "lift"}
DISTANT_VERSION = {"op": "expect_version", "version": 3}


def build_call(kind: str, start_us: int, response: Json, **fields: object) -> Json:
    call = {"kind": kind, "client": "a", "status": 200, "response": response}
    return call | {"start_us": start_us, "end_us": start_us + 5} | fields


def build_expired_page(snapshot_start_us: int, start_us: int) -> Json:
    call = build_call("snapshot_page", start_us, {"code": "SNAPSHOT_EXPIRED"}, status=410)
    return call | {"snapshot_start_us": snapshot_start_us}


def build_decision(name: str) -> Json:
    return {"home": "T01/quay-2", "date": 0, "name": name}


def build_ledger_effects(amount: int) -> Effects:
    return [{"op": "post_ledger_line", "resource": ACCOUNT, "amount": amount, "min_balance": 0}]


def build_commit(decision: Json, start_us: int, effects: Effects) -> Json:
    branch_id = compute_branch_id(CLUSTER, decision, effects)
    response = {
        "outcome": "COMMITTED",
        "decision": decision,
        "branch_id": branch_id,
        "commit_timestamp": start_us,
    }
    return build_call(
        "commit", start_us, response, decision=decision, branches=[{"effects": effects}]
    )


class SampleRun:
    """A credit of 10, a debit of 4, a rejected debit of 7, a read, a history page and a lookup."""

    def __init__(self) -> None:
        self.entries: list[Json] = []
        self.deliveries: list[Json] = []
        self.credit = self.apply_commit(build_decision("credit"), 10, build_ledger_effects(10))
        self.debit = self.apply_commit(build_decision("debit"), 20, build_ledger_effects(-4))
        self.rejected = build_commit(build_decision("rejected"), 30, build_ledger_effects(-7))
        self.rejected["response"] = {"outcome": "REJECTED"}
        self.state = {"version": 2, "balance": 6, "leases": []}
        self.page = deepcopy(self.entries)
        self.read = build_call("read", 40, self.state, resource=ACCOUNT)
        history = build_call(
            "history", 40, {"entries": self.page}, resource=ACCOUNT, from_version=1
        )
        self.lookup = build_call(
            "lookup", 50, dict(self.debit["response"]), decision=self.debit["decision"]
        )
        self.calls = [self.credit, self.debit, self.rejected, self.read, history, self.lookup]
        self.add_launch(COMMAND, "FEASIBLE")
        self.add_launch(DISTANT_VERSION, "INFEASIBLE")
        self.calls.append(build_call("stream", 60, {"branches": self.deliveries}))
        self.faults: list[Json] = []
        self.executions: list[Json] = []
        self.skipped_commands: list[Json] = []
        self.audit = {"exit_code": 0, "output": ""}

    def apply_commit(self, decision: Json, start_us: int, effects: Effects) -> Json:
        """Appends `effects` to the history and the deliveries, and returns their commit call."""
        call, version = build_commit(decision, start_us, effects), len(self.entries) + 1
        self.entries.append(call["response"] | {"version": version, "effects": deepcopy(effects)})
        delivered = [effect | {"version": version} for effect in effects]
        self.deliveries.append(call["response"] | {"time_us": call["end_us"], "effects": delivered})
        return call

    def add_launch(self, effect: Json, feasibility: str) -> None:
        decision, effects = self.credit["decision"], [effect | {"resource": ACCOUNT}]
        branch_id = compute_branch_id(CLUSTER, decision, effects)
        response = {"branches": [{"branch_id": branch_id, "feasibility": feasibility}]}
        fields = {"decision": decision, "branches": [{"effects": effects}]}
        self.calls.append(build_call("launch", 70, response, **fields))

    def build_record(self) -> RunRecord:
        final_state = {
            "cluster": CLUSTER | {"protocol_version": 5},
            "histories": {ACCOUNT: self.entries},
            "deliveries": self.deliveries,
            "skipped_commands": self.skipped_commands,
            "commands": {"audit": self.audit},
        }
        return RunRecord(self.calls, self.faults, final_state, self.executions)

    def find_violations(self, check_name: str) -> list[str]:
        return list(CHECKS[check_name](self.build_record()))


class FollowUpRun(SampleRun):
    """Adds a lease, its release, an equal lease with a fee and a command, and compensations."""

    def __init__(self) -> None:
        super().__init__()
        release = {"op": "release_lease", "resource": ACCOUNT, "start": 1, "holder": "carrier"}
        acquire = release | {"op": "acquire_lease", "end": 2}
        fee = {"op": "post_ledger_line", "resource": ACCOUNT, "amount": -1}
        command = COMMAND | {"resource": ACCOUNT}
        first, second = build_decision("first"), build_decision("second")
        self.calls += [
            self.apply_commit(first, 100, [acquire]),
            self.apply_commit(build_decision("release"), 110, [release]),
            self.apply_commit(second, 120, [acquire, fee, command]),
        ]
        self.infeasible = build_call("compensate", 130, {"status": "INFEASIBLE"}, decision=first)
        effects = [fee | {"amount": 1}, release]
        outcome = self.apply_commit(second | {"is_compensation": True}, 140, effects)["response"]
        response = {
            "status": "REVERSED",
            "compensation": outcome,
            "reversing_effects": effects,
            "irreversible_commands": [command],
        }
        self.reversed = build_call("compensate", 140, response, decision=second)
        self.repeated = build_call("compensate", 150, deepcopy(response), decision=second)
        self.command_state = build_call(
            "commands", 160, {"state": "EXECUTED"}, decision=second, resource=ACCOUNT
        )
        self.implicit_retry = deepcopy(self.credit) | {"start_us": 170, "end_us": 175}
        self.implicit_retry["decision"] = self.credit["decision"] | {"date": IMPLICIT_DATE}
        self.calls += [
            self.infeasible,
            self.reversed,
            self.repeated,
            self.command_state,
            self.implicit_retry,
        ]

    def commit_retry_on_next_date(self) -> None:
        decision = self.credit["decision"] | {"date": 86400}
        call = self.apply_commit(decision, 170, self.credit["branches"][0]["effects"])
        self.implicit_retry["response"] = call["response"]


class SnapshotRun(SampleRun):
    """Adds a snapshot between the credit and the debit, its stream, and one of two wallets."""

    def __init__(self) -> None:
        super().__init__()
        self.listed = {"resource": ACCOUNT, "version": 1, "balance": 10, "leases": []}
        response = {"resources": [self.listed], "snapshot_timestamp": 16}
        self.snapshot = build_call("snapshot", 16, response, selection={"prefix": "T01/"})
        self.watched = self.deliveries[1:]
        self.event = build_call(
            "snapshot_stream", 30, {"branches": self.watched}, terminal="T01", cursor="0:2@16"
        )
        self.wallets = [
            self.listed | {"resource": f"T01/quay-1/wallet-{amount}", "balance": amount}
            for amount in (-5, 5)
        ]
        response = {"resources": self.wallets, "snapshot_timestamp": 40}
        selection = {"resources": [wallet["resource"] for wallet in self.wallets]}
        transfer = build_call("snapshot", 40, response, selection=selection)
        self.calls += [self.snapshot, self.event, transfer]


class PrunedRun(SampleRun):
    """Adds a history page, a commit and a stream after the default retention."""

    def __init__(self) -> None:
        super().__init__()
        time_us = 8 * 86400 * 10**6
        page = {"entries": self.entries[1:], "is_pruned": True, "pruned_version": 1}
        self.pruned_page = build_call("history", time_us, page, resource=ACCOUNT, from_version=1)
        refusal = build_call("commit", time_us, {"code": "DATE_OUT_OF_RETENTION"}, status=410)
        self.refused_commit = self.credit | refusal
        self.pruned_stream = refusal | {"kind": "pruned_stream"}
        self.calls += [self.pruned_page, self.refused_commit, self.pruned_stream]
        self.debit["response"]["retained_until"] = 9 * 86400
        by_name = self.debit["decision"] | {"date": IMPLICIT_DATE}
        self.late_calls = {
            kind: self.debit
            | build_call(kind, time_us, dict(self.debit["response"]), decision=by_name)
            for kind in ("lookup", "abort", "commit")
        }
        self.calls += self.late_calls.values()


class RestoredRun(SampleRun):
    """Adds a restore that keeps the credit, reinstates the debit and loses a fee's effects."""

    def __init__(self) -> None:
        super().__init__()
        fee = build_commit(build_decision("fee"), 100, build_ledger_effects(-1))
        effects = [build_ledger_effects(-1)[0] | {"version": 3}]
        self.lost_read = build_call(
            "read", 110, self.state | {"version": 3, "balance": 5}, resource=ACCOUNT
        )
        self.refused_read = build_call(
            "read",
            210,
            {"code": "RESTORE_PENDING", "retryable": True},
            resource=ACCOUNT,
            status=503,
        )
        self.lost_event = build_call(
            "lost_stream",
            110,
            {"group": CERTIFICATE["group"], "branches": [fee["response"] | {"effects": effects}]},
        )
        self.stream_error = build_call("lost_stream", 310, {"code": "COMMITS_LOST"}, status=409)
        self.calls += [fee, self.lost_read, self.refused_read, self.lost_event, self.stream_error]
        self.expired_page = build_expired_page(190, 310)
        self.calls.append(self.expired_page)
        self.report = [
            c["decision"] | c["response"] | {"type": "outcome"} for c in (self.debit, fee)
        ]
        self.report.append({"type": "missing_effects", "name": "fee", "repair_name": "repair-1"})
        self.restore: Json = {
            "kind": "restore",
            "group": CERTIFICATE["group"],
            "start_us": 200,
            "end_us": 300,
            "kept_sequence": 1,
            "certified_sequences": {"credit": 1, "debit": 2, "fee": 3},
            "deliveries": deepcopy(self.deliveries),
            "audit": {"exit_code": 1, "output": "", "rows": self.report},
            "accept": {"exit_code": 0, "output": "", "rows": self.report},
            "repair": {"exit_code": 1, "output": "MISSING EFFECTS: name=repair-1"},
            "repeated_accept": {"exit_code": 0, "output": ""},
        }
        self.faults.append(self.restore)
