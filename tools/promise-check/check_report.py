"""Runs every check on a record, and counts what the record exercised."""

import multiprocessing
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor

import compensation_checks
import decision_checks
import executor_checks
import membership_checks
import rate_checks
import replanning_checks
import resource_checks
import restore_checks
import retention_checks
import snapshot_checks
import watch_checks
from reference_model import Json, find_group
from run_record import RunRecord

CHECKS: dict[str, Callable[[RunRecord], Iterator[str]]] = {
    "offered_rate": rate_checks.check_offered_rate,
    "achieved_rate": rate_checks.check_achieved_rate,
    "P1 single_outcome": decision_checks.check_single_outcome,
    "P1 replays": retention_checks.check_replays,
    "P1 atomicity": decision_checks.check_atomicity,
    "P1 choice": decision_checks.check_choice,
    "P1 reversing_effects": compensation_checks.check_reversing_effects,
    "P1 lease_origins": compensation_checks.check_lease_origins,
    "P1 zone_owners": membership_checks.check_zone_owners,
    "P1 effect_lookups": replanning_checks.check_effect_lookups,
    "P2 command_results": executor_checks.check_command_results,
    "P2 retention": retention_checks.check_retention,
    "P2 retained_outcomes": retention_checks.check_retained_outcomes,
    "P2 pruning": retention_checks.check_pruning,
    "P2 restore_report": restore_checks.check_restore_report,
    "P2 repairs": restore_checks.check_repairs,
    "P2 reinstated_effects": restore_checks.check_reinstated_effects,
    "P2 certificates": decision_checks.check_certificates,
    "P2 certificate_formats": decision_checks.check_certificate_formats,
    "P2 durability": decision_checks.check_durability,
    "P3 only_winners_visible": resource_checks.check_only_winners_visible,
    "P3 read_values": resource_checks.check_read_values,
    "P3 deliveries": resource_checks.check_deliveries,
    "P3 effect_streams": resource_checks.check_effect_streams,
    "P3 snapshot_values": snapshot_checks.check_snapshot_values,
    "P3 transfer_sums": snapshot_checks.check_transfer_sums,
    "P3 snapshot_streams": snapshot_checks.check_snapshot_streams,
    "P3 prefix_streams": watch_checks.check_prefix_streams,
    "P3 watches": watch_checks.check_watches,
    "P3 free_windows": replanning_checks.check_free_windows,
    "P3 holder_leases": replanning_checks.check_holder_leases,
    "P3 command_starts": executor_checks.check_command_starts,
    "P3 lost_cursor": restore_checks.check_lost_cursor,
    "P3 command_states": decision_checks.check_command_states,
    "P4 commit_order": resource_checks.check_commit_order,
    "P4 unique_timestamps": membership_checks.check_unique_timestamps,
    "P4 command_order": executor_checks.check_command_order,
    "P4 feasibility": resource_checks.check_feasibility,
    "P4 read_freshness": resource_checks.check_read_freshness,
    "P4 snapshot_freshness": snapshot_checks.check_snapshot_freshness,
    "P4 real_time_order": resource_checks.check_real_time_order,
    "P5 statuses": decision_checks.check_statuses,
    "P5 compensation_statuses": compensation_checks.check_compensation_statuses,
    "P5 suspension": restore_checks.check_suspension,
    "P5 hints": decision_checks.check_hints,
    "P5 no_quorum": decision_checks.check_no_quorum,
    "P5 progress": decision_checks.check_progress,
    "P5 command_progress": executor_checks.check_command_progress,
    "P5 moved_zones": membership_checks.check_moved_zones,
    "P6 no_alarm": decision_checks.check_no_alarm,
}
# The checks that apply only to a record with this kind of fault.
REQUIRED_FAULTS = {
    "P2 pruning": "pruning",
    "P2 restore_report": "restore",
    "P2 repairs": "restore",
    "P2 reinstated_effects": "restore",
    "P3 lost_cursor": "restore",
    "P5 suspension": "restore",
    "P1 zone_owners": "zone_move",
    "P5 moved_zones": "zone_move",
    **dict.fromkeys(
        [
            *("offered_rate", "P2 command_results", "P3 command_starts", "P3 prefix_streams"),
            *("P3 watches", "P3 free_windows", "P3 holder_leases", "P1 effect_lookups"),
            *("P4 command_order", "P5 command_progress", "achieved_rate"),
        ],
        "open_loop",
    ),
}
# A record of the open-loop load must have these, or its checks would pass without any input.
PEAK_COVERAGE = [
    *("snapshots", "prefix_stream_events", "watch_events", "free_window_searches"),
    *("holder_searches", "effect_lookups", "committed_blocks", "command_starts"),
]
CHECK_PROCESS_COUNT = 4
# Forked processes inherit the record, which is too large to pickle.
checked_records: list[RunRecord] = []


