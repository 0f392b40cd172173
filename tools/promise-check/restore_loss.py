"""What a restore may lose, according to docs/restore.md. Without a restore, that is nothing."""

from reference_model import (
    COMPENSATION_SUFFIX,
    Json,
    find_group,
    get_decision_key,
    get_observed_version,
)


def select_part_rows(report_rows: list[Json]) -> list[Json]:
    """A repair is another decision, so the original lacks a repaired part too."""
    return [row for row in report_rows if row["type"] in ("missing_effects", "repaired_effects")]


class RestoreLoss:
    def __init__(self, cluster: Json, faults: list[Json]) -> None:
        self.cluster = cluster
        self.restore: Json = next((f for f in faults if f.get("kind") == "restore"), {})
        self.time_us: int = self.restore.get("start_us", 0)
        self.part_rows = select_part_rows(self.restore.get("accept", {}).get("rows", []))
        self.missing_keys = set(map(get_decision_key, self.part_rows))
        self.originals_by_repair: dict[str, str] = {
            row["repair_name"]: row["name"] for row in self.part_rows if "repair_name" in row
        }
        self.surviving_versions: dict[str, int] = {
            effect["resource"]: effect["version"]
            for row in self.restore.get("deliveries", [])
            for effect in row["effects"]
        }
        # The highest version of each resource that a client read and the restore lost.
        self.lost_versions: dict[str, int] = {}

    def get_original_key(self, key: str) -> str:
        """Returns the decision whose compensation reverses the effects of `key`."""
        return self.originals_by_repair.get(key, key)

    def is_restored(self, resource: str) -> bool:
        return bool(self.restore) and find_group(self.cluster, resource) == self.restore["group"]

    def is_reported_missing(self, key: str, resource: str) -> bool:
        return key in self.missing_keys and self.is_restored(resource)

    def explains_error(self, call: Json) -> bool:
        """Whether `call` has `EFFECTS_LOST` for a decision or compensation in the report."""
        name = call.get("decision", {}).get("name", "")
        is_reported = bool({name, name + COMPENSATION_SUFFIX} & self.missing_keys)
        return is_reported and call["response"].get("code") == "EFFECTS_LOST"

    def is_lost_version(self, resource: str, version: int, start_us: int) -> bool:
        """Whether a call from before the loss saw `version` beyond the ledger's record."""
        return (
            start_us < self.time_us
            and self.is_restored(resource)
            and version > self.surviving_versions.get(resource, 0)
        )

    def remove_lost_reads(self, calls: list[Json]) -> list[Json]:
        remaining = []
        for call in calls:
            if call["kind"] in ("read", "history") and call["status"] == 200:
                resource, version = call["resource"], get_observed_version(call)
                if self.is_lost_version(resource, version, call["start_us"]):
                    self.lost_versions[resource] = max(version, self.lost_versions.get(resource, 0))
                    continue
            remaining.append(call)
        return remaining
