"""Runs an asyncio worker's coroutines on the event loop, for the blocking worker's threads."""

import asyncio
import concurrent.futures
import contextvars
import inspect
import math
import threading
import time
from collections.abc import Awaitable, Callable
from typing import Any

from viewq import aio_threads, clock, waits
from viewq.job import HALTING_SHARE, Job, JobStoppedError, StopReason
from viewq.outcome import LOG
from viewq.worker_loop import LONGEST_NAP_S, STOP_PATIENCE_S

# The task of the handler or `on_completed` that is the present one, or has started it.
ORIGIN: contextvars.ContextVar[asyncio.Task[object] | None] = contextvars.ContextVar("origin")


class Callbacks:
    def __init__(self, has_run_ended: Callable[[], bool]) -> None:
        """`has_run_ended` tells whether the worker's `run` has returned, or been cancelled."""
        self._loop = asyncio.get_running_loop()
        self._has_run_ended = has_run_ended
        self._begun: set[asyncio.Future[object]] = set()
        self._halting: set[Job] = set()  # Their handlers have ended, and may have left threads.

    def handle(self, handler: Callable[[Job], Awaitable[object]], job: Job) -> object:
        """Blocks for as long as the device may be moving, also after a cancel."""
        on_threads: set[concurrent.futures.Future[Any]] = set()
        try:
            return self._run(handler, job, on_threads)
        except BaseException:
            # The device has this long to halt. A thread that outlasts it is not moving it.
            halts_by = clock.now() + HALTING_SHARE * job._tenure.lease_ms / 1000
            job._stop_leftovers()
            self._halting.add(job)
            while clock.now() < halts_by and (left := [*on_threads.copy()]):
                waits.await_first(min(halts_by, clock.now() + LONGEST_NAP_S), *left)
            self._halting.discard(job)
            raise

    def delay_exit_for(self, report: Callable[[], object]) -> None:
        """Python waits for such threads as it exits, but would not for the reports after them."""

        def linger() -> None:
            while self._halting:
                time.sleep(LONGEST_NAP_S)
            report()

        if self._halting:
            threading.Thread(target=linger, name="viewq exit", daemon=False).start()

    def _run(
        self,
        handler: Callable[[Job], Awaitable[object]],
        job: Job,
        on_threads: set[concurrent.futures.Future[Any]],
    ) -> object:
        tasks: list[asyncio.Task[object] | None] = []

        async def run() -> object:
            tasks.append(asyncio.current_task())
            ORIGIN.set(tasks[0])
            aio_threads.follow(on_threads)
            if (late := job.stop_reason) in ("lost", "lapsed"):  # The loop may have been blocked.
                raise JobStoppedError(late)
            returned: object = handler(job)  # A plain function has done its work by now.
            return await returned if inspect.isawaitable(returned) else returned

        def cancel(reason: StopReason) -> None:
            if tasks and tasks[0]:
                tasks[0].cancel(reason)
            elif not ended.done():  # The handler is about to begin.
                self._loop.call_soon(cancel, reason)

        ended = asyncio.run_coroutine_threadsafe(run(), self._loop)
        cancelled_for = self._watch(job, ended, cancel)
        if ended.done() and not ended.cancelled():
            return ended.result()
        if cancelled_for is None and not (self._has_run_ended() or self._loop.is_closed()):
            raise asyncio.CancelledError("The handler was cancelled, and not by its worker.")
        job._given.add(cancelled_for := cancelled_for or "stopping")
        raise JobStoppedError(cancelled_for)

    def _watch(
        self,
        job: Job,
        ended: concurrent.futures.Future[object],
        cancel: Callable[[StopReason], None],
    ) -> StopReason | None:
        """Waits for the handler's end, and returns why it was last cancelled, if it was."""
        reason: StopReason | None = None
        cancelled_for: StopReason | None = None
        while not (ended.done() or self._loop.is_closed()):
            before, reason = reason, job.stop_reason
            if reason is None:
                job._nap(math.inf, ended)
                continue
            if before is None:  # A second cancel would interrupt a handler that is braking.
                self._loop.call_soon_threadsafe(cancel, cancelled_for := reason)
            waits.await_first(clock.now() + LONGEST_NAP_S, ended)
        return cancelled_for

    def begin(self, returned: object) -> None:
        """Takes what `on_completed` returned, and runs an awaitable up to its first suspension.

        So a `stop` in it comes before the next task's handler, and a wait delays no renewal.
        """

        async def run(awaitable: Awaitable[object]) -> object:
            ORIGIN.set(asyncio.current_task())
            return await awaitable

        async def start(awaitable: Awaitable[object]) -> None:
            self._begun.add(task := asyncio.create_task(run(awaitable)))
            task.add_done_callback(self._end)
            await asyncio.sleep(0)

        if inspect.isawaitable(returned):
            started = asyncio.run_coroutine_threadsafe(start(returned), self._loop)
            waits.await_first(clock.now() + LONGEST_NAP_S, started)

    async def finish(self) -> None:
        if self._begun:
            await asyncio.wait(self._begun, timeout=STOP_PATIENCE_S)

    def _end(self, task: asyncio.Future[object]) -> None:
        self._begun.discard(task)
        if not task.cancelled() and task.exception():
            LOG.error("on_completed failed.", exc_info=task.exception())
