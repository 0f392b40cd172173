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


def encode_operand(value: int) -> bytes:
    signed_value = (value + 2**63) % 2**64 - 2**63
    width = max(signed_value, ~signed_value).bit_length() // 8 + 1 if signed_value else 0
    return signed_value.to_bytes(width, "little", signed=True)


def list_fields(effect: Json) -> tuple[int, int, bytes, str]:
    """Returns the operation, the first operand, the encoded second operand and the text."""
    match effect["op"]:
        case "acquire_lease":
            duration = encode_operand(effect["end"] - effect["start"])
            return 1, effect["start"], duration, effect["holder"]
        case "release_lease":
            return 2, effect["start"], b"", effect["holder"]
        case "post_ledger_line":
            minimum = effect.get("min_balance", MIN_BALANCE)
            operand = b"" if minimum == MIN_BALANCE else encode_operand(minimum) or b"\0"
            return 3, effect["amount"], operand, effect.get("memo", "")
        case "external_command":
            return 4, 0, b"", effect["command"]
        case _:
            return 5, effect["version"], b"", ""


def encode_part(effects: Effects) -> bytes:
    body = table = b""
    string_offsets: dict[str, int] = {}
    for effect in effects:
        operation, first_value, second_operand, text = list_fields(effect)
        zone, name = effect["resource"].rsplit("/", 1)
        for string in (zone, text):
            if string not in string_offsets:
                string_offsets[string] = len(table)
                table += encode_text("<H", string)
        first_operand = encode_operand(first_value)
        widths = len(first_operand) | len(second_operand) << 4
        body += struct.pack("<BBHH", operation, widths, string_offsets[zone], string_offsets[text])
        body += encode_text("B", name) + first_operand + second_operand
    return struct.pack("<H", 2 + len(body)) + body + table


def compute_branch_id(cluster: Json, decision: Json, effects: Effects) -> str:
    parts: dict[int, list[Json]] = {}
    for effect in effects:
        parts.setdefault(find_group(cluster, effect["resource"]), []).append(effect)
    message = b"\4" + encode_text("B", decision["home"]) + encode_text("B", decision["name"])
    message += struct.pack(">qB", decision["date"], 0)
    for group, part in sorted(parts.items()):
        message += struct.pack(">I", group) + hashlib.sha256(b"\3" + encode_part(part)).digest()
    return hashlib.sha256(message).hexdigest()
