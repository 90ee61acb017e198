"""Finds a client's zones when they have gone elsewhere, as after a promotion."""

import contextlib
import math
import random
import time
from collections.abc import Callable, Iterable, Sequence

from viewq import background
from viewq.errors import AccessError, DistrustError, ViewqError

_FIRST_S = (2.0, 10.0)
_INTERVAL_S = (30.0, 60.0)
_MAX_REMEMBERED = 1_024
_OTHERS_AT_ONCE = 8


class StandbySite:
    """While calls get no whole answer, asks the standby's nodes for the map now and then.

    If those have no news, it asks others of all the nodes that the client has heard of. They get no
    other request, since a whole fleet's retries would fill the site's uplink. Like `Nodes` it takes
    no lock.
    """

    def __init__(
        self,
        given: Sequence[str],
        ask: Callable[[list[str]], bool],
        is_in_use: Callable[[str], bool],
    ) -> None:
        """`ask` fetches the map from one of those nodes, and says if it is news, or raises."""
        self._given = list(given)
        self._ask = ask
        self._is_in_use = is_in_use
        self._due = math.inf
        self._token_refusal = (-math.inf, "")
        self._heard_of: list[str] = []
        self.learned: list[str] = []

    def learn(self, keepers: Sequence[str], members: Iterable[str]) -> None:
        self._heard_of = list(dict.fromkeys([*keepers, *members, *self._heard_of]))[
            :_MAX_REMEMBERED
        ]
        self.learned = list(keepers)

    def note_whole_answer(self) -> None:
        self._due = math.inf

    def note_unserved(self) -> None:
        """Call it at each retry, and when a call ends without a whole answer."""
        now = time.monotonic()
        if self._due == math.inf:
            self._due = now + random.uniform(*_FIRST_S)
        elif now >= self._due:
            self._due = now + random.uniform(*_INTERVAL_S)
            background.start(self._search)

    def refusal_since(self, began: float) -> AccessError | None:
        """Without the map a call can never follow the site, and no node there can say why."""
        asked_at, message = self._token_refusal
        return AccessError("unauthenticated", message) if asked_at >= began else None

    def _search(self) -> None:
        keepers = self.learned + self._given
        if keepers and self._ask_keepers(keepers):
            return
        others = [it for it in self._heard_of if it not in keepers and not self._is_in_use(it)]
        if others:
            with contextlib.suppress(ViewqError):
                self._ask(random.sample(others, min(len(others), _OTHERS_AT_ONCE)))

    def _ask_keepers(self, keepers: list[str]) -> bool:
        asked_at = time.monotonic()
        try:
            return self._ask(keepers)
        except ViewqError as error:  # The uplink may be down too.
            if error.code == "unauthenticated" and not isinstance(error, DistrustError):
                self._token_refusal = (asked_at, error.message)
            return False
