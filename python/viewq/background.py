"""Threads that a signal handler can start, wherever its signal has come."""

import _thread
from collections.abc import Callable


def start(work: Callable[[], None]) -> None:
    """A `Thread` needs a lock to begin, which one that a signal handler interrupted may hold."""
    _thread.start_new_thread(work, ())
