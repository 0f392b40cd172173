"""Follows docs/restore.md for one group, from an old backup and under cross-group load."""

import json
import re
import shutil
from pathlib import Path

from effect_stream import EffectStream
from final_state import PROGRESS_TIMEOUT_SECONDS, FinalStateCollector, read_ledger_record
from local_cluster import LEDGER_NAME, LocalCluster, wait_until
from recording_client import JsonLinesLog, get_time_us, parse_json_lines, record_command
from reference_model import Json, get_decision_key
from restore_loss import select_part_rows
from restore_repairs import SavedBranches
from workload import Workload

RESTORE_BEHAVIORS = "stale_reads,omit_results,false_replies"


class RestoreScenario:
    def __init__(
        self, cluster: LocalCluster, workload: Workload, group: int, log: JsonLinesLog
    ) -> None:
        self.cluster, self.workload, self.group, self.log = cluster, workload, group, log
        self.gateway = workload.gateways[0]
        self.calls = self.gateway.log.rows
        self.replicas = cluster.list_replicas(group)
        self.backup_directory = cluster.directory.with_name("backup")
        self.group_options = ["--directory", cluster.directory, "--group", group]

    def run_procedure(self) -> None:
        """The ledger holds most of the loss. The rest survives only in certificates and parts."""
        self.wait_for_outcomes(150)
        output = self.run_group_command("backup", "--index", 1, "--output", self.backup_directory)
        kept_sequence = int(re.findall(r"certified_sequence\D+(\d+)", output)[0])
        self.wait_for_outcomes(200)
        # The workload's cursors stay within the ledger's record, and `lost_stream` passes its end.
        self.workload.are_streams_paused = True
        lost_stream = EffectStream(self.workload.streams[0].selection, self.calls, "lost_stream")
        self.wait_for_outcomes(50)
        self.wait_for_ledger(max(self.select_sequences(self.collect_certificates(0)).values()))
        self.cluster.kill_members([LEDGER_NAME])
        self.wait_for_outcomes(50)
        lost_stream.follow_for(self.gateway, 4)
        self.cluster.kill_members(self.replicas)
        fault: Json = {"kind": "restore", "group": self.group, "start_us": get_time_us()}
        fault |= {"has_no_quorum": True, "kept_sequence": kept_sequence}
        # The shard's position check races with the start of the restored replicas.
        self.cluster.start_members([LEDGER_NAME])
        self.restore_group(kept_sequence)
        self.check_unverified_ledger()
        self.cluster.kill_members([LEDGER_NAME])
        self.run_group_command("external", "recover", "--index", 0, "--commands", "execute")
        self.cluster.start_members([LEDGER_NAME])
        self.wait_for_ledger(kept_sequence)
        self.log.append_row(fault | self.accept_restore())
        self.workload.are_streams_paused = False
        self.wait_for_outcomes(200)
        lost_stream.follow_for(self.gateway, 20)
        self.cluster.kill_members([*self.replicas, LEDGER_NAME])
        self.cluster.start_members([*self.replicas, LEDGER_NAME])
        self.wait_for_outcomes(200)

    def run_group_command(self, *arguments: object) -> str:
        result = record_command(*arguments, *self.group_options)
        if result["exit_code"] != 0:
            raise RuntimeError(f"{arguments} failed: {result}")
        return str(result["output"])

    def collect_certificates(self, first_call_index: int) -> dict[str, Json]:
        responses = [call["response"] for call in self.calls[first_call_index:]]
        outcomes = [response.get("compensation") or response for response in responses]
        return {
            get_decision_key(outcome["decision"]): outcome["certificate"]
            for outcome in outcomes
            if outcome.get("certificate")
        }

    def select_sequences(self, certificates: dict[str, Json]) -> dict[str, int]:
        return {
            k: each["sequence"] for k, each in certificates.items() if each["group"] == self.group
        }

    def wait_for_outcomes(self, outcome_count: int) -> None:
        index = len(self.calls)
        if not wait_until(
            lambda: len(self.select_sequences(self.collect_certificates(index))) >= outcome_count,
            PROGRESS_TIMEOUT_SECONDS,
        ):
            raise TimeoutError(f"P5: group={self.group} did not reach {outcome_count=}")

    def wait_for_ledger(self, sequence: int) -> None:
        def has_caught_up() -> bool:
            rows = read_ledger_record(self.cluster.directory, self.group)
            return any(row["sequence"] >= sequence for row in rows)

        if not wait_until(has_caught_up, PROGRESS_TIMEOUT_SECONDS):
            raise TimeoutError(f"P5: the ledger did not reach {sequence=}")

    def restore_group(self, kept_sequence: int) -> None:
        for replica in self.replicas:
            shutil.rmtree(self.cluster.directory / "data" / replica)
        options = ["--restart-group", "--accept-loss-after", kept_sequence]
        self.run_group_command("restore", "--input", self.backup_directory, *options)
        self.cluster.start_members(self.replicas)
        index = len(self.calls)
        # `check_suspension` reports a timeout of this wait.
        wait_until(
            lambda: any(c["response"].get("code") == "RESTORE_PENDING" for c in self.calls[index:]),
            PROGRESS_TIMEOUT_SECONDS,
        )

    def check_unverified_ledger(self) -> None:
        """A shard that started after the failure must not count as a complete holder."""
        options = ["--directory", self.cluster.directory]
        if not wait_until(
            lambda: "RESTORE_PENDING" in record_command("external", "status", *options)["output"],
            PROGRESS_TIMEOUT_SECONDS,
        ):
            raise TimeoutError("P5: the ledger did not report RESTORE_PENDING")
        if not wait_until(
            lambda: "may be an old copy" in record_command("audit", *options)["output"],
            PROGRESS_TIMEOUT_SECONDS,
        ):
            raise TimeoutError("P2: the audit did not report the ledger's unverified position")

    def save_certificates(self, certificates: dict[str, Json]) -> list[Path]:
        directory = self.cluster.directory.with_name("certificates")
        directory.mkdir()
        for index, certificate in enumerate(certificates.values()):
            (directory / f"{index}.json").write_text(json.dumps(certificate))
        return sorted(directory.iterdir())

    def read_report(self, suffix: str) -> Json:
        paths = self.cluster.directory.glob(f"restores/group-{self.group}-*-{suffix}.jsonl")
        return {"rows": [row for path in paths for row in parse_json_lines(path.read_text())]}

    def accept_restore(self) -> Json:
        """Returns what survived, the commands' results, and the end of the suspension."""
        directory = self.cluster.directory
        fields: Json = {"deliveries": read_ledger_record(directory, self.group)}
        certificates = self.collect_certificates(0)
        fields["certified_sequences"] = self.select_sequences(certificates)
        options = ["--certificate", *self.save_certificates(certificates)]
        cluster = json.loads((directory / "cluster.json").read_text())
        branches = SavedBranches(cluster, list(self.calls), certificates)
        # The acceptance gets half of the winners' effects, and `group repair` all of them.
        options += ["--history", branches.write_history(directory.with_name("half.jsonl"), 2)]
        audit = record_command("audit", "--directory", directory, *options)
        fields |= {"audit": audit | self.read_report("audit"), "end_us": get_time_us()}
        for name in ("accept", "repeated_accept"):
            result = record_command("group", "accept-restore", *self.group_options, *options)
            fields[name] = result | self.read_report("accept")
        history = branches.write_history(directory.with_name("all.jsonl"), 1)
        fields["repair"] = record_command(
            "group", "repair", *self.group_options, "--history", history
        )
        for row in select_part_rows(fields["accept"]["rows"]):
            if "repair_name" in row:
                self.record_repair(row, branches, fields["end_us"])
        return fields

    def record_repair(self, row: Json, branches: SavedBranches, start_us: int) -> None:
        """Restates a committed repair as the operator's commit, for the checks of P1 to P4."""
        decision = {"home": row["repair_home"], "date": row["date"], "name": row["repair_name"]}
        response = FinalStateCollector(self.cluster.directory, self.gateway).retry_call(
            lambda: self.gateway.call_decision("lookup", decision)
        )
        if response["outcome"] == "COMMITTED":
            call: Json = {"kind": "commit", "client": "operator", "decision": decision}
            call |= {"start_us": start_us, "end_us": get_time_us(), "status": 200}
            call["branches"] = [{"effects": branches.list_repair_effects(row)}]
            self.gateway.log.append_row(call | {"response": response})
