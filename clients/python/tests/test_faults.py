"""Commits and watches while gateways and groups of a cluster fail."""

import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from fenceline import (
    Client,
    DisconnectedEvent,
    EffectsEvent,
    Event,
    FencelineError,
    OutcomeUnknownError,
    PostLedgerLine,
    ResumedEvent,
    StalledEvent,
)
from running_cluster import create_decision, create_name, get_cluster

EventType = TypeVar("EventType")


def read_event(events: Iterator[Event], event_type: type[EventType]) -> EventType:
    """Fails after about 2 minutes of heartbeats."""
    for _, event in zip(range(30), events, strict=False):
        if isinstance(event, event_type):
            return event
    raise AssertionError(f"no {event_type.__name__} among 30 events")


def read_versions(events: Iterator[Event], count: int) -> list[int]:
    versions: list[int] = []
    while len(versions) < count:
        branches = read_event(events, EffectsEvent).branches
        versions += [effect.version for branch in branches for effect in branch.effects]
    return versions


class FaultTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = get_cluster()
        self.client = self.enterContext(Client(self.cluster.gateways, timeout_seconds=120))
        self.account = f"T01/quay-1/{create_name()}"
        self.branch = [PostLedgerLine(self.account, 1)]

    def commit_lines(self, count: int) -> None:
        for _ in range(count):
            self.assertTrue(self.client.commit(create_decision(), [self.branch]).is_committed)

    def test_changes_and_commits_launches_whose_gateway_has_failed(self) -> None:
        other_branch = [PostLedgerLine(self.account, 100)]
        proxy_client = self.enterContext(self.cluster.create_proxy_client())
        committed = self.client.launch(create_decision(), [self.branch])
        changed = self.client.launch(create_decision(), [other_branch])
        restarted = proxy_client.launch(create_decision(), [self.branch])
        withdrawn = proxy_client.launch(create_decision(), [other_branch, self.branch])

        with self.cluster.kill_gateway(0):
            self.assertTrue(committed.commit().is_committed)
            changed.add_branch(self.branch)
            changed.withdraw_branch(other_branch)
            self.assertTrue(changed.commit().is_committed)
        self.assertTrue(restarted.commit().is_committed)
        withdrawn.withdraw_branch(other_branch)
        self.assertTrue(withdrawn.commit().is_committed)

        self.assertEqual(self.client.read_resource(self.account).balance, 4)

    def test_commits_once_beside_a_gateway_that_runs_the_request_late(self) -> None:
        client = self.enterContext(Client(self.cluster.gateways, attempt_timeout_seconds=2))
        with self.cluster.pause_gateway(0):
            self.assertTrue(client.commit(create_decision(), [self.branch]).is_committed)

        self.assertEqual(self.client.read_resource(self.account).balance, 1)

    def test_repeats_an_unknown_commit_and_reports_the_stall(self) -> None:
        decision = create_decision()
        watch = self.enterContext(self.client.watch_effects(self.account))
        group = int(watch.cursor.partition(":")[0])
        expiring = self.enterContext(Client(self.cluster.gateways, timeout_seconds=1))
        repeating = self.enterContext(
            Client(self.cluster.gateways, timeout_seconds=120, attempt_timeout_seconds=1)
        )

        executor = self.enterContext(ThreadPoolExecutor())
        with self.cluster.pause_group(group):
            with self.assertRaises(OutcomeUnknownError):
                expiring.commit(decision, [self.branch])
            commit = executor.submit(repeating.commit, decision, [self.branch])
            self.assertEqual(read_event(watch, StalledEvent).group, group)
            self.assertFalse(commit.done())

        self.assertTrue(commit.result().is_committed)
        read_event(watch, ResumedEvent)
        self.assertEqual(self.client.read_resource(self.account).balance, 1)

    def test_resumes_a_watch_on_another_gateway(self) -> None:
        self.commit_lines(2)
        snapshot = self.client.list_resources(self.account)
        self.commit_lines(2)
        watch = self.enterContext(self.client.watch_effects(self.account, snapshot.cursor))
        self.assertEqual(read_versions(watch, 2), [3, 4])

        with self.cluster.kill_gateway(0):
            self.commit_lines(3)
            self.assertEqual(read_versions(watch, 3), [5, 6, 7])

        self.commit_lines(1)
        with self.client.watch_effects(self.account, watch.cursor) as later_watch:
            self.assertEqual(read_versions(later_watch, 1), [8])

    def test_resumes_a_watch_through_a_proxy_after_a_restart(self) -> None:
        proxy_client = self.enterContext(self.cluster.create_proxy_client(timeout_seconds=2))
        watch = self.enterContext(proxy_client.watch_effects(self.account))
        self.commit_lines(1)
        self.assertEqual(read_versions(watch, 1), [1])

        with self.cluster.kill_gateway(0):
            self.commit_lines(2)
            self.assertIn("502", read_event(watch, DisconnectedEvent).detail)

        self.assertEqual(read_versions(watch, 2), [2, 3])

    def test_watches_all_terminals_with_an_empty_prefix(self) -> None:
        resources = {f"{terminal}/quay-1/{create_name()}" for terminal in ("T01", "T02")}
        with self.client.watch_effects("") as watch:
            for resource in sorted(resources):
                self.client.commit(create_decision(), [[PostLedgerLine(resource, 1)]])
                branch = read_event(watch, EffectsEvent).branches[0]
                self.assertEqual(branch.effects[0].effect, PostLedgerLine(resource, 1))

    def test_refuses_a_cursor_of_another_history(self) -> None:
        self.commit_lines(1)
        with self.client.watch_effects(self.account) as watch:
            cursor = watch.cursor[:-64] + "0" * 64

        with self.assertRaisesRegex(FencelineError, "HISTORY_MISMATCH"):
            self.client.watch_effects(self.account, cursor)
