#!/usr/bin/env python3
"""Writes the load and the faults of a scale run as JSON. See docs/benchmarking.md."""

import argparse
import json
import random
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

DESIGN_RATE_PER_GROUP = 150

# The steps that follow the warm-up, and their seconds. Each is a window of the report.
STEP_SECONDS = {
    "steady": 60,
    "faults": 240,
    "hot_leader_kill": 30,
    "ledger_loss": 40,
    "site_loss": 40,
    "site_return": 80,
    "no_quorum": 30,
    "quorum_return": 30,
    "burst": 10,
    "after_burst": 30,
    "double_ramp": 90,
    "double_load": 20,
    "quadruple_ramp": 80,
    "quadruple_load": 20,
    "hot_account": 60,
}

Steps = dict[str, tuple[int, int]]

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


def list_random_faults(
    cluster: dict[str, Any], groups: list[int], window: tuple[int, int], rng: random.Random
) -> list[Fault]:
    """Lists the faults of the step `faults`. `groups` is in random order."""
    replicas = cluster["replicas"]
    group_count = len(groups)
    groups = groups.copy()
    liar_groups = [groups.pop() for _ in range(max(1, group_count // 20))]
    start, end = window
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

    return faults


def list_faults(
    cluster: dict[str, Any], steps: Steps, hot_group: int, rng: random.Random
) -> list[Fault]:
    """Only the step `no_quorum` gives a group more than 2 faulty members."""
    group_count = len(cluster["replicas"]) // 7
    groups = rng.sample(range(group_count), group_count)
    faults = []
    for step, (start, end) in steps.items():
        if step == "faults":
            faults += list_random_faults(cluster, groups, (start, end), rng)
        elif step == "hot_leader_kill":
            faults.append(Fault("kill", start + 6, start + 16, hot_group))
        elif step == "ledger_loss":
            hosts = [cluster["consumers"][0]["host"]]
            faults.append(Fault("power_loss", start, end - 10, hosts=hosts))
        elif step == "site_loss":
            members = cluster["replicas"] + cluster["consumers"]
            site = max(replica["site"] for replica in cluster["replicas"])
            hosts = sorted({member["host"] for member in members if member["site"] == site})
            faults.append(Fault("power_loss", start, end, hosts=hosts))
        elif step == "no_quorum":
            group = next(group for group in groups if group != hot_group)
            faults += [Fault("pause", start, end, group, index) for index in range(3)]
    return sorted(faults, key=lambda fault: fault.start)


def list_bench_options(design_rate: int, steps: Steps, warmup_seconds: int) -> list[str]:
    """The load starts at a sixth of `design_rate`, so a factor of 12 doubles it."""
    options = f"--rate {design_rate / 6} --ramp 20:{min(90, warmup_seconds // 2)}:6"
    if "hot_account" in steps:
        options += f" --profile hot-account --extra-start {steps['hot_account'][0]}"
    else:
        options += " --profile hot-berth --extra-start 30"
    for step, template in (
        ("burst", " --burst {}:{}:7 --burst-share 0.5"),
        ("double_ramp", " --ramp {}:{}:12"),
        ("quadruple_ramp", " --ramp {}:{}:24"),
    ):
        if step in steps:
            options += template.format(steps[step][0], STEP_SECONDS[step])
    end_seconds = max(end for _, end in steps.values())
    return f"{options} --warmup-seconds {warmup_seconds} --seconds {end_seconds}".split()


def place_steps(names: list[str], start_seconds: int) -> Steps:
    steps = {}
    for name in (name for name in STEP_SECONDS if name in names):
        steps[name] = (start_seconds, start_seconds + STEP_SECONDS[name])
        start_seconds += STEP_SECONDS[name]
    return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="the cluster directory")
    parser.add_argument("--rate-per-group", type=int, default=DESIGN_RATE_PER_GROUP)
    parser.add_argument("--hot-group", type=int, required=True, help="the first zone's group")
    parser.add_argument("--warmup-seconds", type=int, default=220)
    parser.add_argument(
        "--steps",
        nargs="+",
        choices=STEP_SECONDS,
        default=[step for step in STEP_SECONDS if step != "hot_account"],
        help="default: all but hot_account, which replaces the hot berth in the whole run",
    )
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    cluster = json.loads((arguments.directory / "cluster.json").read_text())
    group_count = len(cluster["replicas"]) // 7
    if group_count < 2 or len({replica.get("site") for replica in cluster["replicas"]}) < 4:
        parser.error("the cluster needs at least 2 groups and 4 sites")
    steps = place_steps(arguments.steps, arguments.warmup_seconds)
    faults = list_faults(cluster, steps, arguments.hot_group, random.Random(arguments.seed))
    design_rate = arguments.rate_per_group * group_count
    schedule = {
        "bench_options": list_bench_options(design_rate, steps, arguments.warmup_seconds),
        "steps": steps,
        "faults": [asdict(fault) for fault in faults],
    }
    print(json.dumps(schedule, indent=1))


if __name__ == "__main__":
    main()
