"""Clients that return to a decision: compensations, retries with an implicit date, and queries."""

import random
import time
from collections import deque

from reference_model import IMPLICIT_DATE, Effects, Json
from workload import LEASE_ORIGIN_SECONDS, Step, Workload


class FollowUpWorkload:
    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.compensated_decisions: deque[Json] = deque(maxlen=64)

    def list_steps(self) -> list[Step]:
        steps: list[Step] = [
            self.run_compensation,
            self.run_lease_chain,
            self.run_implicit_date,
            self.run_query,
        ]
        return 3 * steps

    def race_compensations(self, generator: random.Random, decision: Json) -> list[Json]:
        futures = [
            self.workload.race_pool.submit(gateway.call_decision, "compensate", decision)
            for gateway in generator.choices(self.workload.gateways, k=generator.randint(1, 3))
        ]
        return [future.result() for future in futures]

    def run_compensation(self, generator: random.Random) -> None:
        """Compensates a planner's decision, which may be undecided, or repeats a compensation."""
        if self.compensated_decisions and generator.random() < 0.3:
            decision = generator.choice(self.compensated_decisions)
            calls = self.race_compensations(generator, decision)
        elif self.workload.recent_decisions:
            decision = generator.choice(self.workload.recent_decisions)
            calls = self.race_compensations(generator, decision)
            self.compensated_decisions.append(decision)
        else:
            return
        if any(call["response"].get("status") == "REVERSED" for call in calls):
            # The checks need the reversed outcome, which a restore could lose before any call.
            generator.choice(self.workload.gateways).call_decision("lookup", decision)

    def commit_effects(self, generator: random.Random, effects: Effects) -> Json:
        decision = self.workload.draw_decision(generator)
        gateway = generator.choice(self.workload.gateways)
        gateway.call_decision(
            "commit",
            decision,
            branches=[{"effects": effects}],
            certificate_format=generator.choice([1, 2]),
        )
        return decision

    def run_lease_chain(self, generator: random.Random) -> None:
        """Acquires and releases leases with one start and holder, and compensates in any order."""
        berth = self.workload.draw_resource(generator, self.workload.zones, "chain-berth")
        start = LEASE_ORIGIN_SECONDS + 1200 * generator.randrange(400)
        lease = {"resource": berth, "start": start, "holder": "carrier"}
        release = lease | {"op": "release_lease"}
        first, second = (
            lease | {"op": "acquire_lease", "end": start + generator.choice([600, 600, 1200])}
            for _ in range(2)
        )
        chains = [
            [[first], [release], [second]],
            [[first], [release, second]],
            [[first, release], [second], [release]],
        ]
        decisions = [self.commit_effects(generator, each) for each in generator.choice(chains)]
        for decision in [*generator.sample(decisions, 2), *reversed(decisions)]:
            self.race_compensations(generator, decision)

    def run_implicit_date(self, generator: random.Random) -> None:
        """Races and repeats calls for one name, across a date boundary if dates are short."""
        home, name = generator.choice(self.workload.zones), self.workload.draw_name(generator)
        decision = {"home": home, "date": IMPLICIT_DATE, "name": name}
        rankings = [self.workload.draw_branches(generator, decision) for _ in range(2)]
        futures = []
        for kind in ["commit", *generator.choices(["commit", "abort", "lookup"], [4, 1, 1], k=3)]:
            fields: Json = {}
            if kind == "commit":
                fields["branches"] = generator.choice(rankings)
                fields["certificate_format"] = generator.choice([1, 2])
            gateway = generator.choice(self.workload.gateways)
            futures.append(
                self.workload.race_pool.submit(gateway.call_decision, kind, decision, **fields)
            )
            time.sleep(generator.choice([0, 0.02, 0.1, 0.6]))
        for future in futures:
            future.result()
        if generator.random() < 0.3:
            self.race_compensations(generator, decision)

    def run_query(self, generator: random.Random) -> None:
        if not self.workload.recent_decisions:
            return
        decision = generator.choice(self.workload.recent_decisions)
        gateway = generator.choice(self.workload.gateways)
        gateway.call_decision("explain", decision)
        crane = self.workload.draw_resource(generator, [decision["home"]], "crane")
        gateway.call_decision("commands", decision, resource=crane)
