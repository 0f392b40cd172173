"""What a branch does to resources. Times are Unix seconds, and a window excludes its end."""

from collections.abc import Sequence

from msgspec import Struct


class _Effect(Struct, frozen=True, omit_defaults=True, tag_field="op"):
    resource: str


class AcquireLease(_Effect, frozen=True, tag="acquire_lease"):
    """Feasible if no committed lease or blocked window overlaps the window."""

    start: int
    end: int
    holder: str


class ReleaseLease(_Effect, frozen=True, tag="release_lease"):
    """Feasible if holder has a lease from start. With end, another planner's extension fails it."""

    start: int
    holder: str
    end: int | None = None


class PostLedgerLine(_Effect, frozen=True, tag="post_ledger_line"):
    """Feasible if the new balance is at least min_balance."""

    amount: int
    min_balance: int | None = None
    memo: str = ""


class ExternalCommand(_Effect, frozen=True, tag="external_command"):
    """Runs only after the commit, and cannot be undone."""

    command: str


class ExpectVersion(_Effect, frozen=True, tag="expect_version"):
    """Feasible if the resource has this version before the branch."""

    version: int


class BlockResource(_Effect, frozen=True, tag="block_resource"):
    """Closes the window to new leases, whatever is booked in it."""

    start: int
    end: int


class UnblockResource(_Effect, frozen=True, tag="unblock_resource"):
    """Feasible if exactly this window is blocked."""

    start: int
    end: int


class VoidWindow(_Effect, frozen=True, tag="void_window"):
    """Records a release that a compensation has skipped. It changes no lease, and is only read."""

    start: int
    end: int


Effect = (
    VoidWindow
    | BlockResource
    | UnblockResource
    | AcquireLease
    | ReleaseLease
    | PostLedgerLine
    | ExternalCommand
    | ExpectVersion
)

Branch = Sequence[Effect]
"""One alternative of a decision. Its effects commit together or not at all."""
