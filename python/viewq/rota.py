"""Where one call's copies go, and how long it pauses when every node has failed it."""

import collections

from viewq.addresses import Place
from viewq.nodes import PROBE_INTERVAL_S, Nodes

MAX_BACKOFF_S = 1.0

_FIRST_BACKOFF_S = 0.02
_LONGEST_DIAL_GAP_S = 0.2  # While all nodes are down. Callers add as much again at random.
# One address may be a balancer's that passes TLS through, with just one faulty node behind it.
_FAILURES_THAT_CONFIRM = 8


class Rota:
    """It asks for the nodes at each turn, since more may have been learned during the call."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._tried: set[Place] = set()
        self._first: Place | None = None
        self._began_as_usual = False
        self._failures = 0
        self._has_reached_any = False
        self._backoff_s = _FIRST_BACKOFF_S
        self._distrusted: set[Place] = set()
        self._confirmations = 0
        self._refused: set[Place] = set()
        self.were_all_down = False

    def peek(self) -> Place:
        """After a round's first place come those that need no handshake.

        Not if the call began at a new place: it may have been turned away from those on purpose.
        """
        places = self._nodes.places()
        untried = [place for place in places if place not in self._tried] or places
        if len(untried) == len(places) or not self._began_as_usual:
            return untried[0]
        return next(filter(self._nodes.has_idle, untried), untried[0])

    def next(self) -> Place:
        if self._tried.issuperset(self._nodes.places()):
            self._tried.clear()
        self._tried.add(place := self.peek())
        if self._first is None:
            self._first, self._began_as_usual = place, self._nodes.has_idle(place)
        return place

    def note_answer(self, place: Place) -> None:
        """The first choice's answer is no news, and must not undo what was learned meanwhile."""
        if place != self._first:
            self._nodes.prefer(place)

    def note_failure(
        self, place: Place, *, is_distrusted: bool, is_out_of_reach: bool, is_refused: bool = False
    ) -> float:
        """Returns the pause. Nodes that return together meet a whole fleet, so it dials singly."""
        if is_refused:
            self._refused.add(place)
        else:
            self._refused.discard(place)
        self.were_all_down |= self._refused.issuperset(self._nodes.places())
        pause_s = self._pause_by_rounds(place, is_distrusted, is_out_of_reach)
        if not self.were_all_down:
            return pause_s
        gap_s = min(self._backoff_s, _LONGEST_DIAL_GAP_S)
        return gap_s if is_refused else max(gap_s, pause_s)

    def _pause_by_rounds(self, place: Place, is_distrusted: bool, is_out_of_reach: bool) -> float:
        """That comes after as many failures as there are places."""
        places = self._nodes.places()
        self._tried.add(place)
        if is_distrusted:
            self._distrusted.add(place)
        else:
            self._distrusted.discard(place)
        is_suspect = self._are_most_distrusted(places)
        self._confirmations = self._confirmations + 1 if is_suspect else 0
        self._has_reached_any |= not is_out_of_reach
        self._failures += 1
        if self._failures < len(places):
            return 0
        self._failures = 0
        has_reached_any, self._has_reached_any = self._has_reached_any, False
        if not has_reached_any:
            return PROBE_INTERVAL_S / 2  # The network is gone, so a try costs no node anything.
        pause_s = self._backoff_s
        if not is_suspect or self.is_hopeless:  # Wrong settings should be reported soon.
            self._backoff_s = min(2 * pause_s, MAX_BACKOFF_S)
        return pause_s

    @property
    def is_hopeless(self) -> bool:
        """Whether a round has just ended, and most nodes keep failing TLS or are strangers."""
        return self._failures == 0 and self._confirmations >= _FAILURES_THAT_CONFIRM

    def _are_most_distrusted(self, places: list[Place]) -> bool:
        """Half of a name's IPs are enough, since one node's name may also have an unused IPv6."""
        ips = collections.Counter(place.address for place in places)
        bad = collections.Counter(place.address for place in places if place in self._distrusted)
        return 2 * sum(2 * bad[address] >= count for address, count in ips.items()) > len(ips)
