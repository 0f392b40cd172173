"""Collects the final state of the peak scenario, whose lookups need several processes."""

import asyncio
import json
import os
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from async_gateway import AsyncGateways
from final_state import PROGRESS_TIMEOUT_SECONDS, FinalStateCollector, list_resources
from open_loop import FORK_CONTEXT
from peak_cluster import PeakCluster
from recording_client import Gateway, JsonLinesLog
from reference_model import Json
from run_record import FINAL_OUTCOMES, should_retry

CALLS_PER_PROCESS = 200


# The kind of a call, its decision and its other fields.
Query = tuple[str, Json, Json]


async def retry_query(gateways: AsyncGateways, gateway_index: int, query: Query) -> None:
    """`check_command_progress` reports a command that is still `PENDING` at the deadline."""
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while True:
        call = await gateways.call_decision(gateway_index, *query)
        is_overdue = time.monotonic() > deadline
        if not should_retry(call) and (is_overdue or call["response"].get("state") != "PENDING"):
            return
        if is_overdue:
            raise TimeoutError(f"P5: no answer for {PROGRESS_TIMEOUT_SECONDS} s: {call}")
        await asyncio.sleep(0.5)


def run_queries(
    directory: Path, urls: dict[int, str], log_path: Path, queries: list[Query]
) -> None:
    unused_log = JsonLinesLog(Path(os.devnull))
    clients = [Gateway(directory, index, url, unused_log) for index, url in urls.items()]
    remaining_queries = iter(queries)

    async def run_worker(gateways: AsyncGateways, gateway_index: int) -> None:
        for query in remaining_queries:
            await retry_query(gateways, gateway_index, query)

    async def run_workers() -> None:
        with closing(AsyncGateways(clients, log_path)) as gateways:
            await asyncio.gather(*(run_worker(gateways, i) for i in range(CALLS_PER_PROCESS)))

    asyncio.run(run_workers())


def settle_log(directory: Path, urls: dict[int, str], log_path: Path) -> set[str]:
    """Looks up each decision of `log_path` that has an outcome, and aborts the others.

    It appends those calls to the log, and returns the log's resources.
    """
    queries: dict[str, Query] = {}
    resources = set()
    with log_path.open() as file:
        for call in map(json.loads, file):
            decision = call["decision"]
            if call["response"].get("outcome") in FINAL_OUTCOMES:
                queries[decision["name"]] = ("lookup", decision, {})
            queries.setdefault(decision["name"], ("abort", decision, {}))
            resources.update(list_resources([call]))
    run_queries(directory, urls, log_path, list(queries.values()))
    return resources


class PeakStateCollector(FinalStateCollector):
    """Its timeout applies to the time without progress, since the amount of work has no bound."""

    def __init__(self, cluster: PeakCluster, gateway: Gateway) -> None:
        super().__init__(cluster.operator_directory, gateway)
        self.urls = cluster.gateway_urls
        self.added_groups = {replica["group"] for replica in cluster.replicas.values()}

    def retry_call(self, send_call: Callable[[], Json]) -> Json:
        response = super().retry_call(send_call)
        self.reset_deadline()
        return response

    def settle_other_logs(self, output_directory: Path) -> set[str]:
        paths = sorted(output_directory.glob("calls-open-loop-*.jsonl"))
        settle_path = partial(settle_log, self.directory, self.urls)
        with ProcessPoolExecutor(len(paths), FORK_CONTEXT) as pool:
            return set().union(*pool.map(settle_path, paths))

    def read_command_states(self, output_directory: Path) -> None:
        queries: list[Query] = [
            (
                "commands",
                {key: entry["decision"][key] for key in ("home", "date", "name")},
                {"resource": resource},
            )
            for resource, entries in self.histories.items()
            for entry in entries
            if any(effect["op"] == "external_command" for effect in entry["effects"])
        ]
        paths = [output_directory / f"calls-commands-{index}.jsonl" for index in range(4)]
        with ProcessPoolExecutor(len(paths), FORK_CONTEXT) as pool:
            futures = [
                pool.submit(run_queries, self.directory, self.urls, path, queries[index::4])
                for index, path in enumerate(paths)
            ]
        for future in futures:
            future.result()
