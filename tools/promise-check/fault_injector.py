"""A seeded fault schedule for one group, with at most 2 lying or forgetful members at a time."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import product
from pathlib import Path
from typing import TypeVar

from local_cluster import LEDGER_NAME, LocalCluster, wait_until
from recording_client import JsonLinesLog, get_time_us, run_command
from reference_model import Json

# `silent` is omitted: it would mask the other behaviors, and a pause has the same effect.
BEHAVIORS = [
    *("equivocate", "twins", "hide_certificates", "forge_certificates", "pick_winner", "censor"),
    *("slow", "refuse_clients", "claim_effects", "hide_effects", "false_hints", "false_replies"),
    *("stale_reads", "false_snapshots", "omit_results", "selective", "flood", "replay", "corrupt"),
    *("delay_blocks", "delay_requests", "delay_direct_requests"),
]
RELAY_BEHAVIORS = ["tamper_relayed", "delay_relayed", "forge_relayed"]
REJOIN_TIMEOUT_SECONDS = 60


class ProcessFaults:
    """The faults that any process can have. `name` is unique among the concurrent schedules."""

    group: int | None = None
    duration_seconds = (2, 4)

    def __init__(self, cluster: LocalCluster, name: str, seed: int, log: JsonLinesLog) -> None:
        self.cluster, self.name, self.seed, self.log = cluster, name, seed, log
        self.generator = random.Random(f"{seed}/faults/{name}")

    @contextmanager
    def record_fault(self, kind: str, **fields: object) -> Iterator[Json]:
        fault = {"kind": kind, "group": self.group, "start_us": get_time_us()} | fields
        yield fault
        self.log.append_row(fault | {"end_us": get_time_us()})

    def hold_fault(self, kind: str, **fields: object) -> None:
        """Records a fault that is in effect now, and waits for its duration."""
        with self.record_fault(kind, **fields):
            time.sleep(self.generator.uniform(*self.duration_seconds))

    def get_data_directory(self, replica: str) -> Path:
        return self.cluster.directory / "data" / replica

    def assign_behaviors(self, replica: str) -> None:
        behaviors = ",".join(self.generator.sample(BEHAVIORS, 3))
        if self.cluster.settings.get("relay_threshold_decisions") == 0:
            behaviors += f",{self.generator.choice(RELAY_BEHAVIORS)}"
        self.cluster.liar_options[replica] = ["--behavior", behaviors, "--flood-rate", "2000"]
        with self.record_fault("liar", member=replica, behaviors=behaviors):
            pass

    def restart_members(self, kind: str, members: list[str], **fields: object) -> None:
        self.cluster.kill_members(members)
        self.hold_fault(kind, members=members, **fields)
        for member in members:
            if member in self.cluster.liar_options:
                self.assign_behaviors(member)
        self.cluster.start_members(members)

    def pause_members(self, kind: str, members: list[str], **fields: object) -> None:
        self.cluster.signal_members(members, signal.SIGSTOP)
        self.hold_fault(kind, members=members, **fields)
        self.cluster.signal_members(members, signal.SIGCONT)

    def cut_links(
        self, kind: str, senders: list[str], receivers: list[str], **fields: object
    ) -> None:
        links = list(product(senders, receivers))
        if kind != "cut_one_way":
            links += product(receivers, senders)
        self.cluster.add_partition(f"cut_{self.name}", links)
        with self.record_fault(kind, senders=senders, receivers=receivers, **fields) as fault:
            shortest, longest = self.duration_seconds
            time.sleep(self.generator.uniform(shortest, longest + 1))
        dropped_count = self.cluster.remove_partition(f"cut_{self.name}")
        if dropped_count == 0 and kind != "cut_other_group":
            raise RuntimeError(f"the partition dropped no packet: {fault}")

    def save_disk_image(self, member: str) -> None:
        self.cluster.signal_members([member], signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(self.get_data_directory(member), self.get_data_directory(f"{member}.image"))
        self.cluster.signal_members([member], signal.SIGCONT)

    def restore_disk_image(self, member: str) -> None:
        """Kills `member`, and leaves it stopped."""
        self.cluster.kill_members([member])
        shutil.rmtree(self.get_data_directory(member))
        self.get_data_directory(f"{member}.image").rename(self.get_data_directory(member))


class FaultInjector(ProcessFaults):
    group: int
    rejoin_timeout_seconds = REJOIN_TIMEOUT_SECONDS

    def __init__(self, cluster: LocalCluster, group: int, seed: int, log: JsonLinesLog) -> None:
        super().__init__(cluster, str(group), seed, log)
        self.group = group
        self.replicas = cluster.list_replicas(group)
        # The two injectors run concurrently, so each owns different client processes.
        self.clients = [cluster.gateway_names[group], *([LEDGER_NAME] if group == 0 else [])]
        self.assign_behaviors(self.replicas[0])

    def run_schedule(self) -> None:
        """Phase 1 has one liar and one forgetful member. Phase 2 has two liars."""
        faults: list[Callable[[], None]] = [
            *(self.kill_leader, self.kill_group, self.kill_clients, self.pause_leader),
            *(self.pause_three, self.split_group, self.isolate_leader, self.cut_one_way),
            *(self.cut_other_group, self.jump_leader_clock, self.jump_group_clocks),
        ]
        self.generator.shuffle(faults)
        first_phase = [*faults[:5], self.wipe_disk, self.roll_back_disk, self.replace_honest_keys]
        self.generator.shuffle(first_phase)
        for inject_fault in [*first_phase, self.add_liar, *faults[5:], self.kill_group]:
            time.sleep(self.generator.uniform(1.5, 3.5))
            inject_fault()
        time.sleep(3)

    def find_leader(self) -> str:
        """Returns the leader of the highest epoch that an honest replica reports."""
        metrics = map(self.cluster.read_metrics, self.list_honest())
        return self.replicas[int(max(each.get("fenceline_epoch", 0) for each in metrics)) % 7]

    def list_honest(self) -> list[str]:
        return [name for name in self.replicas if name not in self.cluster.liar_options]

    def read_sequence(self, replica: str) -> float:
        return self.cluster.read_metrics(replica).get("fenceline_committed_sequence", -1)

    def read_head(self) -> float:
        return max(map(self.read_sequence, self.list_honest()))

    def wait_for_rejoin(self, kind: str, replicas: list[str]) -> None:
        """Waits until `replicas` are active, and past every sequence that was committed before."""

        def has_rejoined(replica: str) -> bool:
            return self.cluster.is_active(replica) and self.read_sequence(replica) > head

        head = self.read_head()
        with self.record_fault(kind, members=replicas) as fault:
            for replica in replicas:
                if not wait_until(partial(has_rejoined, replica), self.rejoin_timeout_seconds):
                    fault["failure"] = (
                        f"{replica} did not rejoin in {self.rejoin_timeout_seconds} s"
                    )
                    break
        if "failure" in fault:
            raise TimeoutError(fault["failure"])

    def kill_leader(self) -> None:
        self.restart_members("kill_leader", [self.find_leader()])

    def kill_group(self) -> None:
        self.restart_members("kill_group", self.replicas, has_no_quorum=True)
        self.wait_for_rejoin("group_restart", self.list_honest())

    def kill_clients(self) -> None:
        self.restart_members("kill_clients", self.clients)

    def pause_leader(self) -> None:
        self.pause_members("pause_leader", [self.find_leader()])

    def pause_three(self) -> None:
        members = self.generator.sample(self.replicas, 3)
        self.pause_members("pause_three", members, has_no_quorum=True)

    def split_group(self) -> None:
        members = self.generator.sample(self.replicas, 7)
        self.cut_links("split_group", members[:3], members[3:], has_no_quorum=True)

    def isolate_leader(self) -> None:
        """Clients still reach the leader, which must not answer reads from its old state."""
        leader = self.find_leader()
        self.cut_links("isolate_leader", [leader], [r for r in self.replicas if r != leader])

    def cut_one_way(self) -> None:
        leader = self.find_leader()
        sides = [[leader], [member for member in self.cluster.members if member != leader]]
        self.generator.shuffle(sides)
        self.cut_links("cut_one_way", sides[0], sides[1])

    def cut_other_group(self) -> None:
        others = [name for name in self.cluster.replicas if name not in self.replicas]
        self.cut_links("cut_other_group", self.replicas, others + self.clients)

    def jump_clocks(self, kind: str, members: list[str]) -> None:
        offset_seconds = self.generator.choice([-3600, -30, 30, 3600, 2 * 86400])
        self.cluster.set_clock_offset(members, offset_seconds)
        time.sleep(1)
        self.hold_fault(kind, members=members, offset_seconds=offset_seconds)
        self.cluster.set_clock_offset(members, 0)

    def jump_leader_clock(self) -> None:
        self.jump_clocks("jump_leader_clock", [self.find_leader(), self.clients[0]])

    def jump_group_clocks(self) -> None:
        self.jump_clocks("jump_group_clocks", self.replicas)

    def wipe_disk(self) -> None:
        replica = self.generator.choice(self.list_honest())
        self.cluster.kill_members([replica])
        shutil.rmtree(self.get_data_directory(replica))
        self.cluster.start_members([replica])
        self.wait_for_rejoin("wipe_disk", [replica])

    def roll_back_disk(self) -> None:
        """Restarts the leader, if it is honest, on an image of its disk from before a handover."""
        replica, leader = self.generator.choice(self.list_honest()), self.find_leader()
        if leader in self.list_honest():
            replica = leader
        self.save_disk_image(replica)
        self.request_handover()
        time.sleep(2)
        self.restore_disk_image(replica)
        self.cluster.start_members([replica])
        self.wait_for_rejoin("roll_back_disk", [replica])

    def replace_keys(self, replica: str) -> None:
        """A liar also loses its disk, as when its host is reinstalled."""
        running = [name for name in self.list_honest() if name in self.cluster.processes]
        self.wait_for_rejoin("before_replace_keys", running)
        is_liar = replica in self.cluster.liar_options
        self.cluster.rotate_keys(replica)
        if is_liar:
            shutil.rmtree(self.get_data_directory(replica))
        self.cluster.start_members([replica])
        self.wait_for_rejoin("replace_keys", [replica])

    def replace_honest_keys(self) -> None:
        self.replace_keys(self.generator.choice(self.list_honest()))

    def request_handover(self) -> None:
        with self.record_fault("handover") as fault:
            options = ["--directory", self.cluster.directory, "--group", self.group]
            fault["exit_code"] = run_command("group", "handover", *options).returncode

    def add_liar(self) -> None:
        """Makes the next honest replica in the order of leaders lie, and hands over to it."""
        index = self.replicas.index(self.find_leader())
        successors = self.replicas[index + 1 :] + self.replicas[: index + 1]
        replica = next(name for name in successors if name in self.list_honest())
        self.cluster.kill_members([replica])
        self.assign_behaviors(replica)
        self.cluster.start_members([replica])
        time.sleep(4)
        self.request_handover()


Injector = TypeVar("Injector", bound=ProcessFaults)


def run_concurrently(injectors: list[Injector], run_schedule: Callable[[Injector], None]) -> None:
    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(run_schedule, injector) for injector in injectors]
    for injector, future in zip(injectors, futures, strict=True):
        if error := future.exception():
            injector.cluster.failures.append(f"the fault schedule stopped: {error!r}")
