"""A temporary cluster of real processes on loopback."""

import contextlib
import http.client
import json
import os
import random
import signal
import socket
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import tomllib

ROOT = Path(__file__).resolve().parent.parent
PATIENCE_S = 120

_PORTS_PER_NODE = 3


def viewq(*arguments: str | Path) -> str:
    command = [ROOT / "viewq", *arguments]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def java(*arguments: str | Path) -> list[str | Path]:
    """Returns a command that has the Java client on its class path."""
    find = ["bash", "-c", "source scripts/find-jdk.sh && find_jdk"]
    jdk = subprocess.check_output(find, cwd=ROOT, text=True).strip()
    quiet = "--sun-misc-unsafe-memory-access=allow"
    return [f"{jdk}/bin/java", quiet, "-cp", f"{ROOT}/cli/target/lib/*", *arguments]


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} did not come true in {PATIENCE_S} s")
        time.sleep(0.05)


class Cluster:
    """Nodes are known by their names: n1, n2 and so on."""

    def __init__(self, size: int, *options: str, host: str = "127.0.0.1") -> None:
        self._scratch = tempfile.TemporaryDirectory(prefix="viewq-")
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self.directory = Path(self._scratch.name) / "site"
        self.node_options: dict[str, list[str | Path]] = {}
        self.ca = self.directory / "ca.pem" if "--secure" in options else None
        first = free_ports(size * _PORTS_PER_NODE)
        self.addresses = {
            f"n{index + 1}": f"{host}:{first + index * _PORTS_PER_NODE}" for index in range(size)
        }
        self.nodes = ",".join(self.addresses.values())
        viewq("init", self.directory, "--nodes", self.nodes, "--groups", "4", *options)

    def __enter__(self) -> "Cluster":
        try:
            self.mend()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node in list(self._processes):
            self.kill(node)
        self._scratch.cleanup()

    def mend(self) -> None:
        """Starts or wakes every node, and waits until all are ready."""
        for node in self.addresses:
            if node in self._processes:
                self._processes[node].send_signal(signal.SIGCONT)
            else:
                self._launch(node)
        eventually(lambda: all(self._says(node, "ready") for node in self.addresses))

    def start(self, node: str) -> None:
        """Waits only until it runs."""
        self._launch(node)
        eventually(lambda: self._says(node, "live"))

    def add_site(self, name: str) -> None:
        """Gives a cluster of single replicas a site of one node, and waits until that serves."""
        address = f"127.0.0.1:{free_ports(_PORTS_PER_NODE)}"
        viewq("cluster", "add", address, "--site", name, "--cluster", self.directory)
        self.addresses[f"n{len(self.addresses) + 1}"] = address
        self.mend()

    def kill(self, node: str) -> None:
        process = self._processes.pop(node)
        process.kill()
        process.wait()

    def cut_power(self, node: str) -> None:
        """A reboot also loses the witness, which would tell the node that its disk is old."""
        self.kill(node)
        cluster_id = tomllib.loads((self.directory / "client.toml").read_text())["cluster_id"]
        Path(f"/dev/shm/viewq-{cluster_id}-{node}.witness").unlink()

    def silence(self, node: str) -> None:
        """Freezes the process. Its connections stay open, and nothing comes out of them."""
        self._processes[node].send_signal(signal.SIGSTOP)

    def token(self, role: str, name: str, *options: str) -> str:
        return viewq("token", self.directory, "--role", role, "--name", name, *options).strip()

    def sequencer_of(self, zone: str) -> str:
        eventually(lambda: "sequencer" in self.get(f"/v1/zones/{zone}"))
        return str(self.get(f"/v1/zones/{zone}")["sequencer"])

    def get(self, path: str, node: str = "n1") -> Any:
        return json.loads(self.text(path, node))

    def text(self, path: str, node: str = "n1") -> str:
        token = (self.directory / "admin.token").read_text().strip() if self.ca else ""
        with contextlib.closing(self.connect(node)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            return connection.getresponse().read().decode()

    def connect(self, node: str = "n1") -> http.client.HTTPConnection:
        address = self.addresses[node]
        if self.ca is None:
            return http.client.HTTPConnection(address, timeout=PATIENCE_S)
        trust = ssl.create_default_context(cafile=self.ca)
        return http.client.HTTPSConnection(address, timeout=PATIENCE_S, context=trust)

    def _launch(self, node: str) -> None:
        with (self.directory / f"{node}.log").open("ab") as log:
            self._processes[node] = subprocess.Popen(
                [ROOT / "viewq", "node", self.directory / node, *self.node_options.get(node, [])],
                env={**os.environ, "VIEWQ_JAVA_OPTS": "-Xmx512m", "VIEWQ_WARM_UP_AFTER": "never"},
                stderr=log,
            )

    def _says(self, node: str, word: str) -> bool:
        if self._processes[node].poll() is not None:
            raise RuntimeError((self.directory / f"{node}.log").read_text())
        try:
            return word in self.get(f"/{word}", node)
        except OSError:
            return False


def free_ports(count: int) -> int:
    """Returns the first of a run, below the range that outgoing connections take theirs from."""
    while True:
        first = random.randrange(10_000, 30_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as probes:
            for port in range(first, first + count):
                probes.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
