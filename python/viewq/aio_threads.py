"""Follows the work that an asyncio handler gives to an executor, as with `asyncio.to_thread`.

Cancelling its `await` does not end such work, so the device may move on after the handler's end.
asyncio has no hook for this, so the loop's `run_in_executor` is wrapped. Other tasks see no change.
"""

import asyncio
import contextvars
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any

# Of the handler that is the present task, or has started it.
_unfinished: contextvars.ContextVar[set[Future[Any]]] = contextvars.ContextVar("unfinished")


def follow(unfinished: set[Future[Any]]) -> None:
    """From now on, keeps in that set the work of this task and of those that it starts."""
    loop = asyncio.get_running_loop()
    if not isinstance(loop.run_in_executor, _Following):
        vars(loop)["run_in_executor"] = _Following(loop.run_in_executor)
    _unfinished.set(unfinished)


class _Following:
    def __init__(self, run_in_executor: Callable[..., asyncio.Future[Any]]) -> None:
        self._run_in_executor = run_in_executor

    def __call__(
        self, executor: Executor | None, func: Callable[..., object], *args: object
    ) -> asyncio.Future[Any]:
        if (unfinished := _unfinished.get(None)) is None:
            return self._run_in_executor(executor, func, *args)
        if executor is None:
            work, awaited = self._run_in_default_executor(lambda: func(*args))
        else:
            awaited = asyncio.wrap_future(work := executor.submit(func, *args))
        unfinished.add(work)
        work.add_done_callback(unfinished.discard)
        return awaited

    def _run_in_default_executor(
        self, call: Callable[[], object]
    ) -> tuple[Future[Any], asyncio.Future[Any]]:
        """The loop shows neither that executor nor its futures."""
        work: Future[Any] = Future()

        def run() -> object:
            if not work.set_running_or_notify_cancel():
                return None
            try:
                return call()
            finally:
                work.set_result(None)

        awaited = self._run_in_executor(None, run)
        awaited.add_done_callback(lambda _: work.cancel())  # It fails once the work has begun.
        return work, awaited
