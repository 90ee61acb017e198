"""Tells a slow link from a silent one."""

import sys
import time

BLOCK_BYTES = 16 << 10

_LONGEST_PAUSE_S = 2.0  # Between two blocks of a transfer that is still going on.


class Progress:
    """When one copy's bytes moved. Its own thread writes this, and the caller's reads it."""

    def __init__(self) -> None:
        self.moved_bytes = 0
        self._moved_at = _now()
        self._expected_at = self._moved_at
        self._sent_at = self._moved_at
        self._longest_silence_s = 0.0

    def note(self, moved_bytes: int, *, is_more_due: bool) -> None:
        now = _now()
        silence_s = now - self._moved_at
        self._longest_silence_s = max(self._longest_silence_s, silence_s)
        self.moved_bytes += moved_bytes
        self._moved_at = now
        self._expected_at = now + (_LONGEST_PAUSE_S if is_more_due else 0)

    def note_sent(self) -> None:
        self._sent_at = _now()

    def age_s(self) -> float:
        """Returns how old an answer may be. A node gives none before it has the whole request."""
        return _now() - self._sent_at

    def patience_s(self) -> float:
        """Returns how much longer a large transfer counts as going on, which may be negative."""
        return self._expected_at - _now()

    def longest_silence_s(self) -> float:
        """Includes the time since the last byte, in which this process may have stood still."""
        return max(self._longest_silence_s, _now() - self._moved_at)


def _now() -> float:
    if sys.platform == "linux":  # Its monotonic clock stops while the device sleeps.
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()
