"""A client for viewq. Each operation is applied exactly once, whichever servers fail."""

from viewq.client import Client
from viewq.errors import (
    AccessError,
    AccessLostError,
    EventsExpiredError,
    NoAnswerError,
    OutcomeUnknownError,
    SessionEndedError,
    TaskError,
    ViewqError,
)
from viewq.exact import Number
from viewq.job import GiveBackError, Job, JobStoppedError
from viewq.records import (
    Change,
    Claim,
    Enqueued,
    Event,
    EventPage,
    Lock,
    NewTask,
    Outcome,
    Queue,
    Recalled,
    Settings,
    Tag,
    Task,
)
from viewq.session import Session
from viewq.worker import Worker
from viewq.zone import Zone

__all__ = [
    "AccessError",
    "AccessLostError",
    "Change",
    "Claim",
    "Client",
    "Enqueued",
    "Event",
    "EventPage",
    "EventsExpiredError",
    "GiveBackError",
    "Job",
    "JobStoppedError",
    "Lock",
    "NewTask",
    "NoAnswerError",
    "Number",
    "Outcome",
    "OutcomeUnknownError",
    "Queue",
    "Recalled",
    "Session",
    "SessionEndedError",
    "Settings",
    "Tag",
    "Task",
    "TaskError",
    "ViewqError",
    "Worker",
    "Zone",
]
