"""What calls take and return. The fields are those of the HTTP API."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from datetime import datetime
from typing import Any, Literal, TypeVar

Unfinished = Literal["ready", "delayed", "blocked", "claimed", "overdue", "dead"]
State = Unfinished | Literal["completed", "cancelled"]
Order = Literal["queues", "priority"]
OnOverdue = Literal["hold", "requeue"]
OnCancelled = Literal["cancel", "continue"]

EventKind = Literal[
    "enqueued",
    "claimed",
    "requeued",
    "overdue",
    "released",
    "updated",
    "unblocked",
    "cancel_requested",
    "dead",
    "cancelled",
    "completed",
]

_TIMES = frozenset({"at", "enqueued_at", "claimed_at", "finished_at", "due_at"})
_R = TypeVar("_R", bound="_Record")


@dataclass(frozen=True)
class _Record:
    @classmethod
    def of(cls: type[_R], answer: Mapping[str, Any]) -> _R:
        """Takes the fields that it knows, since a later server may send more."""
        known = {f.name: answer[f.name] for f in fields(cls) if f.name in answer}
        for name in _TIMES.intersection(known):
            known[name] = datetime.fromisoformat(known[name].replace("Z", "+00:00"))
        return cls(**known)


@dataclass(frozen=True)
class NewTask:
    payload: Any
    id: str | None = None
    priority: int | None = None
    delay_ms: int | None = None
    lock: str | None = None
    reply_to: str | None = None
    tag: str | None = None
    after: list[str] | tuple[str, ...] | None = None
    locks: list[str] | tuple[str, ...] | None = None
    on_cancelled: OnCancelled | None = None

    def fields(self) -> dict[str, Any]:
        """Returns it as the HTTP API takes it."""
        given = {name: value for name, value in vars(self).items() if value is not None}
        return given | {"payload": self.payload}


@dataclass(frozen=True)
class Enqueued(_Record):
    """If the id was taken, `state` and `conflict` describe the task that has it.

    With `conflict`, or the state "cancelled", the task that was sent will not be carried out.
    """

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
    enqueued_at: datetime | None = field(default=None, compare=False)
    tag: str | None = None
    resumed: int = field(default=0, compare=False)  # Sessions opened while holding it.
    locks: Sequence[str] = ()  # If it was enqueued with `locks`. Its `lock` is the first.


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
    enqueued_at: datetime | None = field(default=None, compare=False)
    claimed_at: datetime | None = field(default=None, compare=False)
    finished_at: datetime | None = field(default=None, compare=False)
    due_at: datetime | None = field(default=None, compare=False)
    tag: str | None = None
    resumed: int = field(default=0, compare=False)
    crash_looping: bool = False
    waiting_for: Sequence[str] = ()
    locks: Sequence[str] = ()
    on_cancelled: OnCancelled = "cancel"


@dataclass(frozen=True)
class Lock:
    """`held` tasks hold it. `holders` has the first 1,000, oldest claim first, without payloads."""

    lock: str
    capacity: int
    held: int
    holders: Sequence[Task]

    @classmethod
    def of(cls, answer: Mapping[str, Any]) -> "Lock":
        # A node of release 0.4.0 gives only the `task`.
        listed = answer.get("holders", [answer["task"]] if "task" in answer else [])
        holders = [Task.of(task) for task in listed]
        held = answer.get("held", len(holders))
        return cls(answer["lock"], answer.get("capacity", 1), held, holders)


@dataclass(frozen=True)
class Event(_Record):
    """One change of a task. `worker` is its holder, and `by` the worker that made the change."""

    zone: str
    task: str
    queue: str
    event: EventKind
    at: datetime
    position: int
    attempt: int
    worker: str | None = None
    by: str | None = None
    lock: str | None = None
    reason: str | None = None
    result: Any = None
    tag: str | None = None
    locks: Sequence[str] = ()


@dataclass(frozen=True)
class EventPage:
    """Pass `next` as the following page's `after`. With `more`, that need not be waited for."""

    events: Sequence[Event]
    next: str
    more: bool
    unavailable_groups: Sequence[int] = ()

    @classmethod
    def of(cls, answer: Mapping[str, Any]) -> "EventPage":
        events = [Event.of(event) for event in answer["events"]]
        return cls(events, answer["next"], answer["more"], answer.get("unavailable_groups", ()))


@dataclass(frozen=True)
class Settings(_Record):
    queue: str
    paused: bool
    lease_ms: int
    max_attempts: int
    on_overdue: OnOverdue
    backoff_ms: int = field(default=0, kw_only=True)
    max_backoff_ms: int = field(default=3_600_000, kw_only=True)
    requeue_grace_ms: int | None = field(default=None, kw_only=True)


@dataclass(frozen=True)
class Queue(Settings):
    ready: int
    delayed: int
    claimed: int
    overdue: int
    dead: int
    completed: int
    cancelled: int
    oldest_ready_ms: int | None = field(default=None, compare=False)
    crash_looping: int = 0
    blocked: int = 0
    oldest_ready_is_bound: bool = field(default=False, compare=False)
    quarantined: bool = False


@dataclass(frozen=True)
class Tag(_Record):
    """A tag's tasks, counted by state."""

    tag: str
    ready: int
    delayed: int
    blocked: int
    claimed: int
    overdue: int
    dead: int
    completed: int
    cancelled: int


@dataclass(frozen=True)
class Recalled(_Record):
    """How many tasks a recall cancelled, and how many it found held."""

    cancelled: int
    cancel_requested: int


@dataclass(frozen=True)
class Outcome(_Record):
    """The HTTP status and body with which an operation was answered.

    `revoked` has the ids of the tasks that it claimed and no longer holds.
    """

    status: int
    result: Mapping[str, Any]
    revoked: Sequence[str] = ()
