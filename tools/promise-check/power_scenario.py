"""Power losses that drop unsynced writes. The scenario needs no root and no namespace."""

import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from local_cluster import LEDGER_NAME, LocalCluster, wait_until
from recording_client import JsonLinesLog, get_time_us

# `struct undo_record` and `SYNC_RECORD` of undo_log.c.
RECORD_HEADER = struct.Struct("qqq")
SYNC_RECORD = -1
COMMITS_PER_ROUND = 100
ROUND_TIMEOUT_SECONDS = 240


def read_records(log: bytes) -> Iterator[tuple[int, int, int, bytes]]:
    """Yields each complete record's position in `log`, offset, size and overwritten bytes."""
    position = 0
    while (start := position + RECORD_HEADER.size) <= len(log):
        offset, size, length = RECORD_HEADER.unpack_from(log, position)
        if start + length > len(log):
            return
        yield position, offset, size, log[start : start + length]
        position = start + length


def undo_unsynced_writes(undo_directory: Path) -> int:
    """Returns the number of writes that it undid, and empties `undo_directory`."""
    write_count = 0
    for log_path in undo_directory.glob("*.undo"):
        records = list(read_records(log_path.read_bytes()))
        durable_size = max((size for _, at, size, _ in records if at == SYNC_RECORD), default=0)
        with log_path.with_suffix(".file").open("r+b") as file:
            for position, offset, old_size, old_bytes in reversed(records):
                if offset != SYNC_RECORD and position >= durable_size:
                    size = min(old_size, file.seek(0, os.SEEK_END))
                    file.seek(offset)
                    file.write(old_bytes)
                    file.truncate(size)
                    write_count += 1
    for path in list(undo_directory.iterdir()):
        path.unlink()
    return write_count


class UndoLogs:
    """The logs that undo_log.c writes for the members of one cluster directory."""

    def __init__(self, cluster_directory: Path) -> None:
        self.cluster_directory = cluster_directory
        self.library = cluster_directory / "undo_log.so"
        options = ["-shared", "-fPIC", "-O2", "-Wall", "-Werror", "-o", str(self.library)]
        subprocess.run(["cc", *options, Path(__file__).with_name("undo_log.c")], check=True)

    def get_directory(self, member: str) -> Path:
        directory = self.cluster_directory / "undo" / member
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def build_environment(self, member: str) -> dict[str, str]:
        return {
            "LD_PRELOAD": str(self.library),
            "UNDO_LOG_DATA_DIRECTORY": str((self.cluster_directory / "data").resolve()),
            "UNDO_LOG_DIRECTORY": str(self.get_directory(member)),
        }

    def undo_writes(self, member: str) -> int:
        return undo_unsynced_writes(self.get_directory(member))

    def discard_logs(self, member: str) -> None:
        shutil.rmtree(self.get_directory(member))


class PowerLossCluster(LocalCluster):
    """Two groups on free loopback ports, whose members run with undo_log.c."""

    base_port = 0

    def prepare_faults(self) -> None:
        # Only coordinator 0 has a port. The next one is below the ephemeral range too.
        port = self.config["coordinators"][0]["gateway_port"]
        self.gateway_urls = {0: f"http://127.0.0.1:{port}", 1: f"http://127.0.0.1:{port + 1}"}
        self.undo_logs = UndoLogs(self.directory)

    def get_group_id(self, member: str) -> int:
        return os.getgid()

    def build_fault_environment(self, member: str) -> dict[str, str]:
        return self.undo_logs.build_environment(member)


class PowerScenario:
    def __init__(
        self, cluster: PowerLossCluster, call_log: JsonLinesLog, fault_log: JsonLinesLog
    ) -> None:
        self.cluster, self.call_log, self.fault_log = cluster, call_log, fault_log

    def inject_faults(self) -> None:
        """Group 0 loses power alone, and then every replica and the external service do."""
        self.wait_for_commits()
        for members in (self.cluster.list_replicas(0), [*self.cluster.replicas, LEDGER_NAME]):
            self.lose_power(members)
            self.wait_for_commits()

    def lose_power(self, members: list[str]) -> None:
        self.cluster.kill_members(members)
        fault = {"kind": "power_loss", "group": 0, "members": members, "start_us": get_time_us()}
        counts = {member: self.cluster.undo_logs.undo_writes(member) for member in members}
        print(f"unsynced writes dropped: {counts}", flush=True)
        if not any(counts.values()):
            self.cluster.failures.append("the power loss dropped no write")
        self.fault_log.append_row(fault | {"has_no_quorum": True, "end_us": get_time_us()})
        self.cluster.start_members(members)

    def wait_for_commits(self) -> None:
        """Waits until all replicas are active, and then for new commits of the load."""
        cluster = self.cluster
        if not wait_until(
            lambda: all(map(cluster.is_active, cluster.replicas)), ROUND_TIMEOUT_SECONDS
        ):
            raise TimeoutError(f"a replica is not active; see {cluster.directory}/logs")
        first_index = len(self.call_log.rows)

        def count_commits() -> int:
            return sum(
                call["kind"] == "commit" and call["status"] == 200
                for call in self.call_log.rows[first_index:]
            )

        if not wait_until(lambda: count_commits() >= COMMITS_PER_ROUND, ROUND_TIMEOUT_SECONDS):
            raise TimeoutError(f"commit_count={count_commits()} after {ROUND_TIMEOUT_SECONDS} s")
