"""Checks of the decisions' outcomes. Each yields one message for each violation."""

from collections.abc import Iterator
from itertools import zip_longest

from reference_model import (
    Effects,
    Json,
    ResourceState,
    apply_effects,
    get_zone,
    group_by_resource,
    select_writes,
)
from run_record import FINAL_OUTCOMES, RunRecord, find_certificate_errors, should_retry

OUTCOME_FIELDS = ("outcome", "branch_id", "commit_timestamp")
# Other checks decide whether these errors, and `DATE_OUT_OF_RETENTION`, are true.
EXPECTED_ERRORS = {
    ("commands", 404, "NO_SUCH_COMMAND"),
    ("commands", 409, "NOT_COMMITTED"),
    ("commands", 409, "NO_OUTCOME"),
    ("lost_stream", 409, "COMMITS_LOST"),
}


def check_certificates(record: RunRecord) -> Iterator[str]:
    calls = [call for answers in record.answers.values() for call in answers]
    # The certificates of one block then reach the same verifier process.
    calls.sort(key=lambda call: call["end_us"])
    certificates = [call["response"].get("certificate") or {} for call in calls]
    directory = record.final_state.get("operator_directory")
    errors = find_certificate_errors(record.cluster, certificates, directory)
    for call, certificate, error in zip(calls, certificates, errors, strict=True):
        if error:
            yield f"{call['decision']}: invalid certificate: {error}"
        elif certificate.get("decision") != {"is_compensation": False} | call["decision"]:
            yield f"{call['decision']}: the certificate is for {certificate.get('decision')}"
        elif any(certificate.get(key) != call["response"].get(key) for key in OUTCOME_FIELDS):
            yield f"{call['decision']}: the response disagrees with its certificate"


def check_certificate_formats(record: RunRecord) -> Iterator[str]:
    """Only a call that accepts format 2 gets it, and both formats name the same block."""
    for name, answers in record.answers.items():
        blocks = set()
        for call in answers:
            certificate = call["response"].get("certificate") or {}
            blocks.add((certificate.get("epoch"), certificate.get("sequence")))
            if certificate.get("format_version", 1) > call.get("certificate_format", 1):
                yield f"decision={name}: {call['kind']} at {call['start_us']} has format 2"
        if len(blocks) > 1:
            yield f"decision={name} has certificates with the (epoch, sequence) values {blocks}"


def check_single_outcome(record: RunRecord) -> Iterator[str]:
    for name, answers in record.answers.items():
        outcomes = {tuple(call["response"].get(key) for key in OUTCOME_FIELDS) for call in answers}
        if len(outcomes) > 1:
            yield f"decision={name} has the outcomes {outcomes}"


def check_atomicity(record: RunRecord) -> Iterator[str]:
    applied: dict[tuple[str, str], list[Json]] = {}
    for resource, entries in record.histories.items():
        for entry in entries:
            applied.setdefault((resource, entry["branch_id"]), []).append(entry)
    for name, winner in record.winners.items():
        writes = select_writes(record.branches.get(winner["branch_id"], []))
        for resource, effects in group_by_resource(writes).items():
            entries = applied.get((resource, winner["branch_id"]), [])
            actual = [(e["commit_timestamp"], select_writes(e["effects"])) for e in entries]
            if not actual and record.loss.is_reported_missing(name, resource):
                continue
            if actual != [(winner["commit_timestamp"], effects)]:
                yield f"decision={name}: {resource} has {actual}, expected {effects} once"


def find_failures(states: list[ResourceState], versions: range, effects: Effects) -> Iterator[bool]:
    return (apply_effects(states[version], effects) is None for version in versions)


def could_be_infeasible(record: RunRecord, branch_id: str, start_us: int, end_us: int) -> bool:
    """Whether the branch fails on a version that may have been current in [start_us, end_us]."""
    failures = []
    for resource, effects in group_by_resource(record.branches[branch_id]).items():
        versions = record.list_possible_versions(resource, start_us, end_us)
        if record.loss.is_lost_version(resource, versions.stop, start_us):
            return True
        failures.append(find_failures(record.states[resource], versions, effects))
    # The resources advance together, since a busy one may be feasible on thousands of versions.
    return any(map(any, zip_longest(*failures)))


