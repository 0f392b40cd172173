"""The concurrent fault schedules of the peak scenario. Each acts on different processes."""

import shutil
import time
from collections.abc import Callable
from functools import partial

from fault_injector import FaultInjector, ProcessFaults, run_concurrently
from local_cluster import wait_until
from peak_cluster import PeakCluster
from recording_client import JsonLinesLog, get_time_us, record_command
from reference_model import find_group

# A standby takes over within 10 s.
TAKEOVER_SECONDS = (9, 12)
COMMAND_RETRY_SECONDS = 400
RECOVERY_TIMEOUT_SECONDS = 240
Fault = Callable[[], None]


class PeakFaults(ProcessFaults):
    cluster: PeakCluster

    def inject_all(self, faults: list[Fault]) -> None:
        for inject_fault in faults:
            time.sleep(self.generator.uniform(4, 8))
            inject_fault()

    def repeat_command(self, *arguments: object) -> list[str]:
        """Repeats a command that other faults can interrupt. Returns the output of each run."""
        outputs = []

        def has_succeeded() -> bool:
            result = record_command(*arguments)
            outputs.append(result["output"])
            return bool(result["exit_code"] == 0)

        if not wait_until(has_succeeded, COMMAND_RETRY_SECONDS):
            raise TimeoutError(f"{arguments} failed for {COMMAND_RETRY_SECONDS} s: {outputs[-1]}")
        return outputs

    def lose_power(self, kind: str, members: list[str], **fields: object) -> None:
        self.cluster.kill_members(members)
        with self.record_fault(kind, members=members, **fields) as fault:
            fault["write_count"] = sum(map(self.cluster.undo_logs.undo_writes, members))
        self.cluster.start_members(members)

    def list_process_faults(self, role: str, select_member: Callable[[], str]) -> list[Fault]:
        return [
            lambda: self.restart_members(f"kill_{role}", [select_member()]),
            lambda: self.pause_members(f"pause_{role}", [select_member()]),
            lambda: self.cut_links(f"cut_{role}", [select_member()], list(self.cluster.replicas)),
        ]


class ClientFaults(PeakFaults):
    """Gateways and executors."""

    def run_schedule(self) -> None:
        self.duration_seconds = TAKEOVER_SECONDS
        select_gateway = partial(self.generator.choice, self.cluster.gateway_names)
        faults = self.list_process_faults("gateway", select_gateway)
        faults += self.list_process_faults("executor", self.cluster.find_active_executor)
        self.generator.shuffle(faults)
        self.inject_all(faults)


class ShardFaults(PeakFaults):
    """Each fault hits the active ledger shard of group 0, so the two shards take turns."""

    def run_schedule(self) -> None:
        self.duration_seconds = TAKEOVER_SECONDS
        faults = self.list_process_faults("shard", self.find_active_shard)
        faults += [self.wipe_disk, self.roll_back_disk]
        faults.append(lambda: self.lose_power("shard_power_loss", [self.find_active_shard()]))
        self.generator.shuffle(faults)
        self.inject_all(faults)

    def find_active_shard(self) -> str:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            for shard in self.cluster.list_shards(0):
                if self.cluster.is_shard_active(shard, 0):
                    return shard
            time.sleep(0.5)
        raise TimeoutError(f"group=0 has no active shard for {RECOVERY_TIMEOUT_SECONDS} s")

    def recover_shard(self, kind: str, shard: str) -> None:
        self.cluster.undo_logs.discard_logs(shard)
        consumer = self.cluster.consumers[shard]
        options = ["--directory", self.cluster.directory, "--index", consumer["index"]]
        groups = consumer["groups"]
        options += ["--group", ",".join(map(str, groups)), "--commands", "skip"]
        with self.record_fault(kind, members=[shard], skipping_groups=groups) as fault:
            fault["outputs"] = self.repeat_command("external", "recover", *options)
        self.cluster.start_members([shard])

    def wipe_disk(self) -> None:
        shard = self.find_active_shard()
        self.cluster.kill_members([shard])
        shutil.rmtree(self.get_data_directory(shard))
        self.recover_shard("wipe_shard_disk", shard)

    def roll_back_disk(self) -> None:
        shard = self.find_active_shard()
        self.save_disk_image(shard)
        time.sleep(5)
        self.restore_disk_image(shard)
        self.recover_shard("roll_back_shard_disk", shard)


