"""The client for asyncio. Each call is the blocking client's, made on a thread.

A cancelled operation is resolved, and the tasks that it has claimed are given back uncounted.
"""

import asyncio
import contextlib
import contextvars
import functools
import threading
import time
from collections import deque
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Iterator,
    Sequence,
)
from itertools import islice
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar, cast

import viewq
from viewq.aio_callbacks import ORIGIN, Callbacks
from viewq.aio_calls import Calls, Turns, on_thread
from viewq.aio_start import FeedStart
from viewq.outcome import Return
from viewq.worker_loop import LONGEST_NAP_S

__all__ = ["Client", "Session", "Worker", "Zone"]

_B = TypeVar("_B")
_T = TypeVar("_T")
_P = ParamSpec("_P")

_UNSEEN = Return("its claim was cancelled", is_counted=False)


class _Wrapper(Generic[_B]):
    def __init__(self, blocking: _B, calls: Calls, zone: str | None) -> None:
        self._blocking = blocking
        self._calls = calls
        self._zone = zone
        self._turns = calls.reads_in(zone)

    async def _call(self, work: Callable[[], _T], wait_ms: int = 0) -> _T:
        begun = time.monotonic()
        async with self._calls.turn(self._zone, self._turns, wait_ms):
            call = self._calls.make(work, self._undo, time.monotonic() - begun)
            if not wait_ms:
                return await call
        return await call

    def _followed(
        self,
        follow: Callable[[str | None], Iterator[viewq.EventPage]],
        after: str | None,
        items_of: Callable[[viewq.EventPage], Sequence[_T]],
        zone_prefix: str = "",
    ) -> AsyncIterator[_T]:
        pages: Callable[[], Iterator[viewq.EventPage]] = functools.cache(lambda: follow(after))
        if after == "now":  # It reads its place as it is made, which must not block the loop.
            start = FeedStart(pages, self._zone, zone_prefix)
            self._calls.feed_starts.add(start)
            pages = start.pages
        return _Fetched(lambda: next(filter(None, map(items_of, pages()))), self._calls)

    def _undo(self, result: object) -> None:
        """Takes, on its thread, the result of a call whose caller has been cancelled."""


def _awaited(
    method: Callable[Concatenate[_B, _P], _T],
) -> Callable[Concatenate[_Wrapper[_B], _P], Coroutine[Any, Any, _T]]:
    @functools.wraps(method)
    async def call(self: _Wrapper[_B], /, *args: _P.args, **options: _P.kwargs) -> _T:
        wait_ms = cast(int, options.get("wait_ms", 0))
        return await self._call(lambda: method(self._blocking, *args, **options), wait_ms)

    return call


class _Fetched(AsyncIterator[_T]):
    """Unlike a generator, it goes on after an error or a cancel, and skips nothing."""

    def __init__(self, fetch: Callable[[], Iterable[_T]], calls: Calls) -> None:
        """`fetch` blocks, and gives the next few items, or none at the end."""
        self._fetch = fetch
        self._calls = calls
        self._fetched: deque[_T] = deque()
        self._fetching = threading.Lock()  # A cancelled fetch may still be on its thread.

    async def __anext__(self) -> _T:
        while not self._fetched:  # Another consumer may have taken what was fetched.
            if await self._calls.make(self._fill, lambda _: None):
                raise StopAsyncIteration
        return self._fetched.popleft()

    def _fill(self) -> bool:
        """Returns whether it has met the end."""
        with self._fetching:
            if self._fetched:
                return False
            has_ended = True
            for item in self._fetch():  # One by one, so that an error loses none.
                self._fetched.append(item)
                has_ended = False
            return has_ended


def _iterated(
    method: Callable[Concatenate[_B, _P], Iterator[_T]], at_once: int
) -> Callable[Concatenate[_Wrapper[_B], _P], AsyncIterator[_T]]:
    @functools.wraps(method)
    def each(self: _Wrapper[_B], /, *args: _P.args, **options: _P.kwargs) -> AsyncIterator[_T]:
        items = method(self._blocking, *args, **options)
        return _Fetched(lambda: islice(items, at_once), self._calls)

    return each


class Session(_Wrapper[viewq.Session]):
    """Like `viewq.Session`. Its operations are applied in the order in which they began to run."""

    def __init__(self, blocking: viewq.Session, calls: Calls, zone: str) -> None:
        super().__init__(blocking, calls, zone)
        self._turns = Turns(1)
        self.id = blocking.id
        self.worker = blocking.worker
        self.held = blocking.held
        self.is_held_truncated = blocking.is_held_truncated

    enqueue = _awaited(viewq.Session.enqueue)
    claim = _awaited(viewq.Session.claim)
    claim_task = _awaited(viewq.Session.claim_task)
    complete = _awaited(viewq.Session.complete)
    requeue = _awaited(viewq.Session.requeue)
    extend = _awaited(viewq.Session.extend)
    cancel = _awaited(viewq.Session.cancel)
    release = _awaited(viewq.Session.release)
    update = _awaited(viewq.Session.update)
    complete_all = _awaited(viewq.Session.complete_all)
    cancel_all = _awaited(viewq.Session.cancel_all)
    update_all = _awaited(viewq.Session.update_all)
    release_all = _awaited(viewq.Session.release_all)
    configure = _awaited(viewq.Session.configure)
    set_capacity = _awaited(viewq.Session.set_capacity)

    def _undo(self, result: object) -> None:
        unseen = result if isinstance(result, list) else []
        while unseen and isinstance(unseen[0], viewq.Claim):
            try:
                with contextlib.suppress(viewq.TaskError):
                    _UNSEEN.send(self._blocking, unseen[0])
                del unseen[0]
            except viewq.NoAnswerError as error:  # The client's timeout is for callers.
                if error.code not in ("no_answer", "outcome_unknown"):
                    raise


