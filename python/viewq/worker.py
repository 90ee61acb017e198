"""A device's whole life, around one function that carries out a task."""

import inspect
import os
import threading
import time
from collections.abc import Callable, Sequence

from viewq.device_lock import DeviceLock
from viewq.job import Job
from viewq.outcome import PLAIN_HANDLER
from viewq.records import Claim, Order
from viewq.worker_loop import STOP_PATIENCE_S, Plan, WorkerLoop
from viewq.zone import Zone

_POLL_S = 0.005


class Worker:
    """Claims tasks, runs a handler for each, keeps their leases, and reports their outcomes.

    What the handler returns is the task's result. If it raises, the task is requeued.
    """

    def __init__(
        self,
        zone: Zone,
        name: str,
        queues: str | Sequence[str],
        handler: Callable[[Job], object],
        *,
        concurrency: int = 1,
        order: Order | None = None,
        lease_ms: int | None = None,
        heartbeat_s: float = 2.0,
        max_resumes: int = 3,
        on_completed: Callable[[Claim], object] = lambda _: None,
        lock_directory: str | os.PathLike[str] | None = "",
        serial: str = "",
    ) -> None:
        """Starts nothing yet.

        Args:
            zone: where it works.
            name: the device's stable name. Only one process may have it at a time.
            queues: it claims from the first that has a task.
            handler: carries out one task, on a thread of its own.
            concurrency: how many handlers run at once.
            order: with "priority", it claims the most urgent task of all the queues.
            lease_ms: of each claim and renewal. By default the queue's.
            heartbeat_s: the longest time between renewals, which bring word of a cancel or a loss.
            max_resumes: a task that is still held after more restarts is requeued.
            on_completed: hears that the cluster has confirmed a completion. It must be quick.
            lock_directory: for the file whose lock lets it resume at once after its program's
                restart. By default ~/.local/state/viewq. With None it always waits out a lease.
            serial: lets it resume at once after the device's reboot too. Read it from the hardware:
                if a copied disk brings it to a second device, both may move for one task.
        """
        names = (queues,) if isinstance(queues, str) else tuple(queues)
        if not name or not names:
            raise ValueError("A worker needs a name, and at least one queue.")
        if not 1 <= concurrency <= 1000:
            raise ValueError(f"concurrency is from 1 to 1000, not {concurrency}.")
        if not heartbeat_s > 0 or max_resumes < 0:
            raise ValueError("heartbeat_s must be above 0, and max_resumes at least 0.")
        if inspect.iscoroutinefunction(handler) or inspect.isgeneratorfunction(handler):
            raise TypeError(PLAIN_HANDLER)
        plan = Plan(
            name,
            names,
            handler,
            concurrency,
            order,
            lease_ms,
            heartbeat_s,
            max_resumes,
            on_completed,
        )
        self._loop = WorkerLoop(zone, plan, DeviceLock(lock_directory, serial, zone.name, name))
        self._name = name
        self._has_started = False

    def run(self) -> None:
        """Works until `stop`, or Ctrl-C. A worker runs only once.

        Raises:
            ViewqError: another process has taken its name, its token or settings are refused, or
                the client was closed. Its handlers have been told that their tasks are lost.
        """
        if self._has_started:
            raise RuntimeError("A worker runs only once. Make another.")
        self._has_started = True
        threading.Thread(target=self._loop.run, name=f"viewq {self._name}", daemon=True).start()
        try:
            failure = self._loop.returned.get()
        except BaseException:
            self.stop()
            raise
        if failure is not None:
            raise failure

    def stop(self, grace_s: float = 0) -> bool:
        """Claims no more, gives back unstarted tasks, and after the grace tells handlers to stop.

        Any thread or signal handler may call it. It waits up to 2 s past the grace, unless a
        task's handler or `on_completed` calls it, and returns whether all handlers have ended and
        been reported.
        """
        loop = self._loop
        loop.stop(grace_s)
        end = time.monotonic() + grace_s + STOP_PATIENCE_S
        # It polls, since a signal handler must wait for no lock that its own thread may hold.
        while self._is_running() and time.monotonic() < end and not loop.waits_for_caller():
            time.sleep(_POLL_S)
        return not (self._is_running() or loop.has_left_tasks) and loop.failure is None

    def _is_running(self) -> bool:
        return self._has_started and not self._loop.has_ended
