"""A client for the HTTP gateway of Fenceline."""

from fenceline._requests import Time
from fenceline._transport import Gateway
from fenceline.client import Client
from fenceline.decisions import (
    CommandRefusal,
    CommandStatus,
    Compensation,
    DateRange,
    DecisionEffects,
    DecisionId,
    Explanation,
    Failure,
    Lease,
    Outcome,
    Window,
)
from fenceline.effects import (
    AcquireLease,
    BlockResource,
    Branch,
    Effect,
    ExpectVersion,
    ExternalCommand,
    PostLedgerLine,
    ReleaseLease,
    UnblockResource,
)
from fenceline.errors import FencelineError, OtherBranchCommittedError, OutcomeUnknownError
from fenceline.launch import Launch, Speculation
from fenceline.resources import FreeWindows, HeldLease, HistoryEntry, Resource, Snapshot
from fenceline.watch import (
    DeliveredBranch,
    DeliveredEffect,
    DisconnectedEvent,
    EffectsEvent,
    Event,
    PositionEvent,
    ResumedEvent,
    StalledEvent,
    Watch,
)

__all__ = [
    "AcquireLease",
    "BlockResource",
    "Branch",
    "Client",
    "CommandRefusal",
    "CommandStatus",
    "Compensation",
    "DateRange",
    "DecisionEffects",
    "DecisionId",
    "DeliveredBranch",
    "DeliveredEffect",
    "DisconnectedEvent",
    "Effect",
    "EffectsEvent",
    "Event",
    "ExpectVersion",
    "Explanation",
    "ExternalCommand",
    "Failure",
    "FencelineError",
    "FreeWindows",
    "Gateway",
    "HeldLease",
    "HistoryEntry",
    "Launch",
    "Lease",
    "OtherBranchCommittedError",
    "Outcome",
    "OutcomeUnknownError",
    "PositionEvent",
    "PostLedgerLine",
    "ReleaseLease",
    "Resource",
    "ResumedEvent",
    "Snapshot",
    "Speculation",
    "StalledEvent",
    "Time",
    "UnblockResource",
    "Watch",
    "Window",
]