class ReplicaFaults(PeakFaults):
    """One group's half of the replica faults. The second liar follows the disk faults."""

    def __init__(self, cluster: PeakCluster, group: int, seed: int, log: JsonLinesLog) -> None:
        super().__init__(cluster, f"peak{group}", seed, log)
        self.group, self.parity = group, (group + seed) % 2
        self.injector = FaultInjector(cluster, group, seed, log)
        self.injector.rejoin_timeout_seconds = RECOVERY_TIMEOUT_SECONDS

    def lose_group_power(self) -> None:
        self.lose_power("group_power_loss", self.injector.replicas, has_no_quorum=True)
        self.injector.wait_for_rejoin("group_restart", self.injector.list_honest())

    def run_schedule(self) -> None:
        injector = self.injector
        halves: list[list[Fault]] = [
            [injector.wipe_disk, injector.pause_leader, injector.split_group, injector.cut_one_way],
            [injector.roll_back_disk, injector.pause_three, injector.isolate_leader],
        ]
        halves[0] += [injector.jump_leader_clock, injector.cut_other_group]
        halves[1] += [injector.jump_group_clocks, self.lose_group_power]
        faults = halves[self.parity]
        self.generator.shuffle(faults)
        self.inject_all([*faults, injector.add_liar, injector.kill_leader])


class MembershipChanges(PeakFaults):
    """Adds a group and moves 3 times: into that group, between the others, and back."""

    def run_schedule(self) -> None:
        first_zone, second_zone = self.generator.sample(["T01/quay-1", "T02/quay-2"], 2)
        first_group = find_group(self.cluster.config, first_zone)
        second_group = find_group(self.cluster.config, second_zone)
        added_group = self.add_group()
        self.move_zone(first_zone, first_group, added_group.group)
        self.inject_all(
            [
                added_group.kill_leader,
                lambda: self.move_zone(second_zone, second_group, 1 - second_group),
                lambda: self.move_zone(first_zone, added_group.group, first_group),
            ]
        )

    def add_group(self) -> FaultInjector:
        group = len(self.cluster.replicas) // 7
        with self.record_fault("group_add", group=group) as fault:
            options = ["--directory", self.cluster.operator_directory]
            fault["outputs"] = self.repeat_command("group", "add", *options)
        members = self.cluster.register_added_members()
        injector = FaultInjector(self.cluster, group, self.seed, self.log)
        self.cluster.start_members(members)
        return injector

    def move_zone(self, zone: str, source: int, target: int) -> None:
        options = ["--directory", self.cluster.operator_directory, "--freeze-timeout-ms", 5000]
        options += ["--bytes-per-second", 8 * 2**20]
        fault = {"kind": "zone_move", "zone": zone, "source": source, "target": target}
        fault["start_us"] = get_time_us()
        try:
            fault["outputs"] = self.repeat_command("zone", "move", zone, "--to", target, *options)
            fault["is_complete"] = True
        finally:
            # A move whose command has failed may have sealed the zone.
            self.log.append_row(fault | {"end_us": get_time_us()})


class PeakSchedule(PeakFaults):
    def __init__(self, cluster: PeakCluster, seed: int, log: JsonLinesLog) -> None:
        """Assigns the first liars, so it must precede the cluster's start."""
        super().__init__(cluster, "peak", seed, log)
        self.schedules: list[ReplicaFaults | ClientFaults | ShardFaults | MembershipChanges] = [
            *(ReplicaFaults(cluster, group, seed, log) for group in range(2)),
            ClientFaults(cluster, "clients", seed, log),
            ShardFaults(cluster, "shards", seed, log),
            MembershipChanges(cluster, "membership", seed, log),
        ]

    def run_schedule(self) -> None:
        """Ends with a power loss of everything but the gateways, and 30 s of load after it."""
        cluster = self.cluster
        run_concurrently(self.schedules, lambda schedule: schedule.run_schedule())
        time.sleep(10)
        members = [name for name in cluster.processes if name not in cluster.gateway_names]
        self.lose_power("power_loss", members, group=0, has_no_quorum=True)
        honest = [name for name in cluster.replicas if name not in cluster.liar_options]
        if not wait_until(lambda: all(map(cluster.is_active, honest)), RECOVERY_TIMEOUT_SECONDS):
            cluster.failures.append(f"a replica is inactive after {RECOVERY_TIMEOUT_SECONDS} s")
        time.sleep(30)
