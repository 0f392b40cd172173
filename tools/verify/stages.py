"""Reads the stages of bin/verify, and expands them into jobs.

A stage is an executable file NUMBER-NAME. An optional line `# verify: KEY=VALUE...` in it sets:

  cores=N      the size of its CPU set (default 2)
  after=NAME   the stage that must pass first
  jobs=listed  `STAGE --list` prints lines of `ARGUMENT CORE_COUNT`, and each line is one job
"""

import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

DEFAULT_CORE_COUNT = 2


@dataclass(frozen=True)
class Job:
    name: str
    command: tuple[str, ...]
    core_count: int
    prerequisite: str | None = None


def find_stages(stage_directory: Path) -> dict[str, Path]:
    """Returns each stage's file by name, in the order of their numbers."""
    return {path.name.partition("-")[2]: path for path in sorted(stage_directory.iterdir())}


def read_settings(stage_file: Path) -> dict[str, str]:
    match = re.search(r"^# verify: (.*)$", stage_file.read_text(), re.MULTILINE)
    return dict(word.split("=") for word in match[1].split()) if match else {}


def create_stage_jobs(name: str, stage_file: Path) -> list[Job]:
    settings = read_settings(stage_file)
    prerequisite = settings.get("after")
    if "jobs" not in settings:
        core_count = int(settings.get("cores", DEFAULT_CORE_COUNT))
        return [Job(name, (str(stage_file),), core_count, prerequisite)]
    lines = subprocess.check_output([stage_file, "--list"], text=True).splitlines()
    if not lines:
        raise ValueError(f"{stage_file} --list printed no job")
    return [
        Job(f"{name}.{argument}", (str(stage_file), argument), int(cores), prerequisite)
        for argument, cores in map(str.split, lines)
    ]


def create_jobs(stages: dict[str, Path], selected_names: list[str]) -> list[Job]:
    """Returns the jobs of the stages or jobs in selected_names, with their prerequisites."""
    jobs = [job for name, path in stages.items() for job in create_stage_jobs(name, path)]
    job_names: set[str | None] = set()
    for name in selected_names or stages:
        matches = [job for job in jobs if name in (job.name, job.name.partition(".")[0])]
        if not matches:
            raise ValueError(f"no stage or job is named {name}")
        job_names.update(job.name for job in matches)
        job_names.update(job.prerequisite for job in matches)
    return [job for job in jobs if job.name in job_names]
