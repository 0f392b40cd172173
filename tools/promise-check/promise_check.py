#!/usr/bin/env python3
"""Checks promises P1 to P6 from outside, on real processes. See docs/fault-model.md."""

import argparse
import gc
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from check_report import print_report
from fault_injector import FaultInjector, run_concurrently
from final_state import FinalStateCollector
from follow_up_workload import FollowUpWorkload
from fork_scenario import COLLUDERS, check_fork
from key_scenario import KEY_SETTINGS, run_key_schedule
from local_cluster import FAKETIME_LIBRARY, LocalCluster
from open_loop import RAMP_SECONDS, WALLET_COUNT, offer_load
from outage_scenario import OUTAGE_BEHAVIORS, OutageScenario
from peak_cluster import PeakCluster
from peak_faults import PeakSchedule
from peak_state import PeakStateCollector
from power_scenario import PowerLossCluster, PowerScenario
from pruning_scenario import PRUNING_SETTINGS, PruningScenario
from recording_client import LAUNCHER, CommandLineClient, Gateway, JsonLinesLog
from replanning_workload import ReplanningWorkload
from restore_scenario import RESTORE_BEHAVIORS, RestoreScenario
from run_record import load_record
from snapshot_workload import SnapshotWorkload
from watch_workload import WatchWorkload
from workload import Step, Workload

# By default only a client with hundreds of live decisions uses the relay and assigned hints.
LAUNCH_PATH_SETTINGS = {
    "relay": {"relay_threshold_decisions": 0, "assigned_hint_launches": 1},
    "direct": {},
}


class RecordingSession:
    """The clients of one cluster directory, and the directory that holds their record."""

    def __init__(self, directory: Path, output_directory: Path, urls: dict[int, str]) -> None:
        self.directory, self.output_directory = directory, output_directory
        self.cluster = json.loads((directory / "cluster.json").read_text())
        output_directory.mkdir(parents=True, exist_ok=True)
        self.log = JsonLinesLog(output_directory / "calls.jsonl")
        urls = urls or {0: f"http://127.0.0.1:{self.cluster['coordinators'][0]['gateway_port']}"}
        self.gateways = [Gateway(directory, index, url, self.log) for index, url in urls.items()]
        self.collector = FinalStateCollector(directory, self.gateways[0])

    def create_workload(self, seed: int) -> Workload:
        command_line = CommandLineClient(self.directory, self.log)
        return Workload(self.cluster, self.gateways, command_line, seed)


def run_load(workload: Workload, wait_for_end: Callable[[], None], *extra_steps: Step) -> None:
    steps = [*FollowUpWorkload(workload).list_steps(), *extra_steps]
    workload.run_until(wait_for_end, [*steps, *SnapshotWorkload(workload).list_steps()])


@contextmanager
def record_cluster(
    cluster: LocalCluster, output_directory: Path, fault_log: JsonLinesLog
) -> Iterator[RecordingSession]:
    """Starts `cluster`. On exit, collects its final state and kills it."""
    try:
        cluster.start_all()
        session = RecordingSession(cluster.directory, output_directory, cluster.gateway_urls)
        yield session
        session.collector.collect_state(output_directory, cluster.operator_directory)
    finally:
        cluster.kill_members(cluster.processes)
        for failure in cluster.failures:
            fault_log.append_row({"kind": "failure", "failure": failure})


def run_fault_scenario(
    seed: int,
    settings: dict[str, int],
    output_directory: Path,
    run_schedule: Callable[[FaultInjector], None] = FaultInjector.run_schedule,
) -> bool:
    cluster = LocalCluster(output_directory / "cluster", 2, settings)
    fault_log = JsonLinesLog(output_directory / "faults.jsonl")
    injectors = [FaultInjector(cluster, group, seed, fault_log) for group in range(2)]

    def inject_faults() -> None:
        run_concurrently(injectors, run_schedule)

    with record_cluster(cluster, output_directory, fault_log) as session:
        run_load(session.create_workload(seed), inject_faults)
    return print_report(load_record(output_directory))


