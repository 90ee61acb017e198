"""Carries calls, and their cancellation, between an event loop and threads."""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import inspect
from collections.abc import Awaitable, Callable
from typing import TypeVar

from viewq import background
from viewq.cancelling import Scope
from viewq.job import Job, JobStoppedError, StopReason
from viewq.outcome import LOG

_T = TypeVar("_T")

_MAX_READS = 16  # As many as a client keeps idle connections. Calls that may wait are not counted.
_SETTLING_S = 1.0  # After that it goes on in the background, so that no outage holds up a cancel.
_POLL_S = 0.02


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


class Calls:
    """One client's calls."""

    def __init__(self) -> None:
        self.reads = asyncio.Semaphore(_MAX_READS)
        self._settling: set[asyncio.Future[None]] = set()

    async def make(self, work: Callable[[], _T], undo: Callable[[_T], None]) -> _T:
        """`undo` gets a result that its caller will never see, even one that had just come."""
        scope = Scope()
        call = _start(lambda: scope.run(work))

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


def run_handler(
    loop: asyncio.AbstractEventLoop, handler: Callable[[Job], Awaitable[object]], job: Job
) -> object:
    """Blocks until the coroutine has ended, also after a cancel: till then it may be moving."""
    tasks: list[asyncio.Task[object] | None] = []
    cancelled_for: StopReason | None = None

    async def handle() -> object:
        tasks.append(asyncio.current_task())
        if (reason := job.stop_reason) in ("lost", "lapsed"):  # The loop may have been blocked.
            raise JobStoppedError(reason)
        returned: object = handler(job)  # A plain function has done its work by now.
        return await returned if inspect.isawaitable(returned) else returned

    ended = asyncio.run_coroutine_threadsafe(handle(), loop)
    while not (ended.done() or loop.is_closed()):
        if cancelled_for is None and tasks and tasks[0] and (cancelled_for := job.stop_reason):
            loop.call_soon_threadsafe(tasks[0].cancel, cancelled_for)
        with contextlib.suppress(
            concurrent.futures.TimeoutError, concurrent.futures.CancelledError
        ):
            ended.exception(_POLL_S)
    if ended.cancelled() or not ended.done():
        raise JobStoppedError(cancelled_for or "stopping")
    return ended.result()
