"""Has a second node send word when one that holds a waiting call seems silent.

Pings alone would need to be ten times as frequent, from every idle device of a fleet.
"""

import math
import time
from collections.abc import Callable

from viewq.addresses import Place
from viewq.attempt import Attempt, Message
from viewq.credentials import Credentials
from viewq.nodes import Nodes

_WAIT_S = 55
_REST_S = 1.0  # After word or a failure. A node that is cut off doubts every other.

Listener = Callable[[Attempt], None]


class _Watch:
    def __init__(self) -> None:
        self.listeners: set[Listener] = set()
        self.poll: Attempt | None = None
        self.not_before = -math.inf
        self.turn = 0


class Doubts:
    """All calls that wait at one node share one long poll, which outlasts them.

    Like `Nodes` it takes no lock. A race costs a second poll, or leaves a call to its pings.
    """

    def __init__(self, nodes: Nodes, credentials: Credentials) -> None:
        self._nodes = nodes
        self._credentials = credentials
        self._watches: dict[str, _Watch] = {}
        self._polls: set[Attempt] = set()
        self._is_closed = False

    def watch(self, place: Place, listener: Listener) -> Attempt | None:
        """Returns the poll, if there can be one. `listener` gets it when it has ended."""
        others = [
            other
            for other in self._nodes.places()
            if other.address != place.address and self._nodes.is_member(other)
        ]
        if not others or (name := self._nodes.names.get(place.address)) is None:
            return None
        watch = self._watches.setdefault(name, _Watch())
        watch.listeners.add(listener)
        if (poll := watch.poll) is None and time.monotonic() >= watch.not_before:
            path = f"/v1/node/doubt?node={name}&wait_ms={_WAIT_S * 1000}"
            message = Message("GET", path, self._credentials(), wait_s=_WAIT_S)
            watch.poll = poll = Attempt(self._nodes, others[watch.turn % len(others)], message)
            self._polls.add(poll)
            if self._is_closed:
                poll.abandon()
            poll.start(lambda ended: self._tell(watch, ended))
        return poll

    def forget(self, listener: Listener) -> None:
        for watch in list(self._watches.values()):
            watch.listeners.discard(listener)

    def close(self) -> None:
        self._is_closed = True
        for poll in list(self._polls):
            poll.abandon()

    def _tell(self, watch: _Watch, poll: Attempt) -> None:
        self._polls.discard(poll)
        if verdict_of(poll) is not False:
            watch.not_before = time.monotonic() + _REST_S
            watch.turn += 1
        watch.poll = None
        for listener in list(watch.listeners):
            listener(poll)


def verdict_of(poll: Attempt) -> bool | None:
    """Returns whether the node is doubted, or None if the poll has failed."""
    match poll.answer and not poll.is_astray and poll.answer.body:
        case {"doubted": bool() as is_doubted}:
            return is_doubted
        case _:
            return None
