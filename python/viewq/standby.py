"""Keeps an idle connection to the node that a call would try second."""

import math
import random
import time

from viewq import background
from viewq.attempt import PING, Attempt
from viewq.nodes import Nodes

# A node's failure costs a whole fleet a connection at once, so each client picks a moment.
_EARLIEST_S = 0.25
_LATEST_S = 10.0  # Within 2 s, a warehouse's handshakes delayed all calls by up to a second.
_CHECK_S = 0.25

# Full nodes close one standby to take another, so replacements that follow each other slow down.
_LAPSE_S = 20.0
_PROMPT_DIALS = 2
_MAX_DOUBLINGS = 2


class Standby:
    """A hedged copy then needs no handshake. Like `Nodes` it takes no lock."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._check_at = -math.inf
        self._dials = 0
        self._lapses_at = -math.inf

    def tend(self) -> None:
        """Call it after an answer. While no node answers, a spare connection only adds load."""
        if (now := time.monotonic()) < self._check_at:
            return
        self._check_at = now + _CHECK_S
        if self._nodes.missing_standby() is not None:
            self._check_at = math.inf
            self._dials = self._dials + 1 if now < self._lapses_at else 1
            doublings = min(max(0, self._dials - _PROMPT_DIALS), _MAX_DOUBLINGS)
            background.start(
                lambda: self._dial_after(random.uniform(_EARLIEST_S, _LATEST_S * 2**doublings))
            )

    def _dial_after(self, delay_s: float) -> None:
        time.sleep(delay_s)
        if (place := self._nodes.missing_standby()) is None:
            self._check_at = -math.inf
        else:
            # A request is needed too, or the node's TLS tickets would stay unread in the socket.
            Attempt(self._nodes, place, PING).start(self._note_end)

    def _note_end(self, ping: Attempt) -> None:
        if ping.answer is None or ping.is_astray or ping.answer.status != 200:
            self._nodes.put_last(ping.place)
        self._lapses_at = time.monotonic() + _LAPSE_S
        self._check_at = -math.inf
