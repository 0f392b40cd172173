#!/usr/bin/env python3
"""Prints the hosts' CPU and memory use, the injected faults and the epochs of a scale run."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from schedule import STEPS

Event = dict[str, Any]


def describe_host(cluster: dict[str, Any], host: str, sample: Event) -> str:
    for role in ("coordinators", "consumers"):
        if any(member["host"] == host for member in cluster[role]):
            return role
    leader_count = sum(int(metrics.get("leader", 0)) for metrics in sample["replicas"].values())
    return f"leaders={leader_count} followers={len(sample['replicas']) - leader_count}"


def print_usage(cluster: dict[str, Any], samples: dict[str, list[Event]], window: str) -> None:
    start, end = map(int, window.split(":"))
    rows = defaultdict(list)
    for host, host_samples in samples.items():
        selected = [sample for sample in host_samples if start <= sample["seconds"] <= end + 1]
        if len(selected) >= 2:
            total, idle, stolen = (
                selected[-1][key] - selected[0][key]
                for key in ("total_ticks", "idle_ticks", "stolen_ticks")
            )
            available_mib = min(sample["available_mib"] for sample in selected)
            row = (1 - idle / total, stolen / total, available_mib)
            rows[describe_host(cluster, host, selected[0])].append(row)
    print(f"Seconds {window}:")
    for description, values in sorted(rows.items()):
        busy, steal, available = zip(*values, strict=True)
        print(
            f"  {description}: {len(values)} hosts; busy {statistics.mean(busy):.0%}, at most"
            f" {max(busy):.0%}; stolen {statistics.mean(steal):.0%}, at most {max(steal):.0%};"
            f" at least {min(available)} MiB available"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--window", action="append", metavar="FROM:TO", help="default: steady")
    parser.add_argument("outputs", type=Path, nargs="+", help="output directories, named by host")
    arguments = parser.parse_args()
    cluster = json.loads((arguments.directory / "cluster.json").read_text())
    events = {
        path.name: [json.loads(line) for line in (path / "events.jsonl").read_text().splitlines()]
        for path in arguments.outputs
    }
    samples = {
        host: [event for event in host_events if event["kind"] == "sample"]
        for host, host_events in events.items()
    }
    for window in arguments.window or ["{}:{}".format(*STEPS["steady"])]:
        print_usage(cluster, samples, window)
    print("Events:", dict(Counter(event["kind"] for each in events.values() for event in each)))
    for step, (_, end) in STEPS.items():
        epochs: dict[str, float] = defaultdict(float)
        for sample in (sample for each in samples.values() for sample in each):
            for name, metrics in sample["replicas"].items():
                if sample["seconds"] <= end:
                    group = name.split("-")[1]
                    epochs[group] = max(epochs[group], metrics.get("epoch", 0))
        changed_count = sum(epoch > 0 for epoch in epochs.values())
        print(f"After {step}: {sum(epochs.values()):.0f} new epochs in {changed_count} groups")


if __name__ == "__main__":
    main()
