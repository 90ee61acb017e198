"""The nodes that a client knows, its idle connections to them, and how fast they answer."""

import http.client
import random
import ssl
import threading
from collections.abc import Iterable, Sequence

from viewq.addresses import Connection, Host
from viewq.process import PerProcess

MIN_HEDGE_S = 0.05
MAX_HEDGE_S = 2.0

_MAX_LEARNED_NODES = 8
_MAX_PREPARED_NODES = 16
_MAX_IDLE_CONNECTIONS = 16  # One more closes the longest unused.

_Idle = list[tuple[str, http.client.HTTPConnection]]


class Nodes:
    """Any thread may use it, and so may a child of `fork`."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None) -> None:
        for address in addresses:
            host, _, port = address.rpartition(":")
            if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
                raise ValueError(f"Write a node as HOST:PORT, with its HTTP port, not {address!r}.")
        if not addresses:
            raise ValueError("Name at least one node, as HOST:PORT.")
        self._given = list(dict.fromkeys(addresses))
        self._tls = tls
        self._lock = PerProcess(threading.Lock)
        # Shuffled, so that a fleet with one configuration spreads over the nodes.
        self._order = random.sample(self._given, len(self._given))
        self._hosts: dict[str, Host] = {}
        self._favoured: set[str] = set()
        # Two processes on one connection would read each other's answers.
        self._idle: PerProcess[_Idle] = PerProcess(list, _close_all)
        self._max_idle = _MAX_IDLE_CONNECTIONS
        self._mean_s = 0.0
        self._deviation_s = 0.0

    def in_order(self) -> list[str]:
        """Returns the addresses, beginning with the last that answered."""
        with self._lock.get():
            return list(self._order)

    def learn(self, members: Iterable[str]) -> None:
        """Keeps a few of the cluster's other nodes, for when the given ones are gone."""
        others = [address for address in members if address not in self._given]
        random.shuffle(others)
        with self._lock.get():
            others.sort(key=lambda address: address not in self._order)
            wanted = self._given + others[:_MAX_LEARNED_NODES]
            kept = [address for address in self._order if address in wanted]
            self._order = list(dict.fromkeys(kept + wanted))
            self._hosts = {known: host for known, host in self._hosts.items() if known in wanted}
            self._prepare_spares()

    def favour(self, replicas: Iterable[str]) -> None:
        """Puts these first, but only when they change: they may be out of this client's reach."""
        favoured = set(replicas)
        with self._lock.get():
            if favoured != self._favoured:
                self._favoured = favoured
                # A list looks empty while it is sorted in place, and a fork could keep it so.
                self._order = sorted(self._order, key=lambda address: address not in favoured)

    def prefer(self, address: str) -> None:
        """Turns the ring, so that the nodes which failed before this one answered come last."""
        with self._lock.get():
            if address in self._order:
                first = self._order.index(address)
                self._order = self._order[first:] + self._order[:first]

    def observe(self, answer_s: float) -> None:
        """Smooths answer times as TCP does round trips (RFC 6298)."""
        with self._lock.get():
            self._deviation_s += (abs(answer_s - self._mean_s) - self._deviation_s) / 4
            self._mean_s += (answer_s - self._mean_s) / 8

    def hedge_delay_s(self) -> float:
        with self._lock.get():
            return min(max(self._mean_s + 4 * self._deviation_s, MIN_HEDGE_S), MAX_HEDGE_S)

    def borrow(self, address: str) -> http.client.HTTPConnection:
        """Returns an idle connection, or a new one that has yet to connect."""
        idle = self._idle.get()
        with self._lock.get():
            for index, (idle_address, _) in enumerate(idle):
                if idle_address == address:
                    return idle.pop(index)[1]
            self._prepare_spares()
            return Connection(self._host(address), self._tls)

    def give_back(self, address: str, connection: http.client.HTTPConnection) -> None:
        idle = self._idle.get()
        with self._lock.get():
            idle.insert(0, (address, connection))
            if len(idle) > self._max_idle:
                idle.pop()[1].close()

    def close(self) -> None:
        with self._lock.get():
            self._max_idle = 0  # A discovery may still be under way.
            _close_all(self._idle.get())

    def _host(self, address: str) -> Host:
        if address not in self._hosts:
            self._hosts[address] = Host(address)
        return self._hosts[address]

    def _prepare_spares(self) -> None:
        for address in self._order[:_MAX_PREPARED_NODES]:
            self._host(address).prepare()


def _close_all(idle: _Idle) -> None:
    """This sends nothing, so it leaves a connection open for a parent that shares it."""
    while idle:
        idle.pop()[1].close()
