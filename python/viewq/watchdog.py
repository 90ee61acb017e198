"""Ends the waits whose own timeouts are late.

A lock's timeout leaves out the device's sleep. On macOS, and in builds without `sem_clockwait`, it
also grows by as much as the wall clock is set back. `time.sleep` does not go by that clock.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable, Iterator

from viewq import background, clock
from viewq.process import PerProcess

ROUND_S = 0.1


class _Watchdog:
    """One thread for all waits, since a thousand handlers that polled would starve the renewals.

    It runs only while something waits. Nobody waits for a lock here, so signal handlers may call.
    """

    def __init__(self) -> None:
        self.waits: dict[object, tuple[float, Callable[[], object]]] = {}
        self._duty = threading.Lock()  # Taken on behalf of the thread.

    def start(self) -> None:
        if self._duty.acquire(blocking=False):
            try:
                background.start(self._run)
            except BaseException:
                self._go_off_duty()
                raise

    def _run(self) -> None:
        while True:
            time.sleep(ROUND_S)
            now = clock.now()
            for due, wake in self.waits.copy().values():
                if now >= due:
                    wake()
            if not self.waits:
                self._go_off_duty()
                # A wait that has begun since may have found the duty still taken.
                if not (self.waits and self._duty.acquire(blocking=False)):
                    return

    def _go_off_duty(self) -> None:
        with contextlib.suppress(RuntimeError):  # A Ctrl-C in `start` can leave two threads.
            self._duty.release()


_watchdog = PerProcess(_Watchdog)


@contextlib.contextmanager
def waking_at(due: float, wake: Callable[[], object]) -> Iterator[None]:
    """Calls `wake` in each round in which the block is still running after `due`, by `clock`."""
    watchdog, key = _watchdog.get(), object()
    try:
        if due < math.inf:
            watchdog.waits[key] = due, wake
            watchdog.start()
        yield
    finally:
        watchdog.waits.pop(key, None)
