"""The verbs."""

from collections.abc import Mapping, Sequence
from typing import Any, Literal

from viewq.errors import RevokedError, TaskError
from viewq.records import (
    Change,
    Claim,
    Enqueued,
    NewTask,
    OnOverdue,
    Order,
    Recalled,
    Settings,
    Task,
)
from viewq.writer import Writer

_MAX_WAIT_MS = 60_000


class Session:
    """One worker's operations in one zone. Each is applied exactly once, and in order.

    `held` is what the worker held when the session opened, so that it can pick that up.
    """

    def __init__(self, opened: Mapping[str, Any], writer: Writer) -> None:
        self.id: str = opened["session"]
        self.worker: str = opened["worker"]
        self.held = [Claim.of(claim) for claim in opened["held"]]
        self.is_held_truncated: bool = opened.get("held_truncated", False)
        self._write = writer.write

    def enqueue(
        self, queue: str, *tasks: NewTask, reopen_cancelled: bool | None = None
    ) -> list[Enqueued]:
        """Adds up to 1,000 tasks in one step. One whose id is taken is not added."""
        listed = [task.fields() for task in tasks]
        body = _given(queue=queue, tasks=listed, reopen_cancelled=reopen_cancelled)
        return [Enqueued.of(task) for task in self._write("enqueue", body)["tasks"]]

    def claim(
        self,
        *queues: str,
        max: int = 1,
        lease_ms: int | None = None,
        wait_ms: int = 0,
        order: Order | None = None,
    ) -> list[Claim]:
        """Claims from the first queue that has tasks, then the next, waiting for the first task.

        With `order="priority"`, it claims the most urgent tasks of all the queues.
        """
        if not 0 <= wait_ms <= _MAX_WAIT_MS:
            raise ValueError(f"wait_ms is from 0 to {_MAX_WAIT_MS}, not {wait_ms}.")
        body = _given(queues=queues, max=max, lease_ms=lease_ms, order=order)
        return _still_held(self._write("claim", body, wait_ms))

    def claim_task(self, task_id: str, *, lease_ms: int | None = None) -> list[Claim]:
        """Claims one scanned task."""
        return _still_held(self._write("claim", _given(task=task_id, lease_ms=lease_ms)))

    def complete(
        self,
        task: Claim,
        result: Any = None,
        *,
        next_from: str | Sequence[str] = (),
        next_lease_ms: int | None = None,
        next_order: Order | None = None,
    ) -> list[Claim]:
        """Completes a task and, if queues are named, claims the next from them in the same step."""
        claim = _next(next_from, next_lease_ms, next_order)
        body = _given(task=task.id, token=task.token, result=result, next=claim)
        return _still_held(self._write("complete", body))

    def complete_all(
        self,
        tasks: Sequence[Claim],
        results: Mapping[str, Any] | None = None,
        *,
        next_from: str | Sequence[str] = (),
    ) -> list[Claim]:
        """Completes up to 1,000 tasks, all or none. `results` has theirs by id."""
        results = results or {}
        if strangers := results.keys() - {task.id for task in tasks}:
            raise ValueError(f"results has ids that are not among the tasks: {sorted(strangers)}.")
        listed = [_given(task=it.id, token=it.token, result=results.get(it.id)) for it in tasks]
        return _still_held(self._write("complete", _given(tasks=listed, next=_next(next_from))))

    def requeue(
        self,
        task: Claim,
        *,
        delay_ms: int | None = None,
        priority: int | None = None,
        reason: str | None = None,
        dead: bool | None = None,
        count_attempt: bool | None = None,
    ) -> Change:
        """Gives a task back, or up as dead. Without a delay, a counted one has the backoff."""
        options = _given(delay_ms=delay_ms, priority=priority, reason=reason)
        options |= _given(dead=dead, count_attempt=count_attempt)
        return self._change("requeue", task=task.id, token=task.token, **options)

    def extend(self, task: Claim, *, lease_ms: int | None = None) -> Change:
        """Starts the lease again. The result says whether a cancel was requested."""
        answer = self._write("extend", _given(task=task.id, token=task.token, lease_ms=lease_ms))
        if answer.get("revoked"):
            message = "The task was taken away while the answer was awaited."
            raise RevokedError("stale_token", message)
        return Change.of(answer)

    def cancel(self, task_id: str) -> Change:
        """Cancels a task that nobody holds, or asks its holder to stop."""
        return self._change("cancel", task=task_id)

    def release(self, task: Task | str, *, reason: str | None = None) -> Change:
        """Takes an overdue task from its holder, or revives a dead one.

        Given a `Task` and not just its id, this also takes one whose lease is running, and is
        refused if the task has changed since that read.
        """
        if isinstance(task, str):
            return self._change("release", task=task, reason=reason)
        if task.state not in {"claimed", "overdue", "dead"}:
            error = TaskError("task_unavailable", f"The task was {task.state} when it was read.")
            error.state = task.state
            raise error
        seen = _given(state=task.state, holder=task.holder, attempt=task.attempt)
        if task.episode is not None:  # A cluster of an earlier release knows neither field.
            seen |= {"episode": task.episode, "cancel_requested": task.cancel_requested}
        return self._change("release", task=task.id, reason=reason, expect=seen)

    def update(
        self,
        task_id: str,
        *,
        priority: int | None = None,
        queue: str | None = None,
        add_after: list[str] | tuple[str, ...] | None = None,
    ) -> Change:
        """Changes the priority or the queue of a ready, delayed or blocked task.

        `add_after` has a blocked one wait for those tasks too, unless that would be a cycle.
        """
        changes = _given(priority=priority, queue=queue, add_after=add_after)
        return self._change("update", task=task_id, **changes)

    def cancel_all(self, *, tag: str | None = None, queue: str | None = None) -> Recalled:
        """Recalls the tasks with a tag, in a queue, or both. That holds at once."""
        return Recalled.of(self._write("cancel", {"where": _given(tag=tag, queue=queue)}))

    def update_all(
        self,
        *,
        tag: str | None = None,
        queue: str | None = None,
        priority: int | None = None,
        to_queue: str | None = None,
    ) -> int:
        """Gives those that wait a priority or another queue, and counts them."""
        body = _given(where=_given(tag=tag, queue=queue), priority=priority, queue=to_queue)
        return int(self._write("update", body)["updated"])

    def release_all(
        self,
        state: Literal["dead", "overdue"],
        *,
        tag: str | None = None,
        queue: str | None = None,
        reason: str | None = None,
    ) -> int:
        """Releases those in that state, and counts them. It spares any that change meanwhile."""
        body = _given(where=_given(tag=tag, queue=queue), state=state, reason=reason)
        return int(self._write("release", body)["released"])

    def configure(
        self,
        queue: str,
        *,
        paused: bool | None = None,
        lease_ms: int | None = None,
        max_attempts: int | None = None,
        on_overdue: OnOverdue | None = None,
        backoff_ms: int | None = None,
        max_backoff_ms: int | None = None,
        requeue_grace_ms: int | None = None,
    ) -> Settings:
        """Changes the settings that are given, and returns all of them."""
        settings = _given(
            paused=paused, lease_ms=lease_ms, max_attempts=max_attempts, on_overdue=on_overdue
        )
        settings |= _given(backoff_ms=backoff_ms, max_backoff_ms=max_backoff_ms)
        settings |= _given(requeue_grace_ms=requeue_grace_ms)
        return Settings.of(self._write("configure", {"queue": queue, **settings}))

    def set_capacity(self, lock: str, capacity: int) -> None:
        """Sets how many tasks may hold a lock at once: by default 1, and 0 closes it."""
        self._write("configure", {"lock": lock, "capacity": capacity})

    def _change(self, verb: str, **fields: object) -> Change:
        return Change.of(self._write(verb, _given(**fields)))


def _given(**fields: object) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value is not None}


def _next(
    next_from: str | Sequence[str], lease_ms: int | None = None, order: Order | None = None
) -> dict[str, object] | None:
    queues = [next_from] if isinstance(next_from, str) else list(next_from)
    return _given(queues=queues, lease_ms=lease_ms, order=order) if queues else None


def _still_held(answer: Mapping[str, Any]) -> list[Claim]:
    """A device that acted on a revoked task would go for a pallet that is now somebody else's."""
    revoked = set(answer.get("revoked", []))
    return [Claim.of(task) for task in answer.get("tasks", []) if task["id"] not in revoked]
