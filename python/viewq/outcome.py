"""Turns the end of a worker's handler into what the cluster is told."""

import builtins
import inspect
import logging
import sys
import traceback
from collections.abc import Callable
from dataclasses import dataclass

from viewq import exact
from viewq.job import GiveBackError, Job, JobStoppedError
from viewq.records import Claim
from viewq.session import Session

LOG = logging.getLogger("viewq")

PLAIN_HANDLER = "The handler must be a plain function. For async, use viewq.aio.Worker."

_REASON_CHARACTERS = 1000  # Of up to 4 bytes each. A node takes 4 KiB.
_SHORT_TEXT_BYTES = 128  # A node takes this much even while its disk is full.


@dataclass(frozen=True)
class Completion:
    result: object
    is_long: bool


@dataclass(frozen=True)
class Return:
    reason: str
    delay_ms: int | None = None
    is_dead: bool = False
    is_counted: bool = True
    is_crash: bool = False
    ends_worker_with: Exception | None = None

    def has_long_reason(self) -> bool:
        return len(self.reason.encode(errors="replace")) > _SHORT_TEXT_BYTES

    def send(self, session: Session, task: Claim, *, is_full: bool = True) -> None:
        reason = self.reason[:_REASON_CHARACTERS].encode(errors="replace")
        session.requeue(
            task,
            reason=(reason if is_full else reason[:_SHORT_TEXT_BYTES]).decode(errors="ignore"),
            delay_ms=self.delay_ms,
            dead=self.is_dead or None,
            count_attempt=None if self.is_counted else False,
        )


UNWANTED = Return("its worker stopped", is_counted=False)


def outcome_of(handler: Callable[[Job], object], job: Job) -> Completion | Return | None:
    """Runs the handler. None means that it is to run again if the task proves to be still held."""
    try:
        result = handler(job)
        # A child's exception ends only the child, and its parent need not notice that.
        if reason := job._raised_in_children.gravest():
            raise JobStoppedError(reason)
    except BaseException as raised:
        try:
            return _outcome_of_raising(raised, job)
        except Exception:  # A subclass of ours may lack the fields.
            return _crash(raised, job)
    finally:
        job._end()
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        mistake = TypeError(f"It returned {result!r}, which has not run. {PLAIN_HANDLER}")
        return Return("its handler did not run", is_counted=False, ends_worker_with=mistake)
    try:
        encoded = exact.encode(result)
        copy = exact.decode(encoded)  # The application may change its object before the report.
    except Exception as error:  # A mapping of the application's may raise anything.
        return refused(job.task, error)
    return Completion(copy, is_long=len(encoded) > _SHORT_TEXT_BYTES)


def _outcome_of_raising(raised: BaseException, job: Job) -> Return | None:
    causes = _causes_in(raised)
    # Were another job's stop believed, this task could be repeated without limit.
    stops = [it for it in causes if isinstance(it, JobStoppedError) and it.reason in job._given]
    if stops == causes:
        return {"cancelled": Return("stopped on request"), "stopping": UNWANTED}.get(
            stops[0].reason
        )
    if len(causes) == 1 and isinstance(asked := causes[0], GiveBackError):
        return Return(str(asked.reason), asked.delay_ms, is_dead=asked.dead)
    return _crash(raised, job)


def _crash(raised: BaseException, job: Job) -> Return:
    LOG.error("The handler of task %r failed.", job.task.id, exc_info=raised)
    return Return(_described(raised), is_crash=True)


def _described(error: BaseException) -> str:
    """Unlike `str`, this copes with an error whose `__str__` raises."""
    return "".join(traceback.format_exception_only(error)).strip()


def _causes_in(raised: BaseException) -> list[BaseException]:
    """A handler may check its job in a `TaskGroup`, which wraps what its tasks raise."""
    if sys.version_info >= (3, 11) and isinstance(raised, builtins.BaseExceptionGroup):
        return [cause for member in raised.exceptions for cause in _causes_in(member)]
    return [raised]


def refused(task: Claim, error: Exception) -> Return:
    """The work may have been done, so a person must decide whether it is done again."""
    cause = _described(error)
    LOG.error("The outcome of task %r cannot be reported: %s", task.id, cause)
    return Return(f"its outcome cannot be reported: {cause}", is_dead=True, is_crash=True)
