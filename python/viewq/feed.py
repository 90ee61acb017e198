"""Follows the feed of events from page to page."""

from collections.abc import Callable, Iterator

from viewq.records import EventPage

_WAIT_MS = 50_000


def pages_after(
    after: str | None, read: Callable[[str | None, int], EventPage]
) -> Iterator[EventPage]:
    """`read` takes a cursor and a wait."""
    # The first read does not wait, since each new copy of one after "now" would begin later.
    page = read(after, 0)
    while True:
        yield page
        page = read(page.next, _WAIT_MS)
