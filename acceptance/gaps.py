"""Measures how soon devices are answered once their network is back, and what that costs.

Devices reach a secure cluster through a router, each part in a network namespace of its own, so
this needs root, `ip` and `nft`. Half of the devices claim every 20 ms. The others wait in a claim,
and get their task while they are out of reach.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import viewq
from cluster import ROOT, Cluster, eventually, java
from namespaces import join, namespace, run_in, within

HOST, ZONE = "10.1.0.2", "gaps"
PAUSE_S = 0.02
FIRST_ADDRESS = 10
FAULTS = ("drop", "down", "renumber")
SETTLE_S = 3


class Network:
    """This process's namespace has the cluster."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.router, self.devices = (stack.enter_context(namespace()) for _ in range(2))
        self._addresses = itertools.count(FIRST_ADDRESS)
        self._address = next(self._addresses)
        run_in(os.getpid(), f"ip link add up0 type veth peer up0 netns {self.router}")
        run_in(self.router, f"ip link add air0 type veth peer air0 netns {self.devices}")
        join(os.getpid(), "up0", HOST, via="10.1.0.1")
        join(self.router, "up0", "10.1.0.1")
        join(self.router, "air0", "10.2.0.1")
        run_in(self.router, "echo 1 > /proc/sys/net/ipv4/ip_forward")
        self._connect_devices()

    @contextlib.contextmanager
    def gap(self, fault: str) -> Iterator[None]:
        """Packets vanish. Or the devices' interface goes down, and perhaps gets a new address."""
        if fault == "drop":
            chain = "chain c { type filter hook forward priority 0; policy drop; }"
            run_in(self.router, f"printf 'table ip gap {{\\n{chain}\\n}}\\n' | nft -f -")
            yield
            run_in(self.router, "nft delete table ip gap")
        else:
            run_in(self.devices, "ip link set air0 down && ip address flush dev air0")
            yield
            self._address = next(self._addresses) if fault == "renumber" else self._address
            self._connect_devices()

    def _connect_devices(self) -> None:
        join(self.devices, "air0", f"10.2.0.{self._address}", via="10.2.0.1")


def connections_accepted() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def run_python_devices(nodes: str, ca: str, token: str, count: str) -> None:
    """Like Gaps.java, prints a device's number for each answer, until its input ends."""

    def work(number: int) -> None:
        session = viewq.Client(nodes, ca=ca, token=token).zone(ZONE).open_session()
        os.write(1, b"%d\n" % number)
        while True:
            if session.claim(f"q{number}", wait_ms=60_000 * (number % 2)) or number % 2 == 0:
                os.write(1, b"%d\n" % number)
            time.sleep(PAUSE_S)

    for number in range(int(count)):
        threading.Thread(target=work, args=[number], daemon=True).start()
    sys.stdin.read()


class Devices:
    def __init__(self, process: subprocess.Popen[str], count: int) -> None:
        self.count = count
        self.first_answers: dict[int, float] = {}
        threading.Thread(target=self._listen, args=[process], daemon=True).start()
        self.await_answers()

    def await_answers(self) -> list[float]:
        eventually(lambda: len(self.first_answers) == self.count)
        return [self.first_answers[number] for number in range(self.count)]

    def _listen(self, process: subprocess.Popen[str]) -> None:
        assert process.stdout
        with contextlib.suppress(ValueError):  # The pipe is closed when the devices are ended.
            for line in process.stdout:
                self.first_answers.setdefault(int(line), time.monotonic())


def trial(
    network: Network, devices: Devices, office: viewq.Session, fault: str, seconds: float
) -> str:
    time.sleep(SETTLE_S)
    with network.gap(fault):
        ends = time.monotonic() + seconds
        for number in range(1, devices.count, 2):
            office.enqueue(f"q{number}", viewq.NewTask(None))
        time.sleep(max(0, ends - time.monotonic()))
        accepted = connections_accepted()
        devices.first_answers.clear()
    back = time.monotonic()
    ms = [round(max(0, answered - back) * 1000) for answered in devices.await_answers()]
    time.sleep(max(0, back + 2 - time.monotonic()))
    handshakes = (connections_accepted() - accepted) / devices.count
    return f"busy {max(ms[::2])} ms, waiting {max(ms[1::2])} ms, {handshakes:.1f} connections each"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", nargs="+", default=["java", "python"])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--seconds", nargs="+", type=float, default=[1, 8, 60])
    parser.add_argument("--devices", type=int, default=10)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        network = Network(stack)
        cluster = stack.enter_context(Cluster(3, "--secure", host=HOST))
        token = cluster.token("admin", "gaps")
        client = stack.enter_context(viewq.Client(cluster.nodes, ca=cluster.ca, token=token))
        office = client.zone(ZONE).open_session()
        programs: dict[str, list[str | Path]] = {
            "java": java(ROOT / "acceptance/Gaps.java"),
            "python": [sys.executable, __file__, "devices"],
        }
        for name in arguments.clients:
            settings = [cluster.nodes, str(cluster.ca), token, str(arguments.devices)]
            command = [*within(network.devices), *programs[name], *settings]
            pipe = subprocess.PIPE
            with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as process:
                try:
                    devices = Devices(process, arguments.devices)
                    for fault, seconds in itertools.product(arguments.faults, arguments.seconds):
                        result = trial(network, devices, office, fault, seconds)
                        print(f"{name}, {fault} for {seconds:g} s: {result}", flush=True)
                finally:
                    process.kill()


if __name__ == "__main__":
    if sys.argv[1:2] == ["devices"]:
        run_python_devices(*sys.argv[2:])
    elif "VIEWQ_GAPS_INSIDE" in os.environ:
        main()
    else:
        os.environ["VIEWQ_GAPS_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
