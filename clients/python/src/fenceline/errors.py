"""The exceptions of the client."""

from fenceline.decisions import Outcome


class FencelineError(Exception):
    """A call has failed. code is one of the HTTP API, or TLS_FAILED or BAD_RESPONSE."""

    def __init__(self, code: str, detail: str, is_retryable: bool = False) -> None:
        super().__init__(code, detail, is_retryable)
        self.code = code
        self.detail = detail
        self.is_retryable = is_retryable

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class OutcomeUnknownError(FencelineError):
    """A commit, an abort or a compensation may have taken effect. Repeat it to find out."""

    def __init__(self, detail: str) -> None:
        super().__init__("UNKNOWN", detail, is_retryable=True)
        # pickle passes args to the constructor.
        self.args = (detail,)


class OtherBranchCommittedError(FencelineError):
    """The decision has committed a branch that is not in this call's ranking."""

    def __init__(self, detail: str, winner: Outcome) -> None:
        super().__init__("OTHER_BRANCH_COMMITTED", detail)
        self.args = (detail, winner)
        self.winner = winner
