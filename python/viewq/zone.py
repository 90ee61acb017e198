"""A zone's reads, and the opening of sessions."""

import math
import re
import uuid
from collections.abc import Callable, Iterator, Mapping
from operator import itemgetter
from typing import Any, Literal
from urllib.parse import quote, urlencode

from viewq.feed import EventPages, Flattened, ListingPages, events_in, read_page
from viewq.grants import generation_of
from viewq.records import (
    Claim,
    Enqueued,
    Event,
    EventPage,
    Lock,
    NewTask,
    Outcome,
    Queue,
    Tag,
    Task,
    Unfinished,
)
from viewq.request import Request
from viewq.session import Session
from viewq.transport import Transport
from viewq.writer import Writer


class Zone:
    """Reads are linearizable: they reflect every operation that has been answered."""

    def __init__(self, transport: Transport, name: str) -> None:
        self.name = name
        self._transport = transport
        self._path = "/v1/zones/" + quote(name, safe="")
        transport.use_zone(self._path)

    def open_session(
        self, worker: str | None = None, *, before_send: Callable[[str], object] = lambda _: None
    ) -> Session:
        """Opens a session, which supersedes the worker's earlier one in this zone.

        `before_send` gets each operation's ID first, so that it can be saved for `resolve`.
        """
        return self._open_session(
            worker, str(uuid.uuid4()), self._transport.deadline(), before_send
        )

    def enqueue(self, queue: str, *tasks: NewTask) -> list[Enqueued]:
        """Adds tasks that all have ids, without a session. A repeat adds nothing.

        The client repeats it too, so a task that it has added itself may come back as not created.
        """
        body = {"queue": queue, "tasks": [task.fields() for task in tasks]}
        answer = self._transport.call(Request(f"{self._path}/enqueue", body, is_change=True))
        return [Enqueued.of(task) for task in answer["tasks"]]

    def _open_session(
        self,
        worker: str | None,
        key: str,
        deadline: float,
        before_send: Callable[[str], object] = lambda _: None,
        *,
        is_ordered: bool = True,
        expired_id: str = "",
    ) -> Session:
        """Each call with one key gets the same session, so only one of the results may be used.

        In place of an expired session, it supersedes none that is newer than that one.
        """
        generation = generation_of(expired_id)
        # Without the key, a late copy of this request would supersede the session that it opened.
        path = f"{self._path}/sessions"
        request = Request(
            path,
            {"worker": worker},
            opening_key=key,
            is_change=bool(worker),
            gives_tasks=_has_held,
            newest_replaceable=math.inf if generation is None else generation,
        )
        opened = self._transport.call(request, deadline)
        writer = Writer(
            self._transport, self._path, opened["session"], before_send, is_ordered=is_ordered
        )
        return Session(opened, writer)

    def resolve(self, operation_id: str) -> Outcome | None:
        """Returns an operation's original answer, or None if it did not happen and never will."""
        if not re.fullmatch(r"[!-~]+:[0-9]+", operation_id):
            raise ValueError(f"An operation ID is SESSION:SEQ, not {operation_id!r}.")
        return self._resolve(operation_id, self._transport.deadline())

    def _resolve(self, operation_id: str, deadline: float) -> Outcome | None:
        request = Request(f"{self._path}/resolve", {}, operation_id, gives_tasks=_has_claimed)
        answer = self._transport.call(request, deadline)
        return Outcome.of(answer) if answer["outcome"] == "done" else None

    def task(self, task_id: str) -> Task:
        return Task.of(self._get("tasks", task_id))

    def history(self, task_id: str) -> list[Event]:
        """Returns a task's last 100 events that are still kept, oldest first."""
        return [Event.of(event) for event in self._get("tasks", task_id, "history")["events"]]

    def events(self, after: str | None = None, *, limit: int = 1000, wait_ms: int = 0) -> EventPage:
        """Returns the events after a page's `next`, or "now". Without it, the oldest come first.

        Raises:
            EventsExpiredError: events after the cursor are gone.
        """
        deadline = self._transport.deadline(wait_ms)

        def read(cursor: str | None, left_ms: int) -> EventPage:
            query = urlencode({"limit": limit} | ({} if cursor is None else {"after": cursor}))
            request = Request(f"{self._path}/events?{query}", wait_ms=left_ms)
            return EventPage.of(self._transport.call(request, deadline))

        return read_page(after, wait_ms, read)

    def follow(self, after: str | None = None) -> Iterator[Event]:
        """Yields each event after a cursor once, in order, and waits for more."""
        return events_in(self.follow_pages(after))

    def follow_pages(self, after: str | None = None) -> Iterator[EventPage]:
        """Like `follow`, for a reader that saves each page's `next`. A page may be empty."""
        return EventPages(after, lambda cursor, wait_ms: self.events(cursor, wait_ms=wait_ms))

    def tasks(
        self, queue: str, state: Unfinished = "ready", *, order: Literal["due"] | None = None
    ) -> Iterator[Task]:
        """Yields a queue's tasks in one state, fetching them page by page.

        Claimed tasks come oldest claim first, each once. With `order="due"` they come by the ends
        of their leases, and one that is extended meanwhile can be repeated or missed.
        """
        query: dict[str, str] = {"state": state, "order": order} if order else {"state": state}
        return self._listed("queues", queue, query)

    def tagged(self, tag: str, state: Unfinished = "ready") -> Iterator[Task]:
        """Yields a tag's tasks in one state, queue by queue.

        A claimed task that is extended meanwhile can be repeated or missed.
        """
        return self._listed("tags", tag, {"state": state})

    def _listed(self, kind: str, name: str, query: Mapping[str, str]) -> Iterator[Task]:
        pages = ListingPages(lambda cursor: self._get(kind, name, "tasks", **query, **cursor))
        return map(Task.of, Flattened(map(itemgetter("tasks"), pages)))

    def queue(self, name: str) -> Queue:
        return Queue.of(self._get("queues", name))

    def queues(self) -> list[Queue]:
        return [Queue.of(queue) for queue in self._get("queues")["queues"]]

    def tag(self, name: str) -> Tag:
        """Counts a tag's tasks by state."""
        return Tag.of(self._get("tags", name))

    def held_by(self, worker: str) -> list[Claim]:
        """Returns what a worker holds, oldest claim first, up to 100,000 tasks or 16 MiB."""
        return [Claim.of(claim) for claim in self._holdings(worker)["held"]]

    def lock(self, name: str) -> Task | None:
        """Returns the task that has held a lock longest, and so its `holder`; None if free."""
        answer = self._get("locks", name)
        return Task.of(answer["task"]) if "task" in answer else None

    def lock_info(self, name: str) -> Lock:
        """Returns a lock's capacity, and the tasks that hold it."""
        return Lock.of(self._get("locks", name))

    def _holdings(self, worker: str, deadline: float | None = None) -> dict[str, Any]:
        path = f"{self._path}/workers/{quote(worker, safe='')}"
        return self._transport.call(Request(path, gives_tasks=_has_held), deadline)

    def _tokens_held_by(self, worker: str) -> set[int]:
        request = Request(f"{self._path}/workers/{quote(worker, safe='')}", wants_payloads=False)
        return {claim["token"] for claim in self._transport.call(request, math.inf)["held"]}

    def _get(self, *segments: str, **query: str) -> dict[str, Any]:
        path = "/".join([self._path, *(quote(segment, safe="") for segment in segments)])
        return self._transport.call(Request(f"{path}?{urlencode(query)}" if query else path))


def _has_held(answer: Mapping[str, Any]) -> bool:
    return bool(answer.get("held"))


def _has_claimed(resolved: Mapping[str, Any]) -> bool:
    return any("token" in task for task in resolved.get("result", {}).get("tasks", []))
