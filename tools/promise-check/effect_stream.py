"""Follows one terminal's stream of committed effects, and resumes it through any gateway."""

import http.client
import json
import time
from collections.abc import Callable
from urllib.parse import urlencode

from recording_client import Gateway, get_time_us
from reference_model import Json


class EffectStream:
    """Records each `effects` or `error` event as a call of the given `kind`."""

    def __init__(self, terminal: str, earlier_calls: list[Json], kind: str = "stream") -> None:
        self.terminal, self.kind = terminal, kind
        self.cursor = "start"
        self.versions: dict[str, int] = {}
        for call in earlier_calls:
            if call["kind"] == "stream" and call["terminal"] == terminal:
                self.advance_cursor(call)

    def advance_cursor(self, call: Json) -> None:
        self.cursor = call["cursor"]
        for branch in call["response"].get("branches", []):
            self.versions |= {effect["resource"]: effect["version"] for effect in branch["effects"]}

    def record_event(self, gateway: Gateway, status: int, cursor: str, response: Json) -> None:
        time_us = get_time_us()
        call: Json = {"kind": self.kind, "client": gateway.name, "terminal": self.terminal}
        call |= {"start_us": time_us, "end_us": time_us, "cursor": cursor}
        call |= {"status": status, "response": response}
        gateway.log.append_row(call)
        self.advance_cursor(call)

    def follow_for(self, gateway: Gateway, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        self.follow_until(gateway, lambda: time.monotonic() > deadline)

    def follow_until(self, gateway: Gateway, is_done: Callable[[], bool]) -> None:
        """Also returns when the connection fails, or is silent for 15 s."""
        connection = http.client.HTTPConnection(gateway.address, timeout=15)
        query = urlencode({"terminal": self.terminal, "cursor": self.cursor})
        fields: dict[str, str] = {}
        try:
            connection.request("GET", f"/v1/effects?{query}", headers=gateway.headers)
            response = connection.getresponse()
            if response.status != 200:
                self.record_event(gateway, response.status, self.cursor, json.load(response))
            while not is_done() and (line := response.readline().decode()).endswith("\n"):
                if line != "\n":
                    key, _, value = line.partition(":")
                    fields[key] = value.strip()
                    continue
                if fields.get("event") in ("effects", "error"):
                    data = json.loads(fields["data"])
                    cursor = fields.get("id", self.cursor)
                    self.record_event(gateway, data.get("status", 200), cursor, data)
                fields = {}
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        time.sleep(0.5)
