"""The semantics of effects, zones and branch ids, as docs/ specifies them."""

import hashlib
import re
import struct
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]
Effects = list[Json]
MIN_BALANCE = -(2**63)


@dataclass(frozen=True)
class ResourceState:
    version: int = 0
    balance: int = 0
    leases: frozenset[tuple[int, int, str]] = frozenset()


def parse_state(response: Json) -> ResourceState:
    leases = frozenset((each["start"], each["end"], each["holder"]) for each in response["leases"])
    return ResourceState(response["version"], response["balance"], leases)


def apply_effects(state: ResourceState, effects: Effects) -> ResourceState | None:
    """Returns the next version of one resource, or None if an effect is infeasible."""
    balance, leases = state.balance, state.leases
    for effect in effects:
        match effect["op"]:
            case "acquire_lease":
                if any(start < effect["end"] and effect["start"] < end for start, end, _ in leases):
                    return None
                leases |= {(effect["start"], effect["end"], effect["holder"])}
            case "release_lease":
                key = (effect["start"], effect["holder"])
                released = {lease for lease in leases if (lease[0], lease[2]) == key}
                if not released:
                    return None
                leases -= released
            case "post_ledger_line":
                balance += effect["amount"]
                if not effect.get("min_balance", MIN_BALANCE) <= balance < 2**63:
                    return None
            case "expect_version":
                if effect["version"] != state.version:
                    return None
    return ResourceState(state.version + 1, balance, leases)


def group_by_resource(effects: Effects) -> dict[str, Effects]:
    grouped: dict[str, Effects] = {}
    for effect in effects:
        grouped.setdefault(effect["resource"], []).append(effect)
    return grouped


def select_writes(effects: Effects) -> Effects:
    return [effect for effect in effects if effect["op"] != "expect_version"]


def find_group(cluster: Json, resource: str) -> int:
    terminal_name, zone = resource.split("/")[:2]
    terminal = cluster["terminals"][terminal_name]
    if zone in terminal.get("zone_overrides", {}):
        return int(terminal["zone_overrides"][zone])
    prefix = re.sub(r"[0-9]{1,9}$", "", zone)
    prefix_hash = 0
    for character in prefix:
        prefix_hash = (31 * prefix_hash + ord(character) + 2**31) % 2**32 - 2**31
    groups: list[int] = terminal["groups"]
    return groups[(prefix_hash + int(zone[len(prefix) :] or 0)) % len(groups)]


def encode_text(length_format: str, text: str) -> bytes:
    return struct.pack(length_format, len(text.encode())) + text.encode()


def encode_effect(effect: Json) -> bytes:
    match effect["op"]:
        case "acquire_lease":
            fields = (1, effect["start"], effect["end"], effect["holder"])
        case "release_lease":
            fields = (2, effect["start"], 0, effect["holder"])
        case "post_ledger_line":
            minimum = effect.get("min_balance", MIN_BALANCE)
            fields = (3, effect["amount"], minimum, effect.get("memo", ""))
        case "external_command":
            fields = (4, 0, 0, effect["command"])
        case _:
            fields = (5, effect["version"], 0, "")
    operation, first_operand, second_operand, text = fields
    header = bytes([operation]) + encode_text("B", effect["resource"])
    return header + struct.pack("<qq", first_operand, second_operand) + encode_text("<H", text)


def compute_branch_id(cluster: Json, decision: Json, effects: Effects) -> str:
    parts: dict[int, bytes] = {}
    for effect in effects:
        group = find_group(cluster, effect["resource"])
        parts[group] = parts.get(group, b"\3") + encode_effect(effect)
    message = b"\4" + encode_text("B", decision["home"]) + encode_text("B", decision["name"])
    message += struct.pack(">qB", decision["date"], 0)
    for group, part in sorted(parts.items()):
        message += struct.pack(">I", group) + hashlib.sha256(part).digest()
    return hashlib.sha256(message).hexdigest()
