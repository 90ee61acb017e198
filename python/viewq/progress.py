"""Tells a slow link from a silent one."""

from viewq import clock

BLOCK_BYTES = 16 << 10

# Between two blocks of a transfer that is still going on. One that has been long under way is on a
# slow link, whose queues and losses hide its progress for longer.
_FIRST_PAUSE_S = 2.0
_LONGEST_PAUSE_S = 30.0


class Progress:
    """When one copy's bytes moved. Its own thread writes this, and the caller's reads it."""

    def __init__(self) -> None:
        self.moved_bytes = 0
        self._begun = self._moved_at = clock.now()
        self._expected_at = self._moved_at
        self._sent_at = self._moved_at
        self._longest_silence_s = 0.0

    def note(self, moved_bytes: int, *, is_more_due: bool) -> None:
        at = clock.now()
        silence_s = at - self._moved_at
        self._longest_silence_s = max(self._longest_silence_s, silence_s)
        self.moved_bytes += moved_bytes
        self._moved_at = at
        self._begun = self._begun if self.patience_s() > 0 else at
        pause_s = min(_FIRST_PAUSE_S + at - self._begun, _LONGEST_PAUSE_S)
        self._expected_at = at + (pause_s if is_more_due else 0)

    def note_sent(self) -> None:
        self._sent_at = clock.now()

    def age_s(self) -> float:
        """Returns how old an answer may be. A node gives none before it has the whole request."""
        return clock.now() - self._sent_at

    def patience_s(self) -> float:
        """Returns how much longer a large transfer counts as going on, which may be negative."""
        return self._expected_at - clock.now()

    def longest_silence_s(self) -> float:
        """Includes the time since the last byte, in which this process may have stood still."""
        return max(self._longest_silence_s, clock.now() - self._moved_at)
