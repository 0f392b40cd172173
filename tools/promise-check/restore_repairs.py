"""The histories that a restore scenario supplies, and the repairs that they must cause."""

import json
from pathlib import Path

from reference_model import Effects, Json, compute_branch_id, find_group, get_decision_key


class SavedBranches:
    """The effects of each certified winner, by branch id."""

    def __init__(self, cluster: Json, calls: list[Json], certificates: dict[str, Json]) -> None:
        self.cluster = cluster
        self.winners: dict[str, tuple[Json, Effects]] = {}
        for call in calls:
            if "decision" in call and (
                saved := certificates.get(get_decision_key(call["decision"]))
            ):
                for branch in call.get("branches") or call.get("ranking", []):
                    branch_id = compute_branch_id(cluster, saved["decision"], branch["effects"])
                    if branch_id == saved.get("branch_id"):
                        self.winners[branch_id] = saved["decision"], branch["effects"]

    def write_history(self, path: Path, stride: int) -> Path:
        """Writes one of every `stride` winners, as docs/history-format.md specifies."""
        header: Json = {"type": "header", "format_version": 1, "run_id": "restore"}
        lines = [header | {"origin_unix_us": 0, "clock_tolerance_ms": 0, "is_compact": False}]
        call: Json = {"type": "commit", "coordinator": 0, "outcome": "UNKNOWN", "error": "timeout"}
        call |= {"start_ns": 0, "end_ns": 0, "launch_start_ns": 0}
        for branch_id, (decision, effects) in list(self.winners.items())[::stride]:
            lines.append(call | decision | {"branches": [{"id": branch_id, "effects": effects}]})
        lines.append({"type": "footer", "call_count": len(lines) - 1})
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path

    def list_repair_effects(self, row: Json) -> Effects:
        """Returns the original's part in the group of a report's `row`, without its commands."""
        return [
            effect
            for effect in self.winners[row["branch_id"]][1]
            if find_group(self.cluster, effect["resource"]) == row["group"]
            and effect["op"] != "external_command"
        ]
