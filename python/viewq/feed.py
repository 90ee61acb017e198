"""Iterators over pages. Unlike generators, they go on after an error, and then skip nothing."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from operator import attrgetter
from typing import Any, TypeVar

from viewq.records import Event, EventPage

_T = TypeVar("_T")
_LARGEST_PAGE = "1000"

_WAIT_MS = 50_000
_LONGEST_WAIT_MS = 60_000


def read_page(
    after: str | None, wait_ms: int, read: Callable[[str | None, int], EventPage]
) -> EventPage:
    """Waits only with a cursor, since each new copy of a read after "now" would begin later."""
    # An invalid wait is for the node to judge.
    if after not in (None, "now") or not 0 < wait_ms <= _LONGEST_WAIT_MS:
        return read(after, wait_ms)
    begun = time.monotonic()
    page = read(after, 0)
    left_ms = wait_ms - int(1000 * (time.monotonic() - begun))
    return page if page.events or left_ms <= 0 else read(page.next, left_ms)


class EventPages(Iterator[EventPage]):
    """Follows the feed of events without end."""

    def __init__(self, after: str | None, read: Callable[[str | None, int], EventPage]) -> None:
        """`read` takes a cursor and a wait."""
        self._read = read
        self._turn = threading.Lock()
        self._next = after, 0  # A reader of pages has a cursor to save at once.
        self._present = read(after, 0) if after == "now" else None

    def __next__(self) -> EventPage:
        with self._turn:
            page = self._present or self._read(*self._next)
            self._present = None
            self._next = page.next, _WAIT_MS
            return page


class ListingPages(Iterator[Mapping[str, Any]]):
    """Ends after the page that has no `next`. Only the first is small, as it is often enough."""

    def __init__(self, read: Callable[[dict[str, str]], Mapping[str, Any]]) -> None:
        """`read` takes what to add to the query."""
        self._read = read
        self._turn = threading.Lock()
        self._cursor: dict[str, str] | None = {}

    def __next__(self) -> Mapping[str, Any]:
        with self._turn:
            if self._cursor is None:
                raise StopIteration
            page = self._read(self._cursor)
            has_more = "next" in page
            self._cursor = {"after": page["next"], "limit": _LARGEST_PAGE} if has_more else None
            return page


class Flattened(Iterator[_T]):
    def __init__(self, pages: Iterator[Iterable[_T]]) -> None:
        self._pages = pages
        self._turn = threading.Lock()
        self._rest: deque[_T] = deque()

    def __next__(self) -> _T:
        with self._turn:
            while not self._rest:
                self._rest.extend(next(self._pages))
            return self._rest.popleft()


def events_in(pages: Iterator[EventPage]) -> Iterator[Event]:
    return Flattened(map(attrgetter("events"), pages))
