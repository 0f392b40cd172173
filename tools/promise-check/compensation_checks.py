"""Checks of compensations. Each yields one message for each violation."""

from collections import Counter
from collections.abc import Iterator

from reference_model import (
    COMPENSATION_SUFFIX,
    Effects,
    Json,
    apply_effects,
    get_decision_key,
    group_by_resource,
)
from restore_loss import RestoreLoss
from run_record import RunRecord

# By start and holder: the effect that acquired a lease, with its decision's key as `origin`.
Leases = dict[tuple[int, str], Json]
COMPARED_FIELDS = ("op", "resource", "start", "end", "holder", "amount", "min_balance", "command")


def get_lease_key(effect: Json) -> tuple[int, str]:
    return effect["start"], effect["holder"]


def count_effects(effects: Effects) -> Counter[tuple[object, ...]]:
    return Counter(tuple(map(effect.get, COMPARED_FIELDS)) for effect in effects)


class LeaseHistory:
    """One resource's leases at each version, and the effects that reverse each decision."""

    def __init__(self, entries: list[Json], loss: RestoreLoss) -> None:
        self.loss = loss
        self.leases: list[Leases] = [{}]
        self.reversing_effects: dict[str, Effects] = {}
        for entry in entries:
            self.append_entry(entry)

    def append_entry(self, entry: Json) -> None:
        key = self.loss.get_original_key(get_decision_key(entry["decision"]))
        before, after = self.leases[-1], dict(self.leases[-1])
        restored = {
            get_lease_key(effect): effect
            for effect in self.reversing_effects.get(entry["decision"]["name"], [])
            if effect["op"] == "acquire_lease"
        }
        for effect in entry["effects"]:
            if effect["op"] == "release_lease":
                after.pop(get_lease_key(effect), None)
            elif effect["op"] == "acquire_lease":
                lease_key = get_lease_key(effect)
                after[lease_key] = restored.get(lease_key, effect | {"origin": key})
        self.leases.append(after)
        acquired = [lease for each, lease in after.items() if before.get(each) != lease]
        released = [lease for each, lease in before.items() if after.get(each) != lease]
        lines = [e for e in reversed(entry["effects"]) if e["op"] == "post_ledger_line"]
        self.reversing_effects[key] = [
            *(lease | {"op": "release_lease", "end": None} for lease in acquired),
            *released,
            *({"op": e["op"], "resource": e["resource"], "amount": -e["amount"]} for e in lines),
        ]

    def releases_other_lease(self, name: str, effects: Effects, version: int) -> bool:
        """Whether `effects` release a lease that the decision `name` does not hold at `version`."""
        return any(
            self.leases[version].get(get_lease_key(effect), {}).get("origin") != name
            for effect in effects
            if effect["op"] == "release_lease"
        )


class CompensationModel:
    def __init__(self, record: RunRecord) -> None:
        self.record = record
        self.histories = {
            name: LeaseHistory(each, record.loss) for name, each in record.histories.items()
        }

    def list_reversing_effects(self, name: str) -> Effects:
        return [
            effect
            for resource in group_by_resource(self.record.get_winning_effects(name))
            for effect in self.histories[resource].reversing_effects.get(name, [])
        ]

    def was_applied(self, name: str, resource: str) -> bool:
        return name in self.histories[resource].reversing_effects

    def list_calls(self) -> list[Json]:
        """Returns the answered calls, except those that read an original that was lost later."""
        return [
            call
            for call in self.record.select_calls("compensate")
            if call["decision"]["name"] not in self.record.loss.missing_keys
            or call["start_us"] > self.record.loss.time_us
        ]

    def could_be_infeasible(self, call: Json) -> bool:
        name, record = call["decision"]["name"], self.record
        for resource, effects in group_by_resource(self.list_reversing_effects(name)).items():
            versions = record.list_possible_versions(resource, call["start_us"], call["end_us"])
            if record.loss.is_lost_version(resource, versions.stop, call["start_us"]):
                return True
            # A state before the original, or after its compensation, is no reason for INFEASIBLE.
            own_versions = [
                entry["version"]
                for entry in record.histories[resource]
                if record.loss.get_original_key(entry["decision"]["name"]) == name
            ]
            lowest = max(versions.start, own_versions[0])
            if any(
                apply_effects(record.states[resource][version], effects) is None
                or self.histories[resource].releases_other_lease(name, effects, version)
                for version in range(lowest, min([versions.stop, *own_versions[1:]]))
            ):
                return True
        return False

    def explains_status(self, call: Json) -> bool:
        name, record = call["decision"]["name"], self.record
        key = name + COMPENSATION_SUFFIX
        match call["response"]["status"]:
            case "REVERSED":
                is_lost = call["start_us"] > record.loss.time_us and any(
                    record.loss.is_reported_missing(key, effect["resource"])
                    for effect in call["response"]["reversing_effects"]
                )
                return name in record.winners and key in record.winners and not is_lost
            case "NOT_COMMITTED":
                return not record.was_committed_before(name, call["start_us"])
            case "NOTHING_TO_REVERSE":
                return name in record.winners and not self.list_reversing_effects(name)
            case "INFEASIBLE":
                was_reversed = record.was_committed_before(key, call["start_us"])
                return not was_reversed and self.could_be_infeasible(call)
        return False


def check_reversing_effects(record: RunRecord) -> Iterator[str]:
    """A compensation reverses exactly what the original applied, and lists its commands."""
    model = CompensationModel(record)
    for call in model.list_calls():
        name, response = call["decision"]["name"], call["response"]
        if response["status"] == "REVERSED":
            commands = [
                effect
                for effect in record.get_winning_effects(name)
                if "command" in effect and model.was_applied(name, effect["resource"])
            ]
            expected = model.list_reversing_effects(name) + commands
            actual = response["reversing_effects"] + response["irreversible_commands"]
            if count_effects(actual) != count_effects(expected):
                yield f"decision={name}: the compensation has {actual}, expected {expected}"


def check_lease_origins(record: RunRecord) -> Iterator[str]:
    """A compensation never releases a later lease with the same start and holder."""
    for resource, entries in record.histories.items():
        history = LeaseHistory(entries, record.loss)
        for version, entry in enumerate(entries):
            decision = entry["decision"]
            if decision.get("is_compensation") and history.releases_other_lease(
                decision["name"], entry["effects"], version
            ):
                yield f"{resource}: a compensation released another decision's lease: {entry}"


def check_compensation_statuses(record: RunRecord) -> Iterator[str]:
    model = CompensationModel(record)
    for call in model.list_calls():
        if not model.explains_status(call):
            yield f"{call['decision']}: no state at {call['start_us']} explains {call['response']}"
