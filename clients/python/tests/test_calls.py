"""Each call against a cluster, through nginx with TLS and a path prefix."""

import unittest
from datetime import UTC, datetime

from fenceline import (
    AcquireLease,
    BlockResource,
    Client,
    ExpectVersion,
    ExternalCommand,
    FencelineError,
    Gateway,
    HeldLease,
    Lease,
    OtherBranchCommittedError,
    PostLedgerLine,
    ReleaseLease,
    UnblockResource,
    VoidWindow,
    Window,
)
from running_cluster import create_decision, create_name, get_cluster


class CallTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(get_cluster().create_proxy_client())
        self.prefix = f"T01/quay-1/{create_name()}-"
        self.berth = self.prefix + "berth"

    def test_waits_for_the_result_of_a_command(self) -> None:
        decision, crane = create_decision(), self.prefix + "crane"
        self.client.commit(decision, [[ExternalCommand(crane, "lift")]])

        status = self.client.wait_for_commands(decision, crane, timeout_seconds=60)

        self.assertEqual((status.state, status.source), ("EXECUTED", "ledger"))

    def test_commits_the_first_feasible_branch_of_a_changed_launch(self) -> None:
        self.client.commit(create_decision(), [[AcquireLease(self.berth, 0, 10, "rival")]])
        taken, withdrawn, kept, added = (
            [AcquireLease(self.berth, start, start + 10, "vessel")] for start in (5, 20, 30, 40)
        )
        launch = self.client.launch(create_decision(), [taken, withdrawn, kept, kept])
        self.assertFalse(launch.get_speculation(taken).is_feasible)

        launch.withdraw_branch(withdrawn)
        added_id = launch.add_branch(added).branch_id
        with self.assertRaisesRegex(ValueError, "not in the launch"):
            launch.commit([withdrawn])
        outcome = launch.commit([taken, added, kept], certificate_format=2)

        self.assertEqual((outcome.branch_id, outcome.branch_index), (added_id, 1))
        leases = self.client.read_resource(self.berth).leases
        self.assertEqual(leases, (Lease(0, 10, "rival"), Lease(40, 50, "vessel")))
        with self.assertRaisesRegex(FencelineError, "CLOSED"):
            launch.withdraw_branch(kept)

    def test_reads_back_replays_and_compensates_a_decision(self) -> None:
        decision = create_decision()
        branch = (AcquireLease(self.berth, 0, 10, "vessel"), PostLedgerLine(self.berth, 2**60 + 1))
        self.assertEqual(self.client.look_up_decision(decision).outcome, "UNDECIDED")
        first = self.client.commit(decision, [branch])

        self.assertTrue(self.client.commit(decision, [branch]).is_replay)
        self.assertTrue(self.client.abort(first.decision).is_committed)
        with self.assertRaises(OtherBranchCommittedError) as caught:
            self.client.commit(decision, [[PostLedgerLine(self.berth, 1)]])
        self.assertEqual(caught.exception.winner.branch_id, first.branch_id)
        self.assertEqual(self.client.look_up_effects(decision).effects, branch)
        self.assertEqual(self.client.read_resource(self.berth).balance, 2**60 + 1)

        self.assertEqual(self.client.compensate(decision).status, "REVERSED")
        self.assertTrue(self.client.look_up_effects(decision).is_compensated)
        self.assertEqual(self.client.read_resource(self.berth).leases, ())

    def test_names_the_lease_that_rejects_a_stale_release(self) -> None:
        self.client.commit(create_decision(), [[AcquireLease(self.berth, 0, 20, "vessel")]])
        decision = create_decision()

        outcome = self.client.commit(
            decision,
            [[ReleaseLease(self.berth, 0, "vessel", end=10)], [ExpectVersion(self.berth, 0)]],
        )

        self.assertEqual(outcome.outcome, "REJECTED")
        self.assertEqual(outcome.failures[0].conflicting_lease, Lease(0, 20, "vessel"))
        self.assertIn("LEASE_NOT_HELD", str(self.client.explain_decision(decision).reasons))

    def test_blocks_and_unblocks_a_window(self) -> None:
        booking = [[AcquireLease(self.berth, 15, 25, "vessel")]]
        self.client.commit(create_decision(), [[BlockResource(self.berth, 10, 20)]])

        failures = self.client.commit(create_decision(), booking).failures
        self.assertEqual(failures[0].blocked_window, Window(10, 20))
        self.assertEqual(self.client.read_resource(self.berth).blocked_windows, (Window(10, 20),))

        self.client.commit(create_decision(), [[UnblockResource(self.berth, 10, 20)]])
        self.assertTrue(self.client.commit(create_decision(), booking).is_committed)
        first_entry = next(self.client.read_history(self.berth))
        self.assertEqual(first_entry.effects, (BlockResource(self.berth, 10, 20),))

    def test_cancels_a_booking_that_was_moved(self) -> None:
        booking, move = create_decision(), create_decision()
        self.client.commit(
            booking, [[AcquireLease(self.berth, 0, 10, "vessel"), PostLedgerLine(self.berth, 5)]]
        )
        release = ReleaseLease(self.berth, 0, "vessel", end=10)
        self.client.commit(move, [[release, AcquireLease(self.berth, 20, 30, "vessel")]])
        self.assertEqual(self.client.compensate(booking).status, "INFEASIBLE")

        for decision in (booking, move):
            compensation = self.client.compensate(decision, remainder=True)
            self.assertEqual(
                (compensation.status, len(compensation.skipped_effects)), ("REVERSED", 1)
            )

        state = self.client.read_resource(self.berth)
        self.assertEqual((state.balance, state.leases), (0, ()))
        effects = [each for entry in self.client.read_history(self.berth) for each in entry.effects]
        self.assertIn(VoidWindow(self.berth, 0, 10), effects)

    def test_keeps_special_characters_of_a_name(self) -> None:
        resource = self.prefix + "a b+é?#%41&="
        self.client.commit(create_decision(), [[PostLedgerLine(resource, 7)]])

        with Client(get_cluster().gateways) as client:
            self.assertEqual(client.read_resource(resource).balance, 7)
        self.assertEqual(self.client.read_resource(resource).balance, 7)
        self.assertEqual(self.client.list_resources(resource).items[0].resource, resource)

    def test_pages_through_leases_windows_and_history(self) -> None:
        lease_count = 10_500
        for first in range(0, lease_count, 100):
            branch = [
                AcquireLease(self.berth, 2 * index, 2 * index + 1, "vessel")
                for index in range(first, first + 100)
            ]
            self.assertTrue(self.client.commit(create_decision(), [branch]).is_committed)

        leases = self.client.read_resource(self.berth).leases
        windows = list(self.client.find_free_windows(self.berth, 0, 2 * lease_count))
        versions = [entry.version for entry in self.client.read_history(self.berth)]

        self.assertEqual([lease.start for lease in leases], list(range(0, 2 * lease_count, 2)))
        self.assertEqual(windows, [Window(lease.end, lease.end + 1) for lease in leases])
        self.assertEqual(versions, list(range(1, 106)))

    def test_pages_through_a_snapshot(self) -> None:
        names = [f"{self.prefix}{index:05}" for index in range(10_200)]
        for first in range(0, len(names), 200):
            branch = [AcquireLease(name, 10, 20, "vessel") for name in names[first : first + 200]]
            self.assertTrue(self.client.commit(create_decision(), [branch]).is_committed)
        end = datetime.fromtimestamp(30, UTC)

        resources = self.client.list_resources(self.prefix).items
        leases = self.client.list_leases(self.prefix, "vessel").items
        windows = self.client.list_free_windows(self.prefix, 15, end).items

        self.assertEqual([state.resource for state in resources], names)
        self.assertEqual(leases, [HeldLease(10, 20, "vessel", name) for name in names])
        self.assertEqual([each.windows for each in windows], [(Window(20, 30),)] * len(names))
        named = self.client.read_resources([names[0], self.berth]).items
        self.assertEqual([state.version for state in named], [1, 0])

    def test_raises_the_code_of_a_refusal(self) -> None:
        with self.assertRaises(FencelineError) as caught:
            self.client.commit(create_decision("T99/quay"), [[PostLedgerLine(self.berth, 1)]])
        self.assertEqual(caught.exception.code, "INVALID_ARGUMENT")
        with self.assertRaisesRegex(ValueError, "no time zone"):
            self.client.read_resource(self.berth, start=datetime(2030, 1, 31))

    def test_verifies_the_server_and_presents_a_client_certificate(self) -> None:
        cluster = get_cluster()
        mutual = Gateway(cluster.proxy.url.replace("fenceline", "mutual"), cluster.proxy.token)
        files = (cluster.certificate_file, cluster.key_file)

        with Client(cluster.proxy) as client, self.assertRaisesRegex(FencelineError, "TLS_FAILED"):
            client.read_resource(self.berth)
        with (
            Client(mutual, ca_file=files[0]) as client,
            self.assertRaisesRegex(FencelineError, "403"),
        ):
            client.read_resource(self.berth)
        with Client(mutual, ca_file=files[0], client_certificate=files) as client:
            self.assertEqual(client.read_resource(self.berth).version, 0)
