"""examples/python against a cluster."""

import subprocess
import sys
import unittest

from fenceline import AcquireLease, Branch, Client, ReleaseLease
from running_cluster import ROOT, create_decision, get_cluster


class BerthPlannerTest(unittest.TestCase):
    def run_planner(
        self, arguments: str, expected_exit_code: int, *expected_texts: str, gateway_index: int = 0
    ) -> str:
        cluster = get_cluster()
        command = [
            sys.executable,
            str(ROOT / "examples/python/berth_planner.py"),
            f"--url={cluster.gateways[gateway_index].url}",
            f"--token-file={cluster.get_token_file(gateway_index)}",
            "--arrival=2030-01-31T08:00:00Z",
        ]
        result = subprocess.run([*command, *arguments.split()], capture_output=True, text=True)
        self.assertEqual(result.returncode, expected_exit_code, result.stdout + result.stderr)
        for text in expected_texts:
            self.assertIn(text, result.stdout)
        return result.stdout

    def setUp(self) -> None:
        self.client = self.enterContext(Client(get_cluster().gateways))

    def test_books_a_berth_and_compensates_a_refused_command(self) -> None:
        self.run_planner("--terminal T03 aurora", 0, "COMMITTED", "T03/quay-1/berth-1", "EXECUTED")
        get_cluster().run_command(
            "external", "set-down", "T03/quay-2/crane-2", "--reason=hydraulics"
        )

        self.run_planner(
            "--terminal T03 borealis", 1, "T03/quay-2/berth-2", "REFUSED", "hydraulics", "REVERSED"
        )
        output = self.run_planner("--terminal T03 borealis", 1, "was cancelled")

        self.assertNotIn("borealis has", output)
        self.assertEqual(self.client.read_resource("T03/quay-2/berth-2").leases, ())
        self.assertEqual(self.client.read_resource("T03/finance/carrier-1").balance, -125_000)

    def test_takes_over_and_cancels_the_booking_of_another_coordinator(self) -> None:
        account = "T02/finance/carrier-1"
        self.run_planner("--terminal T02 aurora", 0, "COMMITTED")

        expected_texts = ["Taking over", "aurora@T02 has T02/quay-1/berth-1", "EXECUTED"]
        self.run_planner("--terminal T02 aurora", 0, *expected_texts, gateway_index=1)
        self.assertEqual(self.client.read_resource(account).balance, -125_000)
        self.run_planner("--terminal T02 --cancel aurora", 0, "REVERSED", gateway_index=1)
        self.run_planner("--terminal T02 --cancel early", 0, "ABORTED")
        self.run_planner("--terminal T02 early", 1, "was cancelled")

        self.assertEqual(self.client.read_resource(account).balance, 0)
        self.assertEqual(self.client.list_leases("T02/", "aurora@T02").items, [])

    def test_finds_and_releases_a_lease_whose_first_decision_is_not_retained(self) -> None:
        lease = AcquireLease("T01/quay-9/berth-8", 1_896_076_800, 1_896_080_400, "postponed@T02")
        self.client.commit(create_decision("T02/quay-1"), [[lease]])

        self.run_planner("--terminal T02 postponed", 0, "past retention")
        self.assertEqual(len(self.client.list_leases("", lease.holder).items), 1)
        self.run_planner("--terminal T02 --cancel postponed", 1, "cannot be refunded")
        self.assertEqual(self.client.list_leases("", lease.holder).items, [])

    def test_releases_the_current_lease_of_a_booking_moved_to_another_terminal(self) -> None:
        self.run_planner("--terminal T02 moved", 0, "COMMITTED")
        (lease,) = self.client.list_leases("", "moved@T02").items
        move: Branch = [
            ReleaseLease(lease.resource, lease.start, lease.holder, lease.end),
            AcquireLease("T01/quay-9/berth-9", lease.start, lease.end, lease.holder),
        ]
        self.assertTrue(self.client.commit(create_decision("T02/quay-1"), [move]).is_committed)

        self.run_planner("--terminal T02 --cancel moved", 0, "REVERSED")

        self.assertEqual(self.client.list_leases("", "moved@T02").items, [])
        self.assertEqual(self.client.read_resource("T02/finance/carrier-1").balance, 0)
