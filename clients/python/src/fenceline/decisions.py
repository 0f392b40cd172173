"""The name of a decision, and what the gateway reports about it."""

from typing import Any, Literal

from msgspec import Struct

from fenceline.effects import Effect


class DecisionId(Struct, frozen=True):
    """The idempotency key of a decision: a call that repeats it gets the first outcome.

    home is a zone, such as T01/quay-1. With date, the Unix seconds of the start of a UTC day, the
    same name on another day is another decision.
    """

    home: str
    name: str
    date: int | None = None
    is_compensation: bool = False


class Window(Struct, frozen=True):
    start: int
    end: int


class Lease(Struct, frozen=True):
    start: int
    end: int
    holder: str


class Failure(Struct, frozen=True):
    """The first effect of a branch that is not feasible."""

    branch_id: str
    effect_index: int
    resource: str
    reason: str
    conflicting_lease: Lease | None = None
    blocked_window: Window | None = None
    warning: str | None = None


class DateRange(Struct, frozen=True):
    first: int
    last: int


class Outcome(Struct, frozen=True):
    """A decision's final result. Only a lookup or an explanation can be UNDECIDED.

    branch_index is the winner's index in the ranking of the commit that returned this outcome.
    """

    outcome: Literal["COMMITTED", "REJECTED", "ABORTED", "UNDECIDED"]
    decision: DecisionId
    branch_id: str | None = None
    branch_index: int | None = None
    commit_timestamp: int | None = None
    certificate: dict[str, Any] | None = None
    is_replay: bool = False
    retained_until: int | None = None
    failures: tuple[Failure, ...] = ()
    covered_dates: DateRange | None = None

    @property
    def is_committed(self) -> bool:
        return self.outcome == "COMMITTED"


class DecisionEffects(Outcome, frozen=True):
    """effects is the winning branch as it was committed, and empty for any other outcome."""

    effects: tuple[Effect, ...] = ()
    is_compensated: bool = False


class Explanation(Outcome, frozen=True):
    """reasons says why the decision waits or was rejected."""

    reasons: tuple[str, ...] = ()


class Compensation(Struct, frozen=True):
    """compensation is the outcome of the decision that reverses the original one."""

    status: Literal["REVERSED", "INFEASIBLE", "NOT_COMMITTED", "NOTHING_TO_REVERSE", "ABORTED"]
    reversing_effects: tuple[Effect, ...]
    irreversible_commands: tuple[Effect, ...]
    skipped_effects: tuple[Effect, ...] = ()
    failure: Failure | None = None
    compensation: Outcome | None = None
    covered_dates: DateRange | None = None


CommandState = Literal["PENDING", "EXECUTED", "REFUSED", "FAILED", "EXPIRED", "UNKNOWN"]


class CommandReport(Struct, frozen=True):
    """What an application's consumer has reported about one command."""

    id: str
    command: str
    state: CommandState
    result: str
    consumer: int | None


class CommandRefusal(Struct, frozen=True):
    command: str
    reason: str


class CommandStatus(Struct, frozen=True):
    """What became of a decision's commands on one resource."""

    state: CommandState
    refusals: tuple[CommandRefusal, ...]
    source: Literal["application", "ledger"] = "ledger"
    reports: tuple[CommandReport, ...] = ()
