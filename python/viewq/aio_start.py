"""The start of a feed from "now", for which a program under asyncio does not wait."""

import asyncio
import time
from collections.abc import Callable, Iterator

from viewq import background
from viewq.errors import EventsExpiredError
from viewq.records import EventPage

_HEAD_START_S = 2.0  # A group that is away must not stop the calls that do not need it.


class FeedStart:
    """Reads the feed's place before later calls begin. If that fails, the feed says so."""

    def __init__(
        self, begin: Callable[[], Iterator[EventPage]], zone: str | None, zone_prefix: str
    ) -> None:
        """`begin` blocks until it has the place. `zone` is None for a feed of many zones."""
        self._begin = begin
        self._zone = zone
        self._zone_prefix = zone_prefix
        self._due = time.monotonic() + _HEAD_START_S
        self._pages: Iterator[EventPage] | None = None
        self._late_place: str | None = None
        self._is_awaited = False
        self._is_passed = False
        self._first_try = background.future_of(self._take_place)
        self._is_first_try_reported = False

    async def precede(self, zone: str | None) -> None:
        """Holds back a call in that zone, or with None, one that reads all zones."""
        if self._pages is not None or not self._covers(zone):
            return
        left_s = self._note_waiter()
        needs_same_group = zone is not None and zone == self._zone
        if not self._first_try.done() and (needs_same_group or left_s > 0):
            ended = asyncio.wrap_future(self._first_try)
            try:
                await asyncio.wait([ended], timeout=None if needs_same_group else left_s)
            finally:
                if not ended.cancel():
                    ended.exception()  # That is for the feed's reader, and not for asyncio's log.
        self._is_passed = True

    def pages(self) -> Iterator[EventPage]:
        """Blocks until the feed has its place. One thread at a time may call it."""
        self._note_waiter()
        if not self._is_first_try_reported:
            self._is_first_try_reported = True
            self._first_try.result()
        pages = self._pages or self._take_place()
        if self._late_place is None:
            return pages
        gap = EventsExpiredError(
            "events_expired",
            "The feed could not begin when it was made, so it may lack the events just after"
            " that. Follow from this error's `next` to go on without them.",
        )
        gap.next = self._late_place
        raise gap

    def _take_place(self) -> Iterator[EventPage]:
        pages = self._begin()
        if self._is_passed or (time.monotonic() > self._due and not self._is_awaited):
            self._late_place = next(pages).next
        self._pages = pages
        return pages

    def _note_waiter(self) -> float:
        """Returns what is left of the head start."""
        left_s = self._due - time.monotonic()
        if left_s > 0:
            self._is_awaited = True
        return left_s

    def _covers(self, zone: str | None) -> bool:
        if zone is None:
            return True
        return zone.startswith(self._zone_prefix) if self._zone is None else zone == self._zone
