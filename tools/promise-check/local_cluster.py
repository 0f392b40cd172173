"""A cluster of child processes in a private network namespace, with controllable wall clocks."""

import json
import os
import re
import shutil
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path

from recording_client import LAUNCHER, SHORT_RUN_JAVA_OPTIONS, record_command, run_command
from reference_model import Json

FAKETIME_LIBRARY = Path("/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1")
GATEWAY_NAMES = ["coordinator-0", "coordinator-1"]
LEDGER_NAME = "consumer-0"
INPUT_HOOK = "type filter hook input priority 0"
OUTPUT_HOOK = "type filter hook output priority 0"


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def fetch_text(url: str) -> str | None:
    try:
        with urllib.request.urlopen(url, timeout=1) as response:
            return str(response.read().decode())
    except OSError:
        return None


def run_nftables(script: str) -> str:
    return subprocess.check_output(["nft", "-f", "-"], input=script, text=True)


class LocalCluster:
    base_port = 19000
    gateway_count = len(GATEWAY_NAMES)
    init_options: tuple[str, ...] = ()

    def __init__(self, directory: Path, group_count: int, settings: dict[str, int]) -> None:
        self.directory, self.settings = directory, settings
        # The last coordinator is the command line's.
        options = ["--groups", group_count, "--terminals", 2, *self.init_options]
        options += ["--coordinators", self.gateway_count + 1]
        options += [f"--set={key}={value}" for key, value in settings.items()]
        result = run_command(
            "cluster", "init", "--directory", directory, "--base-port", self.base_port, *options
        )
        if result.returncode != 0:
            raise RuntimeError(f"cluster init failed: {result.stderr}")
        self.config: Json = json.loads((directory / "cluster.json").read_text())
        self.gateway_urls = {i: f"http://127.0.0.1:{19100 + i}" for i in range(self.gateway_count)}
        self.gateway_names = [f"coordinator-{index}" for index in self.gateway_urls]
        self.members: list[str] = []
        self.register_members(self.config)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # The options of `faulty-replica`, for each replica that lies.
        self.liar_options: dict[str, list[str]] = {}
        self.failures: list[str] = []
        # Membership commands run in a copy, so the members' cluster file lacks every change.
        self.operator_directory = directory.with_name("operator")
        shutil.copytree(directory, self.operator_directory, ignore=shutil.ignore_patterns("data"))
        self.operator_lock = threading.Lock()
        self.bundle_directories: dict[str, Path] = {}
        (directory / "logs").mkdir(exist_ok=True)
        self.prepare_faults()

    def register_members(self, config: Json) -> list[str]:
        """Returns the members of `config` that are new."""
        self.replicas = {f"replica-{r['group']}-{r['index']}": r for r in config["replicas"]}
        self.consumers = {f"consumer-{each['index']}": each for each in config["consumers"]}
        names = [*self.replicas, *self.consumers, *self.gateway_names]
        added_members = [name for name in names if name not in self.members]
        self.members += added_members
        return added_members

    def prepare_faults(self) -> None:
        (self.directory / "clocks").mkdir()
        self.set_clock_offset(self.members, 0)
        self.mark_connections(self.members)

    def get_group_id(self, member: str) -> int:
        """Each member runs under its own Unix group id, by which nftables tells its sockets."""
        return 20000 + self.members.index(member)

    def list_replicas(self, group: int) -> list[str]:
        return [name for name, replica in self.replicas.items() if replica["group"] == group]

    def build_arguments(self, member: str) -> list[str]:
        if member in self.consumers:
            # The checks need the whole record, also under a short `retention_seconds`.
            index = self.consumers[member]["index"]
            return ["ledger", "--index", str(index), "--record-retention-seconds", "604800"]
        if member in self.gateway_names:
            index = self.gateway_names.index(member)
            port = self.gateway_urls[index].rpartition(":")[2]
            return ["gateway", "--coordinator", str(index), "--port", port]
        _, group, replica_index = member.split("-")
        options = ["--group", group, "--index", replica_index, *self.liar_options.get(member, [])]
        return ["faulty-replica" if member in self.liar_options else "replica", *options]

    def build_command(self, member: str) -> list[str]:
        directory = self.bundle_directories.get(member, self.directory)
        return [LAUNCHER, *self.build_arguments(member), "--directory", str(directory)]

    def build_fault_environment(self, member: str) -> dict[str, str]:
        return {
            "LD_PRELOAD": str(FAKETIME_LIBRARY),
            "FAKETIME_TIMESTAMP_FILE": str(self.directory / "clocks" / member),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }

    def start_members(self, members: Iterable[str]) -> None:
        for member in members:
            is_liar = member in self.liar_options
            environment = os.environ | {
                "FENCELINE_JAVA_OPTIONS": SHORT_RUN_JAVA_OPTIONS if is_liar else "-XX:-UsePerfData",
                "FENCELINE_DATA_ROOT": str(self.directory / "data"),
                **self.build_fault_environment(member),
            }
            with (self.directory / f"logs/{member}.log").open("a") as log_file:
                self.processes[member] = subprocess.Popen(
                    self.build_command(member),
                    stdout=log_file,
                    stderr=log_file,
                    env=environment,
                    group=self.get_group_id(member),
                )

    def start_all(self) -> None:
        self.start_members(self.members)
        honest = [name for name in self.replicas if name not in self.liar_options]
        is_ready = wait_until(lambda: all(map(self.is_active, honest)), 90) and wait_until(
            lambda: all(
                fetch_text(f"{url}/livez") is not None for url in self.gateway_urls.values()
            ),
            60,
        )
        if not is_ready:
            raise TimeoutError(f"the cluster did not start; see {self.directory}/logs")

    def kill_members(self, members: Iterable[str]) -> None:
        processes = {member: self.processes.pop(member) for member in list(members)}
        for member, process in processes.items():
            if process.poll() is not None and member in self.liar_options:
                print(f"warning: the liar {member} exited by itself with {process.returncode}")
            elif process.poll() is not None:
                self.failures.append(f"{member} exited by itself with {process.returncode}")
            process.kill()
        for process in processes.values():
            process.wait()

    def rotate_keys(self, replica: str) -> None:
        """Stops `replica` by retiring its keys. Its next start uses the new ones, and is honest."""
        with self.operator_lock:
            options = ["--directory", self.operator_directory]
            result = record_command("member", "rotate", replica, *options)
        if result["exit_code"] != 0:
            raise RuntimeError(f"`member rotate {replica}` failed: {result}")
        process = self.processes.pop(replica)
        was_liar = self.liar_options.pop(replica, None) is not None
        if not was_liar and not wait_until(lambda: process.poll() is not None, 30):
            self.failures.append(f"{replica} still runs 30 s after its keys were retired")
        process.kill()
        process.wait()
        self.bundle_directories[replica] = self.operator_directory / "members" / replica

    def signal_members(self, members: Iterable[str], signal_number: int) -> None:
        for member in members:
            self.processes[member].send_signal(signal_number)

    def set_clock_offset(self, members: Iterable[str], offset_seconds: int) -> None:
        for member in members:
            temporary_path = self.directory / f"clocks/{member}.new"
            temporary_path.write_text(f"{offset_seconds:+d}\n")
            temporary_path.replace(temporary_path.with_suffix(""))

    def read_metrics(self, replica: str) -> dict[str, float]:
        text = fetch_text(f"http://127.0.0.1:{self.replicas[replica]['metrics_port']}/metrics")
        lines = [line for line in (text or "").splitlines() if line.startswith("fenceline_")]
        return {line.split("{")[0]: float(line.split()[-1]) for line in lines}

    def is_active(self, replica: str) -> bool:
        metrics = self.read_metrics(replica)
        return metrics.get("fenceline_active") == 1 and not metrics["fenceline_may_have_lost_votes"]

    def mark_connections(self, members: list[str]) -> None:
        """Marks each connection with the group id of the member that dials it."""
        rules = "".join(
            f"tcp flags & (syn | ack) == syn meta skgid {group_id} ct mark set {group_id}\n"
            for group_id in map(self.get_group_id, members)
        )
        run_nftables(f"table ip marks {{ chain marks {{ {OUTPUT_HOOK}\n{rules}}}\n}}\n")

    def add_partition(self, table: str, links: list[tuple[str, str]]) -> None:
        """Drops the data of each (sender, receiver) link. Bare TCP acknowledgements pass."""
        ports = {member: replica["port"] for member, replica in self.replicas.items()}
        matches = []
        for sender, receiver in links:
            if receiver in ports:
                matches.append(f"ct mark {self.get_group_id(sender)} tcp dport {ports[receiver]}")
            if sender in ports:
                matches.append(f"ct mark {self.get_group_id(receiver)} tcp sport {ports[sender]}")
        rules = "".join(f"{match} meta length > 80 counter drop\n" for match in matches)
        run_nftables(f"table ip {table} {{ chain links {{ {INPUT_HOOK}\n{rules}}}\n}}\n")

    def remove_partition(self, table: str) -> int:
        """Returns the number of packets that the partition dropped."""
        listing = run_nftables(f"list table ip {table}")
        run_nftables(f"delete table ip {table}")
        return sum(map(int, re.findall(r"counter packets (\d+)", listing)))
