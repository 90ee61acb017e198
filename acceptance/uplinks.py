"""The long links between sites: this process carries their packets, late or not at all.

Site N has the addresses 10.N.0.0/24. It stands in for `netem`, which many kernels lack.
"""

import contextlib
import fcntl
import heapq
import os
import select
import struct
import threading
import time
from collections.abc import Callable, Iterator

from namespaces import run_in

TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
PACKETS_PER_TURN = 256
REGIONS = 8
SHORTEST_S, LONGEST_S = 0.02, 0.09


def round_trip_s(site: int, other: int) -> float:
    """The sites are dealt to regions, which lie on a circle."""
    steps = min((site - other) % REGIONS, (other - site) % REGIONS)
    return SHORTEST_S + (LONGEST_S - SHORTEST_S) * steps / (REGIONS // 2)


class Uplinks:
    def __init__(self, routers: list[int]) -> None:
        """Takes the namespace of each site's router."""
        self.drops: Callable[[int, int], bool] = lambda _source, _target: False
        self._files = [_plug_in(router) for router in routers]
        self._is_open = True
        self._thread = threading.Thread(target=self._carry)
        self._thread.start()

    def close(self) -> None:
        self._is_open = False
        self._thread.join()

    def _carry(self) -> None:
        os.nice(-10)  # Only this thread: busy nodes do not slow a real link.
        on_the_way: list[tuple[float, int, bytes]] = []
        while self._is_open:
            wait = max(0, on_the_way[0][0] - time.monotonic()) if on_the_way else 0.1
            for file in select.select(self._files, [], [], wait)[0]:
                for packet in _waiting_packets(file):
                    source, target = packet[13], packet[17]
                    is_ours = packet[0] >> 4 == 4 and target < len(self._files)
                    if is_ours and not self.drops(source, target):
                        due = time.monotonic() + round_trip_s(source, target) / 2
                        heapq.heappush(on_the_way, (due, target, packet))
            while on_the_way and on_the_way[0][0] <= time.monotonic():
                _, target, packet = heapq.heappop(on_the_way)
                os.write(self._files[target], packet)


def _waiting_packets(file: int) -> Iterator[bytes]:
    with contextlib.suppress(BlockingIOError):
        for _ in range(PACKETS_PER_TURN):
            yield os.read(file, 1 << 16)


def _plug_in(router: int) -> int:
    name = f"up{router}"
    file = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(file, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_HEADER))
    run_in(os.getpid(), f"ip link set {name} mtu 9000 txqueuelen 20000 netns {router}")
    run_in(router, f"ip link set {name} up && ip route add 10.0.0.0/8 dev {name}")
    run_in(router, "echo 1 > /proc/sys/net/ipv4/ip_forward")
    return file
