"""The nodes that a client knows, its idle connections to them, and how fast they answer."""

import contextlib
import itertools
import math
import random
import ssl
import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from viewq import sockets
from viewq.addresses import Connection, Host, Place, turned_to
from viewq.answer import NO_MAP, Answer, MapVersion
from viewq.process import PerProcess

MIN_HEDGE_S = 0.05
MAX_HEDGE_S = 2.0
PROBE_INTERVAL_S = 0.15
"""Between attempts to connect while none is answered. The kernel's own come ever more seldom."""

# What a copy can cost this process, with its handshake. Many calls that hedged sooner than all of
# them can be served would take its own slowness for the nodes', and make it slower still.
_COPY_S = 0.005

_MAX_LEARNED_NODES = 8
_MAX_PREPARED_NODES = 16
_MAX_IDLE_CONNECTIONS = 128  # As many as a worker uses at once. One more closes the longest unused.
_REDIAL_AFTER_S = 2.0  # A fleet's retries must not become a flood of handshakes.
_BUSY_S = 30.0


def check_addresses(addresses: Iterable[str]) -> None:
    for address in addresses:
        host, _, port = address.rpartition(":")
        if not host or "/" in host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
            raise ValueError(f"Write a node as HOST:PORT, with its HTTP port, not {address!r}.")


class Promotions(NamedTuple):
    """Every request repeats the header, so that no node answers it from a site's old side."""

    header: str
    seen_in: MapVersion


