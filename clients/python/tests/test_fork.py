"""A client, a launch and a watch that forked processes inherit."""

import multiprocessing
import unittest
from collections.abc import Callable

from fenceline import AcquireLease, Client, PostLedgerLine
from running_cluster import create_decision, create_name, get_cluster
from test_faults import read_versions

START = 1_896_076_800


class ForkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(Client(get_cluster().gateways[0], timeout_seconds=120))
        self.resource = f"T01/quay-1/{create_name()}"

    def run_children(self, *tasks: Callable[[], object]) -> None:
        children = [multiprocessing.get_context("fork").Process(target=task) for task in tasks]
        for child in children:
            child.start()
            self.addCleanup(child.kill)
        for child in children:
            child.join(120)
        self.assertEqual([child.exitcode for child in children], [0] * len(children))

    def test_returns_each_outcome_to_the_process_that_requested_it(self) -> None:
        lease = AcquireLease(self.resource, START, START + 60, "holder")
        self.client.commit(create_decision(), [[lease]])

        def commit_decisions() -> None:
            for is_feasible in (True, False) * 10:
                decision = create_decision()
                effect = PostLedgerLine(self.resource, 1) if is_feasible else lease
                outcome = self.client.commit(decision, [[effect]])
                self.assertEqual(
                    (outcome.decision.name, outcome.is_committed, outcome.is_replay),
                    (decision.name, is_feasible, False),
                )

        self.run_children(*[commit_decisions] * 4)
        self.assertEqual(self.client.read_resource(self.resource).balance, 40)

    def test_keeps_the_launch_of_the_parent_when_a_child_changes_its_copy(self) -> None:
        branches = [[PostLedgerLine(self.resource, amount)] for amount in range(1, 5)]
        launch = self.client.launch(create_decision(), branches[:2])

        def replace_first_branch() -> None:
            launch.withdraw_branch(branches[0])
            launch.add_branch(branches[2])

        self.run_children(replace_first_branch)
        launch.add_branch(branches[3])
        launch.commit(branches[:1])
        self.assertEqual(self.client.read_resource(self.resource).balance, 1)

    def test_delivers_each_effect_to_the_parent_and_to_the_child(self) -> None:
        watch = self.enterContext(self.client.watch_effects(self.resource))

        def commit_line() -> None:
            self.client.commit(create_decision(), [[PostLedgerLine(self.resource, 1)]])

        def read_first_version() -> None:
            commit_line()
            self.assertEqual(read_versions(watch, 1), [1])

        self.run_children(read_first_version)
        commit_line()
        self.assertEqual(read_versions(watch, 1), [1])
