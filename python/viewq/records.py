"""What calls take and return. The fields are those of the HTTP API."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from typing import Any, Literal, TypeVar

Unfinished = Literal["ready", "delayed", "claimed", "overdue", "dead"]
State = Unfinished | Literal["completed", "cancelled"]
OnOverdue = Literal["hold", "requeue"]

_R = TypeVar("_R", bound="_Record")


@dataclass(frozen=True)
class _Record:
    @classmethod
    def of(cls: type[_R], answer: Mapping[str, Any]) -> _R:
        """Takes the fields that it knows, since a later server may send more."""
        return cls(**{f.name: answer[f.name] for f in fields(cls) if f.name in answer})


@dataclass(frozen=True)
class NewTask:
    payload: Any
    id: str | None = None
    priority: int | None = None
    delay_ms: int | None = None
    lock: str | None = None
    reply_to: str | None = None


@dataclass(frozen=True)
class Enqueued(_Record):
    """If the id was taken, `state` and `conflict` describe the task that has it."""

    id: str
    created: bool
    state: State | None = None
    conflict: bool = False


@dataclass(frozen=True)
class Claim(_Record):
    """A task that the worker holds."""

    id: str
    queue: str
    payload: Any
    priority: int
    attempt: int
    token: int
    lease_ms: int
    lock: str | None = None


@dataclass(frozen=True)
class Change(_Record):
    """A task's state after an operation."""

    state: State
    cancel_requested: bool = False


@dataclass(frozen=True)
class Task(_Record):
    id: str
    queue: str
    state: State
    priority: int
    attempt: int
    cancel_requested: bool
    payload: Any = None
    lock: str | None = None
    holder: str | None = None
    result: Any = None
    reason: str | None = None
    # Tells this claim or death from every other of the id. It is only for `Session.release`.
    episode: int | None = field(default=None, compare=False, repr=False)


@dataclass(frozen=True)
class Settings(_Record):
    queue: str
    paused: bool
    lease_ms: int
    max_attempts: int
    on_overdue: OnOverdue


@dataclass(frozen=True)
class Queue(Settings):
    ready: int
    delayed: int
    claimed: int
    overdue: int
    dead: int
    completed: int
    cancelled: int


@dataclass(frozen=True)
class Outcome(_Record):
    """The HTTP status and body with which an operation was answered.

    `revoked` has the ids of the tasks that it claimed and no longer holds.
    """

    status: int
    result: Mapping[str, Any]
    revoked: Sequence[str] = ()
