"""Tests what the client sends to a server on loopback."""

import socket
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from gateway_client import GatewayClient, GatewayError

TLS_HANDSHAKE_RECORD = b"\x16\x03"


def read_first_bytes(listener: socket.socket) -> bytes:
    with listener.accept()[0] as connection:
        return connection.recv(65536)


@mock.patch("gateway_client.MAX_ATTEMPTS", 1)
class GatewayClientTest(unittest.TestCase):
    def capture_request(self, url_template: str) -> bytes:
        with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
            listener.settimeout(30)
            received = executor.submit(read_first_bytes, listener)
            client = GatewayClient(url_template.format(port=listener.getsockname()[1]), "secret")
            with self.assertRaises(GatewayError):
                client.get_json("/v1/status", {})
            return received.result()

    def test_starts_a_tls_handshake_for_https(self) -> None:
        received = self.capture_request("https://127.0.0.1:{port}")
        self.assertEqual(received[:2], TLS_HANDSHAKE_RECORD)
        self.assertNotIn(b"secret", received)

    def test_keeps_the_path_prefix(self) -> None:
        received = self.capture_request("http://127.0.0.1:{port}/fenceline/")
        self.assertIn(b"GET /fenceline/v1/status", received)

    def test_refuses_an_unknown_scheme(self) -> None:
        with self.assertRaisesRegex(GatewayError, "must start with"):
            GatewayClient("htps://127.0.0.1:1", "secret")
