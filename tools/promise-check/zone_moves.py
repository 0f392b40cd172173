"""The groups that have served each zone, from the moves in a run's fault log."""

import math
from itertools import product

from reference_model import Effects, Json, compute_branch_id, find_group, get_zone


class ZoneMoves:
    def __init__(self, cluster: Json, faults: list[Json]) -> None:
        self.cluster = cluster
        self.moves = [fault for fault in faults if fault.get("kind") == "zone_move"]
        self.moved_zones = {move["zone"] for move in self.moves}

    def list_owners(self, zone: str, start_us: float = 0, end_us: float = math.inf) -> set[int]:
        """Returns each group that may have served `zone` at some time in [start_us, end_us]."""
        owners = {find_group(self.cluster, zone)}
        for move in self.moves:
            if move["zone"] == zone and move["start_us"] <= end_us:
                if move.get("is_complete") and move["end_us"] < start_us:
                    owners.clear()
                owners.add(move["target"])
        return owners

    def list_branch_ids(self, decision: Json, effects: Effects) -> list[str]:
        """A branch id covers the groups of its effects, so each routing gives another."""
        zones = list(self.moved_zones & {get_zone(effect["resource"]) for effect in effects})
        return [
            compute_branch_id(
                self.cluster, decision, effects, dict(zip(zones, groups, strict=True))
            )
            for groups in product(*(sorted(self.list_owners(zone)) for zone in zones))
        ]
