"""A cluster of 2 groups on loopback, with 2 gateways and an nginx in front of the first."""

import atexit
import contextlib
import functools
import json
import os
import shutil
import socket
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import requests
from fenceline import Client, DecisionId, Gateway

ROOT = Path(__file__).resolve().parents[3]
LAUNCHER = ROOT / "bin/fenceline"
ENVIRONMENT = os.environ | {
    "FENCELINE_NO_BUILD": "1",
    "FENCELINE_SERVER_JAVA_OPTIONS": "-XX:TieredStopAtLevel=1 -Dfenceline.populateHeap=false",
}

# Apart from TLS and the path prefix, the proxy has nginx's defaults.
NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
  access_log off;
  client_body_temp_path body;
  proxy_temp_path proxy;
  fastcgi_temp_path fastcgi;
  uwsgi_temp_path uwsgi;
  scgi_temp_path scgi;
  server {{
    listen 127.0.0.1:{port} ssl;
    ssl_certificate tls.crt;
    ssl_certificate_key tls.key;
    ssl_client_certificate tls.crt;
    ssl_verify_client optional;
    location /fenceline/ {{ proxy_pass {gateway_url}/; }}
    location /mutual/ {{
      if ($ssl_client_verify != SUCCESS) {{ return 403; }}
      proxy_pass {gateway_url}/;
    }}
  }}
}}
"""


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the condition did not hold within 120 s")
        time.sleep(0.05)


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def create_name() -> str:
    return f"test-{uuid.uuid4().hex}"


def create_decision(home: str = "T01/quay-1") -> DecisionId:
    return DecisionId(home, create_name())


class RunningCluster:
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory = directory / "cluster"
        self.certificate_file, self.key_file = directory / "tls.crt", directory / "tls.key"
        self._cleanup = cleanup
        self._gateway_processes: dict[int, subprocess.Popen[bytes]] = {}
        options = ["--groups=2", "--terminals=3", "--coordinators=5", "--base-port=0"]
        self.run_command("cluster", "init", *options)
        cleanup.callback(self.run_command, "cluster", "stop", "--force")
        self.run_command("cluster", "start", "--no-gateway")
        self._gateway_ports = [find_free_port(), find_free_port()]
        self.gateways = [
            Gateway.from_token_file(f"http://127.0.0.1:{port}", self.get_token_file(index))
            for index, port in enumerate(self._gateway_ports)
        ]
        for index in range(len(self.gateways)):
            self.start_gateway(index)
        self.proxy = self._start_proxy(directory)

    def get_token_file(self, index: int) -> Path:
        return self.directory / f"keys/coordinator-{index}.token"

    def create_proxy_client(self, timeout_seconds: float = 60) -> Client:
        return Client(self.proxy, ca_file=self.certificate_file, timeout_seconds=timeout_seconds)

    def run_command(self, *arguments: str) -> str:
        command = [str(LAUNCHER), *arguments, f"--directory={self.directory}"]
        return subprocess.check_output(command, env=ENVIRONMENT, text=True)

    def start_gateway(self, index: int) -> None:
        command = [
            str(LAUNCHER),
            "gateway",
            f"--coordinator={index}",
            f"--port={self._gateway_ports[index]}",
        ]
        self._gateway_processes[index] = self._start_process(
            [*command, f"--directory={self.directory}"]
        )
        wait_until(lambda: self._is_ready(self.gateways[index].url))

    @contextlib.contextmanager
    def kill_gateway(self, index: int) -> Iterator[None]:
        """Restarts the gateway afterward."""
        self._gateway_processes[index].kill()
        self._gateway_processes[index].wait()
        try:
            yield
        finally:
            self.start_gateway(index)

    @contextlib.contextmanager
    def pause_group(self, group: int) -> Iterator[None]:
        replicas = json.loads(self.run_command("cluster", "status", "--json"))["replicas"]
        with self._pause_processes([each["pid"] for each in replicas if each["group"] == group]):
            yield

    def pause_gateway(self, index: int) -> contextlib.AbstractContextManager[None]:
        return self._pause_processes([self._gateway_processes[index].pid])

    @contextlib.contextmanager
    def _pause_processes(self, process_ids: list[int]) -> Iterator[None]:
        with contextlib.ExitStack() as resumptions:
            for process_id in process_ids:
                os.kill(process_id, SIGSTOP)
                resumptions.callback(os.kill, process_id, SIGCONT)
            yield

    def _start_proxy(self, directory: Path) -> Gateway:
        options = "-x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        files = ["-keyout", str(self.key_file), "-out", str(self.certificate_file)]
        subprocess.run(
            ["openssl", "req", *options.split(), *files], check=True, capture_output=True
        )
        port = find_free_port()
        config = NGINX_CONFIG.format(port=port, gateway_url=self.gateways[0].url)
        (directory / "nginx.conf").write_text(config)
        self._start_process(["nginx", "-p", str(directory), "-c", "nginx.conf", "-e", "error.log"])
        proxy = Gateway(f"https://127.0.0.1:{port}/fenceline/", self.gateways[0].token)
        wait_until(lambda: self._is_ready(proxy.url.rstrip("/")))
        return proxy

    def _start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, env=ENVIRONMENT)
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.kill)
        return process

    def _is_ready(self, url: str) -> bool:
        try:
            return requests.get(f"{url}/readyz", timeout=5, verify=str(self.certificate_file)).ok
        except requests.RequestException:
            return False


@functools.cache
def _start_cluster() -> Future[RunningCluster]:
    """The future also keeps a failure, so that no later test starts another cluster."""
    cleanup = contextlib.ExitStack()
    atexit.register(cleanup.close)
    # A TemporaryDirectory would be deleted at exit before the cluster is stopped.
    directory = Path(tempfile.mkdtemp())
    cleanup.callback(shutil.rmtree, directory)
    with ThreadPoolExecutor() as executor:
        return executor.submit(RunningCluster, directory, cleanup)


def get_cluster() -> RunningCluster:
    """All tests share one cluster, so each uses names of its own."""
    return _start_cluster().result()
