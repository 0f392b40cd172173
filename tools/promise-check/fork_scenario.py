"""P6: three colluding replicas fork a group, and the alarms and the evidence name them."""

import json
import re
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

from local_cluster import LocalCluster, wait_until
from recording_client import Gateway, parse_json_lines, run_command
from reference_model import Json
from run_record import find_certificate_errors

COLLUDERS = ["replica-0-0", "replica-0-1", "replica-0-2"]
# Honest replicas forward resent requests and share blocks, so without a partition a slow side
# adopts the other side's outcome.
EVEN_SIDE = ["coordinator-0", "replica-0-4", "replica-0-6"]
ODD_SIDE = ["coordinator-1", "replica-0-3", "replica-0-5"]


def commit_rival_branches(gateways: list[Gateway]) -> list[Json]:
    """Commits a different branch of one decision through each gateway."""
    decision = {"home": "T01/quay-1", "date": int(time.time()) // 86400 * 86400, "name": "fork"}

    def commit_branch(gateway: Gateway) -> Json:
        effect = {"op": "external_command", "resource": "T01/quay-1/crane", "command": gateway.name}
        branches = [{"effects": [effect]}]
        return gateway.call_decision("commit", decision, branches=branches, timeout_ms=25000)

    with ThreadPoolExecutor() as pool:
        return [call["response"] for call in pool.map(commit_branch, gateways)]


def is_ledger_forked(directory: Path) -> bool:
    result = run_command("external", "status", "--directory", directory)
    return any(row["is_forked"] for row in parse_json_lines(result.stdout))


def names_colluders(audit_output: str) -> bool:
    lists = re.findall(r"ALARM: fork in group=0.*double signers: \[(.+)\]", audit_output)
    return bool(lists) and all(signers.split(", ") == COLLUDERS for signers in lists)


def audit_offline(directory: Path, evidence: Json) -> subprocess.CompletedProcess[str]:
    """Verifies `evidence` as a third party does, with only the cluster file."""
    with tempfile.TemporaryDirectory() as third_party:
        shutil.copy(directory / "cluster.json", third_party)
        path = Path(third_party, "received.json")
        path.write_text(json.dumps(evidence))
        return run_command("audit", "--directory", third_party, "--offline", "--evidence", path)


def check_evidence(directory: Path) -> dict[str, bool]:
    paths = sorted(directory.glob("evidence/*.json"))
    if not paths:
        return {"audit saves evidence": False}
    evidence = json.loads(paths[0].read_text())
    encoded = evidence["bytes"]
    alterations = [{"double_signers": [0, 1, 6]}, {"bytes": encoded[:-20] + "AAAA" + encoded[-16:]}]
    altered_audits = [audit_offline(directory, evidence | fields) for fields in alterations]
    return {
        "the evidence verifies offline": names_colluders(audit_offline(directory, evidence).stdout),
        "altered evidence is rejected": all(
            audit.returncode != 0 and "ALARM" not in audit.stdout for audit in altered_audits
        ),
    }


def check_fork(cluster: LocalCluster, gateways: list[Gateway]) -> bool:
    directory = cluster.directory
    cluster.add_partition("sides", [*product(EVEN_SIDE, ODD_SIDE), *product(ODD_SIDE, EVEN_SIDE)])
    responses = commit_rival_branches(gateways)
    cluster.remove_partition("sides")
    certificates = [response.get("certificate") or {} for response in responses]
    results = {
        "two valid certificates commit rival branches": (
            find_certificate_errors(cluster.config, certificates) == [None, None]
            and len({certificate["branch_id"] for certificate in certificates}) == 2
        ),
        "the ledger raises the alarm by itself": wait_until(
            lambda: is_ledger_forked(directory), 20
        ),
    }
    audit = run_command("audit", "--directory", directory)
    print(audit.stdout, end="")
    results["audit names the colluders"] = audit.returncode == 1 and names_colluders(audit.stdout)
    results |= check_evidence(directory)
    cluster.kill_members(["consumer-0"])
    cluster.start_members(["consumer-0"])
    results["the ledger's alarm survives a restart"] = wait_until(
        lambda: is_ledger_forked(directory), 30
    )
    for name, has_passed in results.items():
        print("ok  " if has_passed else "FAIL", "P6", name)
    if not all(results.values()):
        print(json.dumps(responses)[:2000])
    return all(results.values())
