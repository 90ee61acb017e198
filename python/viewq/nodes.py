"""The nodes that a client knows, its idle connections to them, and how fast they answer."""

import contextlib
import itertools
import math
import random
import ssl
import threading
import time
from collections.abc import Iterable, Sequence

from viewq.addresses import Connection, Host, Place, turned_to
from viewq.process import PerProcess

MIN_HEDGE_S = 0.05
MAX_HEDGE_S = 2.0

_MAX_LEARNED_NODES = 8
_MAX_PREPARED_NODES = 16
_MAX_IDLE_CONNECTIONS = 16  # One more closes the longest unused.
_REDIAL_AFTER_S = 2.0  # A fleet's retries must not become a flood of handshakes.


class Nodes:
    """Any thread may use it, and so may a signal handler or a child of `fork`."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None) -> None:
        for address in addresses:
            host, _, port = address.rpartition(":")
            if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
                raise ValueError(f"Write a node as HOST:PORT, with its HTTP port, not {address!r}.")
        if not addresses:
            raise ValueError("Name at least one node, as HOST:PORT.")
        self._given = list(dict.fromkeys(addresses))
        self._tls = tls
        self._lock = PerProcess(threading.RLock)
        # Shuffled, so that a fleet with one configuration spreads over the nodes.
        self._order = random.sample(self._given, len(self._given))
        self._hosts: dict[str, Host] = {}
        self._members: set[str] = set()
        self._cluster_id = ""
        self._favoured: set[str] = set()
        # Two processes on one connection would read each other's answers.
        self._idle: PerProcess[list[Connection]] = PerProcess(list, _close_all)
        self._max_idle = _MAX_IDLE_CONNECTIONS
        self._mean_s = 0.0
        self._deviation_s = 0.0

    def places(self) -> list[Place]:
        """Returns where a request can go, beginning with the last place that answered."""
        with self._lock.get():
            hosts = [self._host(address).places() for address in self._order]
        # Every name's first IP comes before any second, which may be the same node's.
        return [place for rank in itertools.zip_longest(*hosts) for place in rank if place]

    def cluster_expected_at(self, address: str) -> str:
        """A given address may lead to any cluster, such as one that was restored in its place."""
        return "" if address in self._given else self._cluster_id

    def is_member(self, place: Place) -> bool:
        """Whether it is known to be one node's own address, and not a balancer's."""
        return place.address in self._members

    def learn(self, members: Sequence[str], cluster_id: str) -> None:
        """Keeps a few of the cluster's other nodes, for when the given ones are gone."""
        others = [address for address in members if address not in self._given]
        random.shuffle(others)
        with self._lock.get():
            self._members = set(members)
            self._cluster_id = cluster_id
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

    def prefer(self, place: Place) -> None:
        with self._lock.get():
            if place.address in self._order:
                self._order = turned_to(place.address, self._order)
                self._host(place.address).prefer(place.ip)

    def observe(self, answer_s: float) -> None:
        """Smooths answer times as TCP does round trips (RFC 6298)."""
        with self._lock.get():
            self._deviation_s += (abs(answer_s - self._mean_s) - self._deviation_s) / 4
            self._mean_s += (answer_s - self._mean_s) / 8

    def hedge_delay_s(self) -> float:
        with self._lock.get():
            return min(max(self._mean_s + 4 * self._deviation_s, MIN_HEDGE_S), MAX_HEDGE_S)

    def borrow(self, place: Place) -> Connection:
        """Returns an idle connection, or a new one that has yet to connect."""
        with self._lock.get():
            if (connection := self._take_idle(place, math.inf)) is not None:
                return connection
            self._prepare_spares()
            return Connection(self._host(place.address), place.ip, self._tls)

    def give_back(self, connection: Connection) -> None:
        idle = self._idle.get()
        with self._lock.get():
            idle.insert(0, connection)
            if len(idle) > self._max_idle:
                idle.pop().close()

    def redial(self, place: Place) -> None:
        """Closes the idle connections to what may be a balancer, so that it chooses a node anew."""
        if not self.is_member(place):
            with self._lock.get():
                while connection := self._take_idle(place, time.monotonic() - _REDIAL_AFTER_S):
                    connection.close()

    def close(self) -> None:
        with self._lock.get():
            self._max_idle = 0  # A discovery may still be under way.
            _close_all(self._idle.get())

    def _take_idle(self, place: Place, opened_before: float) -> Connection | None:
        idle = self._idle.get()
        for connection in list(idle):
            if connection.place == place and connection.opened < opened_before:
                with contextlib.suppress(ValueError):  # A signal handler has just taken it.
                    idle.remove(connection)
                    return connection
        return None

    def _host(self, address: str) -> Host:
        if address not in self._hosts:
            self._hosts[address] = Host(address)
        return self._hosts[address]

    def _prepare_spares(self) -> None:
        for address in self._order[:_MAX_PREPARED_NODES]:
            self._host(address).prepare()


def _close_all(idle: list[Connection]) -> None:
    """This sends nothing, so it leaves a connection open for a parent that shares it."""
    while idle:
        idle.pop().close()