class Nodes:
    """Any thread may use it, and so may a signal handler or a child of `fork`.

    It takes no lock, since a handler waits for other threads while the one that it interrupted
    cannot let go. Each change is one step, and a race costs at most a preference or a sample.
    """

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None) -> None:
        check_addresses(addresses)
        if not addresses:
            raise ValueError("Name at least one node, as HOST:PORT.")
        self._given = list(dict.fromkeys(addresses))
        self._tls = tls
        self._known = self._given
        # Shuffled, so that a fleet with one configuration spreads over the nodes.
        self._order = random.sample(self._given, len(self._given))
        self._hosts: dict[str, Host] = {}
        self._members: set[str] = set()
        self._cluster_id = ""
        self._favoured: set[str] = set()
        # Two processes on one connection would read each other's answers.
        self._idle: PerProcess[list[Connection]] = PerProcess(list, _close_beyond)
        self._max_idle = _MAX_IDLE_CONNECTIONS
        self._busy_until = -math.inf
        self._mean_s = 0.0
        self._deviation_s = 0.0
        self.is_behind_proxy = False
        self.are_balancers = False  # By the settings. Not every proxy shows in its answers.
        self.promotions = Promotions("", NO_MAP)
        self.followed = NO_MAP  # The map of the last promotions under which a call was served.
        self._informed: dict[Place, MapVersion] = {}
        self.calls = 0  # Under way.
        self.names: dict[str, str] = {}  # Of the members, by their addresses.

    def others(self, addresses: Sequence[str]) -> "Nodes":
        """Returns other nodes of this cluster, with connections of their own."""
        return Nodes(addresses, self._tls)

    def places(self) -> list[Place]:
        """Returns where a request can go, beginning with the last place that answered."""
        hosts = [self._host(address).places() for address in self._in_order()]
        # Every name's first IP comes before any second, which may be the same node's.
        return [place for rank in itertools.zip_longest(*hosts) for place in rank if place]

    def cluster_expected_at(self, address: str) -> str:
        """A given address may lead to any cluster, such as one that was restored in its place."""
        return "" if address in self._given else self._cluster_id

    def is_member(self, place: Place) -> bool:
        """Whether it is known to be one node's own address, and not a balancer's."""
        return place.address in self._members

    def knows(self, address: str) -> bool:
        """Whether calls go there when the other nodes fail."""
        return address in self._known

    def note_promotions(self, answer: Answer) -> None:
        """A later map may name none, once the old side's data has been discarded."""
        known = self.promotions
        if answer.promoted not in ("", known.header) and not answer.map.is_older_than(
            known.seen_in
        ):
            self.promotions = Promotions(answer.promoted, answer.map)

    def note_served(self, answer: Answer) -> None:
        """From now on calls are guarded against nodes of 0.5.0, which ignore the promotions.

        To have heard of them is not enough, since the client's own site may be another, and cut off
        with an older map. A site that serves under the new map is not.
        """
        seen_in = self.promotions.seen_in
        if answer.map.cluster_id == seen_in.cluster_id and answer.map >= seen_in:
            self.followed = seen_in

    def needs_guard(self, place: Place) -> bool:
        return self._informed.get(place, NO_MAP) != self.followed

    def note_informed(self, place: Place, *, is_informed: bool) -> None:
        """Takes whether a node of 0.5.0 has shown there that it is no old side."""
        known = set(self.places())
        informed = {at: seen for at, seen in self._informed.items() if at in known}
        self._informed = informed | {place: self.followed if is_informed else NO_MAP}

    def learn(
        self,
        members: Sequence[str],
        cluster_id: str,
        nearby: Sequence[str] = (),
        hosts: Sequence[str] = (),
    ) -> None:
        """Keeps a few members, nearby ones if any are named, for when the given nodes are gone.

        It also keeps a few `hosts`, at which the nearby nodes' site serves.
        """
        known = self._given + self._few_of(nearby or members) + self._few_of(hosts)
        self._members = set(members)
        self._cluster_id = cluster_id
        self._known = known
        for address in set(self._hosts).difference(self._known):
            self._hosts.pop(address, None)
        self._prepare_spares()

    def favour(self, replicas: Iterable[str]) -> None:
        """Puts these first, but only when they change: they may be out of this client's reach."""
        favoured = set(replicas)
        if favoured != self._favoured:
            self._favoured = favoured
            self._order = sorted(self._in_order(), key=lambda address: address not in favoured)

    def prefer(self, place: Place) -> None:
        order = self._in_order()
        if place.address in order:
            self._order = turned_to(place.address, order)
            self._host(place.address).prefer(place.ip)

    def put_last(self, place: Place) -> None:
        """Unless it is the first, which a call's answer has chosen."""
        first, *others = self._in_order()
        self._order = [first, *sorted(others, key=lambda address: address == place.address)]

    def missing_standby(self) -> Place | None:
        """Returns the second place, unless any but the first has an idle connection open."""
        others = self.places()[1:]
        if not others or not self._max_idle:
            return None
        for place in others:
            while connection := self._take_idle(place, math.inf):
                if sockets.is_quiet(connection.sock):
                    self.give_back(connection)
                    return None
                connection.close()
        return others[0]

    def has_idle(self, place: Place) -> bool:
        return any(connection.place == place for connection in list(self._idle.get()))

    def note_vain_dial(self) -> None:
        """A call has dialled since a node was late, which has then answered after all."""
        self._busy_until = time.monotonic() + _BUSY_S

    def seem_busy(self) -> bool:
        return time.monotonic() < self._busy_until

    def observe(self, answer_s: float) -> None:
        """Smooths answer times as TCP does round trips (RFC 6298)."""
        self._deviation_s += (abs(answer_s - self._mean_s) - self._deviation_s) / 4
        self._mean_s += (answer_s - self._mean_s) / 8

    def hedge_delay_s(self) -> float:
        usual_s = self._mean_s + 4 * self._deviation_s
        return min(max(usual_s, MIN_HEDGE_S, self.calls * _COPY_S), MAX_HEDGE_S)

    def borrow(self, place: Place) -> Connection:
        """Returns an idle connection, or a new one that has yet to connect."""
        if (connection := self._take_idle(place, math.inf)) is not None:
            return connection
        return self.connection_to(place)

    def connection_to(self, place: Place) -> Connection:
        self._prepare_spares()
        return Connection(self._host(place.address), place.ip, self._tls)

    def give_back(self, connection: Connection, *, has_lost: bool = False) -> None:
        """Behind a balancer, one whose copy has lost may lead to a slow node, so it comes last."""
        idle = self._idle.get()
        idle.insert(len(idle) if has_lost else 0, connection)
        _close_beyond(idle, self._max_idle)

    def redial(self, place: Place) -> None:
        """Closes the idle connections to what may be a balancer, so that it chooses a node anew."""
        if not self.is_member(place):
            while connection := self._take_idle(place, time.monotonic() - _REDIAL_AFTER_S):
                connection.close()

    def close(self) -> None:
        self._max_idle = 0  # A discovery may still be under way.
        _close_beyond(self._idle.get())

    def _few_of(self, addresses: Sequence[str]) -> list[str]:
        others = [address for address in addresses if address not in self._given]
        random.shuffle(others)
        others.sort(key=lambda address: address not in self._known)
        return others[:_MAX_LEARNED_NODES]

    def _in_order(self) -> list[str]:
        """The order is kept apart from the nodes, so that no change of it can undo `learn`."""
        known = self._known
        return list(dict.fromkeys([address for address in self._order if address in known] + known))

    def _take_idle(self, place: Place, opened_before: float) -> Connection | None:
        idle = self._idle.get()
        for connection in list(idle):
            if connection.place == place and connection.opened < opened_before:
                with contextlib.suppress(ValueError):  # Another has just taken it.
                    idle.remove(connection)
                    return connection
        return None

    def _host(self, address: str) -> Host:
        return self._hosts.get(address) or self._hosts.setdefault(address, Host(address))

    def _prepare_spares(self) -> None:
        for address in self._in_order()[:_MAX_PREPARED_NODES]:
            self._host(address).prepare()


def _close_beyond(idle: list[Connection], kept: int = 0) -> None:
    """This sends nothing, so it leaves a connection open for a parent that shares it."""
    with contextlib.suppress(IndexError):
        while True:
            idle.pop(kept).close()
