"""Runs jobs in parallel, each on CPUs and loopback ports that no other running job has."""

import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from stages import Job

# Below Linux's default ephemeral range. Each CPU has an equal share.
PORTS = range(10_000, 32_768)
# With more CPUs, the share of 8 would be too small for a cluster of 200 groups.
MAX_CPU_COUNT = 32


@dataclass(frozen=True)
class Result:
    job: Job
    is_passed: bool
    start_seconds: float
    duration_seconds: float


class Scheduler:
    def __init__(self, cpus: list[int], log_directory: Path) -> None:
        self.cpus = cpus[:MAX_CPU_COUNT]
        self.log_directory = log_directory
        self.start_time = time.monotonic()

    def get_log_file(self, job: Job) -> Path:
        return self.log_directory / f"{job.name}.log"

    def run_jobs(self, jobs: list[Job]) -> Iterator[Result]:
        """Yields each job's result as it ends. The first job that fits starts next."""
        pending = list(jobs)
        running: dict[Future[Result], range] = {}
        verdicts: dict[str | None, bool] = {None: True}
        with ThreadPoolExecutor(len(self.cpus)) as executor:
            while True:
                for job in [job for job in pending if verdicts.get(job.prerequisite)]:
                    indexes = self.find_free_indexes(job.core_count, list(running.values()))
                    if indexes is None:
                        continue
                    pending.remove(job)
                    running[executor.submit(self.run_job, job, indexes)] = indexes
                if not running:
                    break
                for future in wait(running, return_when=FIRST_COMPLETED).done:
                    del running[future]
                    result = future.result()
                    verdicts[result.job.name] = result.is_passed
                    yield result
        for job in pending:
            self.get_log_file(job).write_text(f"Not run: {job.prerequisite} has not passed.\n")
            yield Result(job, False, 0, 0)

    def find_free_indexes(self, core_count: int, used_ranges: list[range]) -> range | None:
        """Returns consecutive indexes into cpus that are in none of used_ranges."""
        size = min(core_count, len(self.cpus))
        used = {index for indexes in used_ranges for index in indexes}
        candidates = (range(start, start + size) for start in range(len(self.cpus) - size + 1))
        return next(filter(used.isdisjoint, candidates), None)

    def run_job(self, job: Job, indexes: range) -> Result:
        port_share = len(PORTS) // len(self.cpus)
        ports = PORTS[indexes.start * port_share : indexes.stop * port_share]
        cpu_list = ",".join(str(self.cpus[index]) for index in indexes)
        environment = os.environ | {
            "FENCELINE_PORT_RANGE": f"{ports[0]}-{ports[-1]}",
            "VERIFY_CPU_COUNT": str(len(self.cpus)),
        }
        start_time = time.monotonic()
        with self.get_log_file(job).open("wb") as log:
            exit_code = subprocess.call(
                ["taskset", "--cpu-list", cpu_list, *job.command],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        duration_seconds = time.monotonic() - start_time
        return Result(job, exit_code == 0, start_time - self.start_time, duration_seconds)