def count_coverage(record: RunRecord) -> Json:
    end_us = record.final_state["start_us"]
    load_calls = [c for c in record.calls if c["start_us"] < end_us and c["kind"] != "stream"]
    winning_branches = [record.branches.get(w["branch_id"], []) for w in record.winners.values()]
    return {
        "calls": len(load_calls),
        "command_line_answers": sum(
            call["client"].startswith("cli") and call["status"] == 200 for call in load_calls
        ),
        "statuses": dict(Counter(str(call["status"]) for call in load_calls)),
        "answered_reads": sum("resource" in c and c["status"] == 200 for c in load_calls),
        "outcomes": dict(Counter(outcome["outcome"] for outcome in record.outcomes.values())),
        "multi_group_commits": sum(
            len({find_group(record.cluster, effect["resource"]) for effect in effects}) > 1
            for effects in winning_branches
        ),
        "hints": dict(
            Counter(
                hint["feasibility"]
                for call in record.select_calls("launch")
                for hint in call["response"]["branches"]
            )
        ),
        "compensations": dict(
            Counter(call["response"]["status"] for call in record.select_calls("compensate"))
        ),
        "implicit_date_calls": sum("has_implicit_date" in call for call in load_calls),
        "answers_past_retention": len(retention_checks.list_late_answers(record)),
        "pruned_pages": len(retention_checks.list_pruned_pages(record)),
        "decisions_with_missing_effects": len(record.loss.missing_keys),
        "committed_repairs": len(record.loss.originals_by_repair.keys() & record.winners.keys()),
        "certificates": sum(map(len, record.answers.values())),
        "requested_formats": dict(
            Counter(c.get("certificate_format", 1) for c in load_calls if c["kind"] == "commit")
        ),
        "format_2_certificates": sum(
            (call["response"].get("certificate") or {}).get("format_version") == 2
            for call in load_calls
        ),
        "deliveries": len(record.final_state["deliveries"]),
        "skipped_commands": len(record.final_state.get("skipped_commands", [])),
        "stream_events": len(record.select_calls("stream")),
        "snapshots": len(snapshot_checks.list_snapshots(record)),
        "snapshot_stream_events": len(record.select_calls("snapshot_stream")),
        "prefix_stream_events": len(record.select_calls("prefix_stream")),
        "watch_events": len(record.select_calls("watch")),
        "free_window_searches": len(record.select_calls("free_windows")),
        "holder_searches": len(record.select_calls("holder_leases")),
        "effect_lookups": sum("effects" in c["response"] for c in record.select_calls("lookup")),
        "committed_blocks": sum(e["op"] == "block_resource" for b in winning_branches for e in b),
        "command_starts": dict(
            Counter(row["instance"] for row in executor_checks.list_starts(record))
        ),
        "command_results": dict(
            Counter(
                each[-1]["state"] for each in executor_checks.index_observations(record).values()
            )
        ),
        "faults": dict(Counter(fault["kind"] for fault in record.faults)),
    }


def run_check(name: str) -> tuple[int, list[str]]:
    """Returns the number of violations in the last of `checked_records`, and the first 5."""
    violations = list(CHECKS[name](checked_records[-1]))
    return len(violations), violations[:5]


def print_report(record: RunRecord) -> bool:
    """Returns True if no check failed and the record has commits and reads to check."""
    coverage = count_coverage(record)
    for name, value in coverage.items():
        print(f"{name}: {value}")
    has_passed = bool(record.winners and coverage["answered_reads"])
    if not has_passed:
        print("FAIL the record has no commit or no read")
    if "open_loop" in coverage["faults"]:
        print(f"open-loop decisions/s: {rate_checks.compute_rates(record)}")
        for name in (name for name in PEAK_COVERAGE if not coverage[name]):
            print(f"FAIL the record has no {name}")
            has_passed = False
    names = [
        name
        for name in CHECKS
        if name not in REQUIRED_FAULTS or REQUIRED_FAULTS[name] in coverage["faults"]
    ]
    checked_records.append(record)
    with ProcessPoolExecutor(CHECK_PROCESS_COUNT, multiprocessing.get_context("fork")) as pool:
        for name, (count, violations) in zip(names, pool.map(run_check, names), strict=True):
            print(f"FAIL {name}: {count} violations" if count else f"ok   {name}", flush=True)
            for violation in violations:
                print(f"       {violation[:600]}")
            has_passed &= count == 0
    checked_records.pop()
    return has_passed
