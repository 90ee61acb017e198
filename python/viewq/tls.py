"""Makes each call into OpenSSL without blocking, and keeps a `fork` from coming in the middle.

OpenSSL runs without Python's global lock, and takes locks of its own. In a child, one that another
thread held at the fork would stay taken for ever.
"""

import collections
import contextlib
import os
import ssl
import threading
import time
from collections.abc import Callable
from pathlib import Path
from selectors import EVENT_READ, EVENT_WRITE, DefaultSelector
from typing import TypeVar

_T = TypeVar("_T")

_POLL_S = 0.001
_LONGEST_END_S = 5.0

# Of threads. Each joins its own set before it looks at the other, so one of the two sees the other.
# A lock around all calls would have them wait for each other, and for every busy thread.
_calling: set[int] = set()
_forking: set[int] = set()
_one_fork = threading.RLock()  # So that the end of a fork may empty that set.

# The native ID of each of the last threads to end, and when another thread may have that ID.
_ending: collections.deque[tuple[int, float]] = collections.deque(maxlen=1024)


def between_forks(call: Callable[[], _T]) -> _T:
    """`call` must not block."""
    thread = threading.get_ident()
    try:
        _calling.add(thread)
        while _forking - {thread}:
            _calling.discard(thread)
            time.sleep(_POLL_S)
            _calling.add(thread)
        return call()
    finally:
        _calling.discard(thread)


def note_end_of_thread() -> None:
    """OpenSSL also takes a lock as it frees a thread's state, after that has left Python."""
    thread = threading.get_native_id()
    between_forks(lambda: _ending.append((thread, time.monotonic() + _LONGEST_END_S)))


def finish(
    secured: ssl.SSLSocket, call: Callable[[], _T], progressed: Callable[[], None] = lambda: None
) -> _T:
    """Repeats a call of the socket's until it is through. The socket's timeout is for each wait.

    `progressed` hears when bytes have moved that were not enough.
    """
    timeout_s, has_woken = secured.gettimeout(), False
    secured.setblocking(False)
    try:
        while True:
            try:
                return between_forks(call)
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as wanted:
                if has_woken:
                    progressed()
                is_read = isinstance(wanted, ssl.SSLWantReadError)
            with DefaultSelector() as selector:
                selector.register(secured, EVENT_READ if is_read else EVENT_WRITE)
                if not (has_woken := bool(selector.select(timeout_s))):
                    raise TimeoutError("timed out")
    finally:
        secured.settimeout(timeout_s)


def _before_fork() -> None:
    _forking.add(thread := threading.get_ident())
    while _calling - {thread} or _is_any_thread_ending():
        time.sleep(_POLL_S)


def _is_any_thread_ending() -> bool:
    now = time.monotonic()
    with contextlib.suppress(OSError):  # Only Linux lists them, and only there is `fork` usual.
        if ending := {str(thread) for thread, until in _ending.copy() if now < until}:
            return any(task.name in ending for task in Path("/proc/self/task").iterdir())
    return False


def _forget_threads() -> None:
    _calling.clear()
    _forking.clear()
    _ending.clear()


if hasattr(os, "register_at_fork"):
    # No hook after the fork in the parent is Python code: a signal's handler would run as that
    # began, and could raise. The hooks before it run in reverse order.
    os.register_at_fork(
        before=_before_fork, after_in_parent=_forking.clear, after_in_child=_forget_threads
    )
    os.register_at_fork(
        before=_one_fork.acquire,
        after_in_parent=_one_fork.release,
        after_in_child=_one_fork.release,
    )
