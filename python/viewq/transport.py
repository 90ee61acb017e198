"""Runs a client's requests."""

import math
import time
from typing import Any

from viewq.answer import Answer, MapVersion
from viewq.discovery import PATIENCE_S, Discovery
from viewq.exchange import Exchange
from viewq.nodes import Nodes
from viewq.request import Credentials, Request


class Transport:
    def __init__(
        self, nodes: Nodes, credentials: Credentials, timeout_s: float | None, discover: bool
    ) -> None:
        self._nodes = nodes
        self._credentials = credentials
        self._timeout_s = math.inf if timeout_s is None else timeout_s
        self._discovery = Discovery(nodes, self._get) if discover else None

    def use_zone(self, path: str) -> None:
        if self._discovery:
            self._discovery.use_zone(path)

    def deadline(self, wait_ms: int = 0) -> float:
        """Returns when a call that begins now times out."""
        return time.monotonic() + wait_ms / 1000 + self._timeout_s

    def call(self, request: Request, deadline: float | None = None) -> dict[str, Any]:
        body = self._run(request, deadline or self.deadline()).body
        assert body is not None
        return body

    def _get(self, path: str) -> Answer:
        return self._run(Request(path), time.monotonic() + PATIENCE_S)

    def _run(self, request: Request, deadline: float) -> Answer:
        return Exchange(self._nodes, request, self._credentials, self._note).run(deadline)

    def _note(self, seen: MapVersion) -> None:
        if self._discovery:
            self._discovery.note(seen)
