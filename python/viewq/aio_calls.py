"""Carries calls, and their cancellation, between an event loop and threads."""

import asyncio
import contextlib
import math
import time
import weakref
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable
from typing import TypeVar

from viewq import background
from viewq.aio_start import FeedStart
from viewq.cancelling import Scope
from viewq.errors import NoAnswerError
from viewq.outcome import LOG
from viewq.transport import Transport

_T = TypeVar("_T")

_MAX_READS = 16  # As many as a client keeps idle connections. Calls that may wait are not counted.
_SETTLING_S = 1.0  # After that it goes on in the background, so that no outage holds up a cancel.
_SHARED_TURN_S = 0.5  # A read that takes longer may be stuck, and holds up only its own zone.


def on_thread(work: Callable[[], _T]) -> asyncio.Future[_T]:
    return asyncio.wrap_future(background.future_of(work))


class Turns:
    """Lets so many calls go on at once, in the order in which they came.

    A `Semaphore` would need a task for each wait that has a limit, and later calls overtake those.
    """

    def __init__(self, at_once: int) -> None:
        self._at_once = at_once
        self._admitted: set[asyncio.Future[None]] = set()
        self._line: OrderedDict[asyncio.Future[None], None] = OrderedDict()

    @contextlib.asynccontextmanager
    async def one_by(self, deadline: float, longest_s: float = math.inf) -> AsyncIterator[None]:
        """A call that goes on for more than `longest_s` no longer counts."""
        loop = asyncio.get_running_loop()
        turn: asyncio.Future[None] = loop.create_future()
        expiry = None
        self._line[turn] = None
        self._admit()
        try:
            if not turn.done():
                wait_s = deadline - time.monotonic()
                await asyncio.wait([turn], timeout=wait_s if math.isfinite(wait_s) else None)
            if not turn.done():
                raise NoAnswerError("no_answer", "The timeout passed behind earlier calls.")
            if math.isfinite(longest_s):
                expiry = loop.call_later(longest_s, self._end, turn)
            yield
        finally:
            if expiry:
                expiry.cancel()
            self._end(turn)

    def _end(self, turn: asyncio.Future[None]) -> None:
        self._line.pop(turn, None)
        self._admitted.discard(turn)
        self._admit()

    def _admit(self) -> None:
        if len(self._admitted) < self._at_once and self._line:
            first, _ = self._line.popitem(last=False)
            self._admitted.add(first)
            first.set_result(None)


class Calls:
    """One client's calls."""

    def __init__(self, transport: Transport) -> None:
        self._deadline = transport.deadline
        self._reads = Turns(_MAX_READS)
        self._reads_by_zone = weakref.WeakValueDictionary[str | None, Turns]()
        self._settling: set[asyncio.Future[None]] = set()
        self.feed_starts = weakref.WeakSet[FeedStart]()

    def reads_in(self, zone: str | None) -> Turns:
        return self._reads_by_zone.setdefault(zone, Turns(_MAX_READS))

    async def let_feeds_begin(self, zone: str | None) -> None:
        for start in list(self.feed_starts):
            await start.precede(zone)

    @contextlib.asynccontextmanager
    async def turn(self, zone: str | None, own: Turns, wait_ms: int) -> AsyncIterator[None]:
        """`own` are a session's turns, or those of `reads_in`."""
        deadline = self._deadline(wait_ms)
        async with own.one_by(deadline):
            await self.let_feeds_begin(zone)
            if own is self._reads_by_zone.get(zone):
                async with self._reads.one_by(deadline, _SHARED_TURN_S):
                    yield
            else:
                yield

    async def make(
        self, work: Callable[[], _T], undo: Callable[[_T], None], waited_s: float = 0
    ) -> _T:
        """`undo` gets a result that its caller will never see, even one that had just come."""
        scope = Scope(waited_s)
        call = background.future_of(lambda: scope.run(work))

        def settle() -> None:
            try:
                if call.exception() is None:
                    undo(call.result())
            except Exception as error:
                LOG.warning("The tasks of a cancelled claim stay with its worker: %s", error)

        try:
            return await asyncio.wrap_future(call)
        except asyncio.CancelledError:
            scope.cancel()
            self._settling.add(settling := on_thread(settle))
            settling.add_done_callback(self._settling.discard)
            await asyncio.wait([settling], timeout=_SETTLING_S)
            raise

    async def settle(self) -> None:
        await asyncio.sleep(0)  # A task that has just been cancelled has yet to hear of it.
        if self._settling:
            await asyncio.wait(self._settling, timeout=2 * _SETTLING_S)
