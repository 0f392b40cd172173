"""Tests that bin/verify runs every job, isolates concurrent ones, and fails if one fails."""

import contextlib
import io
import os
import tempfile
import unittest
from pathlib import Path

from run_stages import run_and_report
from scheduler import Scheduler
from stages import Job, create_jobs, find_stages


class VerifyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def write_stage(self, file_name: str, script: str) -> None:
        (self.directory / file_name).write_text(f"#!/bin/sh\n{script}\n")
        (self.directory / file_name).chmod(0o755)

    def test_fails_a_failed_job_and_its_dependents(self) -> None:
        jobs = [
            Job("dependent", ("true",), 1, "build"),
            Job("build", ("sh", "-c", "echo syntax error; exit 1"), 64),
            Job("lint", ("true",), 1),
        ]
        with contextlib.redirect_stdout(io.StringIO()) as output:
            self.assertEqual(run_and_report(jobs, self.directory), 1)
        self.assertIn("syntax error", output.getvalue())
        self.assertIn("FAILED: build dependent\njobs: 1 passed, 2 failed", output.getvalue())

    def test_runs_jobs_concurrently_on_disjoint_ports(self) -> None:
        fifo = self.directory / "fifo"
        os.mkfifo(fifo)
        script = "echo $FENCELINE_PORT_RANGE; timeout 60 sh -c 'true {}'"
        jobs = [
            Job("writer", ("sh", "-c", script.format(f">{fifo}")), 1),
            Job("reader", ("sh", "-c", script.format(f"<{fifo}")), 1),
        ]
        scheduler = Scheduler([min(os.sched_getaffinity(0))] * 2, self.directory)
        self.assertEqual([result.is_passed for result in scheduler.run_jobs(jobs)], [True, True])
        self.assertEqual(
            [scheduler.get_log_file(job).read_text() for job in jobs],
            ["10000-21383\n", "21384-32767\n"],
        )

    def test_starts_a_small_job_while_a_large_one_waits(self) -> None:
        fifo = self.directory / "fifo"
        os.mkfifo(fifo)
        jobs = [
            Job("reader", ("timeout", "60", "cat", str(fifo)), 1),
            Job("large", ("true",), 2),
            Job("writer", ("timeout", "60", "tee", str(fifo)), 1),
        ]
        scheduler = Scheduler([min(os.sched_getaffinity(0))] * 2, self.directory)
        self.assertEqual([result.is_passed for result in scheduler.run_jobs(jobs)], [True] * 3)

    def test_selects_a_listed_job_with_its_prerequisite(self) -> None:
        self.write_stage("1-build", "# verify: cores=8")
        self.write_stage("2-unit", "# verify: after=build jobs=listed\nprintf 'a 2\\nb 4\\n'")
        stages = find_stages(self.directory)
        self.assertEqual(
            [(job.name, job.core_count) for job in create_jobs(stages, ["unit.b"])],
            [("build", 8), ("unit.b", 4)],
        )
        self.assertEqual(len(create_jobs(stages, [])), 3)
        self.assertRaisesRegex(ValueError, "unit.c", create_jobs, stages, ["unit.c"])

    def test_rejects_a_stage_without_jobs(self) -> None:
        self.write_stage("1-unit", "# verify: jobs=listed")
        self.assertRaisesRegex(ValueError, "no job", create_jobs, find_stages(self.directory), [])
