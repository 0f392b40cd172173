"""Each check passes a correct record, and fails a record that was altered to violate it."""

import unittest
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from check_report import CHECKS
from rate_checks import compute_rates
from reference_model import build_marker, compute_branch_id
from sample_peak_runs import (
    SOURCE_GROUP,
    TARGET_GROUP,
    ExecutedRun,
    MovedRun,
    OpenLoopRun,
    ReplannedRun,
    WatchedRun,
    build_window_effect,
)
from sample_runs import (
    ACCOUNT,
    CERTIFICATE,
    CLUSTER,
    COMMAND,
    DISTANT_VERSION,
    FollowUpRun,
    PrunedRun,
    RestoredRun,
    SampleRun,
    SnapshotRun,
    build_call,
    build_commit,
    build_decision,
)

Run = TypeVar("Run", bound=SampleRun)
Alterations = list[tuple[str, Callable[[Run], object]]]
NO_QUORUM = {"group": CERTIFICATE["group"], "has_no_quorum": True, "start_us": 18, "end_us": 28}
ALTERATIONS: Alterations[SampleRun] = [
    ("P1 single_outcome", lambda run: run.lookup["response"].update(branch_id="rival")),
    ("P1 atomicity", lambda run: run.entries.pop()),
    ("P1 atomicity", lambda run: run.entries.append(run.entries[1] | {"version": 3})),
    ("P1 atomicity", lambda run: run.entries[1]["effects"][0].update(amount=-3)),
    ("P1 choice", lambda run: run.rejected["response"].update(outcome="ABORTED")),
    ("P1 choice", lambda run: run.rejected["branches"][0]["effects"][0].update(amount=-6)),
    ("P1 choice", lambda run: run.debit["branches"].insert(0, run.credit["branches"][0])),
    (
        "P2 certificate_formats",
        lambda run: run.lookup["response"].update(certificate={"format_version": 2}),
    ),
    ("P2 certificate_formats", lambda run: run.lookup["response"].update(certificate={"epoch": 1})),
    ("P2 durability", lambda run: run.lookup.update(response={"outcome": "UNDECIDED"})),
    (
        "P2 durability",
        lambda run: run.lookup.update(kind="explain", response={"outcome": "UNDECIDED"}),
    ),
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
    ("P4 unique_timestamps", lambda run: run.debit["response"].update(commit_timestamp=10)),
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
FOLLOW_UP_ALTERATIONS: Alterations[FollowUpRun] = [
    (
        "P1 single_outcome",
        lambda run: run.repeated["response"]["compensation"].update(commit_timestamp=150),
    ),
    ("P1 single_outcome", FollowUpRun.commit_retry_on_next_date),
    ("P1 atomicity", lambda run: run.entries.pop()),
    ("P1 atomicity", lambda run: run.entries.append(run.entries[-1] | {"version": 7})),
    ("P1 reversing_effects", lambda run: run.repeated["response"]["reversing_effects"].pop()),
    ("P1 reversing_effects", lambda run: run.repeated["response"]["irreversible_commands"].pop()),
    ("P1 lease_origins", lambda run: run.entries[-1]["decision"].update(name="first")),
    (
        "P3 only_winners_visible",
        lambda run: run.entries[-1].update(decision={"name": "first", "is_compensation": True}),
    ),
    ("P3 command_states", lambda run: run.command_state.update(decision=run.credit["decision"])),
    ("P3 command_states", lambda run: run.command_state.update(status=404)),
    ("P3 command_states", lambda run: run.command_state.update(status=409)),
    (
        "P5 compensation_statuses",
        lambda run: run.repeated.update(response={"status": "INFEASIBLE"}),
    ),
    (
        "P5 compensation_statuses",
        lambda run: run.repeated.update(start_us=141, response={"status": "INFEASIBLE"}),
    ),
    ("P5 compensation_statuses", lambda run: run.infeasible.update(start_us=106, end_us=109)),
    (
        "P5 compensation_statuses",
        lambda run: run.infeasible["response"].update(status="NOT_COMMITTED"),
    ),
    (
        "P5 compensation_statuses",
        lambda run: run.infeasible["response"].update(status="NOTHING_TO_REVERSE"),
    ),
    ("P5 progress", lambda run: run.repeated.update(status=503, response={"retryable": True})),
]
SNAPSHOT_ALTERATIONS: Alterations[SnapshotRun] = [
    ("P3 snapshot_values", lambda run: run.listed.update(balance=6)),
    ("P3 snapshot_values", lambda run: run.listed.update(version=2, balance=6)),
    ("P3 snapshot_values", lambda run: run.snapshot["response"]["resources"].clear()),
    ("P3 snapshot_values", lambda run: run.snapshot["response"]["resources"].append(run.listed)),
    ("P3 transfer_sums", lambda run: run.wallets.pop()),
    ("P3 snapshot_streams", lambda run: run.watched.insert(0, run.deliveries[0])),
    ("P3 snapshot_streams", lambda run: run.listed.update(version=0)),
    ("P3 snapshot_streams", lambda run: run.event.update(cursor="0:2")),
    ("P4 snapshot_freshness", lambda run: run.snapshot.update(start_us=26, end_us=27)),
    (
        "P5 statuses",
        lambda run: run.snapshot.update(status=410, response={"code": "SNAPSHOT_EXPIRED"}),
    ),
]
PRUNED_ALTERATIONS: Alterations[PrunedRun] = [
    ("P2 retention", lambda run: run.refused_commit.update(start_us=80, end_us=85)),
    ("P2 retention", lambda run: run.pruned_page.update(start_us=80, end_us=85)),
    (
        "P2 retained_outcomes",
        lambda run: run.late_calls["lookup"].update(response={"covered_dates": {}}),
    ),
    (
        "P1 replays",
        lambda run: [c["response"].update(is_replay=False) for c in run.late_calls.values()],
    ),
    ("P2 pruning", lambda run: run.calls.remove(run.late_calls["abort"])),
    ("P2 pruning", lambda run: run.calls.remove(run.pruned_page)),
    ("P2 pruning", lambda run: run.calls.remove(run.refused_commit)),
    ("P2 pruning", lambda run: run.pruned_stream.update(status=200)),
    ("P3 read_values", lambda run: run.pruned_page["response"].update(is_pruned=False)),
]
RESTORED_ALTERATIONS: Alterations[RestoredRun] = [
    ("P1 atomicity", lambda run: run.report.pop()),
    ("P2 restore_report", lambda run: run.report.pop(0)),
    ("P2 restore_report", lambda run: run.report[0].update(branch_id="rival")),
    ("P2 restore_report", lambda run: run.report[-1].update(name="debit")),
    ("P2 restore_report", lambda run: run.restore.update(kept_sequence=2)),
    ("P2 restore_report", lambda run: run.restore["audit"].update(exit_code=0)),
    ("P2 repairs", lambda run: run.report[-1].update(type="repaired_effects")),
    ("P2 repairs", lambda run: run.restore["repair"].update(output="REPAIRED: name=repair-1")),
    ("P2 repairs", lambda run: run.restore["repair"].update(output="")),
    ("P2 reinstated_effects", lambda run: run.entries.pop()),
    ("P3 read_values", lambda run: run.lost_read.update(start_us=310, end_us=315)),
    ("P3 lost_cursor", lambda run: run.calls.remove(run.stream_error)),
    ("P3 lost_cursor", lambda run: run.calls.remove(run.lost_event)),
    ("P3 lost_cursor", lambda run: run.calls.append(run.lost_event | {"start_us": 305})),
    ("P5 statuses", lambda run: run.lookup.update(status=410, response={"code": "EFFECTS_LOST"})),
    ("P5 statuses", lambda run: run.expired_page.update(snapshot_start_us=301)),
    ("P5 suspension", lambda run: run.read.update(start_us=220, end_us=225)),
    ("P5 suspension", lambda run: run.refused_read["response"].update(code="UNAVAILABLE")),
]
WATCH_ALTERATIONS: Alterations[WatchedRun] = [
    ("P3 prefix_streams", lambda run: run.streamed.pop()),
    ("P3 prefix_streams", lambda run: run.streamed.insert(1, run.streamed[1])),
    ("P3 prefix_streams", lambda run: run.stream.update(prefix="T01/quay-1/")),
    ("P3 watches", lambda run: run.watch.update(prefix="T01/quay-1/")),
    ("P3 watches", lambda run: run.watched.insert(0, run.deliveries[0])),
    ("P3 watches", lambda run: run.watched.pop(0)),
    ("P3 watches", lambda run: run.watched.pop(1)),
    ("P3 watches", lambda run: run.watched.append(run.watched[-1])),
    ("P3 watches", lambda run: run.watched[1]["effects"][0].update(amount=1)),
    ("P3 watches", lambda run: run.continued.insert(0, run.deliveries[0])),
    ("P3 watches", lambda run: run.continued.pop(0)),
]
INFEASIBLE_EFFECTS = [
    build_window_effect("acquire_lease", 39, 45, holder="other"),
    build_window_effect("block_resource", 30, 40),
    build_window_effect("unblock_resource", 30, 39),
    build_window_effect("release_lease", 10, 19, holder="vessel"),
]
REPLANNING_ALTERATIONS: Alterations[ReplannedRun] = [
    *(
        ("P4 feasibility", partial(ReplannedRun.commit_effect, start_us=130, effect=effect))
        for effect in INFEASIBLE_EFFECTS
    ),
    ("P3 read_values", lambda run: run.blocked_state.update(blocked_windows=[])),
    ("P3 free_windows", lambda run: run.windows[0].update(end=40)),
    ("P3 free_windows", lambda run: run.windows.insert(0, {"start": 5, "end": 10})),
    ("P3 free_windows", lambda run: run.search["response"].update(resources=[])),
    ("P3 holder_leases", lambda run: run.leases.clear()),
    ("P3 holder_leases", lambda run: run.holder_search["query"].update(holder="other")),
    ("P3 holder_leases", lambda run: run.holder_search["response"].update(snapshot_timestamp=99)),
    ("P2 retained_outcomes", lambda run: run.block["response"].update(retained_until=604839)),
    ("P1 effect_lookups", lambda run: run.outcome["effects"][0].update(end=21)),
    ("P1 effect_lookups", lambda run: run.outcome.update(is_compensated=True)),
]
EXECUTION_ALTERATIONS: Alterations[ExecutedRun] = [
    ("P3 command_starts", lambda run: run.executions.append(run.lift | {"token": [0, 2]})),
    ("P3 command_starts", lambda run: run.lift.update(command="uncommitted")),
    ("P3 command_starts", lambda run: run.lift.update(time_us=99)),
    ("P3 deliveries", lambda run: run.skipped_commands.clear()),
    ("P3 deliveries", lambda run: run.recovery.update(end_us=109)),
    ("P3 deliveries", lambda run: run.recovery.update(skipping_groups=[1])),
    ("P3 command_states", lambda run: run.lift_report.update(state="REFUSED")),
    ("P3 command_states", lambda run: run.lift_report.update(command="lower")),
    ("P3 command_states", lambda run: run.executions.clear()),
    ("P3 deliveries", lambda run: run.deliveries.append(run.skipped_delivery)),
    ("P4 command_order", lambda run: run.lift.update(time_us=131)),
    ("P4 command_order", lambda run: run.lower.update(instance="consumer-2")),
    ("P2 command_results", lambda run: run.lower_report.update(state="EXECUTED", result="second")),
    ("P2 command_results", lambda run: run.lower_report.update(state="UNKNOWN", result="second")),
    ("P2 command_results", lambda run: run.early_report.update(state="FAILED", result="first")),
    ("P2 command_results", lambda run: run.lift_report.update(state="REFUSED")),
    ("P2 command_results", lambda run: run.executions.remove(run.lift)),
    ("P2 command_results", lambda run: run.add_observation("lift", 180, "PENDING", "")),
    ("P2 command_results", ExecutedRun.replace_definite_result),
    ("P5 command_progress", lambda run: run.lift_report.update(state="PENDING")),
    ("P5 command_progress", lambda run: run.executions.remove(run.lift)),
]
MOVE_ALTERATIONS: Alterations[MovedRun] = [
    ("P1 zone_owners", lambda run: run.moved["response"]["certificate"].update(group=SOURCE_GROUP)),
    ("P1 zone_owners", lambda run: run.debit["response"]["certificate"].update(group=TARGET_GROUP)),
    ("P1 zone_owners", lambda run: run.deliveries[0].update(group=SOURCE_GROUP)),
    ("P1 choice", lambda run: run.move.update(target=TARGET_GROUP + 1)),
    (
        "P3 deliveries",
        lambda run: run.deliveries.insert(0, run.deliveries[-1] | {"group": TARGET_GROUP}),
    ),
    ("P5 statuses", lambda run: run.expired_page.update(snapshot_start_us=111)),
    ("P5 statuses", lambda run: run.expired_page.update(kind="snapshot_stream")),
    ("P5 moved_zones", lambda run: run.deliveries.pop(0)),
]
RATE_ALTERATIONS: Alterations[OpenLoopRun] = [
    ("achieved_rate", lambda run: run.rejected.update(end_us=2 * 10**6)),
    ("offered_rate", lambda run: run.calls.remove(run.rejected)),
    ("offered_rate", lambda run: run.rejected.update(start_us=2 * 10**6)),
]


class CheckTests(unittest.TestCase):
    def assert_alterations_fail(
        self, create_run: Callable[[], Run], alterations: Alterations[Run]
    ) -> None:
        for index, (check_name, alter_run) in enumerate(alterations):
            with self.subTest(create_run=create_run, index=index, check_name=check_name):
                self.assertEqual(create_run().find_violations(check_name), [])
                run = create_run()
                alter_run(run)
                self.assertNotEqual(run.find_violations(check_name), [])

    def test_each_alteration_fails_its_check(self) -> None:
        self.assert_alterations_fail(SampleRun, ALTERATIONS)
        self.assert_alterations_fail(FollowUpRun, FOLLOW_UP_ALTERATIONS)
        self.assert_alterations_fail(SnapshotRun, SNAPSHOT_ALTERATIONS)
        self.assert_alterations_fail(PrunedRun, PRUNED_ALTERATIONS)
        self.assert_alterations_fail(RestoredRun, RESTORED_ALTERATIONS)
        self.assert_alterations_fail(WatchedRun, WATCH_ALTERATIONS)
        self.assert_alterations_fail(ReplannedRun, REPLANNING_ALTERATIONS)
        self.assert_alterations_fail(ExecutedRun, EXECUTION_ALTERATIONS)
        self.assert_alterations_fail(MovedRun, MOVE_ALTERATIONS)
        self.assert_alterations_fail(OpenLoopRun, RATE_ALTERATIONS)

    def test_achieved_rate_excludes_outcomes_after_the_load(self) -> None:
        run = OpenLoopRun()
        run.rejected["end_us"] = run.load["end_us"]
        rates = compute_rates(run.build_record())
        self.assertEqual((rates["offered"], rates["achieved"]), (3, 2))

    def test_achieved_rate_fails_on_a_collapse_before_during_or_after_the_faults(self) -> None:
        for lost_seconds, expected_names in [
            (range(10, 70), []),
            (range(2), ["achieved_first"]),
            (range(10, 80), ["achieved"]),
            (range(98, 100), ["achieved_last"]),
        ]:
            run = OpenLoopRun()
            run.load |= {"rate": 1, "end_us": 100 * 10**6}
            run.calls = [
                build_commit(build_decision(str(second)), second * 10**6, [])
                | {"scheduled_us": second * 10**6}
                for second in range(100)
                if second not in lost_seconds
            ]
            names = [each.partition("=")[0] for each in run.find_violations("achieved_rate")]
            self.assertEqual(names, expected_names)

    def test_stale_instance_may_start_a_claimed_command_late(self) -> None:
        run = ExecutedRun()
        run.lift.update(time_us=131)
        run.lower.update(instance="consumer-2", token=[0, 2])
        self.assertEqual(run.find_violations("P4 command_order"), [])

    def test_infeasible_hint_needs_a_balance_that_overflows(self) -> None:
        """The balance becomes 10 between 10 and 15 us, and 6 between 20 and 25 us."""
        for amount, start_us, expected_count in [
            (2**63 - 10, 0, 1),
            (2**63 - 10, 6, 0),
            (2**63 - 10, 24, 0),
            (2**63 - 11, 24, 1),
            (2**63 - 10, 26, 1),
            (2**63 - 6, 70, 0),
            (2**63 - 7, 70, 1),
        ]:
            with self.subTest(amount=amount, start_us=start_us):
                run = SampleRun()
                run.add_launch({"op": "post_ledger_line", "amount": amount}, "INFEASIBLE")
                run.calls[-1].update(start_us=start_us, end_us=start_us + 5)
                self.assertEqual(len(run.find_violations("P5 hints")), expected_count)

    def test_feasible_hint_needs_a_balance_that_does_not_overflow(self) -> None:
        for amount, start_us, expected_count in [
            (2**63 - 10, 6, 0),
            (2**63 - 6, 70, 1),
            (2**63 - 7, 70, 0),
        ]:
            with self.subTest(amount=amount, start_us=start_us):
                run = SampleRun()
                run.add_launch({"op": "post_ledger_line", "amount": amount}, "FEASIBLE")
                run.calls[-1].update(start_us=start_us, end_us=start_us + 5)
                self.assertEqual(len(run.find_violations("P5 hints")), expected_count)

    def test_compensation_negates_lines_in_reverse_order(self) -> None:
        line = {"op": "post_ledger_line", "resource": ACCOUNT}
        decision = build_decision("large")
        for credit, expected_count in [(2**62, 0), (1, 1)]:
            run = SampleRun()
            effects = [line | {"amount": amount} for amount in (2**62, -(2**62))]
            run.calls += [
                run.apply_commit(decision, 100, effects),
                run.apply_commit(build_decision("later"), 110, [line | {"amount": credit}]),
                build_call("compensate", 130, {"status": "INFEASIBLE"}, decision=decision),
            ]
            self.assertEqual(len(run.find_violations("P5 compensation_statuses")), expected_count)

    def test_only_the_compensation_of_lost_effects_may_have_an_unlisted_effect(self) -> None:
        for name, version, expected_count in [("fee", 0, 0), ("fee", 1, 1), ("debit", 0, 1)]:
            run, decision = RestoredRun(), build_decision(name)
            effects = [build_marker(CLUSTER, decision) | {"version": version}]
            branch_id = compute_branch_id(CLUSTER, decision | {"is_compensation": True}, effects)
            outcome = {"outcome": "COMMITTED", "branch_id": branch_id}
            response = {"status": "REVERSED", "reversing_effects": [], "compensation": outcome}
            run.calls.append(build_call("compensate", 400, response, decision=decision))
            self.assertEqual(len(run.find_violations("P1 choice")), expected_count)

    def test_every_check_has_an_alteration(self) -> None:
        alterations = [
            *ALTERATIONS,
            *FOLLOW_UP_ALTERATIONS,
            *SNAPSHOT_ALTERATIONS,
            *PRUNED_ALTERATIONS,
            *RESTORED_ALTERATIONS,
            *WATCH_ALTERATIONS,
            *REPLANNING_ALTERATIONS,
            *EXECUTION_ALTERATIONS,
            *MOVE_ALTERATIONS,
            *RATE_ALTERATIONS,
        ]
        self.assertEqual({name for name, _ in alterations} | {"P2 certificates"}, set(CHECKS))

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
