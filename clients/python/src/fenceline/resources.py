"""The results of reads."""

from dataclasses import dataclass
from typing import Generic, TypeVar

from msgspec import Struct

from fenceline.decisions import DecisionId, Lease, Window
from fenceline.effects import Effect

Item = TypeVar("Item")


class Resource(Struct, frozen=True):
    """A resource that was never written has version 0."""

    resource: str
    version: int
    balance: int
    leases: tuple[Lease, ...]
    blocked_windows: tuple[Window, ...] = ()


class FreeWindows(Struct, frozen=True):
    resource: str
    version: int
    windows: tuple[Window, ...]


class HeldLease(Lease, frozen=True):
    resource: str


class HistoryEntry(Struct, frozen=True):
    """The effects of one committed branch on one resource, and the version that they gave it."""

    version: int
    decision: DecisionId
    branch_id: str
    commit_timestamp: int
    effects: tuple[Effect, ...]


@dataclass(frozen=True)
class Snapshot(Generic[Item]):
    """Shows exactly the commits through timestamp. A watch from cursor gets every later one."""

    items: list[Item]
    timestamp: int
    cursor: str
