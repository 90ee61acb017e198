"""Carries calls, and their cancellation, between an event loop and threads."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import math
import time
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable
from typing import Any, TypeVar

from viewq import background
from viewq.cancelling import Scope
from viewq.errors import NoAnswerError
from viewq.outcome import LOG
from viewq.transport import Transport

_T = TypeVar("_T")

_MAX_READS = 16  # As many as a client keeps idle connections. Calls that may wait are not counted.
_SETTLING_S = 1.0  # After that it goes on in the background, so that no outage holds up a cancel.
_HEAD_START_S = 2.0  # A feed that cannot begin must not stop the client's other calls.


def _start(work: Callable[[], _T]) -> concurrent.futures.Future[_T]:
    """A pool would not do: claims that wait would fill it, and hold up the program's exit."""
    future: concurrent.futures.Future[_T] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()
    context = contextvars.copy_context()

    def run() -> None:
        try:
            future.set_result(context.run(work))
        except BaseException as error:
            future.set_exception(error)

    background.start(run)
    return future


def on_thread(work: Callable[[], _T]) -> asyncio.Future[_T]:
    return asyncio.wrap_future(_start(work))


class Turns:
    """Lets so many calls go on at once, in the order in which they came.

    A `Semaphore` would need a task for each wait that has a limit, and later calls overtake those.
    """

    def __init__(self, at_once: int) -> None:
        self._free = at_once
        self._line: OrderedDict[asyncio.Future[None], None] = OrderedDict()

    @contextlib.asynccontextmanager
    async def one_by(self, deadline: float) -> AsyncIterator[None]:
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._line[turn] = None
        self._admit()
        try:
            if not turn.done():
                wait_s = deadline - time.monotonic()
                await asyncio.wait([turn], timeout=wait_s if math.isfinite(wait_s) else None)
            if not turn.done():
                raise NoAnswerError("no_answer", "The timeout passed behind earlier calls.")
            yield
        finally:
            self._line.pop(turn, None)
            self._free += turn.done()
            self._admit()

    def _admit(self) -> None:
        if self._free and self._line:
            self._free -= 1
            first, _ = self._line.popitem(last=False)
            first.set_result(None)


class Calls:
    """One client's calls."""

    def __init__(self, transport: Transport) -> None:
        self.reads = Turns(_MAX_READS)
        self.deadline = transport.deadline
        self._settling: set[asyncio.Future[None]] = set()
        self._ahead: list[tuple[concurrent.futures.Future[Any], float]] = []

    def start_ahead(self, work: Callable[[], _T]) -> concurrent.futures.Future[_T]:
        """Starts a call that nobody can await yet. Later calls give it a moment to end."""
        call = _start(work)
        self._ahead.append((call, time.monotonic() + _HEAD_START_S))
        return call

    async def make(
        self, work: Callable[[], _T], undo: Callable[[_T], None], waited_s: float = 0
    ) -> _T:
        """`undo` gets a result that its caller will never see, even one that had just come."""
        scope = Scope(waited_s)
        self._ahead = [(earlier, due) for earlier, due in self._ahead if not earlier.done()]
        ahead = list(self._ahead)

        def in_order() -> _T:
            for earlier, due in ahead:
                concurrent.futures.wait([earlier], max(0, due - time.monotonic()))
            return scope.run(work)

        call = _start(in_order)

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
