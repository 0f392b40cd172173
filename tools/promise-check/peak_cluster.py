"""A cluster with 3 gateways, standby shards and 2 executors, which can gain a group."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from local_cluster import FAKETIME_LIBRARY, LocalCluster, fetch_text
from power_scenario import UndoLogs
from recording_client import CLOCK_ORIGIN_NS, REPOSITORY_ROOT, SHORT_RUN_JAVA_OPTIONS
from reference_model import Json

EXECUTOR_SOURCE = Path(__file__).with_name("RecordingExecutor.java")


def find_java_program(name: str) -> str:
    """Returns a program of the JDK that the launcher selects."""
    script = 'source "$0" && echo "$JAVA_HOME"'
    arguments = ["bash", "-c", script, str(REPOSITORY_ROOT / "bin/find-jdk.sh")]
    return f"{subprocess.check_output(arguments, text=True).strip()}/bin/{name}"


class PeakCluster(LocalCluster):
    gateway_count = 3
    init_options = ("--ledger-standbys", "--application-consumers", "2")

    def prepare_faults(self) -> None:
        super().prepare_faults()
        self.undo_logs = UndoLogs(self.directory)
        self.executors = [name for name, each in self.consumers.items() if "port" not in each]
        checkout_libraries = REPOSITORY_ROOT / "fenceline-cli/target/lib"
        self.libraries = checkout_libraries
        if not checkout_libraries.exists():
            self.libraries = REPOSITORY_ROOT / "lib"
        self.class_path = f"{self.libraries}/*:{self.directory}/classes"
        options = ["-cp", self.class_path, "-d", f"{self.directory}/classes", str(EXECUTOR_SOURCE)]
        subprocess.run([find_java_program("javac"), *options], check=True)

    def get_execution_log(self, executor: str) -> Path:
        return self.directory.with_name(f"executions-{executor}.jsonl")

    def build_command(self, member: str) -> list[str]:
        if member not in self.executors:
            return super().build_command(member)
        indexes = [self.consumers[name]["index"] for name in (member, self.executors[0])]
        arguments = [self.directory, *indexes, self.get_execution_log(member), CLOCK_ORIGIN_NS]
        options = [f"@{REPOSITORY_ROOT}/bin/jvm/common.options", *SHORT_RUN_JAVA_OPTIONS.split()]
        options += [f"-Djava.library.path={self.libraries}/native", "-cp", self.class_path]
        return [find_java_program("java"), *options, "RecordingExecutor", *map(str, arguments)]

    def build_fault_environment(self, member: str) -> dict[str, str]:
        if member in self.executors:
            return {}
        environment = super().build_fault_environment(member)
        environment |= self.undo_logs.build_environment(member)
        return environment | {"LD_PRELOAD": f"{self.undo_logs.library}:{FAKETIME_LIBRARY}"}

    def list_shards(self, group: int) -> list[str]:
        consumers = self.consumers.items()
        return [name for name, each in consumers if "port" in each and group in each["groups"]]

    def is_shard_active(self, shard: str, group: int) -> bool:
        text = fetch_text(f"http://127.0.0.1:{self.consumers[shard]['metrics_port']}/metrics")
        pattern = rf'^fenceline_ledger_active{{.*group="{group}".*}} 1'
        return re.search(pattern, text or "", re.MULTILINE) is not None

    def find_active_executor(self) -> str:
        """Returns the instance that has most recently started or reported a command."""
        return max(self.executors, key=lambda name: os.path.getmtime(self.get_execution_log(name)))

    def register_added_members(self) -> list[str]:
        """Returns the members that `group add` has created in the operator's directory."""
        config: Json = json.loads((self.operator_directory / "cluster.json").read_text())
        added_members = self.register_members(config)
        for member in added_members:
            self.bundle_directories[member] = self.operator_directory
            shutil.move(self.operator_directory / "data" / member, self.directory / "data")
        self.set_clock_offset(added_members, 0)
        self.mark_connections(added_members)
        return added_members
