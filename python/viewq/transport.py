"""Runs a client's requests."""

import contextlib
import functools
import math
import time
from collections.abc import Sequence
from typing import Any

from viewq import background, cancelling
from viewq.answer import Answer, MapVersion
from viewq.credentials import Credentials
from viewq.discovery import PATIENCE_S, Discovery
from viewq.doubts import Doubts
from viewq.errors import ViewqError
from viewq.exchange import Exchange
from viewq.nodes import Nodes
from viewq.process import PerProcess
from viewq.request import Request
from viewq.standby import Standby
from viewq.waits import Inbox

_CLOSING_S = 2.0


class Transport:
    def __init__(
        self,
        nodes: Nodes,
        standby_nodes: Sequence[str],
        credentials: Credentials,
        timeout_s: float | None,
        discover: bool,
    ) -> None:
        self._nodes = nodes
        nodes.are_balancers = not discover
        self._credentials = credentials
        self._timeout_s = math.inf if timeout_s is None else timeout_s
        self._discovery = (
            Discovery(nodes, standby_nodes, self._get, self._get_from) if discover else None
        )
        # A child of `fork` must not hang up on its parent's calls.
        self._running: PerProcess[set[Exchange]] = PerProcess(set)
        self._doubts = PerProcess(lambda: Doubts(nodes, credentials))
        self._standby = PerProcess(lambda: Standby(nodes))
        self._resolutions: PerProcess[dict[str, Request]] = PerProcess(dict)
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        if self._discovery:
            self._discovery.close()
        for exchange in list(self._running.get()):
            exchange.cut_short()
        self._doubts.get().close()
        self._nodes.close()
        self._resolve_waiting_claims()

    @property
    def resolutions(self) -> dict[str, Request]:
        """What `close` must send, by the IDs of the claims that may still wait at some node."""
        return self._resolutions.get()

    def use_zone(self, path: str) -> None:
        if self._discovery:
            self._discovery.use_zone(path)

    def turn(self) -> None:
        """Has the next call begin with another node than the one that answered last."""
        places = self._nodes.places()
        if places:
            self._nodes.redial(places[0])
            self._nodes.prefer(places[1 % len(places)])

    def deadline(self, wait_ms: int = 0) -> float:
        """Returns when a call that begins now times out."""
        return time.monotonic() + wait_ms / 1000 + self._timeout_s - cancelling.current().waited_s

    def call(self, request: Request, deadline: float | None = None) -> dict[str, Any]:
        body = self._run(request, deadline or self.deadline()).body
        assert body is not None
        return body

    def _resolve_waiting_claims(self) -> None:
        """A hang-up is lost in a NAT that has forgotten the connection. These use new ones."""
        deadline = time.monotonic() + _CLOSING_S
        ended: Inbox[None] = Inbox()

        def resolve(request: Request) -> None:
            with contextlib.suppress(Exception):  # Its caller is told that the outcome is unknown.
                self._exchange(request).run(deadline)
            ended.put(None)

        requests = list(self.resolutions.values())
        self._nodes.calls = len(requests)
        for request in requests:
            background.start(functools.partial(resolve, request))
        for _ in requests:
            ended.get()
        self.resolutions.clear()

    def _exchange(self, request: Request) -> Exchange:
        doubts = self._doubts.get()
        site = self._discovery.standby_site if self._discovery else None
        return Exchange(self._nodes, doubts, request, self._credentials, self._note, site)

    def _get_from(self, addresses: Sequence[str], path: str) -> Answer:
        with contextlib.closing(self._nodes.others(addresses)) as nodes:
            exchange = Exchange(nodes, self._doubts.get(), Request(path), self._credentials)
            return exchange.run(time.monotonic() + PATIENCE_S)

    def _get(self, path: str) -> Answer:
        return self._run(Request(path, is_for_map=True), time.monotonic() + PATIENCE_S)

    def _run(self, request: Request, deadline: float) -> Answer:
        exchange = self._exchange(request)
        running = self._running.get()
        try:
            running.add(exchange)  # First, so that a `close` either sees it or is seen.
            self._nodes.calls = len(running)
            if self._is_closed:
                raise ViewqError("closed", "The client has been closed. Make a new one.")
            with cancelling.current().sending(exchange.cut_short):
                answer = exchange.run(deadline)
            self._standby.get().tend()
            return answer
        finally:
            running.discard(exchange)
            self._nodes.calls = len(running)

    def _note(self, seen: MapVersion) -> None:
        if self._discovery:
            self._discovery.note(seen)
