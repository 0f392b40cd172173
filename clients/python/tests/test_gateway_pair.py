"""Two gateways with TLS and named tokens, behind the shipped nginx configuration."""

import contextlib
import json
import secrets
import shutil
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from signal import SIGKILL, SIGTERM, Signals

import requests
from fenceline import Client, FencelineError, Gateway, PostLedgerLine
from running_cluster import (
    ENVIRONMENT,
    LAUNCHER,
    ROOT,
    create_decision,
    create_name,
    find_free_port,
    get_cluster,
    wait_until,
)
from test_faults import read_versions

FIRST_COORDINATOR = 2
PLANNER_COUNT = 4
NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
  access_log off;
  client_body_temp_path body;
  proxy_temp_path proxy;
  fastcgi_temp_path fastcgi;
  uwsgi_temp_path uwsgi;
  scgi_temp_path scgi;
  include fenceline.conf;
}
"""


class Relay:
    """Forwards loopback ports. Once is_cut is set, it discards every byte."""

    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self.is_cut = False
        self._cleanup = cleanup

    def add_port(self, target_port: int) -> int:
        listener = self._cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        threading.Thread(target=self._accept, args=(listener, target_port), daemon=True).start()
        return int(listener.getsockname()[1])

    def _accept(self, listener: socket.socket, target_port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = listener.accept()[0]
                server = socket.create_connection(("127.0.0.1", target_port))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=self._copy_bytes, args=pair, daemon=True).start()

    def _copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with destination, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not self.is_cut:
                    destination.sendall(data)


class GatewayPair:
    def __init__(self, cleanup: contextlib.ExitStack) -> None:
        self._cleanup = cleanup
        self.directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.ca_file = str(self.directory / "gateway-ca.crt")
        self.tokens_file = self.directory / "tokens.json"
        self.tokens = {access: secrets.token_hex() for access in ("write", "read", "metrics")}
        self.ports = [find_free_port(), find_free_port()]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._run_openssl("-subj /CN=ca -keyout ca.key -out gateway-ca.crt")
        self.issue_certificate("proxy")
        self.issue_certificate("gateway")
        self.write_tokens(self.tokens)
        for index in range(2):
            self.start_gateway(index)
        self.url = self.start_proxy(self.ports)

    def issue_certificate(self, name: str) -> None:
        self._run_openssl(
            f"-subj /CN={name} -keyout {name}.key -out {name}.crt -CA gateway-ca.crt -CAkey ca.key"
            " -addext subjectAltName=DNS:fenceline-gateway,IP:127.0.0.1"
            " -addext basicConstraints=CA:false"
        )

    def write_tokens(self, tokens_by_access: dict[str, str]) -> None:
        entries = {key: {"access": key, "token": each} for key, each in tokens_by_access.items()}
        self.tokens_file.write_text(json.dumps(entries))

    def get_gateway_url(self, index: int) -> str:
        return f"https://127.0.0.1:{self.ports[index]}"

    def start_gateway(self, index: int) -> None:
        self.processes[index] = self._start_gateway(
            get_cluster().directory, FIRST_COORDINATOR + index, self.ports[index]
        )

    def start_relayed_gateway(self, cleanup: contextlib.ExitStack, group: int) -> tuple[int, Relay]:
        """Returns the port of a further gateway, and the relay through which it reaches group."""
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        shutil.copytree(get_cluster().directory / "keys", directory / "keys")
        config = json.loads((get_cluster().directory / "cluster.json").read_text())
        relay = Relay(cleanup)
        for replica in config["replicas"]:
            if replica["group"] == group:
                replica["port"] = relay.add_port(replica["port"])
        (directory / "cluster.json").write_text(json.dumps(config))
        port = find_free_port()
        cleanup.callback(self._start_gateway(directory, FIRST_COORDINATOR + 2, port).kill)
        return port, relay

    def _start_gateway(self, directory: Path, index: int, port: int) -> subprocess.Popen[bytes]:
        process = self._start_process(
            [
                str(LAUNCHER),
                "gateway",
                f"--directory={directory}",
                f"--coordinator={index}",
                f"--port={port}",
                f"--tokens={self.tokens_file}",
                f"--tls-certificate={self.directory / 'gateway.crt'}",
                f"--tls-key={self.directory / 'gateway.key'}",
            ]
        )
        wait_until(lambda: self._is_ready(f"https://127.0.0.1:{port}"))
        return process

    def send_get(self, url: str, token: str, is_stream: bool = False) -> requests.Response:
        headers = {"Authorization": f"Bearer {token}"}
        return requests.get(url, headers=headers, verify=self.ca_file, timeout=60, stream=is_stream)

    def read_metrics(self, index: int) -> str:
        return self.send_get(self.get_gateway_url(index) + "/metrics", self.tokens["metrics"]).text

    def create_client(self, access: str = "write") -> Client:
        gateway = Gateway(self.url, self.tokens[access])
        return Client(gateway, ca_file=self.ca_file, timeout_seconds=120)

    def start_proxy(self, upstream_ports: list[int]) -> str:
        port = find_free_port()
        prefix = self.directory / f"nginx-{port}"
        prefix.mkdir()
        (prefix / "fenceline.conf").write_text(
            (ROOT / "deploy/nginx/fenceline.conf")
            .read_text()
            .replace("10.0.0.11:7030", f"127.0.0.1:{upstream_ports[0]}")
            .replace("10.0.0.12:7030", f"127.0.0.1:{upstream_ports[1]}")
            .replace("listen 443", f"listen 127.0.0.1:{port}")
            .replace("/etc/nginx/fenceline", str(self.directory))
        )
        (prefix / "nginx.conf").write_text(NGINX_CONFIG)
        self._start_process(["nginx", "-p", str(prefix), "-c", "nginx.conf", "-e", "error.log"])
        url = f"https://127.0.0.1:{port}"
        wait_until(lambda: self._is_ready(url))
        return url

    def start_stub(self, name: str, delay_seconds: float) -> int:
        """Returns the port of a server that echoes its name and each path, /v1 after a delay.

        It reads each POST, and closes the connection without a response.
        """

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                time.sleep(delay_seconds if self.path.startswith("/v1") else 0)
                body = f"{name} {self.path}".encode()
                # The proxy has closed the connection of a request that timed out.
                with contextlib.suppress(OSError):
                    self.send_response(200)
                    self.send_header("Content-Length", str(len(body)))
                    self.end_headers()
                    self.wfile.write(body)

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.directory / "gateway.crt", self.directory / "gateway.key")
        server = self._cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        self._cleanup.callback(server.shutdown)
        return server.server_port

    def _run_openssl(self, options: str) -> None:
        command = f"openssl req -x509 -newkey rsa:2048 -nodes {options}"
        subprocess.run(command.split(), cwd=self.directory, check=True, capture_output=True)

    def _start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, env=ENVIRONMENT)
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        return process

    def _is_ready(self, url: str) -> bool:
        try:
            return self.send_get(f"{url}/readyz", "none").ok
        except requests.RequestException:
            return False


class GatewayPairTest(unittest.TestCase):
    pair: GatewayPair

    @classmethod
    def setUpClass(cls) -> None:
        cls.pair = GatewayPair(cls.enterClassContext(contextlib.ExitStack()))

    def setUp(self) -> None:
        self.client = self.enterContext(self.pair.create_client())
        self.account = f"T01/quay-1/{create_name()}"
        self.branch = [PostLedgerLine(self.account, 1)]

    def test_commits_and_watches_while_a_gateway_is_killed(self) -> None:
        self.check_failover(SIGKILL)

    def test_commits_and_watches_while_a_gateway_drains(self) -> None:
        self.check_failover(SIGTERM)

    def check_failover(self, signal: Signals) -> None:
        is_done = threading.Event()
        outcomes: list[bool] = []

        def run_planner() -> None:
            while not is_done.is_set():
                launch = self.client.launch(create_decision(), [self.branch])
                outcomes.append(launch.commit().is_committed)

        def wait_for_commits() -> None:
            expected_count = len(outcomes) + 40
            wait_until(lambda: len(outcomes) >= expected_count)

        self.wait_until_first_gateway_serves()
        watch = self.enterContext(self.client.watch_effects(self.account))
        events = iter(watch)
        next(events)
        wait_until(lambda: "fenceline_gateway_effect_streams 1" in self.pair.read_metrics(0))
        with ThreadPoolExecutor(PLANNER_COUNT) as executor:
            planners = [executor.submit(run_planner) for _ in range(PLANNER_COUNT)]
            try:
                wait_for_commits()
                first_launch = self.client.launch(create_decision(), [self.branch])
                self.pair.processes[0].send_signal(signal)
                self.pair.processes[0].wait()
                outcomes.append(first_launch.commit().is_committed)
                wait_for_commits()
                versions = read_versions(events, len(outcomes))
                second_launch = self.client.launch(create_decision(), [self.branch])
                self.pair.start_gateway(0)
                self.wait_until_first_gateway_serves()
                outcomes.append(second_launch.commit().is_committed)
                wait_for_commits()
            finally:
                is_done.set()
        for planner in planners:
            planner.result()

        self.assertTrue(all(outcomes))
        self.assertEqual(self.client.read_resource(self.account).balance, len(outcomes))
        versions += read_versions(events, len(outcomes) - len(versions))
        self.assertEqual(versions, list(range(1, len(outcomes) + 1)))

    def wait_until_first_gateway_serves(self) -> None:
        """The first gateway's metrics show whether a request through the proxy has reached it."""

        def is_serving() -> bool:
            before = self.pair.read_metrics(0)
            self.pair.send_get(self.pair.url + "/openapi.json", "none")
            lines = set(self.pair.read_metrics(0).splitlines()) - set(before.splitlines())
            return any("openapi" in line for line in lines)

        wait_until(is_serving)

    def test_leaves_a_silent_gateway_also_for_a_long_wait(self) -> None:
        url = self.pair.start_proxy(
            [self.pair.start_stub("first", 30), self.pair.start_stub("second", 0)]
        )
        path = "/v1/decisions/commands?wait_ms=30000"
        self.assertEqual(self.pair.send_get(url + path, "none").text, f"second {path}")

    def test_waits_for_the_timeout_of_a_long_commit(self) -> None:
        """A repetition would go to the stub, which closes the connection."""
        url = self.pair.start_proxy([self.pair.ports[0], self.pair.start_stub("second", 0)])
        decision = create_decision()
        effect = {"op": "post_ledger_line", "resource": self.account, "amount": 1}
        body = {"home": decision.home, "name": decision.name, "branches": [{"effects": [effect]}]}
        with get_cluster().pause_group(0):
            response = requests.post(
                f"{url}/v1/decisions/commit",
                data=json.dumps(body | {"timeout_ms": 14_000}),
                headers={"Authorization": f"Bearer {self.pair.tokens['write']}"},
                verify=self.pair.ca_file,
                timeout=60,
            )
        self.assertIn("timed out after 14000 ms", response.text)
        self.assertNotIn("earlier copy", response.text)

    def test_serves_calls_and_watches_beside_a_gateway_that_is_cut_off_from_a_group(self) -> None:
        port, relay = self.pair.start_relayed_gateway(self.enterContext(contextlib.ExitStack()), 0)
        gateway = Gateway(
            self.pair.start_proxy([port, self.pair.ports[1]]), self.pair.tokens["write"]
        )
        client = self.enterContext(Client(gateway, ca_file=self.pair.ca_file, timeout_seconds=60))
        direct_urls = (f"https://127.0.0.1:{port}", self.pair.get_gateway_url(1))
        gateways = [Gateway(url, gateway.token) for url in direct_urls]
        direct = self.enterContext(Client(gateways, ca_file=self.pair.ca_file))
        watches = [self.enterContext(each.watch_effects(self.account)) for each in (client, direct)]
        client.commit(create_decision(), [self.branch])

        relay.is_cut = True

        self.assertTrue(client.launch(create_decision(), [self.branch]).commit().is_committed)
        self.assertEqual(client.read_resource(self.account).balance, 2)
        for watch in watches:
            self.assertEqual(read_versions(watch, 2), [1, 2])

    def test_answers_a_repeated_request_with_a_recorded_outcome_or_as_unknown(self) -> None:
        def send_post(route: str, access: str = "write", **fields: object) -> requests.Response:
            """The first upstream may have run the request, and the second is a gateway."""
            url = self.pair.start_proxy([self.pair.start_stub("first", 0), self.pair.ports[1]])
            return requests.post(
                f"{url}/v1/decisions/{route}",
                data=json.dumps({"home": decision.home, "name": decision.name, **fields}),
                headers={"Authorization": f"Bearer {self.pair.tokens[access]}"},
                verify=self.pair.ca_file,
                timeout=60,
            )

        decision = create_decision()
        branches = [
            {"effects": [{"op": "post_ledger_line", "resource": self.account, "amount": 1}]}
        ]
        for response, field, cause in (
            (send_post("commit", branch_ids=["0" * 64]), "outcome", "NOT_LAUNCHED"),
            (send_post("abort", "read"), "outcome", "PERMISSION_DENIED"),
            (send_post("compensate"), "status", "NOT_COMMITTED"),
        ):
            self.assertEqual((response.status_code, response.json()[field]), (504, "UNKNOWN"))
            self.assertIn(cause, response.text)
        self.assertEqual(send_post("launch", branches=[]).status_code, 400)
        self.assertEqual(send_post("commit", branches=branches).json()["outcome"], "COMMITTED")
        self.assertEqual(send_post("compensate").json()["status"], "REVERSED")

    def test_limits_each_token_to_its_access(self) -> None:
        self.client.commit(create_decision(), [self.branch])
        reader = self.enterContext(self.pair.create_client("read"))
        scraper = self.enterContext(self.pair.create_client("metrics"))

        self.assertEqual(reader.read_resource(self.account).balance, 1)
        self.assertEqual(len(reader.read_resources([self.account]).items), 1)
        self.assertIn('token_requests_total{token="metrics"}', self.pair.read_metrics(0))
        for client in (reader, scraper):
            with self.assertRaisesRegex(FencelineError, "needs access=write"):
                client.commit(create_decision(), [self.branch])
        with self.assertRaisesRegex(FencelineError, "needs access=read"):
            scraper.read_resource(self.account)

    def test_reloads_the_tokens_and_ends_the_watch_of_a_removed_one(self) -> None:
        url = self.pair.get_gateway_url(1)
        old_token, new_token = self.pair.tokens["read"], secrets.token_hex()
        stream = self.pair.send_get(url + "/v1/effects?terminal=T01", old_token, is_stream=True)
        self.assertEqual(stream.status_code, 200)

        self.pair.tokens_file.write_text(self.pair.tokens_file.read_text()[:-1])
        wait_until(lambda: 'reload_failed{file="tokens"} 1' in self.pair.read_metrics(1))
        self.assertTrue(self.pair.send_get(url + "/v1/status", old_token).ok)
        self.pair.tokens["read"] = new_token
        self.pair.write_tokens(self.pair.tokens)
        wait_until(lambda: self.pair.send_get(url + "/v1/status", new_token).ok)

        self.assertEqual(self.pair.send_get(url + "/v1/status", old_token).status_code, 401)
        wait_until(lambda: "fenceline_gateway_effect_streams 0" in self.pair.read_metrics(1))
        stream.close()

    def test_shows_the_scheme_of_a_gateway_in_the_status(self) -> None:
        cluster = get_cluster()

        def read_url() -> str:
            return str(
                json.loads(cluster.run_command("cluster", "status", "--json"))["gateway_url"]
            )

        self.assertRegex(read_url(), "^http://")
        command = [
            str(LAUNCHER),
            "gateway",
            f"--directory={cluster.directory}",
            "--coordinator=0",
            "--port=0",
            f"--tls-certificate={cluster.certificate_file}",
            f"--tls-key={cluster.key_file}",
        ]
        with cluster.kill_gateway(0), subprocess.Popen(command, env=ENVIRONMENT) as gateway:
            try:
                wait_until(lambda: read_url().startswith("https://"))
            finally:
                gateway.kill()
        self.assertRegex(read_url(), "^http://")

    def test_serves_a_renewed_certificate(self) -> None:
        self.pair.issue_certificate("gateway")
        expected = (self.pair.directory / "gateway.crt").read_text()
        address = ("127.0.0.1", self.pair.ports[0])
        wait_until(lambda: ssl.get_server_certificate(address) == expected)
        self.assertTrue(self.client.commit(create_decision(), [self.branch]).is_committed)
