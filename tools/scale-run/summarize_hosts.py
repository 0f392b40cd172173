#!/usr/bin/env python3
"""Prints the hosts' time, the leaders' stages and the epochs in each step of a scale run."""

import argparse
import json
import os
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Row = dict[str, float]

STAGES = ("leader_queue", "prepare_phase", "commit_phase")
THREAD_KINDS = ("event_loops", "compilers", "other_threads")


def describe_host(cluster: dict[str, Any], host: str, sample: Event) -> str:
    for role in ("coordinators", "consumers"):
        if any(member["host"] == host for member in cluster[role]):
            return role
    leader_count = sum(int(metrics.get("leader", 0)) for metrics in sample["replicas"].values())
    return f"leaders={leader_count} followers={len(sample['replicas']) - leader_count}"


def subtract_counters(first: Row, last: Row) -> Row:
    return {name: value - first.get(name, 0) for name, value in last.items()}


def compute_usage(first: Event, last: Event) -> Row:
    """Returns percentages of the host's CPU time, and the packets per second of each interface."""
    ticks = subtract_counters(first["ticks"], last["ticks"])
    total_ms = ticks.pop("total") * 1000 / os.sysconf("SC_CLK_TCK")
    threads_ms = defaultdict(float, subtract_counters(first["threads_ms"], last["threads_ms"]))
    usage = {kind: 100 * threads_ms[kind] / total_ms for kind in THREAD_KINDS}
    total_ticks = last["ticks"]["total"] - first["ticks"]["total"]
    usage |= {name: 100 * count / total_ticks for name, count in ticks.items()}
    seconds = last["seconds"] - first["seconds"]
    packet_counts = subtract_counters(first["packets"], last["packets"])
    return usage | {
        "outside_jvm": 100 - sum(usage.values()),
        "event_loops_runnable": 100 * threads_ms["event_loops_runnable"] / total_ms,
        **{f"{name}_packets": count / seconds for name, count in packet_counts.items()},
    }


def list_leader_rows(first: Event, last: Event, usage: Row) -> list[Row]:
    """Lists the mean stages, in ms, of the host's replicas that led one epoch throughout."""
    rows = []
    seconds = last["seconds"] - first["seconds"]
    for name, metrics in last["replicas"].items():
        delta = subtract_counters(first["replicas"][name], metrics)
        if metrics.get("leader") and delta["epoch"] == 0 and delta.get("commit_phase_count", 0) > 0:
            row = {
                stage: 1000 * delta[f"{stage}_sum"] / delta[f"{stage}_count"] for stage in STAGES
            }
            row["log_sync"] = 1000 * delta["log_sync_seconds"] / delta["log_syncs"]
            row["blocks_per_second"] = delta["committed_sequence"] / seconds
            row["decisions_per_second"] = delta["committed_decisions"] / seconds
            rows.append(row | {"busy": 100 - usage["idle"], "stolen": usage["stolen"]})
    return rows


def format_quantiles(values: list[float]) -> str:
    ordered = sorted(values)
    indexes = (len(ordered) // 2, len(ordered) * 9 // 10, -1)
    return " / ".join(f"{ordered[index]:.1f}" for index in indexes)


def format_means(rows: list[Row]) -> str:
    return " ".join(
        f"{key}={statistics.mean(row.get(key, 0) for row in rows):.1f}" for key in rows[0]
    )


def print_usage(cluster: dict[str, Any], samples: dict[str, list[Event]]) -> None:
    """Omits the hosts whose processes have restarted, since their counters did too."""
    usages_by_kind = defaultdict(list)
    leaders = []
    for host, selected in samples.items():
        if len(selected) >= 2:
            first, last = selected[0], selected[-1]
            usage = compute_usage(first, last)
            if all(usage[kind] >= 0 for kind in THREAD_KINDS):
                usage["available_mib"] = min(sample["available_mib"] for sample in selected)
                usages_by_kind[describe_host(cluster, host, last)].append(usage)
                leaders += list_leader_rows(first, last, usage)
    for kind, usages in sorted(usages_by_kind.items()):
        busy = format_quantiles([100 - usage["idle"] for usage in usages])
        print(f"  {kind}: {len(usages)} hosts; busy {busy}; {format_means(usages)}")
    if leaders:
        spreads = (f"{key} {format_quantiles([row[key] for row in leaders])}" for key in leaders[0])
        print(f"  {len(leaders)} stable leaders:", "; ".join(spreads))
        leaders.sort(key=lambda row: row["prepare_phase"] + row["commit_phase"])
        print("  their slowest tenth:", format_means(leaders[len(leaders) * 9 // 10 :]))


def print_epochs(samples: dict[str, list[Event]]) -> None:
    epochs_by_group: dict[str, set[float]] = defaultdict(set)
    for sample in (sample for selected in samples.values() for sample in selected):
        for name, metrics in sample["replicas"].items():
            if metrics.get("leader"):
                epochs_by_group[name.split("-")[1]].add(metrics["epoch"])
    changed = sorted(int(group) for group, epochs in epochs_by_group.items() if len(epochs) > 1)
    print(f"  {len(changed)} groups with a new epoch: {changed}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Three values are the median, the 90th percentile and the last."
    )
    parser.add_argument("--directory", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--schedule", type=Path, required=True, help="the output of schedule.py")
    parser.add_argument("outputs", type=Path, nargs="+", help="output directories, named by host")
    arguments = parser.parse_args()
    cluster = json.loads((arguments.directory / "cluster.json").read_text())
    events = {
        path.name: [json.loads(line) for line in (path / "events.jsonl").read_text().splitlines()]
        for path in arguments.outputs
    }
    print("Events:", dict(Counter(event["kind"] for each in events.values() for event in each)))
    for step, (start, end) in json.loads(arguments.schedule.read_text())["steps"].items():
        samples = {
            host: [e for e in each if e["kind"] == "sample" and start <= e["seconds"] <= end + 2]
            for host, each in events.items()
        }
        print(f"{step}, seconds {start}:{end}")
        print_usage(cluster, samples)
        print_epochs(samples)


if __name__ == "__main__":
    main()
