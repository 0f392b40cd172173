#!/usr/bin/env python3
"""Writes the load and the faults of a scale run as JSON. See docs/benchmarking.md."""

import argparse
import json
import random
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

DESIGN_RATE_PER_GROUP = 150

# The steps of the run, in seconds from its start. Each is a window of the report.
STEPS = {
    "steady": (220, 280),
    "faults": (280, 520),
    "ledger_loss": (550, 580),
    "site_loss": (590, 630),
    "site_return": (630, 710),
    "no_quorum": (710, 740),
    "quorum_return": (740, 770),
    "burst": (770, 780),
    "after_burst": (780, 810),
    "ramp": (810, 910),
}

LIAR_BEHAVIORS = [
    "EQUIVOCATE,CLAIM_EFFECTS,FALSE_HINTS,FALSE_REPLIES",
    "HIDE_EFFECTS,HIDE_CERTIFICATES,INVALID_SIGNATURES,STALE_READS",
]


@dataclass
class Fault:
    """A fault of one replica, or with `hosts` a fault that the test environment injects."""

    kind: str
    start: float
    end: float
    group: int = -1
    # -1 selects the group's current leader.
    index: int = -1
    behaviors: str = ""
    hosts: list[str] = field(default_factory=list)


def list_faults(cluster: dict[str, Any], group_count: int, rng: random.Random) -> list[Fault]:
    """Only the step `no_quorum` gives a group more than 2 faulty members."""
    replicas = cluster["replicas"]
    groups = rng.sample(range(group_count), group_count)
    liar_groups = [groups.pop() for _ in range(max(1, group_count // 20))]
    start, end = STEPS["faults"]
    faults = []
    for number, group in enumerate(liar_groups):
        for order, index in enumerate((0, 1) if number % 2 == 0 else (2, 5)):
            delay = 3 * number + 30 * order
            behaviors = LIAR_BEHAVIORS[order]
            faults.append(Fault("liar", start + delay, end - 60 + delay, group, index, behaviors))

    # A site has at most 2 members of a group, so several of its hosts may fail together.
    liar_hosts = {replica["host"] for replica in replicas if replica["group"] in liar_groups}
    sites = sorted({replica["site"] for replica in replicas})
    for kind, site, offset, duration, host_count in (
        ("power_loss", sites[0], 45, 10, max(1, group_count * 3 // 100)),
        ("partition", sites[1], 105, 20, max(1, group_count // 40)),
        ("partition", sites[2], 165, 20, max(1, group_count // 40)),
    ):
        hosts = {replica["host"] for replica in replicas if replica["site"] == site} - liar_hosts
        selected = rng.sample(sorted(hosts), min(host_count, len(hosts)))
        faults.append(Fault(kind, start + offset, start + offset + duration, hosts=selected))

    faults.append(Fault("empty_disk", start + 135, start + 140, groups[-1], 3))
    # 5% of the leaders a minute, and at least 2 a minute.
    interval = min(30, 1200 / group_count)
    for number in range(int((end - start) / interval)):
        at = start + 1 + number * interval
        kind = "pause" if number % 2 else "kill"
        faults.append(Fault(kind, at, at + 10, groups[number % len(groups)]))

    faults.append(
        Fault("power_loss", *STEPS["ledger_loss"], hosts=[cluster["consumers"][0]["host"]])
    )
    members = replicas + cluster["consumers"]
    site_hosts = sorted({member["host"] for member in members if member["site"] == sites[-1]})
    faults.append(Fault("power_loss", *STEPS["site_loss"], hosts=site_hosts))
    faults += [Fault("pause", *STEPS["no_quorum"], groups[-1], index) for index in range(3)]
    return sorted(faults, key=lambda fault: fault.start)


def list_bench_options(design_rate: int) -> list[str]:
    """The load starts at a sixth of `design_rate`, so a factor of 12 doubles it."""
    burst_start, burst_end = STEPS["burst"]
    ramp_start, ramp_end = STEPS["ramp"]
    return (
        f"--profile hot-berth --extra-start 30 --rate {design_rate / 6} --ramp 20:90:6"
        f" --burst {burst_start}:{burst_end - burst_start}:7 --burst-share 0.5"
        f" --ramp {ramp_start}:{ramp_end - ramp_start - 10}:12"
        f" --warmup-seconds {STEPS['steady'][0]} --seconds {ramp_end}"
    ).split()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--rate-per-group", type=int, default=DESIGN_RATE_PER_GROUP)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    cluster = json.loads((arguments.directory / "cluster.json").read_text())
    group_count = len(cluster["replicas"]) // 7
    if group_count < 2 or len({replica.get("site") for replica in cluster["replicas"]}) < 4:
        parser.error("the cluster needs at least 2 groups and 4 sites")
    faults = list_faults(cluster, group_count, random.Random(arguments.seed))
    schedule = {
        "bench_options": list_bench_options(arguments.rate_per_group * group_count),
        "steps": STEPS,
        "faults": [asdict(fault) for fault in faults],
    }
    print(json.dumps(schedule, indent=1))


if __name__ == "__main__":
    main()
