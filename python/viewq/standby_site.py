"""Finds a site that has been promoted elsewhere, while none of its own nodes serves."""

import math
import random
import time
from collections.abc import Callable, Sequence

from viewq import background
from viewq.errors import AccessError, DistrustError, ViewqError

_FIRST_S = (2.0, 10.0)
_INTERVAL_S = (30.0, 60.0)
_CANNOT_SERVE = (503, 504)


class StandbySite:
    """Asks the standby's nodes for the map now and then. Like `Nodes` it takes no lock.

    They get no other request, since a whole fleet's retries would fill the site's uplink.
    """

    def __init__(self, given: Sequence[str], ask: Callable[[list[str]], None]) -> None:
        """`ask` fetches the map from one of those nodes, or raises a `ViewqError`."""
        self._given = list(given)
        self._ask = ask
        self._due = math.inf
        self._is_refused = False
        self._token_refusal = (-math.inf, "")
        self.learned: list[str] = []

    def note_answer(self, status: int, *, is_ping: bool) -> None:
        """A node that has lost its majority answers pings, and refuses calls."""
        if not is_ping:
            self._is_refused = status in _CANNOT_SERVE
        if not self._is_refused:
            self._due = math.inf

    def note_retry(self) -> None:
        now = time.monotonic()
        if self._due == math.inf:
            self._due = now + random.uniform(*_FIRST_S)
        elif now >= self._due and (nodes := self.learned + self._given):
            self._due = now + random.uniform(*_INTERVAL_S)
            background.start(lambda: self._try(nodes))

    def refusal_since(self, began: float) -> AccessError | None:
        """Without the map a call can never follow the site, and no node there can say why."""
        asked_at, message = self._token_refusal
        return AccessError("unauthenticated", message) if asked_at >= began else None

    def _try(self, nodes: list[str]) -> None:
        asked_at = time.monotonic()
        try:
            self._ask(nodes)
        except ViewqError as error:  # The uplink may be down too.
            if error.code == "unauthenticated" and not isinstance(error, DistrustError):
                self._token_refusal = (asked_at, error.message)
