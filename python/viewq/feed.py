"""Iterators over pages. Unlike generators, they go on after an error, and then skip nothing."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from operator import attrgetter
from typing import Any, TypeVar

from viewq.records import Event, EventPage

_T = TypeVar("_T")

_WAIT_MS = 50_000


class EventPages(Iterator[EventPage]):
    """Follows the feed of events without end."""

    def __init__(self, after: str | None, read: Callable[[str | None, int], EventPage]) -> None:
        """`read` takes a cursor and a wait."""
        self._read = read
        # The first read does not wait, since each new copy of one after "now" would begin later.
        self._next = after, 0

    def __next__(self) -> EventPage:
        page = self._read(*self._next)
        self._next = page.next, _WAIT_MS
        return page


class ListingPages(Iterator[Mapping[str, Any]]):
    """Ends after the page that has no `next`."""

    def __init__(self, read: Callable[[dict[str, str]], Mapping[str, Any]]) -> None:
        """`read` takes what to add to the query."""
        self._read = read
        self._cursor: dict[str, str] | None = {}

    def __next__(self) -> Mapping[str, Any]:
        if self._cursor is None:
            raise StopIteration
        page = self._read(self._cursor)
        self._cursor = {"after": page["next"]} if "next" in page else None
        return page


class Flattened(Iterator[_T]):
    def __init__(self, pages: Iterator[Iterable[_T]]) -> None:
        self._pages = pages
        self._rest: deque[_T] = deque()

    def __next__(self) -> _T:
        while not self._rest:
            self._rest.extend(next(self._pages))
        return self._rest.popleft()


def events_in(pages: Iterator[EventPage]) -> Iterator[Event]:
    return Flattened(map(attrgetter("events"), pages))
