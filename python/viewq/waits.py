"""Waits that end when they are due, and that let signal handlers run."""

import collections
import concurrent.futures
import contextlib
import math
import queue
import threading
import time
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from viewq import clock, watchdog

_T = TypeVar("_T")

# Only the main thread runs signal handlers, and a signal that another thread gets does not wake it.
_MAIN_THREADS_LONGEST_WAIT_S = 0.25


def acquire_by(acquire: Callable[[bool, float], bool], deadline: float) -> bool:
    """Calls a lock's `acquire`, and returns whether that succeeded by the monotonic deadline."""
    while not acquire(True, max(0, min(deadline - time.monotonic(), _longest_wait_s()))):
        if time.monotonic() >= deadline:
            return False
    return True


def await_first(due: float, *futures: concurrent.futures.Future[Any]) -> None:
    """Returns when one of them is done, or by `due` on `clock`. It may return sooner."""
    late: concurrent.futures.Future[None] = concurrent.futures.Future()
    with watchdog.waking_at(due, lambda: _finish(late)):
        wait_s = min(due - clock.now(), threading.TIMEOUT_MAX)
        concurrent.futures.wait([late, *futures], wait_s, concurrent.futures.FIRST_COMPLETED)


def _finish(future: concurrent.futures.Future[None]) -> None:
    with contextlib.suppress(concurrent.futures.InvalidStateError):  # It is done already.
        future.set_result(None)


def _longest_wait_s() -> float:
    is_main = threading.get_ident() == threading.main_thread().ident
    return _MAIN_THREADS_LONGEST_WAIT_S if is_main else threading.TIMEOUT_MAX


class Inbox(Generic[_T]):
    """A queue for one reader, to which any thread or signal handler may add.

    `queue.Queue` has a lock that a signal handler could find taken. Before Python 3.13,
    `SimpleQueue.get` waits for ever if its timeout passes just as it begins or is interrupted.
    """

    def __init__(self) -> None:
        self._items: collections.deque[_T] = collections.deque()
        self._news = threading.Lock()  # Released after each addition.

    def put(self, item: _T) -> None:
        self._items.append(item)
        self._wake()

    def _wake(self) -> None:
        with contextlib.suppress(RuntimeError):  # It is released already.
            self._news.release()

    def get(self, timeout: float = math.inf) -> _T:
        """Raises `queue.Empty` if nothing comes within so many seconds."""
        deadline = clock.now() + timeout
        while not self._items:
            if (wait_s := min(deadline - (now := clock.now()), _longest_wait_s())) <= 0:
                raise queue.Empty
            with watchdog.waking_at(now + wait_s, self._wake):
                self._news.acquire(True, wait_s)
        return self._items.popleft()
