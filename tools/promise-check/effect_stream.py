"""Follows a stream of committed effects, and resumes it through any gateway."""

import http.client
import json
import time
from collections.abc import Callable
from urllib.parse import urlencode

from recording_client import Gateway, get_time_us
from reference_model import Json


class EffectStream:
    """Records each `effects` or `error` event as a call of the given `kind`.

    `selection` is a terminal, or a prefix if it has a slash.
    """

    def __init__(self, selection: str, earlier_calls: list[Json], kind: str = "stream") -> None:
        self.selection, self.kind = selection, kind
        self.parameter = "prefix" if "/" in selection else "terminal"
        self.prefix = selection if "/" in selection else f"{selection}/"
        self.recorded_fields: Json = {self.parameter: selection}
        self.cursor = "start"
        self.versions: dict[str, int] = {}
        earlier_kind = "prefix_stream" if "/" in selection else "stream"
        for call in earlier_calls:
            if call["kind"] == earlier_kind and call[self.parameter] == selection:
                self.advance_cursor(call)

    def advance_cursor(self, call: Json) -> None:
        self.cursor = call["cursor"]
        for branch in call["response"].get("branches", []):
            self.versions |= {effect["resource"]: effect["version"] for effect in branch["effects"]}

    def record_event(self, gateway: Gateway, status: int, cursor: str, response: Json) -> None:
        time_us = get_time_us()
        call: Json = {"kind": self.kind, "client": gateway.name} | self.recorded_fields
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
        query = urlencode({self.parameter: self.selection, "cursor": self.cursor})
        fields: dict[str, str] = {}
        requested_us = get_time_us()
        try:
            connection.request("GET", f"/v1/effects?{query}", headers=gateway.headers)
            response = connection.getresponse()
            if response.status != 200:
                self.record_event(gateway, response.status, self.cursor, json.load(response))
            elif self.cursor == "now":
                self.recorded_fields |= {"requested_us": requested_us, "opened_us": get_time_us()}
            while not is_done() and (line := response.readline().decode()).endswith("\n"):
                if line != "\n":
                    key, _, value = line.partition(":")
                    fields[key] = value.strip()
                    continue
                if fields.get("event") in ("effects", "error"):
                    data = json.loads(fields["data"])
                    cursor = fields.get("id", self.cursor)
                    self.record_event(gateway, data.get("status", 200), cursor, data)
                elif fields.get("event") == "position" and self.cursor == "now":
                    self.cursor = fields["id"]
                fields = {}
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        time.sleep(0.5)
