"""Starts decisions at a fixed rate on Zipf-distributed keys, whatever the responses are."""

import asyncio
import gc
import math
import multiprocessing
import os
import random
from collections import deque
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from itertools import accumulate, count
from multiprocessing.synchronize import Event
from pathlib import Path

from async_gateway import AsyncGateways
from recording_client import JsonLinesLog, get_time_us
from reference_model import Effects, Json, get_zone
from run_record import should_retry
from workload import LEASE_ORIGIN_SECONDS, Workload

KEY_COUNT = 2000
WALLET_COUNT = 64
LEASE_SLOT_COUNT = 120
RATE_PER_PROCESS = 250
RAMP_SECONDS = 30
TIMEOUT_MS = 2000
FORK_CONTEXT = multiprocessing.get_context("fork")


def compute_offset_seconds(index: int, rate: float, ramp_seconds: float) -> float:
    """Returns the start of decision `index`. The rate grows linearly for `ramp_seconds`."""
    ramp_count = rate * ramp_seconds / 2
    if index < ramp_count:
        return ramp_seconds * math.sqrt(index / ramp_count)
    return ramp_seconds + (index - ramp_count) / rate


class ZipfKeys:
    """The key of rank r has the weight 1/r. Consecutive ranks are in different zones."""

    def __init__(self, workload: Workload, kind: str, key_count: int) -> None:
        zones = workload.zones
        self.keys = [
            workload.format_resource(zones[rank % len(zones)], kind, rank // len(zones))
            for rank in range(key_count)
        ]
        self.cumulative_weights = list(accumulate(1 / rank for rank in range(1, key_count + 1)))

    def draw_key(self, generator: random.Random) -> str:
        return generator.choices(self.keys, cum_weights=self.cumulative_weights)[0]


class OpenLoopPlanner:
    """One process's share of the load. Its busiest keys are those of the closed-loop clients."""

    replay_probability = 0.02

    def __init__(self, workload: Workload, index: int, output_directory: Path) -> None:
        self.workload = workload
        self.generator = random.Random(f"{workload.seed}/open-loop/{index}")
        self.log_path = output_directory / f"calls-open-loop-{index}.jsonl"
        self.berths, self.accounts, self.cranes = (
            ZipfKeys(workload, kind, KEY_COUNT) for kind in ("berth", "account", "crane")
        )
        self.wallets = ZipfKeys(workload, "wallet", WALLET_COUNT)
        self.held_leases: deque[Json] = deque()

    def draw_tag(self) -> str:
        return f"{self.generator.getrandbits(64):x}"

    def draw_transfer(self) -> list[Effects]:
        line = {"op": "post_ledger_line", "memo": self.draw_tag()}
        amount = self.generator.randint(1, 1000)
        source = target = self.wallets.draw_key(self.generator)
        while target == source:
            target = self.wallets.draw_key(self.generator)
        debit = line | {"resource": source, "amount": -amount}
        return [[debit, line | {"resource": target, "amount": amount}]]

    def draw_booking(self) -> list[Effects]:
        """Each branch books a berth and posts a line. Once 50 leases are held, it moves one."""
        generator = self.generator
        releases = []
        if len(self.held_leases) > 50:
            releases.append(self.held_leases.popleft() | {"op": "release_lease"})
        has_command = generator.random() < 0.15
        branches = []
        for _ in range(generator.randint(1, 3)):
            tag = self.draw_tag()
            start = LEASE_ORIGIN_SECONDS + 600 * generator.randrange(LEASE_SLOT_COUNT)
            lease: Json = {"op": "acquire_lease", "resource": self.berths.draw_key(generator)}
            lease |= {"start": start, "end": start + 600, "holder": tag}
            line: Json = {"op": "post_ledger_line", "resource": self.accounts.draw_key(generator)}
            line |= {"amount": generator.randint(-60, 100), "min_balance": 0, "memo": tag}
            branches.append([*releases, lease, line])
            if has_command:
                crane = self.cranes.draw_key(generator)
                branches[-1].append({"op": "external_command", "resource": crane, "command": tag})
        return branches

    async def run_decision(self, gateways: AsyncGateways, scheduled_us: int) -> None:
        generator = self.generator
        ranking = self.draw_transfer() if generator.random() < 0.4 else self.draw_booking()
        branches = [{"effects": effects} for effects in ranking]
        # The home is the zone of an effect, as a planner would choose it.
        home = get_zone(ranking[0][-1]["resource"])
        decision = self.workload.draw_unshared_decision(generator) | {"home": home}
        index = generator.randrange(len(gateways.gateways))
        options = {"timeout_ms": TIMEOUT_MS, "certificate_format": generator.choice([1, 2, 2, 2])}
        selection: Json = {"branches": branches}
        if generator.random() < 0.2:
            launch = await gateways.call_decision(
                index, "launch", decision, selection, scheduled_us
            )
            if launch["status"] != 200:
                return
            ids = [hint["branch_id"] for hint in launch["response"]["branches"]]
            selection = {"branch_ids": ids, "ranking": branches}
            index, scheduled_us = launch["gateway_index"], 0
        fields = selection | options
        call = await gateways.call_decision(index, "commit", decision, fields, scheduled_us)
        if generator.random() < (0.2 if should_retry(call) else self.replay_probability):
            await asyncio.sleep(generator.uniform(0, 5))
            fields = {"branches": branches} | options
            call = await gateways.call_decision(index + 1, "commit", decision, fields)
        if call["status"] == 200 and call["response"]["outcome"] == "COMMITTED":
            winner = ranking[call["response"]["branch_index"]]
            self.held_leases += [effect for effect in winner if effect["op"] == "acquire_lease"]

    async def offer_decisions(self, start_times_us: Iterator[int], stop_event: Event) -> None:
        """A late process starts its overdue decisions at once, so it omits none."""
        stop_us = math.inf
        with closing(AsyncGateways(self.workload.gateways, self.log_path)) as gateways:
            async with asyncio.TaskGroup() as tasks:
                for scheduled_us in start_times_us:
                    if stop_us == math.inf and stop_event.is_set():
                        stop_us = get_time_us()
                    if scheduled_us > stop_us:
                        break
                    if (delay_us := scheduled_us - get_time_us()) > 0:
                        await asyncio.sleep(delay_us / 1e6)
                    tasks.create_task(self.run_decision(gateways, scheduled_us))

    def run_process(self, start_times_us: Iterator[int], stop_event: Event) -> None:
        # The members' hundreds of threads would otherwise starve the load on a saturated host.
        with suppress(PermissionError):
            os.nice(-10)
        gc.set_threshold(50_000)
        asyncio.run(self.offer_decisions(start_times_us, stop_event))


@contextmanager
def offer_load(
    workload: Workload, rate: int, output_directory: Path, fault_log: JsonLinesLog
) -> Iterator[None]:
    """Offers `rate` decisions a second, after a ramp. Enter it before any thread is started."""
    process_count = math.ceil(rate / RATE_PER_PROCESS)
    origin_us, stop_event = get_time_us() + 10**6, FORK_CONTEXT.Event()
    processes = []
    for index in range(process_count):
        start_times_us = (
            origin_us + round(compute_offset_seconds(each, rate, RAMP_SECONDS) * 1e6)
            for each in count(index, process_count)
        )
        target = OpenLoopPlanner(workload, index, output_directory).run_process
        processes.append(FORK_CONTEXT.Process(target=target, args=(start_times_us, stop_event)))
        processes[-1].start()
    try:
        yield
    finally:
        interval = {"start_us": origin_us + RAMP_SECONDS * 10**6, "end_us": get_time_us()}
        stop_event.set()
        fault_log.append_row({"kind": "open_loop", "rate": rate} | interval)
        for process in processes:
            process.join()
    if any(exit_codes := [process.exitcode for process in processes]):
        raise RuntimeError(f"the load processes have {exit_codes=}")
