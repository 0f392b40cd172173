"""Blocked windows, lookups of a winner's effects, free windows and a holder's leases."""

import random
from urllib.parse import urlencode

from reference_model import Json, ResourceState, parse_state
from workload import LEASE_ORIGIN_SECONDS, Step, Workload


class ReplanningWorkload:
    def __init__(self, workload: Workload) -> None:
        self.workload = workload

    def list_steps(self) -> list[Step]:
        return [self.run_block, self.run_block, self.run_effect_lookup, self.run_search]

    def draw_window(self, generator: random.Random, max_slot_count: int) -> tuple[int, int]:
        start = LEASE_ORIGIN_SECONDS + 600 * generator.randrange(40)
        return start, start + 600 * generator.randint(1, max_slot_count)

    def run_block(self, generator: random.Random) -> None:
        """Blocks or unblocks a window of a busy berth. Some first branches must be infeasible."""
        berth = self.workload.draw_resource(generator, self.workload.zones, "berth")
        gateway = generator.choice(self.workload.gateways)
        if (read := gateway.read_resource(berth))["status"] != 200:
            return
        blocked = sorted(parse_state(read["response"]).blocked_windows)
        choices = [("block_resource", self.draw_window(generator, 4))]
        if blocked:
            window = generator.choice(blocked)
            choices = [("block_resource", window), ("unblock_resource", window), *choices]
        choices.append(("unblock_resource", self.draw_window(generator, 4)))
        if len(blocked) < 3:
            generator.shuffle(choices)
        branches = [
            {"effects": [{"op": operation, "resource": berth, "start": start, "end": end}]}
            for operation, (start, end) in dict.fromkeys(choices)
        ]
        decision = self.workload.draw_unshared_decision(generator)
        gateway.call_decision("commit", decision, branches=branches)

    def run_effect_lookup(self, generator: random.Random) -> None:
        if self.workload.recent_decisions:
            decision = generator.choice(self.workload.recent_decisions)
            gateway = generator.choice(self.workload.gateways)
            gateway.call_decision("lookup", decision, include="effects")

    def run_search(self, generator: random.Random) -> None:
        berth = self.workload.draw_resource(generator, self.workload.zones, "berth")
        start, end = self.draw_window(generator, 40)
        query: Json = {"prefix": berth.rpartition("-")[0], "from": start + 100, "to": end}
        leases = sorted(self.workload.last_states.get(berth, ResourceState()).leases)
        if leases and generator.random() < 0.5:
            lease_start, _, holder = generator.choice(leases)
            query |= {"holder": holder, "from": min(start + 100, lease_start)}
            kind, route = "holder_leases", "leases"
        else:
            query["min_seconds"] = generator.choice([1, 600, 1200])
            kind, route = "free_windows", "free-windows"
        gateway = generator.choice(self.workload.gateways)
        path = f"/v1/{route}?{urlencode(query)}"
        gateway.send_request(path, None, {"kind": kind, "query": query})
