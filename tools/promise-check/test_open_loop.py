"""The load starts each decision although no call has returned, and its keys are skewed."""

import asyncio
import os
import random
import tempfile
import unittest
from collections import Counter
from pathlib import Path

from open_loop import FORK_CONTEXT, OpenLoopPlanner, ZipfKeys, compute_offset_seconds
from recording_client import CommandLineClient, Gateway, JsonLinesLog
from run_record import read_rows
from sample_runs import CLUSTER
from workload import Workload

DECISION_COUNT = 40


class OpenLoopTests(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.directory / "keys").mkdir()
        (self.directory / "keys/coordinator-0.token").write_text("token")
        self.log = JsonLinesLog(Path(os.devnull))
        self.addCleanup(self.log.file.close)

    def create_workload(self, port: int) -> Workload:
        gateway = Gateway(self.directory, 0, f"http://127.0.0.1:{port}", self.log)
        # A stalled host can make a connection time out, and the next gateway is then tried.
        return Workload(CLUSTER, 100 * [gateway], CommandLineClient(self.directory, self.log), 1)

    async def test_starts_every_decision_before_the_first_response(self) -> None:
        barrier = asyncio.Barrier(DECISION_COUNT)

        async def answer_request(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            if await reader.read(2**16):
                await barrier.wait()
                writer.write(b"HTTP/1.1 429 \r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}")
            writer.close()

        async with await asyncio.start_server(answer_request, "127.0.0.1", 0) as server:
            workload = self.create_workload(server.sockets[0].getsockname()[1])
            planner = OpenLoopPlanner(workload, 0, self.directory)
            planner.replay_probability = 0
            await planner.offer_decisions(iter(range(1, DECISION_COUNT + 1)), FORK_CONTEXT.Event())
        calls = read_rows(self.directory, "calls*.jsonl")
        self.assertEqual([call["status"] for call in calls], DECISION_COUNT * [429])
        self.assertEqual(len({call["scheduled_us"] for call in calls}), DECISION_COUNT)

    def test_schedule_ramps_up_to_the_rate(self) -> None:
        offsets = [compute_offset_seconds(index, 100, 10) for index in (0, 125, 500, 600)]
        self.assertEqual(offsets, [0, 5, 10, 11])

    def test_key_frequencies_are_inverse_to_their_ranks(self) -> None:
        keys, generator = ZipfKeys(self.create_workload(0), "berth", 100), random.Random(1)
        counts = Counter(keys.draw_key(generator) for _ in range(50_000))
        for rank in (2, 10):
            ratio = counts[keys.keys[0]] / counts[keys.keys[rank - 1]]
            self.assertAlmostEqual(ratio / rank, 1, delta=0.15)
