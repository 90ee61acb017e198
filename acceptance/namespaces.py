"""Network namespaces, each named by a process in it. They need root and `ip`."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from cluster import eventually


@contextlib.contextmanager
def namespace() -> Iterator[int]:
    """Yields a process that keeps a new namespace alive."""
    with subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE) as keeper:
        own = Path("/proc/self/ns/net").readlink()
        eventually(lambda: Path(f"/proc/{keeper.pid}/ns/net").readlink() != own)
        yield keeper.pid


def within(process: int) -> list[str | Path]:
    return ["nsenter", "--target", str(process), "--net"]


def run_in(process: int, script: str) -> None:
    subprocess.run([*within(process), "sh", "-c", f"PATH=$PATH:/usr/sbin; {script}"], check=True)


def join(process: int, interface: str, address: str, via: str = "") -> None:
    route = f" && ip route add default via {via}" if via else ""
    up = f"ip link set lo up && ip link set {interface} up"
    run_in(process, f"ip address add {address}/24 dev {interface} && {up}{route}")
