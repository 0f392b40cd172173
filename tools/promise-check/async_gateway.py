"""A recording HTTP client for thousands of concurrent calls. Each process has its own log."""

import asyncio
import json
import resource
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from recording_client import Gateway, build_decision_request, get_time_us
from reference_model import Json

CONNECT_TIMEOUT_SECONDS = 0.3
RESPONSE_TIMEOUT_SECONDS = 30
# For each process and gateway. With fewer, sockets in TIME_WAIT use up the ephemeral ports.
MAX_IDLE_CONNECTIONS = 300
ROWS_PER_WRITE = 200
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class AsyncGateways:
    """Calls the preferred gateway, or the next one that accepts a connection."""

    def __init__(self, gateways: list[Gateway], log_path: Path) -> None:
        self.gateways = gateways
        self.idle_connections: list[list[Connection]] = [[] for _ in gateways]
        self.log_file = log_path.open("ab")
        self.buffered_rows: list[bytes] = []
        # A write can block for seconds beside the members' syncs, which must not delay the load.
        self.log_thread = ThreadPoolExecutor(1)
        self.log_writes: list[Future[int]] = []
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    def flush_rows(self) -> None:
        content, self.buffered_rows = b"".join(self.buffered_rows), []
        self.log_writes.append(self.log_thread.submit(self.log_file.write, content))

    def close(self) -> None:
        self.flush_rows()
        self.log_thread.shutdown()
        for write in self.log_writes:
            write.result()
        self.log_file.close()
        for connections in self.idle_connections:
            for _, writer in connections:
                writer.close()

    async def acquire_connection(self, index: int) -> Connection:
        while self.idle_connections[index]:
            reader, writer = self.idle_connections[index].pop()
            if not (reader.at_eof() or writer.is_closing()):
                return reader, writer
            writer.close()
        host, _, port = self.gateways[index].address.rpartition(":")
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            return await asyncio.open_connection(host, int(port))

    async def select_gateway(self, preferred_index: int) -> tuple[int, Connection] | None:
        for offset in range(len(self.gateways)):
            index = (preferred_index + offset) % len(self.gateways)
            try:
                return index, await self.acquire_connection(index)
            except OSError:
                continue
        return None

    async def exchange_messages(
        self, index: int, connection: Connection, path: str, body: Json | None
    ) -> tuple[int, bytes]:
        reader, writer = connection
        payload = json.dumps(body) if body else ""
        gateway = self.gateways[index]
        writer.write(
            f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: {gateway.address}\r\n"
            f"Authorization: {gateway.headers['Authorization']}\r\n"
            f"Content-Length: {len(payload)}\r\n\r\n{payload}".encode()
        )
        try:
            async with asyncio.timeout(RESPONSE_TIMEOUT_SECONDS):
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                length = int(head.partition(b"content-length:")[2].partition(b"\r")[0])
                content = await reader.readexactly(length)
        except (OSError, EOFError) as error:
            writer.close()
            return 0, json.dumps({"detail": repr(error)}).encode()
        idle_connections = self.idle_connections[index]
        if b"connection: close" in head or len(idle_connections) >= MAX_IDLE_CONNECTIONS:
            writer.close()
        else:
            idle_connections.append(connection)
        return int(head[9:12]), content

    async def call_decision(
        self, preferred_index: int, kind: str, decision: Json, fields: Json, scheduled_us: int = 0
    ) -> Json:
        """A call that no gateway accepts has the status 0, and is not recorded."""
        path, body, call = build_decision_request(kind, decision, fields)
        if (selection := await self.select_gateway(preferred_index)) is None:
            return {"status": 0, "response": {}, "gateway_index": preferred_index}
        index, connection = selection
        call |= {"client": self.gateways[index].name, "start_us": get_time_us()}
        if scheduled_us:
            call["scheduled_us"] = scheduled_us
        call["status"], content = await self.exchange_messages(index, connection, path, body)
        call["end_us"] = get_time_us()
        row_start = json.dumps(call).encode().removesuffix(b"}")
        self.buffered_rows.append(b'%s,"response":%s}\n' % (row_start, content.replace(b"\n", b"")))
        if len(self.buffered_rows) >= ROWS_PER_WRITE:
            self.flush_rows()
        return call | {"response": json.loads(content), "gateway_index": index}
