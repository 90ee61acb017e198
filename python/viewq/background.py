"""Threads that a signal handler can start, wherever its signal has come."""

import _thread
import concurrent.futures
import contextvars
from collections.abc import Callable
from typing import TypeVar

from viewq import tls

_T = TypeVar("_T")


def start(work: Callable[[], None]) -> None:
    """A `Thread` needs a lock to begin, which one that a signal handler interrupted may hold."""

    def run() -> None:
        try:
            work()
        finally:
            tls.note_end_of_thread()

    _thread.start_new_thread(run, ())


def future_of(work: Callable[[], _T]) -> concurrent.futures.Future[_T]:
    """A pool would not do: claims that wait would fill it, and hold up the program's exit."""
    future: concurrent.futures.Future[_T] = concurrent.futures.Future()
    future.set_running_or_notify_cancel()
    context = contextvars.copy_context()

    def run() -> None:
        try:
            future.set_result(context.run(work))
        except BaseException as error:
            future.set_exception(error)

    start(run)
    return future
