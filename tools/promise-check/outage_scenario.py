"""P4 while a participant cannot learn that its reservation has committed in the home group."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product

from local_cluster import GATEWAY_NAMES, LocalCluster
from recording_client import Gateway, JsonLinesLog, get_time_us
from reference_model import Json, find_group

# With these, 2 of the 5 answers to a launch or a read skip the barrier.
OUTAGE_BEHAVIORS = "claim_effects,stale_reads,forge_relayed"
# How far the home group's clocks lead every earlier timestamp, for each round.
CLOCK_LEADS_SECONDS = [0, 0, 1, 1, 30, 30, 3600, 3600]
ACCOUNT_COUNT = 8
PARTITION_TABLE = "promise_check_outage"
COMMIT_TIMEOUT_MS = 8000


class OutageScenario:
    def __init__(
        self, cluster: LocalCluster, gateways: list[Gateway], seed: int, log: JsonLinesLog
    ) -> None:
        self.cluster, self.gateways, self.log = cluster, gateways, log
        self.generator = random.Random(f"{seed}/outage")
        self.zones = {find_group(cluster.config, z): z for z in ("T01/quay-1", "T01/quay-2")}
        self.date = int(time.time()) // 86400 * 86400

    def run_rounds(self) -> None:
        # Cold processes would lengthen the timestamp window of the first round.
        for index in range(100):
            gateway, home = self.gateways[index % 2], self.zones[index // 2 % 2]
            accounts = [f"{zone}/warm-up-{index % 16}" for zone in self.zones.values()]
            self.commit_credit(gateway, "warm-up", index, home, accounts)
        offset_seconds = 0
        for index, lead_seconds in enumerate(CLOCK_LEADS_SECONDS):
            home_group = index % 2
            offset_seconds += lead_seconds
            self.cluster.set_clock_offset(self.cluster.list_replicas(home_group), offset_seconds)
            time.sleep(2)
            self.run_round(f"round-{index}", home_group)

    def commit_credit(
        self, gateway: Gateway, prefix: str, index: int, home: str, accounts: list[str]
    ) -> Json:
        name = f"{prefix}-{index}"
        decision = {"home": home, "date": self.date, "name": name}
        effects = [
            {"op": "post_ledger_line", "resource": account, "amount": 1, "memo": name}
            for account in accounts
        ]
        branches = [{"effects": effects}]
        # Only a launch that no choice waits for uses the relay.
        if index % 2 == 0:
            gateway.call_decision("launch", decision, branches=branches)
        return gateway.call_decision(
            "commit",
            decision,
            branches=branches,
            timeout_ms=COMMIT_TIMEOUT_MS,
            certificate_format=1 + index // 2 % 2,
        )

    def count_reservations(self, group: int) -> int:
        """Returns the lowest number that an honest replica of `group` holds."""
        honest = [
            r for r in self.cluster.list_replicas(group) if r not in self.cluster.liar_options
        ]
        metrics = map(self.cluster.read_metrics, honest)
        return int(min(each.get("fenceline_reservations", 0) for each in metrics))

    def run_round(self, name: str, home_group: int) -> None:
        """One gateway gets certificates, and the other uses their accounts during the outage."""
        home, participant = self.zones[home_group], self.zones[1 - home_group]
        accounts = [f"{participant}/account-{index}" for index in range(ACCOUNT_COUNT)]
        first_index = self.generator.randrange(2)
        first, second = self.gateways[first_index], self.gateways[1 - first_index]
        paused = [GATEWAY_NAMES[first_index], *self.cluster.list_replicas(home_group)]

        def commit_credits(gateway: Gateway, zone: str, prefix: str) -> list[Json]:
            commit = partial(self.commit_credit, gateway, f"{name}-{prefix}")
            futures = [
                pool.submit(commit, index, zone, [account])
                for index, account in enumerate(accounts)
            ]
            return [future.result() for future in futures]

        # The gateway carries the votes across this partition, and no verdict crosses it.
        links = list(product(self.cluster.list_replicas(0), self.cluster.list_replicas(1)))
        self.cluster.add_partition(PARTITION_TABLE, links + [(b, a) for a, b in links])
        with ThreadPoolExecutor(3 * ACCOUNT_COUNT) as pool:
            calls = commit_credits(first, home, "before")
            self.cluster.signal_members(paused, signal.SIGSTOP)
            fault: Json = {"kind": "home_outage", "group": home_group, "start_us": get_time_us()}
            time.sleep(self.generator.choice([0, 0.1, 1]))
            reads = [pool.submit(second.read_resource, account) for account in accounts]
            calls += commit_credits(second, participant, "during")
            reads += [pool.submit(second.read_history, account, 1, 100) for account in accounts]
            time.sleep(1)
            fault["reservation_count"] = self.count_reservations(1 - home_group)
            if any(call["response"].get("outcome") != "COMMITTED" for call in calls):
                fault["failure"] = f"{name}: a credit did not commit: {calls}"
            self.log.append_row(fault | {"has_no_quorum": True, "end_us": get_time_us()})
            self.cluster.signal_members(paused, signal.SIGCONT)
            self.cluster.remove_partition(PARTITION_TABLE)
            for read in reads:
                read.result()
