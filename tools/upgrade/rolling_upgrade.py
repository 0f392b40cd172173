"""Tests docs/upgrades.md on loopback. Usage: rolling_upgrade.py OLD_LAUNCHER NEW_LAUNCHER

A failed run keeps its directory.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

GROUP_COUNT = 2
GROUP_SIZE = 7
# With 2 replicas down, every commit needs equal receipts from all others, whatever their build.
RESTART_STEPS = ((0, 6), (5, 4), (3, 2), (1,))
SHARD = "consumer-0"
GATEWAY = "coordinator-0"
TIMEOUT_SECONDS = 300
OLD_VERSION = 4
NEW_VERSION = 5
FINALIZE = f"cluster finalize-upgrade --version {NEW_VERSION}"


def list_replicas(indexes: tuple[int, ...]) -> list[str]:
    return [f"replica-{group}-{index}" for group in range(GROUP_COUNT) for index in indexes]


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {TIMEOUT_SECONDS} s until {description}")


class Cluster:
    """A cluster whose members each run one of two builds."""

    def __init__(self, root: Path, old: str, new: str) -> None:
        self.root = root
        self.old = old
        self.new = new
        self.launchers: dict[str, str] = {}

    def try_command(
        self, launcher: str, arguments: str, directory: str = "cluster"
    ) -> subprocess.CompletedProcess[str]:
        command = [launcher, *arguments.split(), "--directory", directory]
        return subprocess.run(
            command,
            cwd=self.root,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            check=False,
        )

    def run_command(self, launcher: str, arguments: str) -> str:
        result = self.try_command(launcher, arguments)
        assert result.returncode == 0, result
        return result.stdout

    def expect_failure(
        self, launcher: str, arguments: str, text: str, directory: str = "cluster"
    ) -> None:
        result = self.try_command(launcher, arguments, directory)
        assert result.returncode != 0, result
        assert text in result.stdout + result.stderr, result
        print("  Expected error:", (result.stdout + result.stderr).splitlines()[-1], flush=True)

    def read_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_command(self.new, "cluster status --json")))

    def read_gateway_version(self) -> int:
        status = self.read_status()
        token = Path(status["gateway_token_file"]).read_text().strip()
        request = urllib.request.Request(
            status["gateway_url"] + "/v1/status", headers={"Authorization": f"Bearer {token}"}
        )
        with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return int(json.load(response)["protocol_version"])

    def start_members(self, launcher: str, members: list[str]) -> None:
        self.run_command(launcher, "cluster start --wait-active --only " + ",".join(members))
        self.launchers.update(dict.fromkeys(members, launcher))

    def restart_members(self, launcher: str, members: list[str]) -> None:
        preparation = "cluster prepare-restart --max-down 2 " + " ".join(members)
        wait_until(
            lambda: self.try_command(self.new, preparation).returncode == 0,
            f"{members} may restart",
        )
        self.run_command(launcher, "cluster stop --only " + ",".join(members))
        self.start_members(launcher, members)

    @contextmanager
    def kill_leader(self, group: int) -> Iterator[str]:
        """Kills the group's leader while it holds launched branches, and restarts it afterwards."""
        leaders: list[str] = []

        def find_busy_leader() -> bool:
            leaders.extend(
                f"replica-{group}-{replica['index']}"
                for replica in self.read_status()["replicas"]
                if replica["group"] == group
                and replica["is_leader"]
                and replica["provisional_entry_count"]
            )
            return bool(leaders)

        wait_until(find_busy_leader, f"group={group} has a leader under load")
        self.run_command(self.new, "cluster stop --force --only " + leaders[0])
        yield leaders[0]
        self.start_members(self.launchers.get(leaders[0], self.old), leaders[:1])

    @contextmanager
    def run_load(self, *launchers: str) -> Iterator[None]:
        """Repeats `bench` from each launcher. Their runs differ in length, so their gaps do too."""
        is_stopped = threading.Event()

        def repeat_bench(coordinator: int, launcher: str) -> None:
            while not is_stopped.is_set():
                run_id = uuid.uuid4().hex[:8]
                self.run_command(
                    launcher,
                    f"-J-Xms256m -J-Xmx1g bench --profile port --rate 60 --no-reference"
                    f" --seconds {9 + 8 * coordinator} --timeout-ms 60000"
                    f" --coordinator {coordinator} --run-id {run_id}"
                    f" --history {run_id}.jsonl --report {run_id}.report",
                )

        with ThreadPoolExecutor() as executor:
            runs = [executor.submit(repeat_bench, *entry) for entry in enumerate(launchers, 1)]
            try:
                yield
            finally:
                is_stopped.set()
            for run in runs:
                run.result()