def run_outage_scenario(seed: int, settings: dict[str, int], output_directory: Path) -> bool:
    cluster = LocalCluster(output_directory / "cluster", 2, settings)
    fault_log = JsonLinesLog(output_directory / "faults.jsonl")
    for replica in ("replica-0-0", "replica-0-1", "replica-1-5", "replica-1-6"):
        cluster.liar_options[replica] = ["--behavior", OUTAGE_BEHAVIORS]
    with record_cluster(cluster, output_directory, fault_log) as session:
        OutageScenario(cluster, session.gateways, seed, fault_log).run_rounds()
    record = load_record(output_directory)
    counts = [fault["reservation_count"] for fault in record.faults if "reservation_count" in fault]
    print(f"reservations in doubt, for each outage: {counts}")
    if not any(counts):
        print("FAIL no outage left a reservation in doubt")
    return print_report(record) and any(counts)


def run_power_scenario(seed: int, settings: dict[str, int], output_directory: Path) -> bool:
    cluster = PowerLossCluster(output_directory / "cluster", 2, settings)
    fault_log = JsonLinesLog(output_directory / "faults.jsonl")
    with record_cluster(cluster, output_directory, fault_log) as session:
        scenario = PowerScenario(cluster, session.log, fault_log)
        run_load(session.create_workload(seed), scenario.inject_faults)
    return print_report(load_record(output_directory))


def run_pruning_scenario(seed: int, settings: dict[str, int], output_directory: Path) -> bool:
    cluster = LocalCluster(output_directory / "cluster", 2, settings | PRUNING_SETTINGS)
    fault_log = JsonLinesLog(output_directory / "faults.jsonl")
    injectors = [FaultInjector(cluster, group, seed, fault_log) for group in range(2)]
    with record_cluster(cluster, output_directory, fault_log) as session:
        workload = session.create_workload(seed)
        scenario = PruningScenario(injectors, workload, session.collector)
        run_load(workload, scenario.inject_faults, *scenario.list_steps())
    return print_report(load_record(output_directory))


def run_restore_scenario(seed: int, settings: dict[str, int], output_directory: Path) -> bool:
    cluster = LocalCluster(output_directory / "cluster", 2, settings)
    fault_log = JsonLinesLog(output_directory / "faults.jsonl")
    for replica in ("replica-0-6", "replica-1-6"):
        cluster.liar_options[replica] = ["--behavior", RESTORE_BEHAVIORS]
    with record_cluster(cluster, output_directory, fault_log) as session:
        workload = session.create_workload(seed)
        run_load(workload, RestoreScenario(cluster, workload, seed % 2, fault_log).run_procedure)
    return print_report(load_record(output_directory))


def run_peak_scenario(seed: int, rate: int, output_directory: Path) -> bool:
    """Uses the default settings, under which this rate selects the relay and assigned hints."""
    cluster = PeakCluster(output_directory / "cluster", 2, {})
    fault_log = JsonLinesLog(output_directory / "faults.jsonl")
    schedule = PeakSchedule(cluster, seed, fault_log)

    def inject_faults() -> None:
        time.sleep(RAMP_SECONDS + 15)
        schedule.run_schedule()

    # The record has millions of objects and no cycle, so a collection only costs time.
    gc.set_threshold(10**6, 100, 100)
    with record_cluster(cluster, output_directory, fault_log) as session:
        workload = session.create_workload(seed)
        steps = FollowUpWorkload(workload).list_steps() + WatchWorkload(workload).list_steps()
        steps += ReplanningWorkload(workload).list_steps()
        steps += SnapshotWorkload(workload, WALLET_COUNT, page_size=40).list_steps()
        with offer_load(workload, rate, output_directory, fault_log):
            workload.run_until(inject_faults, steps)
        print("the load has ended; reading the final state", flush=True)
        session.collector = PeakStateCollector(cluster, session.gateways[0])
    return print_report(load_record(output_directory))


def run_key_scenario(seed: int, settings: dict[str, int], output_directory: Path) -> bool:
    return run_fault_scenario(seed, settings | KEY_SETTINGS, output_directory, run_key_schedule)


RECORDED_SCENARIOS: dict[str, Callable[[int, dict[str, int], Path], bool]] = {
    "faults": run_fault_scenario,
    "keys": run_key_scenario,
    "outage": run_outage_scenario,
    "power": run_power_scenario,
    "pruning": run_pruning_scenario,
    "restore": run_restore_scenario,
}


