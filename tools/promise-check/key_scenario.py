"""Group 0 replaces 4 keys under load, while replicas of both groups need snapshots to catch up."""

import time

from fault_injector import REJOIN_TIMEOUT_SECONDS, FaultInjector
from final_state import PROGRESS_TIMEOUT_SECONDS
from local_cluster import LEDGER_NAME, wait_until

# With a log of 128 blocks, a replica that misses `MISSED_BLOCK_COUNT` must download rows.
KEY_SETTINGS = {"retained_log_bytes": 2**20, "state_flush_interval_ms": 2000}
MISSED_BLOCK_COUNT = 512
ABSENCE_SECONDS = 25


def run_key_schedule(injector: FaultInjector) -> None:
    time.sleep(10)
    if injector.group == 0:
        expire_key_set(injector)
    else:
        force_snapshots(injector)
    injector.kill_group()
    time.sleep(3)


def expire_key_set(injector: FaultInjector) -> None:
    """Evicts the liar, and replaces 3 more keys while a replica and the ledger are down."""
    liar, *remaining = injector.replicas
    injector.replace_keys(liar)
    injector.generator.shuffle(remaining)
    absent_replica = remaining.pop()
    injector.cluster.kill_members([absent_replica, LEDGER_NAME])
    last_sequence = injector.read_head()
    for replica in remaining[:3]:
        time.sleep(3)
        injector.replace_keys(replica)
    wait_for_missed_blocks(injector, last_sequence)
    # The members share one data root, and these two must learn the changes from their peers.
    (injector.cluster.directory / "data/membership.json").unlink()
    injector.cluster.start_members([absent_replica, LEDGER_NAME])
    injector.wait_for_rejoin("expired_key_set", [absent_replica])
    wait_for_log_text(injector, [absent_replica], "installed the")


def force_snapshots(injector: FaultInjector) -> None:
    """Two replicas download the changed rows, and one the live state and then its history."""
    for inject_fault in (injector.kill_leader, injector.isolate_leader):
        replica = injector.generator.choice(injector.list_honest())
        injector.cluster.kill_members([replica])
        last_sequence = injector.read_head()
        time.sleep(ABSENCE_SECONDS)
        wait_for_missed_blocks(injector, last_sequence)
        injector.cluster.start_members([replica])
        injector.wait_for_rejoin("long_absence", [replica])
        wait_for_log_text(injector, [replica], "installed the changes")
        inject_fault()
    injector.wipe_disk()
    wait_for_log_text(injector, injector.list_honest(), "the history is complete")


def wait_for_missed_blocks(injector: FaultInjector, last_sequence: float) -> None:
    """A slow host commits too few blocks in a fixed time. The next flush discards them."""
    min_sequence = last_sequence + MISSED_BLOCK_COUNT
    if not wait_until(lambda: injector.read_head() >= min_sequence, PROGRESS_TIMEOUT_SECONDS):
        raise TimeoutError(f"P5: group={injector.group} did not reach {min_sequence=}")
    time.sleep(2 * KEY_SETTINGS["state_flush_interval_ms"] / 1000)


def wait_for_log_text(injector: FaultInjector, replicas: list[str], text: str) -> None:
    """Fails the run if the fault did not cause the transfer that it is meant to test."""
    paths = [injector.cluster.directory / f"logs/{replica}.log" for replica in replicas]
    if not wait_until(lambda: any(text in p.read_text() for p in paths), REJOIN_TIMEOUT_SECONDS):
        raise TimeoutError(f"no log of {replicas=} has {text=}")