def explains_outcome(record: RunRecord, call: Json, answer: Json) -> bool:
    outcome, ranked_ids = answer["response"], call["ranked_ids"]
    if call["start_us"] > answer["end_us"]:
        return False
    if outcome["outcome"] == "ABORTED":
        return bool(call["kind"] == "abort")
    if call["kind"] != "commit":
        return False
    if outcome["outcome"] == "COMMITTED":
        if outcome["branch_id"] not in ranked_ids:
            return False
        ranked_ids = ranked_ids[: ranked_ids.index(outcome["branch_id"])]
    return all(
        could_be_infeasible(record, b, call["start_us"], answer["end_us"]) for b in ranked_ids
    )


def check_choice(record: RunRecord) -> Iterator[str]:
    """An abort was requested. Every branch above the winner, or rejected, was infeasible."""
    for name, answers in record.answers.items():
        if not any(explains_outcome(record, c, answers[0]) for c in record.decision_calls[name]):
            yield f"decision={name}: no request explains {answers[0]['response']['outcome']}"


def find_constant_feasibility(record: RunRecord, effects: Effects) -> str | None:
    """Returns the feasibility of `effects` if it is the same on every state of the run."""
    for effect in effects:
        resource = effect["resource"]
        highest = max(len(record.histories[resource]), record.loss.lost_versions.get(resource, 0))
        if effect.get("version", 0) > highest:
            return "INFEASIBLE"
    is_unconditional = all(
        e["op"] in ("external_command", "post_ledger_line") and "min_balance" not in e
        for e in effects
    )
    return "FEASIBLE" if is_unconditional else None


def can_overflow(record: RunRecord, branch_id: str, launch: Json) -> bool:
    """Whether a branch without conditions exceeds a 64-bit balance at some time in `launch`."""
    return any(
        apply_effects(record.states[resource][version], effects) is None
        for resource, effects in group_by_resource(record.branches[branch_id]).items()
        for version in record.list_possible_versions(resource, launch["start_us"], launch["end_us"])
    )


def must_overflow(record: RunRecord, branch_id: str, launch: Json) -> bool:
    """Whether a branch without conditions exceeds one 64-bit balance throughout `launch`."""
    for resource, effects in group_by_resource(record.branches[branch_id]).items():
        versions = record.list_possible_versions(resource, launch["start_us"], launch["end_us"])
        if (
            versions
            and not record.loss.is_lost_version(resource, versions.stop, launch["start_us"])
            and all(apply_effects(record.states[resource][v], effects) is None for v in versions)
        ):
            return True
    return False


def check_hints(record: RunRecord) -> Iterator[str]:
    """A hint may be stale or undetermined, but 2 liars cannot invert it."""
    for call in record.select_calls("launch"):
        for hint in call["response"]["branches"]:
            effects = record.branches.get(hint["branch_id"])
            expected = find_constant_feasibility(record, effects) if effects else None
            if expected == "FEASIBLE" and must_overflow(record, hint["branch_id"], call):
                expected = "INFEASIBLE"
            if expected and hint["feasibility"] not in (expected, "UNDETERMINED"):
                if expected == "FEASIBLE" and can_overflow(record, hint["branch_id"], call):
                    continue
                yield f"the launch at {call['start_us']} has the hint {hint}, expected {expected}"


def check_durability(record: RunRecord) -> Iterator[str]:
    for call in record.select_calls("lookup") + record.select_calls("explain"):
        answers = record.answers.get(call["decision"]["name"])
        is_undecided = call["response"]["outcome"] not in FINAL_OUTCOMES
        if answers and is_undecided and answers[0]["end_us"] < call["start_us"]:
            yield f"{call['decision']} is undecided at {call['start_us']}, after its certificate"


def matches_commands(record: RunRecord, response: Json, commands: list[str]) -> bool:
    """`check_command_results` compares each report with what the executors did."""
    if response.get("source") != "application":
        return response.get("state") in ("PENDING", "EXECUTED")
    reports = response.get("reports", [])
    return (
        bool(record.executions)
        and [report["command"] for report in reports] == commands
        and response.get("state") in {report["state"] for report in reports}
    )