def run_fork_scenario(output_directory: Path) -> bool:
    cluster = LocalCluster(output_directory / "cluster", 1, {})
    for replica in COLLUDERS:
        cluster.liar_options[replica] = ["--behavior", "twins", "--colluders", "0,1,2"]
    try:
        cluster.start_all()
        session = RecordingSession(cluster.directory, output_directory, cluster.gateway_urls)
        return check_fork(cluster, session.gateways)
    finally:
        cluster.kill_members(cluster.processes)


def enter_namespaces() -> None:
    """Re-executes as pid 1 of new namespaces, whose processes and firewall end with this one."""
    if os.getpid() != 1:
        if not (FAKETIME_LIBRARY.exists() and all(map(shutil.which, ["nft", "ip", "node"]))):
            sys.exit(
                "`run` needs root and the packages nftables, iproute2, libfaketime and nodejs."
            )
        options = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    if len(subprocess.check_output(["ip", "-o", "link", "show", "up"])) > 0:
        sys.exit("`run` needs a new network namespace; do not start it as pid 1.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # libfaketime leaves a semaphore in /dev/shm for each killed process.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def run_scenarios(seed: int, scenario: str, settings: dict[str, int], rate: int) -> bool:
    subprocess.run([LAUNCHER, "--version"], check=True)
    os.environ["FENCELINE_NO_BUILD"] = "1"
    if scenario != "power":
        enter_namespaces()
    output_directory = Path(tempfile.mkdtemp(prefix=f"promise-check-{seed}-"))
    print(f"seed={seed}; {output_directory} is kept if a check fails", flush=True)
    has_passed = True
    if scenario in ("all", "peak"):
        print("scenario=peak", flush=True)
        has_passed &= run_peak_scenario(seed, rate, output_directory / "peak")
    for name, run_scenario in RECORDED_SCENARIOS.items():
        if scenario in ("all", name):
            print(f"scenario={name}", flush=True)
            has_passed &= run_scenario(seed, settings, output_directory / name)
    if scenario in ("all", "fork"):
        has_passed &= run_fork_scenario(output_directory / "fork")
    if has_passed:
        shutil.rmtree(output_directory)
    return has_passed


def parse_gateway(text: str) -> tuple[int, str]:
    index, url = text.split("=", 1)
    return int(index), url


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a cluster, inject faults under load, and check")
    scenarios = ["all", "peak", *RECORDED_SCENARIOS, "fork"]
    run.add_argument("--scenario", choices=scenarios, default="all")
    run.add_argument("--rate", type=int, default=2000, help="decisions a second that peak offers")
    run.add_argument(
        "--launch-path",
        choices=LAUNCH_PATH_SETTINGS,
        default="relay",
        help="relay: the relay and assigned hints at any load; direct: the default settings",
    )
    load = commands.add_parser("load", help="record load on a running cluster")
    load.add_argument("--seconds", type=float, default=60)
    check = commands.add_parser("check", help="read the final state, once, and check the record")
    for command in (run, load):
        command.add_argument("--seed", type=int, default=1)
    for command in (load, check):
        command.add_argument("--directory", type=Path, required=True, help="the cluster directory")
        command.add_argument("--output", type=Path, required=True, help="the record's directory")
        command.add_argument(
            "--gateway",
            type=parse_gateway,
            action="append",
            default=[],
            metavar="COORDINATOR_INDEX=URL",
            help="repeatable; default: coordinator 0's gateway on loopback",
        )
    return parser


def run_main() -> int:
    arguments = build_parser().parse_args()
    if arguments.command == "run":
        settings = LAUNCH_PATH_SETTINGS[arguments.launch_path]
        has_passed = run_scenarios(arguments.seed, arguments.scenario, settings, arguments.rate)
    else:
        if arguments.command == "load" and (arguments.output / "calls.jsonl").exists():
            sys.exit(f"--output={arguments.output} already has a record.")
        session = RecordingSession(arguments.directory, arguments.output, dict(arguments.gateway))
        if arguments.command == "load":
            run_load(session.create_workload(arguments.seed), lambda: time.sleep(arguments.seconds))
            return 0
        if not (arguments.output / "final.json").exists():
            session.collector.collect_state(arguments.output, arguments.directory)
        has_passed = print_report(load_record(arguments.output))
    print("PASSED" if has_passed else "FAILED")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(run_main())
