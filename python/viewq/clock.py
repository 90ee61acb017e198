"""The time by which leases are judged. It passes while the device sleeps, and cannot be set."""

import functools
import mmap
import time
from collections.abc import Callable

# Windows documents that both count sleep and hibernation.
_MONOTONIC_THROUGH_SLEEP = ("GetTickCount64()", "QueryPerformanceCounter()")

_UNKNOWN_SLEEP_S = 365 * 86_400.0
_LEAST_PARTING_S = 0.25  # Above a wall clock's tick, and what it drifts between two readings.


def now() -> float:
    """May jump ahead, so a wait that must not end early goes by `time.monotonic`."""
    return _read()


def _choose() -> Callable[[], float]:
    """Asks which clocks there are, since a platform's name can change while they stay."""
    if (boot := getattr(time, "CLOCK_BOOTTIME", None)) is not None:
        return functools.partial(time.clock_gettime, boot)
    # Only Apple's systems have the first. Elsewhere the second stops in a sleep.
    if hasattr(time, "CLOCK_UPTIME_RAW") and hasattr(time, "CLOCK_MONOTONIC_RAW"):
        return functools.partial(time.clock_gettime, time.CLOCK_MONOTONIC_RAW)
    if time.get_clock_info("monotonic").implementation in _MONOTONIC_THROUGH_SLEEP:
        return time.monotonic
    return _WorstCase().now


class _WorstCase:
    """For a system without such a clock. Every lease lapses whenever the device may have slept.

    That is when the wall clock parts from the monotonic one. The amount says nothing, since the
    wall clock may also have been set.
    """

    def __init__(self) -> None:
        # Children of `fork` read their parent's leases, so they must count the same jumps.
        self._shared = memoryview(mmap.mmap(-1, 16)).cast("d")
        self._shared[0] = self._read_both()[1]

    def now(self) -> float:
        """Takes no lock. The jump is stored before the lead, so a race can only add one more."""
        earlier_lead_s = self._shared[0]
        awake, lead_s = self._read_both()
        if abs(lead_s - earlier_lead_s) >= _LEAST_PARTING_S:
            self._shared[1] += _UNKNOWN_SLEEP_S
        self._shared[0] = lead_s
        return awake + self._shared[1]

    @staticmethod
    def _read_both() -> tuple[float, float]:
        """Returns the monotonic time and the wall clock's lead, read with no stall in between."""
        while True:
            before, wall, awake = time.monotonic(), time.time(), time.monotonic()
            if awake - before < _LEAST_PARTING_S / 4:
                return awake, wall - awake


_read = _choose()
