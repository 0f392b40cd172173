#!/usr/bin/env python3
"""Measures commits and their delivery beside many readers of one gateway's /v1/effects.

The cluster must be running, with the terminal T01. It needs clients/python. It exits with 1 unless
each reader that reads has received each of its effects once and in order.
"""

import argparse
import json
import multiprocessing
import re
import resource
import selectors
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from urllib.parse import urlsplit

from fenceline import Client, DecisionId, Gateway, PostLedgerLine

# A memo is the commit's start on the monotonic clock, which all processes of a host share.
EFFECT_PATTERN = re.compile(rb'"memo":"([0-9.]+) *","version":(\d+)')
DRAIN_SECONDS = 30


@dataclass
class Reader:
    missing_count: int
    last_version: int = 0
    partial_line: bytearray = field(default_factory=bytearray)


def open_stream(gateway: Gateway, prefix: str) -> socket.socket:
    address = urlsplit(gateway.url)
    stream = socket.create_connection((address.hostname, address.port))
    request = f"GET /v1/effects?prefix={prefix} HTTP/1.0\r\nAuthorization: Bearer {gateway.token}"
    stream.sendall(f"{request}\r\n\r\n".encode())
    return stream


def format_percentiles(seconds: list[float]) -> dict[str, float]:
    ordered = sorted(seconds)
    ranks = {"p50": 0.5, "p99": 0.99} if ordered else {}
    return {
        name: round(ordered[int(len(ordered) * rank)] * 1000, 1) for name, rank in ranks.items()
    }


def run_readers(
    arguments: argparse.Namespace, gateway: Gateway, accounts: list[str], pipe: Connection
) -> None:
    start_time = time.monotonic()
    streams = [open_stream(gateway, accounts[i % len(accounts)]) for i in range(arguments.readers)]
    stopped = [open_stream(gateway, "T01/") for _ in range(arguments.stopped_readers)]
    for stream in streams + stopped:
        status_line = stream.recv(12, socket.MSG_WAITALL)
        if status_line != b"HTTP/1.1 200":
            raise RuntimeError(f"a stream was refused: {status_line!r}")
    pipe.send(round((time.monotonic() - start_time) * 1000))
    selector = selectors.DefaultSelector()
    for stream in streams:
        selector.register(stream, selectors.EVENT_READ, Reader(arguments.commits // len(accounts)))
    latencies = []
    deadline = time.monotonic() + arguments.commits / arguments.rate + DRAIN_SECONDS
    while selector.get_map():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{len(selector.get_map())} readers lack effects")
        for key, _ in selector.select(1):
            reader: Reader = key.data
            assert isinstance(key.fileobj, socket.socket)
            received = reader.partial_line + key.fileobj.recv(1 << 18)
            lines, _separator, reader.partial_line = received.rpartition(b"\n")
            now = time.monotonic()
            for memo, version in EFFECT_PATTERN.findall(lines):
                if int(version) != reader.last_version + 1:
                    raise RuntimeError(f"{version=} follows {reader.last_version}")
                reader.last_version += 1
                reader.missing_count -= 1
                latencies.append(now - float(memo))
            if reader.missing_count == 0:
                selector.unregister(key.fileobj)
    pipe.send({"delivered_effects": len(latencies), "delivery_ms": format_percentiles(latencies)})


def run_commits(arguments: argparse.Namespace, client: Client, accounts: list[str]) -> list[float]:
    """Returns the latencies of an open-loop load, each from the commit's scheduled start."""
    first_time = time.monotonic()

    def commit_line(index: int) -> float:
        start_time: float = first_time + index / arguments.rate
        time.sleep(max(0, start_time - time.monotonic()))
        line = PostLedgerLine(accounts[index % len(accounts)], 1, memo=f"{start_time:<100.6f}")
        client.commit(DecisionId("T01/quay", f"{first_time}-{index}"), [[line]])
        return time.monotonic() - start_time

    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(commit_line, range(arguments.commits)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", required=True, help="the gateway, without TLS")
    parser.add_argument("--token-file", required=True)
    parser.add_argument("--readers", type=int, default=1000)
    parser.add_argument(
        "--stopped-readers", type=int, default=0, help="further ones that never read"
    )
    parser.add_argument("--accounts", type=int, default=1, help="each reader watches one of them")
    parser.add_argument("--rate", type=float, default=100, help="commits per second")
    parser.add_argument("--commits", type=int, default=2000, help="a multiple of --accounts")
    arguments = parser.parse_args()
    if arguments.commits % arguments.accounts:
        parser.error("--commits must be a multiple of --accounts")
    max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
    gateway = Gateway.from_token_file(arguments.url, arguments.token_file)
    accounts = [f"T01/quay/{time.time_ns()}-{index}-" for index in range(arguments.accounts)]
    pipe, child_pipe = multiprocessing.Pipe()
    multiprocessing.Process(
        target=run_readers, args=(arguments, gateway, accounts, child_pipe), daemon=True
    ).start()
    child_pipe.close()
    try:
        report = {"open_all_ms": pipe.recv()}
        with Client(gateway) as client:
            report["commit_ms"] = format_percentiles(run_commits(arguments, client, accounts))
        print(json.dumps(report | pipe.recv()))
    except EOFError:
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
