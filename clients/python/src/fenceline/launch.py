"""Branches that run on the replicas while the planner chooses among them."""

import os
from collections.abc import Sequence
from typing import Any

from msgspec import Struct

from fenceline._requests import format_branches, format_decision, send_commit
from fenceline._transport import Attempt, Gateway, JsonObject, Transport, convert_json
from fenceline.decisions import DecisionId, Failure, Outcome
from fenceline.effects import Branch, Effect
from fenceline.errors import FencelineError

BranchKey = tuple[Effect, ...]


class Speculation(Struct, frozen=True, rename={"is_feasible": "feasible"}):
    """A hint about one branch. Only the commit decides."""

    branch_id: str
    is_feasible: bool
    feasibility: str
    rival_hold_count: int
    epochs: dict[int, int]
    failure: Failure | None


class Launch:
    """Use it from one thread at a time.

    A launch lives in one gateway's memory. This object keeps the branches too, so each call also
    works after that gateway has restarted or failed.
    """

    def __init__(
        self, transport: Transport, decision: DecisionId, branches: Sequence[Branch]
    ) -> None:
        self.decision = decision
        self._transport = transport
        self._fields = format_decision(decision)
        self._speculations: dict[BranchKey, Speculation] = {}
        self._gateway: Gateway | None = None
        self._launch_id = ""
        self._process_id = os.getpid()
        self._is_commit_started = False
        keys = list(dict.fromkeys(map(tuple, branches)))
        transport.run_call(lambda attempt: self._send_launch(attempt, keys))

    @property
    def branches(self) -> list[Branch]:
        return list(self._speculations)

    def get_speculation(self, branch: Branch) -> Speculation:
        try:
            return self._speculations[tuple(branch)]
        except KeyError:
            raise ValueError(f"{branch=} is not in the launch") from None

    def add_branch(self, branch: Branch) -> Speculation:
        """An equal branch is not added again."""
        keys = list(dict.fromkeys([*self._speculations, tuple(branch)]))
        self._change_branches("add-branch", {"branch": format_branches([branch])[0]}, keys)
        return self.get_speculation(branch)

    def withdraw_branch(self, branch: Branch) -> None:
        branch_id = self.get_speculation(branch).branch_id
        keys = [key for key in self._speculations if key != tuple(branch)]
        self._change_branches("withdraw-branch", {"branch_id": branch_id}, keys)

    def commit(
        self, ranking: Sequence[Branch] | None = None, *, certificate_format: int | None = None
    ) -> Outcome:
        """Commits the first feasible branch of ranking, by default of all branches in order."""
        branches = self.branches if ranking is None else ranking
        branch_ids = [self.get_speculation(branch).branch_id for branch in branches]
        self._is_commit_started = True

        def send_attempt(attempt: Attempt) -> Outcome:
            if self._is_launched_on(attempt.gateway):
                body = self._fields | {"launch_id": self._launch_id, "branch_ids": branch_ids}
                try:
                    return send_commit(attempt, body, certificate_format)
                except FencelineError as error:
                    if error.code != "NOT_LAUNCHED":
                        raise
            body = self._fields | {"branches": format_branches(branches)}
            return send_commit(attempt, body, certificate_format)

        return self._transport.run_call(send_attempt, is_deciding=True)

    def _change_branches(self, route: str, change: dict[str, Any], keys: list[BranchKey]) -> None:
        if self._is_commit_started:
            raise FencelineError("CLOSED", "a commit of the launch has started")

        def send_attempt(attempt: Attempt) -> None:
            # After a failure, the gateway's launch may or may not have the change.
            is_launched, self._gateway = self._is_launched_on(attempt.gateway), None
            if is_launched:
                body = self._fields | change | {"launch_id": self._launch_id}
                try:
                    self._store_launch(
                        attempt, keys, attempt.post_json(f"/v1/decisions/{route}", body)
                    )
                    return
                except FencelineError as error:
                    if error.code != "NOT_LAUNCHED":
                        raise
            if keys:
                self._send_launch(attempt, keys)
            else:
                self._speculations = {}

        self._transport.run_call(send_attempt)

    def _is_launched_on(self, gateway: Gateway) -> bool:
        """After a fork, the gateway's launch belongs to the parent, which may change it."""
        return gateway == self._gateway and self._process_id == os.getpid()

    def _send_launch(self, attempt: Attempt, keys: list[BranchKey]) -> None:
        body = self._fields | {"branches": format_branches(keys)}
        self._store_launch(attempt, keys, attempt.post_json("/v1/decisions/launch", body))

    def _store_launch(self, attempt: Attempt, keys: list[BranchKey], answer: JsonObject) -> None:
        speculations = convert_json(answer["branches"], list[Speculation])
        if len(speculations) != len(keys):
            raise ValueError("two branches differ only in how they spell the same effects")
        self._speculations = dict(zip(keys, speculations, strict=True))
        self._gateway = attempt.gateway
        self._launch_id = answer["launch_id"]
        self._process_id = os.getpid()
