"""Turns the end of a worker's handler into what the cluster is told."""

import inspect
import logging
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


@dataclass(frozen=True)
class Completion:
    result: object


@dataclass(frozen=True)
class Return:
    reason: str
    delay_ms: int | None = None
    is_dead: bool = False
    is_counted: bool = True
    is_crash: bool = False
    ends_worker_with: Exception | None = None

    def send(self, session: Session, task: Claim) -> None:
        session.requeue(
            task,
            reason=self.reason[:_REASON_CHARACTERS].encode(errors="replace").decode(),
            delay_ms=self.delay_ms,
            dead=self.is_dead or None,
            count_attempt=None if self.is_counted else False,
        )


UNWANTED = Return("its worker stopped", is_counted=False)


def outcome_of(handler: Callable[[Job], object], job: Job) -> Completion | Return | None:
    """Runs the handler. None means that it is to run again if the task proves to be still held."""
    try:
        result = handler(job)
    except JobStoppedError as stop:
        return {"cancelled": Return("stopped on request"), "stopping": UNWANTED}.get(stop.reason)
    except GiveBackError as asked:
        return Return(str(asked.reason), asked.delay_ms, is_dead=asked.dead)
    except BaseException as crash:
        LOG.exception("The handler of task %r failed.", job.task.id)
        return Return(traceback.format_exception_only(crash)[0].strip(), is_crash=True)
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        mistake = TypeError(f"It returned {result!r}, which has not run. {PLAIN_HANDLER}")
        return Return("its handler did not run", is_counted=False, ends_worker_with=mistake)
    try:
        exact.encode(result)
    except (TypeError, ValueError, RecursionError) as error:
        return refused(job.task, error)
    return Completion(result)


def refused(task: Claim, error: Exception) -> Return:
    """The work may have been done, so a person must decide whether it is done again."""
    LOG.error("The outcome of task %r cannot be reported: %s", task.id, error)
    return Return(f"its outcome cannot be reported: {error}", is_dead=True, is_crash=True)
