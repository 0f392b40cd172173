"""Streams of a prefix, from the first block, from `now` and from a snapshot's cursor."""

import random
from functools import partial

from effect_stream import EffectStream
from snapshot_workload import read_snapshot
from workload import Step, Workload


class WatchWorkload:
    def __init__(self, workload: Workload) -> None:
        self.workload = workload

    def list_steps(self) -> list[Step]:
        """The streams from the first block last for the whole run, and through each zone move."""
        zones = self.workload.zones
        streams = [
            EffectStream(prefix, [], "prefix_stream")
            for prefix in (f"{zones[0]}/berth-1", f"{zones[-1]}/crane-", f"{zones[0][:-1]}2/w")
        ]
        return [*(partial(self.workload.run_stream, s) for s in streams), *2 * [self.run_watch]]

    def run_watch(self, generator: random.Random) -> None:
        """Follows one prefix through 3 gateways in turn. The events have the watch's `id`."""
        kind = generator.choice(["berth-", "account-1", "wallet-", "crane-0"])
        prefix = f"{generator.choice(self.workload.zones)}/{kind}"
        gateways = generator.choices(self.workload.gateways, k=4)
        stream = EffectStream(prefix, [], "watch")
        stream.cursor = "now"
        stream.recorded_fields["watch_id"] = self.workload.draw_name(generator)
        if generator.random() < 0.5:
            if not (snapshot := read_snapshot(gateways[0], {"prefix": prefix}, 10000)):
                return
            stream.cursor = snapshot["response"]["cursor"]
            stream.recorded_fields["snapshot_timestamp"] = snapshot["response"][
                "snapshot_timestamp"
            ]
        for gateway in gateways[1:]:
            stream.follow_for(gateway, 1.5)
