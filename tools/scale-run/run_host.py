#!/usr/bin/env python3
"""Runs one host's part of a scale run: its members, their faults, or its coordinators' load.

Run it again after a power loss of the host. It then skips the faults that have begun.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from sample_host import format_name, read_metrics, read_sample

SAMPLE_INTERVAL_SECONDS = 10


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.directory
        cluster = json.loads((self.directory / "cluster.json").read_text())
        self.replicas, self.consumers, self.coordinators = (
            [member for member in cluster[role] if member["host"] == arguments.host]
            for role in ("replicas", "consumers", "coordinators")
        )

    def get_run_seconds(self) -> float:
        return time.time() - float(self.arguments.start_at)

    def sleep_until(self, run_seconds: float) -> None:
        time.sleep(max(0, run_seconds - self.get_run_seconds()))

    def write_event(self, kind: str, **fields: object) -> None:
        event = {"seconds": round(self.get_run_seconds(), 1), "kind": kind, **fields}
        with (self.arguments.output_directory / "events.jsonl").open("a") as file:
            print(json.dumps(event), file=file)

    def build_command(self, *words: str) -> list[str]:
        return [self.arguments.fenceline, *words, f"--directory={self.directory}"]

    def run_cluster_command(self, *words: str) -> None:
        subprocess.run(self.build_command("cluster", *words), stdout=subprocess.DEVNULL, check=True)

    def start_members(self) -> None:
        self.write_event("starting")
        self.run_cluster_command("start", "--no-gateway", "--timeout-seconds=600")
        self.write_event("started")

    def record_samples(self, end_seconds: float) -> None:
        while self.get_run_seconds() < end_seconds:
            self.write_event("sample", **read_sample(self.replicas))
            time.sleep(SAMPLE_INTERVAL_SECONDS - self.get_run_seconds() % SAMPLE_INTERVAL_SECONDS)

    def inject_fault(self, fault: dict[str, Any], replica: dict[str, Any]) -> None:
        # Every member decides before the fault, so that the next leader is not hit as well.
        self.sleep_until(fault["start"] - 2)
        if fault["index"] < 0 and not read_metrics(replica).get("leader"):
            return
        self.sleep_until(fault["start"])
        name, kind = format_name(replica), fault["kind"]
        self.write_event(kind, member=name)
        if kind in ("kill", "pause"):
            pid = int((self.directory / "data" / f"{name}.pid").read_text().split()[0])
            os.kill(pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            self.sleep_until(fault["end"])
            if kind == "pause":
                os.kill(pid, signal.SIGCONT)
                return
        elif kind == "empty_disk":
            self.run_cluster_command("stop", "--force", f"--only={name}")
            shutil.rmtree(self.directory / "data" / name)
            self.sleep_until(fault["end"])
        else:
            self.run_cluster_command("stop", f"--only={name}")
            self.run_liar(fault)
        self.start_members()

    def run_liar(self, fault: dict[str, Any]) -> None:
        options = [f"--{key}={fault[key]}" for key in ("group", "index")]
        command = self.build_command("faulty-replica", *options, f"--behavior={fault['behaviors']}")
        with subprocess.Popen(command) as liar:
            self.sleep_until(fault["end"])
            if liar.poll() is not None:
                raise RuntimeError(f"{command} ended early with status {liar.returncode}")
            liar.terminate()

    def run_load(self, bench_options: list[str]) -> None:
        indexes = ",".join(str(coordinator["index"]) for coordinator in self.coordinators)
        command = self.build_command(
            "bench",
            *bench_options,
            f"--coordinator={indexes}",
            f"--run-id=scale.{self.arguments.start_at}",
            f"--start-at={self.arguments.start_at}",
            f"--history={self.directory / 'history.bin'}",
            f"--report={self.arguments.output_directory / 'report.json'}",
            "--compact-history",
            "--no-reference",
        )
        subprocess.run(command, check=True)

    def run_schedule(self, schedule: dict[str, Any]) -> None:
        end_seconds = max(end for _, end in schedule["steps"].values())
        with ThreadPoolExecutor(max_workers=len(schedule["faults"]) + 3) as executor:
            tasks = [executor.submit(self.record_samples, end_seconds + SAMPLE_INTERVAL_SECONDS)]
            if self.replicas or self.consumers:
                tasks.append(executor.submit(self.start_members))
            if self.coordinators:
                tasks.append(executor.submit(self.run_load, schedule["bench_options"]))
            tasks += [
                executor.submit(self.inject_fault, fault, replica)
                for fault in schedule["faults"]
                for replica in self.replicas
                if fault["group"] == replica["group"]
                and fault["index"] in (-1, replica["index"])
                and fault["start"] > self.get_run_seconds()
            ]
        for task in tasks:
            task.result()
        self.write_event("finished")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fenceline", default="fenceline", help="the launcher")
    parser.add_argument("--directory", type=Path, required=True, help="this host's bundle")
    parser.add_argument("--host", required=True, help="this host's name in the cluster file")
    parser.add_argument("--schedule", type=Path, required=True, help="the output of schedule.py")
    parser.add_argument("--start-at", type=int, required=True, help="the run's start, in Unix time")
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    Host(arguments).run_schedule(json.loads(arguments.schedule.read_text()))


if __name__ == "__main__":
    main()
