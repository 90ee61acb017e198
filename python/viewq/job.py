"""What a worker's handler is given, and what it may raise."""

import concurrent.futures
import copy
import math
import mmap
import threading
import time
from typing import Any, Literal, cast, get_args

from viewq import clock, process, waits, watchdog
from viewq.records import Claim

StopReason = Literal["lost", "lapsed", "cancelled", "stopping"]

HALTING_SHARE = 0.1  # Of a lease. It is for a clock that runs slow, and for coming to a halt.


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


class _SharedReasons:
    """A set of reasons that a process shares with its children of `fork`."""

    _GRAVEST_FIRST: tuple[StopReason, ...] = get_args(StopReason)

    def __init__(self) -> None:
        # A byte each, so no lock is needed.
        self._flags: mmap.mmap | bytearray = mmap.mmap(-1, len(self._GRAVEST_FIRST))

    def stop_sharing(self) -> None:
        self._flags = bytearray(self._flags[:])

    def add(self, reason: StopReason) -> None:
        self._flags[self._GRAVEST_FIRST.index(reason)] = 1

    def __contains__(self, reason: StopReason) -> bool:
        return bool(self._flags[self._GRAVEST_FIRST.index(reason)])

    def gravest(self) -> StopReason | None:
        return next((reason for reason in self._GRAVEST_FIRST if reason in self), None)


class Tenure:
    """What a worker knows of its right to one task. Its loop writes this, and a `Job` reads it.

    A handler may hand its job to a child of `fork`, so what a job reads is in shared memory.
    """

    def __init__(self, task: Claim, lease_ms: int = 0, *, is_begun: bool) -> None:
        self.task = task
        self.lease_ms = lease_ms
        self.is_begun = is_begun  # A handler may have worked on it, here or before a reboot.
        self.told = _SharedReasons()
        self.next_alarm: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._waking = threading.Lock()
        self._sure_until = memoryview(mmap.mmap(-1, 8)).cast("d")
        self.sure_until = -math.inf

    @property
    def sure_until(self) -> float:
        return self._sure_until[0]

    @sure_until.setter
    def sure_until(self, moment: float) -> None:
        self._sure_until[0] = moment

    def tell(self, reason: StopReason) -> None:
        self.told.add(reason)
        self.wake_handler()

    def lapse(self) -> None:
        self.sure_until = -math.inf
        self.wake_handler()

    def wake_handler(self) -> None:
        with self._waking:
            alarm, self.next_alarm = self.next_alarm, concurrent.futures.Future()
        alarm.set_result(None)


_NO_TENURE = Tenure(cast(Claim, None), is_begun=False)


class Job:
    """One run of a handler. With `is_resumed`, an earlier run may have done a part of the task.

    Any thread may use it, and so may a child of `fork`.
    """

    def __init__(self, tenure: Tenure) -> None:
        self.task = copy.deepcopy(tenure.task)  # A run may change the payload that it was given.
        self.is_resumed = tenure.is_begun
        self._tenure = tenure
        self._process = process.current()
        self._given = _SharedReasons()
        self._raised_in_children = _SharedReasons()
        self._told = _SharedReasons()  # To this run alone.

    @property
    def stop_reason(self) -> StopReason | None:
        """The gravest reason to stop, if there is one. Only `lapsed` can pass again."""
        if reason := self._gravest_reason():
            self._given.add(reason)
        return reason

    def _stop_leftovers(self) -> None:
        """A thread or child that the handler has left must not go on beside the task's next run."""
        self._told.add("lost")
        self._tenure.wake_handler()

    def _end(self) -> None:
        if self._is_in_child():
            return
        self._stop_leftovers()
        # A program may keep its jobs, and a process can have only some 65,000 mappings.
        self._tenure = _NO_TENURE
        for reasons in self._told, self._given, self._raised_in_children:
            reasons.stop_sharing()

    def _is_in_child(self) -> bool:
        return process.current() != self._process

    def _gravest_reason(self) -> StopReason | None:
        tenure = self._tenure  # First, since `_end` replaces it after it has told the job.
        told = tenure.told.gravest()
        if told == "lost" or "lost" in self._told:
            return "lost"
        # By the clock, since the worker's own thread may not have woken from a pause yet.
        return "lapsed" if clock.now() >= tenure.sure_until else told

    def check(self) -> None:
        """Raises `JobStoppedError` if there is a reason to stop. Call it before each move."""
        if reason := self.stop_reason:
            if self._is_in_child():
                self._raised_in_children.add(reason)
            raise JobStoppedError(reason)

    def sleep(self, seconds: float) -> None:
        """Waits, but raises `JobStoppedError` as soon as there is a reason to stop."""
        end = time.monotonic() + seconds
        self.check()
        while (left_s := end - time.monotonic()) > 0:
            self._nap(left_s)
            self.check()

    def _nap(self, seconds: float, *others: concurrent.futures.Future[Any]) -> None:
        """Returns early if there may be a reason to stop, or if one of `others` is done."""
        if self._is_in_child():  # No thread of the worker's is here to wake it.
            time.sleep(min(seconds, watchdog.ROUND_S))
            return
        alarm = self._tenure.next_alarm  # First, so that what is told from here on rings it.
        if self._gravest_reason() is None:
            waits.await_first(min(clock.now() + seconds, self._tenure.sure_until), alarm, *others)