class Zone(_Wrapper[viewq.Zone]):
    """Like `viewq.Zone`."""

    @property
    def name(self) -> str:
        return self._blocking.name

    async def open_session(
        self, worker: str | None = None, *, before_send: Callable[[str], object] = lambda _: None
    ) -> Session:
        """Like `viewq.Zone.open_session`. `before_send` is a plain function, run on a thread."""
        opening = functools.partial(self._blocking.open_session, worker, before_send=before_send)
        return Session(await self._call(opening), self._calls, self.name)

    def follow(self, after: str | None = None) -> AsyncIterator[viewq.Event]:
        """Like `viewq.Zone.follow`."""
        return self._followed(self._blocking.follow_pages, after, lambda page: page.events)

    def follow_pages(self, after: str | None = None) -> AsyncIterator[viewq.EventPage]:
        """Like `viewq.Zone.follow_pages`."""
        return self._followed(self._blocking.follow_pages, after, lambda page: [page])

    enqueue = _awaited(viewq.Zone.enqueue)
    resolve = _awaited(viewq.Zone.resolve)
    task = _awaited(viewq.Zone.task)
    history = _awaited(viewq.Zone.history)
    events = _awaited(viewq.Zone.events)
    tasks = _iterated(viewq.Zone.tasks, at_once=100)
    tagged = _iterated(viewq.Zone.tagged, at_once=100)
    queue = _awaited(viewq.Zone.queue)
    queues = _awaited(viewq.Zone.queues)
    tag = _awaited(viewq.Zone.tag)
    held_by = _awaited(viewq.Zone.held_by)
    lock = _awaited(viewq.Zone.lock)
    lock_info = _awaited(viewq.Zone.lock_info)


def _made_like(
    make: Callable[_P, viewq.Client],
) -> Callable[Concatenate[_Wrapper[viewq.Client], _P], None]:
    def begin(self: _Wrapper[viewq.Client], /, *args: _P.args, **settings: _P.kwargs) -> None:
        client = make(*args, **settings)
        _Wrapper.__init__(self, client, Calls(client._transport), None)

    return begin


class Client(_Wrapper[viewq.Client]):
    """Like `viewq.Client`, with the same settings, for the tasks of one event loop."""

    __init__ = _made_like(viewq.Client)

    def zone(self, name: str) -> Zone:
        return Zone(self._blocking.zone(name), self._calls, name)

    def follow(
        self, after: str | None = None, *, zone_prefix: str = ""
    ) -> AsyncIterator[viewq.Event]:
        """Like `viewq.Client.follow`."""
        follow = functools.partial(self._blocking.follow_pages, zone_prefix=zone_prefix)
        return self._followed(follow, after, lambda page: page.events, zone_prefix)

    def follow_pages(
        self, after: str | None = None, *, zone_prefix: str = ""
    ) -> AsyncIterator[viewq.EventPage]:
        """Like `viewq.Client.follow_pages`."""
        follow = functools.partial(self._blocking.follow_pages, zone_prefix=zone_prefix)
        return self._followed(follow, after, lambda page: [page], zone_prefix)

    events = _awaited(viewq.Client.events)

    async def close(self) -> None:
        """Lets cancelled claims give back their tasks, and then acts as `viewq.Client.close`."""
        try:
            await self._calls.settle()
        finally:
            await on_thread(self._blocking.close)

    async def __aenter__(self) -> "Client":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


class Worker:
    """Like `viewq.Worker`, with its settings. A handler that must stop is cancelled."""

    def __init__(
        self,
        zone: Zone,
        name: str,
        queues: str | Sequence[str],
        handler: Callable[[viewq.Job], Awaitable[object]],
        *,
        on_completed: Callable[[viewq.Claim], object] = lambda _: None,
        **settings: Any,
    ) -> None:
        self._callbacks: Callbacks
        self._zone = zone
        self._may_begin = asyncio.Event()
        self._blocking = viewq.Worker(
            zone._blocking,
            name,
            queues,
            lambda job: self._callbacks.handle(handler, job),
            on_completed=lambda task: self._callbacks.begin(on_completed(task)),
            **settings,
        )

    async def run(self) -> None:
        """Works until `stop`. Cancelling it stops the worker with no grace."""
        feeds = asyncio.ensure_future(self._zone._calls.let_feeds_begin(self._zone.name))
        feeds.add_done_callback(lambda _: self._may_begin.set())
        try:
            await self._may_begin.wait()
        finally:
            feeds.cancel()
        self._callbacks = Callbacks(lambda: running.done())
        running: asyncio.Future[None] = on_thread(self._blocking.run)
        try:
            await running
        except asyncio.CancelledError:
            await self.stop()
            raise
        finally:
            self._callbacks.delay_exit_for(self._blocking.stop)
        await self._callbacks.finish()

    async def stop(self, grace_s: float = 0) -> bool:
        """Like `viewq.Worker.stop`."""
        self._may_begin.set()  # It then returns at once.
        origin = ORIGIN.get(None) if self._blocking._loop.waits_for_caller() else None
        if origin is asyncio.current_task():
            # A handler that was suspended here could be cancelled for its own stop, its task done.
            return self._blocking.stop(grace_s)
        self._blocking._loop.stop(grace_s)
        stopped = on_thread(lambda: contextvars.Context().run(self._blocking.stop, grace_s))
        # The handler that started this task may be awaiting it, and must go on within the grace.
        if origin and grace_s > LONGEST_NAP_S:
            await asyncio.wait([stopped], timeout=grace_s - LONGEST_NAP_S)
        return (origin is None or origin.done() or stopped.done()) and await stopped
