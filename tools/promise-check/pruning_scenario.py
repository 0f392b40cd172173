"""Load and faults with a short retention, while clients return to decisions of every age."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from effect_stream import EffectStream
from fault_injector import FaultInjector, run_concurrently
from final_state import PROGRESS_TIMEOUT_SECONDS, FinalStateCollector, list_resources
from local_cluster import LEDGER_NAME, wait_until
from recording_client import get_time_us
from reference_model import IMPLICIT_DATE, find_group
from run_record import should_retry
from workload import Step, Workload

RETENTION_SECONDS = 45
PRUNING_SETTINGS = {"retention_seconds": RETENTION_SECONDS, "date_granularity_seconds": 1}
ARCHIVE_INTERVAL_SECONDS = 3


class PruningScenario:
    def __init__(
        self, injectors: list[FaultInjector], workload: Workload, collector: FinalStateCollector
    ) -> None:
        self.injectors, self.workload, self.collector = injectors, workload, collector
        self.cluster = injectors[0].cluster
        self.calls = collector.gateway.log.rows
        self.archived_count = 0
        self.resources: set[str] = set()
        self.decided_names: set[str] = set()

    def list_steps(self) -> list[Step]:
        return [self.archive_calls, *[self.repeat_old_call] * 4]

    def archive_calls(self, _: random.Random) -> None:
        """Settles the decisions of the new calls and reads the histories, before their pruning."""
        calls = self.calls[self.archived_count :]
        self.archived_count += len(calls)
        self.workload.stop_event.wait(ARCHIVE_INTERVAL_SECONDS)
        self.resources.update(list_resources(calls))
        calls = [call for call in calls if "decision" in call]
        self.decided_names |= {
            c["decision"]["name"] for c in calls if c["response"].get("certificate")
        }
        decisions = {call["decision"]["name"]: call["decision"] for call in calls}
        undecided = [decisions[name] for name in decisions.keys() - self.decided_names]
        compensated = {
            call["decision"]["name"]: call["decision"]
            for call in calls
            if call["kind"] == "compensate" and should_retry(call)
        }
        self.collector.reset_deadline()
        with ThreadPoolExecutor(64) as pool:
            results = [
                pool.map(self.collector.settle_decision, undecided),
                pool.map(self.collector.settle_compensation, compensated.values()),
                pool.map(self.collector.read_entries, self.resources),
            ]
            for result in results:
                list(result)

    def repeat_old_call(self, generator: random.Random) -> None:
        """Returns to an earlier outcome or history page, whose age may be past retention."""
        if not self.calls:
            return
        call, gateway = generator.choice(self.calls), generator.choice(self.workload.gateways)
        response = call["response"]
        if "resource" in call:
            gateway.read_history(call["resource"], call.get("from_version", 1), 20)
        elif response.get("status") == "REVERSED":
            date = response["compensation"]["decision"]["date"]
            gateway.call_decision("compensate", call["decision"] | {"date": date})
        elif response.get("certificate"):
            decision = call["decision"] | {"date": response["decision"]["date"]}
            if response["retained_until"] > time.time() + 86400 and generator.random() < 0.5:
                decision["date"] = IMPLICIT_DATE
                gateway.call_decision("compensate", decision)
            gateway.call_decision(generator.choice(["lookup", "explain", "abort"]), decision)
            branches = call.get("branches") or self.workload.draw_branches(generator, decision)
            fields = {"branches": branches, "certificate_format": generator.choice([1, 2])}
            gateway.call_decision("commit", decision, **fields)

    def has_pruned_every_group(self, time_us: int) -> bool:
        """Whether each group has pruned a version that was committed after `time_us`."""
        groups = set()
        for call in self.calls:
            if version := call["response"].get("pruned_version"):
                entries = self.collector.histories.get(call["resource"], [])[:version]
                if entries and entries[-1]["commit_timestamp"] > time_us:
                    groups.add(find_group(self.cluster.config, call["resource"]))
        return len(groups) == len(self.injectors)

    def inject_faults(self) -> None:
        """The ledger is down for longer than retention, and must still get every effect."""
        time.sleep(3)
        self.cluster.kill_members([LEDGER_NAME])
        kill_time_us = get_time_us()
        restart_time = time.monotonic() + RETENTION_SECONDS + 15
        for inject_fault in (FaultInjector.kill_leader, FaultInjector.pause_three):
            time.sleep(10)
            run_concurrently(self.injectors, inject_fault)
        time.sleep(max(0, restart_time - time.monotonic()))
        self.cluster.start_members([LEDGER_NAME])
        with self.injectors[0].record_fault("pruning") as fault:
            if not wait_until(
                lambda: self.has_pruned_every_group(kill_time_us), PROGRESS_TIMEOUT_SECONDS
            ):
                fault["failure"] = f"a group pruned nothing in {PROGRESS_TIMEOUT_SECONDS} s"
        for inject_fault in (FaultInjector.wipe_disk, FaultInjector.kill_group):
            run_concurrently(self.injectors, inject_fault)
            time.sleep(8)
        for stream in self.workload.streams:
            first_event = next(c for c in self.calls if c.get("terminal") == stream.selection)
            pruned_stream = EffectStream(stream.selection, [first_event], "pruned_stream")
            pruned_stream.follow_for(self.collector.gateway, 10)
