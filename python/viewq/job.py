"""What a worker's handler is given, and what it may raise."""

import concurrent.futures
import copy
import math
import threading
from typing import Any, Literal

from viewq import process, progress
from viewq.records import Claim

StopReason = Literal["lost", "lapsed", "cancelled", "stopping"]


class JobStoppedError(Exception):
    """The handler must stop. If it lets this pass, its worker does what `reason` calls for."""

    def __init__(self, reason: StopReason) -> None:
        super().__init__(reason)
        self.reason = reason


class GiveBackError(Exception):
    """A handler raises it to requeue its task with a delay, or to give it up as dead."""

    def __init__(self, reason: str, *, delay_ms: float | None = None, dead: bool = False) -> None:
        super().__init__(reason)
        self.reason = reason
        self.delay_ms = None if delay_ms is None else max(0, math.ceil(delay_ms))
        self.dead = bool(dead)


class Tenure:
    """What a worker knows of its right to one task. Its loop writes this, and a `Job` reads it."""

    def __init__(self, task: Claim, *, is_begun: bool) -> None:
        self.task = task
        self.is_begun = is_begun  # A handler may have worked on it, here or before a reboot.
        self.sure_until = -math.inf
        self.told: set[StopReason] = set()
        self.next_alarm: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._waking = threading.Lock()

    def tell(self, reason: StopReason) -> None:
        self.told.add(reason)
        self.wake_handler()

    def wake_handler(self) -> None:
        with self._waking:
            alarm, self.next_alarm = self.next_alarm, concurrent.futures.Future()
        alarm.set_result(None)


class Job:
    """One run of a handler. With `is_resumed`, an earlier run may have done a part of the task."""

    def __init__(self, tenure: Tenure) -> None:
        self.task = copy.deepcopy(tenure.task)  # A run may change the payload that it was given.
        self.is_resumed = tenure.is_begun
        self._tenure = tenure
        self._given: set[StopReason | None] = set()
        self._process = process.current()
        self._has_ended = False

    @property
    def stop_reason(self) -> StopReason | None:
        """The gravest reason to stop, if there is one. Only `lapsed` can pass again."""
        if process.current() != self._process:
            raise RuntimeError(
                "This job belongs to another process, and would never hear that it must stop. "
                "Check it in the handler, and have that stop its child."
            )
        self._given.add(reason := self._gravest_reason())
        return reason

    def _end(self) -> None:
        """A thread that the handler has left must not go on beside the task's next run."""
        self._has_ended = True
        self._tenure.wake_handler()

    def _gravest_reason(self) -> StopReason | None:
        told = self._tenure.told
        if "lost" in told or self._has_ended:
            return "lost"
        # By the clock, since the worker's own thread may not have woken from a pause yet.
        if progress.now() >= self._tenure.sure_until:
            return "lapsed"
        return "cancelled" if "cancelled" in told else "stopping" if "stopping" in told else None

    def check(self) -> None:
        """Raises `JobStoppedError` if there is a reason to stop. Call it before each move."""
        if reason := self.stop_reason:
            raise JobStoppedError(reason)

    def sleep(self, seconds: float) -> None:
        """Waits, but raises `JobStoppedError` as soon as there is a reason to stop."""
        end = progress.now() + seconds
        self.check()
        while (now := progress.now()) < end:
            self._nap(end - now)
            self.check()

    def _nap(self, seconds: float, *others: concurrent.futures.Future[Any]) -> None:
        """Returns early if there may be a reason to stop, or if one of `others` is done.

        A wait does not count the time for which the device sleeps. The worker looks out for
        that, since a thousand handlers that each did so would leave no CPU for the renewals.
        """
        alarm = self._tenure.next_alarm  # First, so that what is told from here on rings it.
        if not (self._tenure.told or self._has_ended):
            concurrent.futures.wait(
                [alarm, *others],
                min(seconds, self._tenure.sure_until - progress.now()),
                concurrent.futures.FIRST_COMPLETED,
            )