def restart_replicas(cluster: Cluster, launcher: str, killed_group: int) -> None:
    for indexes in RESTART_STEPS:
        cluster.restart_members(launcher, list_replicas(indexes))
        if indexes == (5, 4):
            # The builds have 4 and 3 replicas, so the leader change needs both.
            cluster.expect_failure(cluster.new, FINALIZE, "runs an earlier release")
            with cluster.kill_leader(killed_group) as leader:
                other = f"replica-{killed_group}-{(int(leader[-1]) + 1) % GROUP_SIZE}"
                cluster.expect_failure(cluster.new, "cluster prepare-restart " + other, leader)


def finalize_upgrade(cluster: Cluster) -> None:
    cluster.expect_failure(cluster.new, FINALIZE, f"{GATEWAY} runs an earlier release")
    cluster.restart_members(cluster.new, [GATEWAY])
    assert cluster.read_gateway_version() == OLD_VERSION
    assert FINALIZE in cluster.run_command(cluster.new, "cluster status")
    with cluster.kill_leader(1) as leader:
        cluster.expect_failure(cluster.new, FINALIZE, f"{leader} does not answer")
        cluster.run_command(cluster.new, f"{FINALIZE} --ignore-member {leader}")
    status = json.loads(cluster.run_command(cluster.new, "cluster upgrade-status --json"))
    assert (status["protocol_version"], status["blocking_members"]) == (NEW_VERSION, []), status
    assert cluster.read_gateway_version() == NEW_VERSION


def check_old_binary_stops(cluster: Cluster) -> None:
    """Each of cluster.json, membership.json and the identity file suffices."""
    command = "replica --group 0 --index 3"
    cluster.run_command(cluster.new, "cluster stop")
    cluster.expect_failure(cluster.old, command, "protocol_version")
    command += " --data-root cluster/data"
    cluster.expect_failure(cluster.old, command, "version=3 is not supported", "original")
    (cluster.root / "cluster/data/membership.json").unlink()
    cluster.expect_failure(cluster.old, command, "format_version", "original")


def check_histories(cluster: Cluster) -> None:
    reports = [json.loads(path.read_text()) for path in cluster.root.glob("*.report")]
    totals = {
        key: sum(report[key] for report in reports) for key in ("committed", "refused", "unknown")
    }
    print(f"{len(reports)} runs: {totals}", flush=True)
    assert all(report["committed"] > 0 for report in reports)
    assert totals["refused"] == totals["unknown"] == 0
    histories = " ".join(path.name for path in cluster.root.glob("*.jsonl"))
    print(cluster.run_command(cluster.new, "check --history " + histories))


def start_with_both_builds(cluster: Cluster) -> None:
    """Before their first votes, the new replicas send the ids of their logs to old peers."""
    new_replicas = list_replicas((5, 6))
    cluster.run_command(cluster.new, "cluster start --only " + ",".join(new_replicas))
    cluster.run_command(cluster.old, "cluster start --wait-active")
    cluster.restart_members(cluster.old, new_replicas)
    for replica in list_replicas(tuple(range(GROUP_SIZE))):
        log = (cluster.root / f"cluster/logs/{replica}.log").read_text()
        assert "sent an invalid message" not in log and "does not vote" not in log, log


def run_phases(cluster: Cluster) -> None:
    old, new = cluster.old, cluster.new
    start_with_both_builds(cluster)
    with cluster.run_load(old, new):
        for name, launcher, killed_group, services in (
            ("Upgrading", new, 0, [SHARD, GATEWAY]),
            ("Rolling back", old, 1, [SHARD, GATEWAY]),
            ("Upgrading again", new, 0, [SHARD]),
        ):
            print(name, flush=True)
            restart_replicas(cluster, launcher, killed_group)
            cluster.restart_members(launcher, services)
    print("Finalizing", flush=True)
    with cluster.run_load(new, new):
        finalize_upgrade(cluster)
    check_histories(cluster)
    check_old_binary_stops(cluster)


def main() -> None:
    old, new = (str(Path(launcher).resolve()) for launcher in sys.argv[1:])
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="fenceline-upgrade-")), old, new)
    print("Directory:", cluster.root, flush=True)
    cluster.run_command(
        old, f"cluster init --groups {GROUP_COUNT} --terminals 1 --coordinators 3 --base-port 0"
    )
    shutil.copytree(
        cluster.root / "cluster", cluster.root / "original", ignore=shutil.ignore_patterns("data")
    )
    try:
        run_phases(cluster)
    finally:
        cluster.run_command(new, "cluster stop --force")
    shutil.rmtree(cluster.root)


if __name__ == "__main__":
    main()
