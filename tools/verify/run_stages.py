"""The command line of bin/verify. Its working directory is the root of the checkout."""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from scheduler import Scheduler
from stages import Job, create_jobs, find_stages

OUTPUT_DIRECTORY = Path("target/verify")
PRINTED_LOG_LINE_COUNT = 200


def run_and_report(jobs: list[Job], output_directory: Path) -> int:
    """Prints each result and the end of each failed job's log, and returns the exit code."""
    scheduler = Scheduler(sorted(os.sched_getaffinity(0)), output_directory)
    failed_jobs = []
    with (output_directory / "times.tsv").open("w", buffering=1) as times:
        print("job", "verdict", "cores", "start_seconds", "duration_seconds", sep="\t", file=times)
        for result in scheduler.run_jobs(jobs):
            job = result.job
            verdict = "passed" if result.is_passed else "FAILED"
            start, duration = round(result.start_seconds), round(result.duration_seconds)
            print(f"{job.name} {verdict} in {duration} s", flush=True)
            print(job.name, verdict, job.core_count, start, duration, sep="\t", file=times)
            if not result.is_passed:
                failed_jobs.append(job)
    for job in failed_jobs:
        log_file = scheduler.get_log_file(job)
        lines = log_file.read_text(errors="replace").splitlines()
        print(f"== {log_file}", *lines[-PRINTED_LOG_LINE_COUNT:], sep="\n")
    if failed_jobs:
        print("FAILED:", *(job.name for job in failed_jobs))
    print(f"jobs: {len(jobs) - len(failed_jobs)} passed, {len(failed_jobs)} failed")
    return 1 if failed_jobs else 0


def main() -> int:
    stages = find_stages(Path("bin/verify.d"))
    parser = argparse.ArgumentParser(
        prog="bin/verify",
        description=f"Runs checks in parallel. Logs and times are written to {OUTPUT_DIRECTORY}.",
        epilog="By default it runs all stages: " + " ".join(stages),
    )
    parser.add_argument(
        "names", nargs="*", metavar="STAGE", help="a stage, or a job such as integration.ClientIT"
    )
    try:
        jobs = create_jobs(stages, parser.parse_args().names)
    except ValueError as error:
        parser.error(str(error))
    subprocess.check_call([".ci/install-tools"])
    shutil.rmtree(OUTPUT_DIRECTORY, ignore_errors=True)
    OUTPUT_DIRECTORY.mkdir(parents=True)
    return run_and_report(jobs, OUTPUT_DIRECTORY)


if __name__ == "__main__":
    sys.exit(main())
