"""Waits that end when they are due, and that let signal handlers run."""

import collections
import contextlib
import math
import queue
import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

_T = TypeVar("_T")

# Only the main thread runs signal handlers, and a signal that another thread gets does not wake it.
_MAIN_THREADS_LONGEST_WAIT_S = 0.25


def acquire_by(acquire: Callable[[bool, float], bool], deadline: float) -> bool:
    """Calls a lock's `acquire`, and returns whether that succeeded by the monotonic deadline."""
    is_main = threading.get_ident() == threading.main_thread().ident
    longest_s = _MAIN_THREADS_LONGEST_WAIT_S if is_main else threading.TIMEOUT_MAX
    while not acquire(True, max(0, min(deadline - time.monotonic(), longest_s))):
        if time.monotonic() >= deadline:
            return False
    return True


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
        with contextlib.suppress(RuntimeError):  # It is released already.
            self._news.release()

    def get(self, timeout: float = math.inf) -> _T:
        """Raises `queue.Empty` if nothing comes within so many seconds."""
        deadline = time.monotonic() + timeout
        while not self._items:
            if not acquire_by(self._news.acquire, deadline):
                raise queue.Empty
        return self._items.popleft()