def check_command_states(record: RunRecord) -> Iterator[str]:
    """Only a command of the winning branch has a state."""
    for call in record.calls:
        if call["kind"] != "commands":
            continue
        name, response = call["decision"]["name"], call["response"]
        commands = [
            effect["command"]
            for effect in record.get_winning_effects(name)
            if effect["op"] == "external_command" and effect["resource"] == call["resource"]
        ]
        has_command = bool(commands)
        is_correct = {
            200: has_command and matches_commands(record, response, commands),
            404: name in record.winners and not has_command,
            409: not record.was_committed_before(name, call["start_us"]),
        }
        if not is_correct.get(call["status"], True):
            yield f"decision={name}: {call['resource']} has {response}, with {has_command=}"


def may_expire_snapshot(record: RunRecord, call: Json) -> bool:
    """A restore ends the snapshots that span it, and their streams. A zone move ends only pages."""
    if call["response"].get("code") != "SNAPSHOT_EXPIRED":
        return False
    start_us = int(call.get("snapshot_start_us") or call["start_us"])
    end_us = int(call["end_us"])
    return start_us < record.loss.time_us < end_us or (
        call["kind"] in ("snapshot_page", "free_windows", "holder_leases")
        and any(m["start_us"] < end_us and start_us < m["end_us"] for m in record.zone_moves.moves)
    )


def check_statuses(record: RunRecord) -> Iterator[str]:
    for call in record.calls:
        status, response = call["status"], call["response"]
        is_decided = response.get("outcome") in FINAL_OUTCOMES
        is_allowed = (
            status == 0
            or (status == 200 and (is_decided or call["kind"] not in ("commit", "abort")))
            or (status == 504 and "UNKNOWN" in (response.get("outcome"), response.get("status")))
            or (status in (429, 503, 507) and response.get("retryable"))
            or (status == 409 and response.get("code") in ("NOT_LAUNCHED", "CLOSED"))
            or (status == 410 and response.get("code") == "DATE_OUT_OF_RETENTION")
            or (status == 410 and record.loss.explains_error(call))
            or (status == 410 and may_expire_snapshot(record, call))
            or (call["kind"], status, response.get("code")) in EXPECTED_ERRORS
        )
        if call["kind"] == "commit" and response.get("outcome") == "COMMITTED":
            is_allowed = status == (200 if response["branch_id"] in call["ranked_ids"] else 409)
        if not is_allowed:
            yield f"{call['kind']} at {call['start_us']} has status={status}: {response}"


def check_no_quorum(record: RunRecord) -> Iterator[str]:
    for fault in record.faults:
        if not fault.get("has_no_quorum"):
            continue
        for name, answers in record.answers.items():
            first_call = record.decision_calls[name][0]
            if fault["start_us"] < first_call["start_us"] < answers[0]["end_us"] < fault["end_us"]:
                winner = record.branches.get(answers[0]["response"].get("branch_id"), [])
                zones = [first_call["decision"]["home"], *(get_zone(e["resource"]) for e in winner)]
                interval = (fault["start_us"], fault["end_us"])
                owners = [record.zone_moves.list_owners(zone, *interval) for zone in zones]
                if {fault["group"]} in owners:
                    yield f"decision={name} was decided without a quorum during {fault}"


def check_progress(record: RunRecord) -> Iterator[str]:
    for name in record.decision_calls.keys() - record.answers.keys():
        yield f"decision={name} has no outcome"
    last_calls = {c["decision"]["name"]: c for c in record.calls if c["kind"] == "compensate"}
    for call in filter(should_retry, last_calls.values()):
        yield f"{call['decision']}: the compensation has no final answer: {call['response']}"
    for fault in record.faults:
        if "failure" in fault:
            yield fault["failure"]


def check_no_alarm(record: RunRecord) -> Iterator[str]:
    for command, result in record.final_state["commands"].items():
        if result["exit_code"] != 0:
            yield f"`{command}` exited with {result['exit_code']}: {result['output']}"
