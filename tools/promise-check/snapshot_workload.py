"""Balanced transfers between wallets, snapshots beside them, and streams from their cursors."""

import random
from urllib.parse import urlencode

from effect_stream import EffectStream
from recording_client import Gateway, get_time_us
from reference_model import Json
from workload import Step, Workload

WALLET_MARKER = "/wallet-"


def read_snapshot(gateway: Gateway, selection: Json, limit: int) -> Json | None:
    """Records each page, and then all of them as one call. Returns None if a page fails."""
    parameters = selection | {"limit": limit}
    pages: list[Json] = []
    fields = {"kind": "snapshot_page", "snapshot_start_us": get_time_us()}
    while not pages or parameters["page_token"]:
        if "resources" in selection:
            call = gateway.send_request("/v1/resources/read", parameters, fields)
        else:
            call = gateway.send_request(f"/v1/resources?{urlencode(parameters)}", None, fields)
        if call["status"] != 200:
            return None
        pages.append(call)
        parameters["page_token"] = call["response"]["next_page_token"]
    states = [state for page in pages for state in page["response"]["resources"]]
    snapshot = pages[0] | {"kind": "snapshot", "selection": selection}
    snapshot["end_us"] = get_time_us()
    snapshot["response"] = pages[0]["response"] | {"resources": states}
    gateway.log.append_row(snapshot)
    return snapshot


class SnapshotWorkload:
    def __init__(self, workload: Workload, wallet_count: int = 8, page_size: int = 3) -> None:
        self.workload, self.page_size = workload, page_size
        self.wallets = [
            workload.format_resource(zone, "wallet", number)
            for zone in workload.zones
            for number in range(wallet_count // len(workload.zones))
        ]

    def list_steps(self) -> list[Step]:
        return [*3 * [self.run_transfer], self.run_snapshot, self.run_watch]

    def run_transfer(self, generator: random.Random) -> None:
        amount, memo = generator.randint(1, 1000), f"{generator.getrandbits(64):x}"
        effects = [
            {"op": "post_ledger_line", "resource": wallet, "amount": sign * amount, "memo": memo}
            for wallet, sign in zip(generator.sample(self.wallets, 2), (-1, 1), strict=True)
        ]
        generator.choice(self.workload.gateways).call_decision(
            "commit",
            self.workload.draw_decision(generator),
            branches=[{"effects": effects}],
            certificate_format=generator.choice([1, 2]),
        )

    def run_snapshot(self, generator: random.Random) -> None:
        zone = generator.choice(self.workload.zones)
        prefix = generator.choice([f"{zone}/", f"{zone}/berth-", zone.split("/")[0]])
        selection: Json = (
            {"resources": self.wallets} if generator.random() < 0.6 else {"prefix": prefix}
        )
        gateway = generator.choice(self.workload.gateways)
        read_snapshot(gateway, selection, generator.choice([self.page_size, 10000]))

    def run_watch(self, generator: random.Random) -> None:
        """Continues a terminal's snapshot in two streams, each through any gateway."""
        terminal = generator.choice(self.workload.streams).selection
        gateways = generator.choices(self.workload.gateways, k=3)
        if snapshot := read_snapshot(gateways[0], {"prefix": f"{terminal}/"}, 10000):
            stream = EffectStream(terminal, [], "snapshot_stream")
            stream.cursor = snapshot["response"]["cursor"]
            stream.recorded_fields["snapshot_start_us"] = snapshot["snapshot_start_us"]
            for gateway in gateways[1:]:
                stream.follow_for(gateway, 1)
