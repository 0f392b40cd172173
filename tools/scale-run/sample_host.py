"""Reads the cumulative counters of a host: CPU time, JVM threads, packets and replicas."""

import re
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

THREAD_PATTERNS = {"event_loops": r"(replica|coordinator|consumer)-\d", "compilers": r"C[12] Comp"}
METRIC_PATTERN = re.compile(
    r"fenceline_(epoch|leader|committed_sequence|committed_decisions|provisional_entries"
    r"|fenced_entries|log_sync_seconds|log_syncs|order_stage_seconds_(?:sum|count))(?:_total)?"
    r'\{(?:.*stage="(\w+)")?.*\} (\S+)'
)


def format_name(replica: dict[str, Any]) -> str:
    return f"replica-{replica['group']}-{replica['index']}"


def read_metrics(replica: dict[str, Any]) -> dict[str, float]:
    """Returns no metrics for a replica that does not answer."""
    url = f"http://{replica['host']}:{replica['metrics_port']}/metrics"
    try:
        with urllib.request.urlopen(url, timeout=1) as response:
            matches = map(METRIC_PATTERN.fullmatch, response.read().decode().splitlines())
    except OSError:
        return {}
    return {
        match[1].replace("order_stage_seconds", match[2] or ""): round(float(match[3]), 3)
        for match in matches
        if match
    }


def read_thread_times() -> dict[str, int]:
    """Returns the milliseconds for which the JVMs' threads have run, and have waited for a core."""
    totals_ms: dict[str, int] = defaultdict(int)
    for process in Path("/proc").glob("[0-9]*"):
        # The process may end while it is read.
        with suppress(OSError):
            if (process / "comm").read_text() != "java\n":
                continue
            for task in (process / "task").iterdir():
                name = (task / "comm").read_text()
                kinds = (key for key, pattern in THREAD_PATTERNS.items() if re.match(pattern, name))
                kind = next(kinds, "other_threads")
                run_nanos, wait_nanos = map(int, (task / "schedstat").read_text().split()[:2])
                totals_ms[kind] += run_nanos // 1_000_000
                totals_ms[f"{kind}_runnable"] += wait_nanos // 1_000_000
    return totals_ms


def read_packet_counts() -> dict[str, int]:
    """Returns the packets that each interface has received and sent."""
    lines = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    counts = {name.strip(): int(text.split()[1]) + int(text.split()[9]) for name, text in lines}
    return {name: count for name, count in counts.items() if name != "lo" and count > 0}


def read_sample(replicas: list[dict[str, Any]]) -> dict[str, Any]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    memory_words = Path("/proc/meminfo").read_text().split()
    return {
        "ticks": {"total": sum(ticks), "idle": ticks[3], "disk_wait": ticks[4], "stolen": ticks[7]},
        "threads_ms": read_thread_times(),
        "packets": read_packet_counts(),
        "available_mib": int(memory_words[memory_words.index("MemAvailable:") + 1]) >> 10,
        "replicas": {format_name(replica): read_metrics(replica) for replica in replicas},
    }
