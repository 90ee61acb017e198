"""Runs a client's requests, and keeps its list of nodes fresh."""

import contextlib
import math
import threading
import time
from typing import Any

from viewq.errors import ViewqError
from viewq.exchange import Credentials, Exchange, Request
from viewq.nodes import Nodes

_DISCOVERY_INTERVAL_S = 300.0
_DISCOVERY_PATIENCE_S = 10.0


class Transport:
    def __init__(
        self, nodes: Nodes, credentials: Credentials, timeout_s: float | None, discover: bool
    ) -> None:
        self._nodes = nodes
        self._credentials = credentials
        self._timeout_s = math.inf if timeout_s is None else timeout_s
        self._discovery_due = -math.inf if discover else math.inf
        self._zone_path: str | None = None
        self._has_many_zones = False

    def use_zone(self, path: str) -> None:
        self._has_many_zones |= self._zone_path not in (None, path)
        self._zone_path = path

    def deadline(self, wait_ms: int = 0) -> float:
        """Returns when a call that begins now times out."""
        return time.monotonic() + wait_ms / 1000 + self._timeout_s

    def call(self, request: Request, deadline: float | None = None) -> dict[str, Any]:
        body = Exchange(self._nodes, request, self._credentials).run(deadline or self.deadline())
        if time.monotonic() >= self._discovery_due:
            self._discovery_due = time.monotonic() + _DISCOVERY_INTERVAL_S
            threading.Thread(target=self._discover, name="viewq", daemon=True).start()
        return body

    def _discover(self) -> None:
        """With one zone, asks only for its replicas, which then need no node to pass work on."""
        zone_path = None if self._has_many_zones else self._zone_path
        # If this fails, the nodes that are known will do until the next time.
        with contextlib.suppress(ViewqError):
            request = Request(zone_path or "/v1/cluster")
            exchange = Exchange(self._nodes, request, self._credentials)
            page = exchange.run(time.monotonic() + _DISCOVERY_PATIENCE_S)
            addresses = [_address_of(node["host"], node["port"]) for node in page["nodes"]]
            self._nodes.learn(addresses)
            if zone_path:
                self._nodes.favour(addresses)


def _address_of(host: str, port: int) -> str:
    return f"[{host.strip('[]')}]:{port}" if ":" in host else f"{host}:{port}"
