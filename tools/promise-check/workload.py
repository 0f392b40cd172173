"""Closed-loop planners and readers that contend for a few resources in different groups."""

import random
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from effect_stream import EffectStream
from recording_client import CommandLineClient, Gateway
from reference_model import Effects, Json, ResourceState, parse_state

PLANNER_COUNT = 32
READER_COUNT = 8
LEASE_ORIGIN_SECONDS = 4_000_000_000
TIMEOUTS_MS = [10, 100, 1000, 3000, 3000]
Step = Callable[[random.Random], None]


class Workload:
    def __init__(
        self, cluster: Json, gateways: list[Gateway], command_line: CommandLineClient, seed: int
    ) -> None:
        self.cluster, self.gateways, self.command_line = cluster, gateways, command_line
        self.seed = seed
        self.run_id = f"{time.time_ns() // 10**6:x}"
        terminals = sorted(cluster["terminals"])[:2]
        self.zones = [f"{terminal}/quay-{number}" for terminal in terminals for number in (1, 2)]
        self.streams = [EffectStream(terminal, []) for terminal in terminals]
        self.last_states: dict[str, ResourceState] = {}
        self.recent_decisions: deque[Json] = deque(maxlen=64)
        self.stop_event = threading.Event()
        self.race_pool = ThreadPoolExecutor(2 * PLANNER_COUNT)
        self.are_streams_paused = False

    def run_until(self, wait_for_end: Callable[[], None], extra_steps: list[Step]) -> None:
        steps: list[Step] = [self.run_decision] * PLANNER_COUNT
        steps += [self.run_read] * READER_COUNT
        steps.append(self.run_command_line)
        steps += [partial(self.run_stream, stream) for stream in self.streams]
        steps += extra_steps
        with ThreadPoolExecutor(len(steps)) as pool, self.race_pool:
            futures = [pool.submit(self.repeat_step, *each) for each in enumerate(steps)]
            try:
                wait_for_end()
            finally:
                self.stop_event.set()
            for future in futures:
                future.result()

    def repeat_step(self, index: int, step: Step) -> None:
        generator = random.Random(f"{self.seed}/worker/{index}")
        while not self.stop_event.wait(generator.uniform(0, 0.05)):
            step(generator)

    def draw_resource(self, generator: random.Random, zones: list[str], kind: str) -> str:
        number = generator.choices(range(4), [8, 4, 2, 1])[0]
        return self.format_resource(generator.choice(zones), kind, number)

    def format_resource(self, zone: str, kind: str, number: int) -> str:
        return f"{zone}/{kind}-{number}-{self.run_id}"

    def draw_effects(self, generator: random.Random, zones: list[str]) -> Effects:
        tag = f"{generator.getrandbits(64):x}"
        effects: Effects = []
        for _ in range(generator.randint(1, 3)):
            berth = self.draw_resource(generator, zones, "berth")
            account = self.draw_resource(generator, zones, "account")
            leases = sorted(self.last_states.get(berth, ResourceState()).leases)
            start = LEASE_ORIGIN_SECONDS + 600 * generator.randrange(40)
            line = {"op": "post_ledger_line", "resource": account, "memo": tag}
            kind = generator.random()
            if kind < 0.22 and leases:
                start, _, holder = generator.choice(leases)
                effect = {"op": "release_lease", "start": start, "holder": holder}
                effects.append(effect | {"resource": berth})
            elif kind < 0.45:
                end = start + 600 * generator.randint(1, 3)
                effect = {"op": "acquire_lease", "start": start, "end": end, "holder": tag}
                effects.append(effect | {"resource": berth})
            elif kind < 0.72:
                effects.append(line | {"amount": -generator.randint(1, 150), "min_balance": 0})
            elif kind < 0.95:
                effects.append(line | {"amount": generator.randint(1, 100)})
            else:
                version = self.last_states.get(account, ResourceState()).version
                effects.append({"op": "expect_version", "resource": account, "version": version})
        if generator.random() < 0.03:
            # No version satisfies this, so `check_hints` knows the branch's hint.
            account = self.draw_resource(generator, zones, "account")
            effects.append({"op": "expect_version", "resource": account, "version": 2**40})
        # The tag makes every branch, and so every branch id, unique.
        crane = self.draw_resource(generator, zones, "crane")
        return [*effects, {"op": "external_command", "resource": crane, "command": tag}]

    def draw_branches(self, generator: random.Random, decision: Json) -> list[Json]:
        zones = self.zones if generator.random() < 0.5 else [decision["home"]]
        branch_count = generator.randint(1, 4)
        return [{"effects": self.draw_effects(generator, zones)} for _ in range(branch_count)]

    def draw_name(self, generator: random.Random) -> str:
        return f"{self.run_id}-{generator.getrandbits(48):x}"

    def draw_unshared_decision(self, generator: random.Random) -> Json:
        """No other client looks this decision up, or compensates it."""
        name = self.draw_name(generator)
        granularity = self.cluster.get("settings", {}).get("date_granularity_seconds", 86400)
        date = int(time.time()) // granularity * granularity
        return {"home": generator.choice(self.zones), "date": date, "name": name}

    def draw_decision(self, generator: random.Random) -> Json:
        decision = self.draw_unshared_decision(generator)
        self.recent_decisions.append(decision)
        return decision

    def commit_with_retries(self, generator: random.Random, decision: Json) -> None:
        """Launches and commits. A retry may use another gateway, and other branches."""
        gateway = generator.choice(self.gateways)
        branches = self.draw_branches(generator, decision)
        fields: Json = {"branches": branches}
        if generator.random() < 0.5:
            launch = gateway.call_decision("launch", decision, branches=branches)
            time.sleep(generator.choice([0, 0.02, 0.1, 0.6]))
            if launch["status"] == 200:
                # A zone move changes the ids. The checks compute the winner's id themselves.
                hints = launch["response"]["branches"]
                order = generator.sample(range(len(branches)), generator.randint(1, len(branches)))
                ids = [hints[index]["branch_id"] for index in order]
                fields = {"branch_ids": ids, "ranking": [branches[index] for index in order]}
        for _ in range(generator.choice([1, 3, 6])):
            timeout_ms = generator.choice(TIMEOUTS_MS)
            fields["certificate_format"] = generator.choice([1, 2])
            call = gateway.call_decision("commit", decision, timeout_ms=timeout_ms, **fields)
            if call["response"].get("certificate") or self.stop_event.is_set():
                return
            if call["status"] != 504 or generator.random() < 0.5:
                gateway = generator.choice(self.gateways)
                if generator.random() < 0.3:
                    branches = self.draw_branches(generator, decision)
                fields = {"branches": branches}

    def run_decision(self, generator: random.Random) -> None:
        decision, gateway = self.draw_decision(generator), generator.choice(self.gateways)
        kind = generator.random()
        if kind < 0.1:
            branches = self.draw_branches(generator, decision)
            gateway.call_decision("launch", decision, branches=branches)
            if kind < 0.04:
                gateway.call_decision("abort", decision)
        elif kind < 0.35:
            rival_generator = random.Random(generator.random())
            rival = self.race_pool.submit(self.commit_with_retries, rival_generator, decision)
            if kind < 0.22:
                time.sleep(generator.uniform(0, 0.1))
                gateway.call_decision("abort", decision)
            else:
                self.commit_with_retries(generator, decision)
            rival.result()
        elif kind < 0.5:
            self.race_parallel_commit(generator, decision)
        else:
            self.commit_with_retries(generator, decision)
            if kind > 0.8:
                self.run_read(generator)

    def race_parallel_commit(self, generator: random.Random, decision: Json) -> None:
        """Calls a gateway during a format 2 commit, and again as soon as that commit returns."""
        gateway, rival_gateway = generator.choices(self.gateways, k=2)
        branches = [{"effects": self.draw_effects(generator, self.zones)} for _ in range(3)]
        first_kind, second_kind = generator.choices(["lookup", "abort", "commit"], [2, 1, 1], k=2)

        def call_rival(kind: str, delay_seconds: float) -> None:
            time.sleep(delay_seconds)
            fields = {"branches": branches[2:]} if kind == "commit" else {}
            rival_gateway.call_decision(kind, decision, **fields)

        rival = self.race_pool.submit(call_rival, first_kind, generator.uniform(0, 0.2))
        gateway.call_decision(
            "commit", decision, branches=branches[:2], certificate_format=2, timeout_ms=3000
        )
        call_rival(second_kind, 0)
        rival.result()

    def run_read(self, generator: random.Random) -> None:
        gateway = generator.choice(self.gateways)
        resource_kind = generator.choice(["berth", "berth", "account", "crane"])
        resource = self.draw_resource(generator, self.zones, resource_kind)
        kind = generator.random()
        if kind < 0.15 and self.recent_decisions:
            gateway.call_decision("lookup", generator.choice(self.recent_decisions))
        elif kind < 0.3:
            version = self.last_states.get(resource, ResourceState()).version
            gateway.read_history(resource, max(1, version - 1), 20)
        elif (call := gateway.read_resource(resource))["status"] == 200:
            self.last_states[resource] = parse_state(call["response"])

    def run_stream(self, stream: EffectStream, generator: random.Random) -> None:
        deadline = time.monotonic() + generator.uniform(5, 20)

        def is_done() -> bool:
            return (
                self.stop_event.is_set() or self.are_streams_paused or time.monotonic() > deadline
            )

        if not is_done():
            stream.follow_until(generator.choice(self.gateways), is_done)

    def run_command_line(self, generator: random.Random) -> None:
        decision = self.draw_decision(generator)
        branches = self.draw_branches(generator, decision)
        self.command_line.commit_decision(decision, branches)
        self.command_line.read_resource(branches[0]["effects"][0]["resource"])
        self.stop_event.wait(2)
