"""Each check passes a correct record, and fails a record that was altered to violate it."""

import json
import unittest
from collections.abc import Callable
from copy import deepcopy

from check_report import CHECKS
from recording_client import REPOSITORY_ROOT
from reference_model import Json, compute_branch_id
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


def build_commit(name: str, start_us: int, amount: int) -> Json:
    decision = {"home": "T01/quay-2", "date": 0, "name": name}
    effects = [{"op": "post_ledger_line", "resource": ACCOUNT, "amount": amount, "min_balance": 0}]
    branch_id = compute_branch_id(CLUSTER, decision, effects)
    response = {"outcome": "COMMITTED", "branch_id": branch_id, "commit_timestamp": start_us}
    return build_call(
        "commit", start_us, response, decision=decision, branches=[{"effects": effects}]
    )


class SampleRun:
    """A credit of 10, a debit of 4, a rejected debit of 7, a read, a history page and a lookup."""

    def __init__(self) -> None:
        self.credit, self.debit = build_commit("credit", 10, 10), build_commit("debit", 20, -4)
        self.rejected = build_commit("rejected", 30, -7) | {"response": {"outcome": "REJECTED"}}
        self.entries: list[Json] = []
        self.deliveries: list[Json] = []
        for version, call in enumerate([self.credit, self.debit], 1):
            (effect,) = call["branches"][0]["effects"]
            fields = {"decision": call["decision"], "version": version, "effects": [dict(effect)]}
            self.entries.append(call["response"] | fields)
            delivery = {"time_us": call["end_us"], "effects": [effect | {"version": version}]}
            self.deliveries.append(call["response"] | delivery)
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
        self.audit = {"exit_code": 0, "output": ""}

    def add_launch(self, effect: Json, feasibility: str) -> None:
        decision, effects = self.credit["decision"], [effect | {"resource": ACCOUNT}]
        branch_id = compute_branch_id(CLUSTER, decision, effects)
        response = {"branches": [{"branch_id": branch_id, "feasibility": feasibility}]}
        fields = {"decision": decision, "branches": [{"effects": effects}]}
        self.calls.append(build_call("launch", 70, response, **fields))

    def find_violations(self, check_name: str) -> list[str]:
        final_state = {
            "cluster": CLUSTER,
            "histories": {ACCOUNT: self.entries},
            "deliveries": self.deliveries,
            "commands": {"audit": self.audit},
        }
        return list(CHECKS[check_name](RunRecord(self.calls, self.faults, final_state)))


NO_QUORUM = {"group": CERTIFICATE["group"], "has_no_quorum": True, "start_us": 18, "end_us": 28}
ALTERATIONS: list[tuple[str, Callable[[SampleRun], object]]] = [
    ("P1 single_outcome", lambda run: run.lookup["response"].update(branch_id="rival")),
    ("P1 atomicity", lambda run: run.entries.pop()),
    ("P1 atomicity", lambda run: run.entries.append(run.entries[1] | {"version": 3})),
    ("P1 atomicity", lambda run: run.entries[1]["effects"][0].update(amount=-3)),
    ("P1 choice", lambda run: run.rejected["response"].update(outcome="ABORTED")),
    ("P1 choice", lambda run: run.rejected["branches"][0]["effects"][0].update(amount=-6)),
    ("P1 choice", lambda run: run.debit["branches"].insert(0, run.credit["branches"][0])),
    ("P2 durability", lambda run: run.lookup.update(response={"outcome": "UNDECIDED"})),
    ("P3 only_winners_visible", lambda run: run.debit["response"].update(outcome="ABORTED")),
    ("P3 read_values", lambda run: run.state.update(balance=-1)),
    ("P3 read_values", lambda run: run.read.update(start_us=16, end_us=19)),
    ("P3 read_values", lambda run: run.page.reverse()),
    ("P3 deliveries", lambda run: run.deliveries[1].update(time_us=19)),
    ("P3 deliveries", lambda run: run.deliveries.pop()),
    ("P3 deliveries", lambda run: run.deliveries.append(run.deliveries[1])),
    ("P3 deliveries", lambda run: run.deliveries.reverse()),
    ("P3 effect_streams", lambda run: run.deliveries.append(run.deliveries[1])),
    ("P3 effect_streams", lambda run: run.calls[-1].update(start_us=11, end_us=12)),
    ("P4 commit_order", lambda run: run.entries[1].update(commit_timestamp=9)),
    ("P4 commit_order", lambda run: run.entries[1].update(version=3)),
    ("P4 feasibility", lambda run: run.entries[1]["effects"][0].update(amount=-11)),
    ("P4 read_freshness", lambda run: run.state.update(version=1, balance=10)),
    ("P4 read_freshness", lambda run: run.page.pop()),
    ("P4 real_time_order", lambda run: run.credit.update(start_us=26, end_us=27, client="b")),
    ("P5 statuses", lambda run: run.rejected.update(status=504, response={"outcome": "ABORTED"})),
    ("P5 statuses", lambda run: run.read.update(status=500)),
    ("P5 statuses", lambda run: run.debit.update(status=409)),
    ("P5 statuses", lambda run: run.debit.update(branches=run.credit["branches"])),
    ("P5 hints", lambda run: run.add_launch(COMMAND, "INFEASIBLE")),
    ("P5 hints", lambda run: run.add_launch(DISTANT_VERSION, "FEASIBLE")),
    ("P5 no_quorum", lambda run: run.faults.append(NO_QUORUM)),
    ("P5 progress", lambda run: run.rejected.update(status=504, response={"outcome": "UNKNOWN"})),
    ("P6 no_alarm", lambda run: run.audit.update(exit_code=1)),
]


class CheckTests(unittest.TestCase):
    def test_each_alteration_fails_its_check(self) -> None:
        for index, (check_name, alter_run) in enumerate(ALTERATIONS):
            with self.subTest(index=index, check_name=check_name):
                self.assertEqual(SampleRun().find_violations(check_name), [])
                run = SampleRun()
                alter_run(run)
                self.assertNotEqual(run.find_violations(check_name), [])

    def test_every_check_has_an_alteration(self) -> None:
        self.assertEqual({name for name, _ in ALTERATIONS} | {"P2 certificates"}, set(CHECKS))

    def test_certificate_must_verify_and_match_the_call(self) -> None:
        decision = {key: CERTIFICATE["decision"][key] for key in ("home", "date", "name")}
        response = CERTIFICATE | {"certificate": CERTIFICATE}
        encoded = CERTIFICATE["bytes"]
        forged = CERTIFICATE | {"bytes": encoded[:-20] + "AAAA" + encoded[-16:]}
        cases = [
            (decision, response, 0),
            (decision | {"name": "other"}, response, 1),
            (decision, response | {"outcome": "ABORTED"}, 1),
            (decision, response | {"certificate": forged}, 1),
            (decision, response | {"certificate": None}, 1),
        ]
        for called_decision, answer, expected_count in cases:
            run = SampleRun()
            run.calls = [build_call("lookup", 0, answer, decision=called_decision)]
            self.assertEqual(len(run.find_violations("P2 certificates")), expected_count)
