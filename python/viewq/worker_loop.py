"""Decides all that a worker does, on one thread that never waits for a node or a handler."""

import contextlib
import contextvars
import functools
import math
import queue
import threading
import time
import uuid
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from viewq import background, clock
from viewq.cancelling import Scope
from viewq.device_lock import DeviceLock
from viewq.errors import AccessError, OutcomeUnknownError, RevokedError, TaskError, ViewqError
from viewq.job import HALTING_SHARE, Job, Tenure
from viewq.outcome import LOG, UNWANTED, Completion, Return, outcome_of, refused
from viewq.records import Change, Claim, Order
from viewq.session import Session
from viewq.waits import Inbox
from viewq.writer import BEYOND_RESOLVING
from viewq.zone import Zone

STOP_PATIENCE_S = 2.0
LONGEST_NAP_S = 0.25

_CLAIM_WAIT_MS = 50_000
_RETRY_S = 0.25
_PLAIN_REPORT_AFTER_S = 1.0  # A full disk refuses a report that claims, or has a long reason.
_HEARTBEATS_PER_CHECK = 25  # A recovery can give it a task back, and nothing tells it so.
_MAX_CALLS = 64  # Light ones at once, and as many others. Each takes threads and sockets.
_FIRST_REST_S = 0.05  # After a crash. A broken device must not use up every task's attempts.
_LONGEST_REST_S = 10.0
_MALFORMED = ("invalid_request", "too_large", "request_timeout")
_CALLED_OFF = ("operation_aborted", "no_answer")
_FINAL = ("closed", "session_superseded", None)  # None is for an error that is no `ViewqError`.

# Set where the loop runs, or waits for, the application's code: in handlers and `on_completed`.
_called_by: contextvars.ContextVar["WorkerLoop"] = contextvars.ContextVar("worker")

_T = TypeVar("_T")


@dataclass(frozen=True)
class Plan:
    name: str
    queues: Sequence[str]
    handler: Callable[[Job], object]
    concurrency: int
    order: Order | None
    lease_ms: int | None
    heartbeat_s: float
    max_resumes: int
    on_completed: Callable[[Claim], object]


class _Held(Tenure):
    def __init__(self, task: Claim, lease_ms: int, *, is_begun: bool) -> None:
        super().__init__(task, lease_ms, is_begun=is_begun)
        self.renew_at = -math.inf
        # The highest token that the worker knew of as it last asked for a renewal, and the same
        # for the last that succeeded: it was still held after that token's claim.
        self.asked_after_token = self.held_after_token = 0
        # Any other process that had the task. By the monotonic clock, which never jumps ahead.
        self.others_halt_by = -math.inf
        self.leased_at = -math.inf
        self.hidden_spare_halts_by = -math.inf  # By the same clock.
        self.most_passed_on_ms = math.inf  # Of that wait, by its renewals.
        self.alone_with: Claim | None = None  # As of when that was last shown.
        self.is_running = False
        self.calls = 0
        self.full_report: Scope | None = None  # While it is the only report under way.
        self.spare_report: Scope | None = None  # The full one, once a plain one is beside it.
        self.plain_report_at = math.inf  # Set once a full report has been sent.
        self.is_refused = self.was_forbidden = False
        self.is_report_in_doubt = False
        self.outcome: Completion | Return | None = None

    def wait_s(self) -> float:
        """Returns for how much longer another process may be moving for the task."""
        return max(0, self.others_halt_by - time.monotonic())

    def note_expiry(self) -> None:
        """A restore or recovery can hide that a spare has taken the worker's name, and is moving.

        That waits out this lease, and begins only with a third of its own left. So it must have
        been renewed over a third of a lease after this one, and before now.
        """
        lease_s = self.lease_ms / 1000
        if self.hidden_spare_halts_by == -math.inf and clock.now() > self.leased_at + lease_s / 3:
            self.hidden_spare_halts_by = time.monotonic() + lease_s
        self.doubt()

    def doubt(self) -> None:
        """Halts its handler, and leaves it to the next renewal or report whether it is held."""
        self.lapse()
        self.renew_at = -math.inf

    def take_listing(self, task: Claim) -> None:
        """Only a new era changes the token of a task that stays held."""
        if task.token != self.task.token and self.hidden_spare_halts_by > time.monotonic():
            self.others_halt_by = max(self.others_halt_by, self.hidden_spare_halts_by)
            LOG.info("Task %r waits %d ms for any lost session.", task.id, 1000 * self.wait_s())
        self.task = task

    def clashes_with(self, other: "_Held") -> bool:
        """Two tasks with one lock either are both held, which its capacity may allow, or the
        older is lost. They clash until that one has been shown to outlast the other's claim.
        """
        is_same = self.task.id == other.task.id
        return is_same or self._is_in_doubt_beside(other) or other._is_in_doubt_beside(self)

    def renew_soon_beside(self, other: "_Held", now: float) -> None:
        """Has its next renewal come at once, if that could end a clash."""
        if self._is_in_doubt_beside(other) and self.asked_after_token < other.task.token:
            self.renew_at = min(self.renew_at, now + 0.001)

    def _is_in_doubt_beside(self, newer: "_Held") -> bool:
        is_older = max(self.task.token, self.held_after_token) < newer.task.token
        return is_older and not self._locks().isdisjoint(newer._locks())

    def _locks(self) -> set[str]:
        return {self.task.lock, *self.task.locks} if self.task.lock else set()

    def needs_plain_report(self, now: float) -> bool:
        """A claim can be made later, but the end of a reason would be lost."""
        if self.full_report is None or now < self.plain_report_at:
            return False
        return isinstance(self.outcome, Completion) or self.full_report.was_turned_away


def _claim_in_any_era(task: Claim) -> object:
    """A restore or recovery ends the session, and changes the tokens."""
    return task.id, task.enqueued_at, task.attempt


@dataclass(frozen=True)
class _Holdings:
    session: Session
    is_new: bool
    tasks: list[Claim]
    is_truncated: bool
    leases_ms: dict[str, int]

    def settle_unlisted(self, unlisted: Iterable[_Held]) -> None:
        """A read works in a new era too, and does not say that the session has expired."""
        listed = {_claim_in_any_era(task) for task in self.tasks if task.enqueued_at}
        for held in unlisted:
            if not self.is_new and _claim_in_any_era(held.task) in listed:
                held.doubt()
            else:
                held.tell("lost")


class WorkerLoop:
    """Calls and handlers run on other threads, which post what follows from their ends."""

    def __init__(self, zone: Zone, plan: Plan, device_lock: DeviceLock) -> None:
        self.returned: Inbox[Exception | None] = Inbox()
        self.failure: Exception | None = None
        self.has_ended = False
        self.has_left_tasks = False
        self._mistake: Exception | None = None  # Unlike a failure, it lets tasks be given back.
        self._zone = zone
        self._plan = plan
        self._device_lock = device_lock
        self._is_record_due = False
        self._posted: Inbox[Callable[[], None]] = Inbox()
        self._session: Session | None = None
        # All tries to open a session share a key, or each would count as a restart of the worker.
        self._opening_key = ""
        self._last_session_id = ""
        self._reading = Scope()
        self._held: list[_Held] = []
        self._calls = 0
        self._side_calls = 0  # Those that can claim nothing: renewals and plain reports.
        self._light_calls = 0  # Those that a full disk refuses last, such as renewals.
        self._claim: Scope | None = None
        self._is_unsure = True  # Of what it holds. It then starts nothing until it has read that.
        self._undecided: list[str] = []
        self._may_inherit = True  # Until it has seen all that was held before its session began.
        self._check_at = math.inf  # When it looks for tasks that a recovery has given back.
        self._token_read: Scope | None = None
        self._has_claimed = False
        self._newest_begun_token = 0
        self._read_at = self._claim_at = -math.inf
        self._rest_s = _FIRST_REST_S
        self._is_stopping = self._has_given_up = False
        self._grace_ends = self._returns_at = math.inf

    def stop(self, grace_s: float) -> None:
        self._posted.put(functools.partial(self._stop_by, clock.now() + grace_s))

    def waits_for_caller(self) -> bool:
        return _called_by.get(None) is self

    def run(self) -> None:
        _called_by.set(self)
        self._opening_key = str(uuid.uuid4())  # Not sooner, or children of `fork` would share it.
        try:
            self._take_posts(0)
            while self._step(now := clock.now()):
                self._take_posts(self._next_moment(now) - now)
        except Exception as failure:  # Such as that no thread can be started.
            self._fail(failure)
        if self._token_read is not None:
            self._token_read.cancel()
        self.has_left_tasks |= any(isinstance(held.outcome, Completion) for held in self._held)
        if not any(held.is_running for held in self._held):
            self._device_lock.release(keeps_notes=self.has_left_tasks or bool(self._held))
        self.has_ended = True
        self.returned.put(self.failure or self._mistake)

    def _take_posts(self, wait_s: float) -> None:
        try:
            self._posted.get(timeout=wait_s)()
            while True:
                self._posted.get(timeout=0)()
        except queue.Empty:
            return

    def _next_moment(self, now: float) -> float:
        moments = [self._read_at, self._claim_at, self._grace_ends, self._returns_at]
        moments += [
            moment
            for held in self._held
            for moment in (held.renew_at, now + held.wait_s(), held.plain_report_at)
        ]
        return min(moment for moment in [*moments, now + LONGEST_NAP_S] if moment > now)

    def _step(self, now: float) -> bool:
        """Begins all that is due, and returns whether the worker goes on."""
        self._held = [held for held in self._held if held.is_running or "lost" not in held.told]
        self._consult_device_lock()
        self._is_unsure |= self._may_inherit and not (self._held or self._is_stopping)
        self._start_due_check(now)
        if self._claim is not None and (self._is_stopping or self._is_unsure):
            self._claim.cancel()
        needs_session = not self._is_stopping or (
            self._held and now < self._grace_ends + STOP_PATIENCE_S
        )
        if self._session is None and not needs_session:
            self._give_up()
        if now >= self._grace_ends:
            self._end_grace(now)
        if self._has_given_up:
            return any(held.is_running for held in self._held)
        if self._is_unsure or (session := self._session) is None:
            self._find_out(self._session, now)
            return True
        for held in sorted(self._held, key=lambda it: it.renew_at):
            if "lost" not in held.told:
                self._advance(session, held, now)
        if self._claim is None and now >= self._claim_at and (room := self._room()) > 0:
            self._start_claim(session, room, now)
        return not self._is_stopping or self._calls > 0 or any(it.is_running for it in self._held)

    def _consult_device_lock(self) -> None:
        for held in self._held:
            if held.wait_s() and self._device_lock.proves_alone_with(held.task):
                held.others_halt_by = -math.inf
                LOG.info("Task %r waits no longer: its process is gone.", held.task.id)
        if self._is_record_due:
            own = [held.alone_with for held in self._held if held.alone_with]
            self._is_record_due = not self._device_lock.record(own)

    def _note_alone(self, held: _Held, confirmed: Claim) -> None:
        """Takes the claim as it was known before a call that has since succeeded.

        A later read's count of openings could include another process's.
        """
        if not held.wait_s() and confirmed is not held.alone_with:
            held.alone_with, self._is_record_due = confirmed, True

    def _find_out(self, session: Session | None, now: float) -> None:
        """The read waits only for calls that can claim, since a full disk may refuse a report."""
        if self._calls == (self._side_calls if session else 0) and now >= self._read_at:
            self._read_at = now + _RETRY_S
            read = functools.partial(self._read_holdings, session)
            take = functools.partial(self._take_holdings, self._known_tokens())
            self._call(lambda: self._reading.run(read), take)
        for held in sorted(self._held, key=lambda it: it.renew_at):
            if session is None or "lost" in held.told:
                continue
            if held.spare_report:
                held.spare_report.cancel()
            if held.outcome and not held.is_report_in_doubt:
                self._advance(session, held, now)
            elif now < held.sure_until and not held.calls:
                self._renew_if_due(session, held, now)

    def _known_tokens(self) -> set[int]:
        return {held.task.token for held in self._held if "lost" not in held.told}

    def _end_grace(self, now: float) -> None:
        for held in self._held:
            held.tell("stopping")
        if now >= self._returns_at:  # A handler that goes on still has its lease renewed.
            self._returns_at = math.inf
            self.returned.put(self.failure or self._mistake)

    def _room(self) -> int:
        is_closed = self._is_stopping or self._may_inherit or self._is_unsure
        return -1 if is_closed else self._plan.concurrency - len(self._held)

    def _advance(self, session: Session, held: _Held, now: float) -> None:
        if held.calls:
            if held.outcome and held.needs_plain_report(now):
                self._report(session, held, held.outcome, now)
            return
        if self._is_stopping and not held.is_begun:
            held.outcome = UNWANTED
        is_due = not held.is_running and not held.wait_s()
        if is_due and held.outcome is not None:
            self._report(session, held, held.outcome, now)
            if not held.calls:
                self._renew_if_due(session, held, now)
        elif held.is_running or not self._is_stopping:  # A begun task waits for the next start.
            if is_due and self._may_start(held, now):
                self._start_handler(held)
            elif not held.is_running:
                self._ask_about_clashes(held, now)
            self._renew_if_due(session, held, now)

    def _renew_if_due(self, session: Session, held: _Held, now: float) -> None:
        if now < held.renew_at or not self._may_call(is_light=True):
            return
        held.renew_at = now + _RETRY_S
        # A shorter lease than the one that it waits out would let a third process start too soon.
        wait_ms = min(1000 * held.wait_s(), held.most_passed_on_ms)
        lease_ms = int(max(held.lease_ms, wait_ms))
        renew = functools.partial(session.extend, held.task, lease_ms=lease_ms)
        held.asked_after_token = newest = max(it.task.token for it in self._held)
        take = functools.partial(self._take_renewal, held, held.task, now, newest)
        self._call(renew, take, held, is_light=True)

    def _may_start(self, held: _Held, now: float) -> bool:
        """The handler of a lost task may still be at the pallet that this one is for."""
        running = [it for it in self._held if it.is_running]
        return (
            held.sure_until - now > held.lease_ms / 3000
            and len(running) < self._plan.concurrency
            and not any(held.clashes_with(it) for it in running)
        )

    def _ask_about_clashes(self, held: _Held, now: float) -> None:
        for other in self._held:
            if other.is_running:
                other.renew_soon_beside(held, now)
                held.renew_soon_beside(other, now)

    def _start_handler(self, held: _Held) -> None:
        def handle(job: Job) -> None:
            _called_by.set(self)
            outcome = outcome_of(self._plan.handler, job)
            self._posted.put(lambda: self._take_outcome(held, outcome))

        threading.Thread(target=handle, args=[Job(held)], daemon=True).start()
        held.is_running = held.is_begun = True
        self._newest_begun_token = max(self._newest_begun_token, held.task.token)

    def _take_outcome(self, held: _Held, outcome: Completion | Return | None) -> None:
        held.is_running, held.outcome = False, outcome
        if isinstance(outcome, Return) and outcome.ends_worker_with:
            self._mistake = outcome.ends_worker_with
            self._stop_by(clock.now())
        elif isinstance(outcome, Return) and outcome.is_crash:
            self._rest()

    def _rest(self) -> None:
        self._claim_at = clock.now() + self._rest_s
        self._rest_s = min(2 * self._rest_s, _LONGEST_REST_S)

    def _start_claim(self, session: Session, most: int, now: float) -> None:
        plan = self._plan
        self._claim = scope = Scope()
        claim = functools.partial(
            session.claim,
            *plan.queues,
            max=most,
            order=plan.order,
            lease_ms=plan.lease_ms,
            wait_ms=_CLAIM_WAIT_MS,
        )
        self._call(lambda: scope.run(claim), lambda tasks: self._take_claims(tasks, now))

    def _take_claims(self, tasks: list[Claim], asked_at: float) -> None:
        for task in tasks:
            self._has_claimed = True
            self._held.append(held := _Held(task, task.lease_ms, is_begun=False))
            self._note_lease(held, asked_at)
            held.held_after_token = tasks[-1].token
            self._note_alone(held, task)

    def _take_renewal(
        self, held: _Held, renewed: Claim, asked_at: float, newest_token: int, change: Change
    ) -> None:
        held.held_after_token = max(held.held_after_token, newest_token)
        self._note_lease(held, asked_at)
        self._note_alone(held, renewed)
        if change.cancel_requested:
            held.tell("cancelled")

    def _note_lease(self, held: _Held, asked_at: float) -> None:
        """A lease may have begun as early as it was asked for, however late the answer came."""
        if self._session is None:
            return  # The answer is older than the news that its session has expired.
        lease_s = held.lease_ms / 1000
        held.leased_at, held.hidden_spare_halts_by = asked_at, -math.inf
        if not (held.is_running and held.wait_s()):
            held.sure_until = asked_at + (1 - HALTING_SHARE) * lease_s
        held.renew_at = min(asked_at + lease_s / 3, clock.now() + self._plan.heartbeat_s)

    def _report(
        self, session: Session, held: _Held, outcome: Completion | Return, now: float
    ) -> None:
        plan, task = self._plan, held.task
        # A claim that is refused must not take a completion with it, so one has to have worked.
        may_claim = self._has_claimed and self._room() >= 0
        has_more = may_claim if isinstance(outcome, Completion) else outcome.has_long_reason()
        is_full = has_more and held.plain_report_at == math.inf and self._may_call(is_light=False)
        is_light = not (is_full or (isinstance(outcome, Completion) and outcome.is_long))
        if not self._may_call(is_light=is_light):
            return
        earlier, scope = held.full_report, Scope()
        held.full_report, held.spare_report = scope if is_full else None, earlier
        if is_full:
            held.plain_report_at = now + _PLAIN_REPORT_AFTER_S

        def send() -> list[Claim]:
            # Of two reports, the token lets only one apply. The first is given up only
            # afterwards, since a holder that merely resolves does not keep its task.
            try:
                if isinstance(outcome, Return):
                    outcome.send(session, task, is_full=is_full)
                    return []
                return session.complete(
                    task,
                    outcome.result,
                    next_from=plan.queues if is_full else (),
                    next_lease_ms=plan.lease_ms,
                    next_order=plan.order,
                )
            finally:
                if earlier:
                    earlier.cancel()

        def take(following: list[Claim]) -> None:
            held.tell("lost")
            self._take_claims(following, now)
            if isinstance(outcome, Completion):
                self._rest_s = _FIRST_REST_S
                try:
                    plan.on_completed(task)
                except BaseException:  # `sys.exit` would end only this thread, and hang `run`.
                    LOG.exception("on_completed failed for task %r.", task.id)

        self._call(lambda: scope.run(send), take, held, is_report=True, is_light=is_light)

    def _plan_check(self) -> None:
        pause_s = min(_HEARTBEATS_PER_CHECK * self._plan.heartbeat_s, _CLAIM_WAIT_MS / 1000)
        self._check_at = clock.now() + pause_s

    def _start_due_check(self, now: float) -> None:
        if now >= self._check_at and not (self._is_stopping or self._is_unsure):
            if not (self._held or self._claim):
                self._is_unsure = True
            elif self._token_read is None and now >= self._read_at:
                self._read_tokens(now)

    def _read_tokens(self, now: float) -> None:
        """Goes on beside the calls, since a read of all payloads can outlast a lease."""
        known = self._known_tokens()
        newest = max(known | {self._newest_begun_token})  # Higher ones are of claims under way.
        self._read_at = now + _RETRY_S
        self._plan_check()
        self._token_read = scope = Scope()

        def read() -> None:
            tokens = None
            with contextlib.suppress(Exception):  # Renewals meet any error that lasts.
                tokens = scope.run(lambda: self._zone._tokens_held_by(self._plan.name))
            self._posted.put(lambda: take(tokens))

        def take(tokens: set[int] | None) -> None:
            self._token_read = None
            if tokens is None:
                self._check_at = -math.inf
            elif not self._is_stopping:
                self._is_unsure |= any(token <= newest for token in tokens - known)

        background.start(read)

    def _read_holdings(self, opened: Session | None) -> _Holdings:
        """Runs on another thread. Answers with payloads get no deadline: each try takes as long."""
        zone, plan = self._zone, self._plan
        while self._undecided:  # Or one of them could claim a task after the read.
            try:
                zone._resolve(self._undecided[0], math.inf)
            except ViewqError as error:
                if error.code not in BEYOND_RESOLVING:
                    raise
            self._undecided.pop(0)
        # Each task has one call at a time, and those of different tasks need no order.
        session = opened or zone._open_session(
            plan.name,
            self._opening_key,
            math.inf,
            is_ordered=False,
            expired_id=self._last_session_id,
        )
        tasks, is_truncated = session.held, session.is_held_truncated
        if opened:
            answer = zone._holdings(plan.name, math.inf)
            tasks = [Claim.of(claim) for claim in answer["held"]]
            is_truncated = answer.get("held_truncated", False)
        queues = {task.queue for task in tasks}
        leases_ms = {name: plan.lease_ms or zone.queue(name).lease_ms for name in queues}
        return _Holdings(session, not opened, tasks, is_truncated, leases_ms)

    def _take_holdings(self, known: set[int], found: _Holdings) -> None:
        """A task that was known before the read, and is no longer, has been reported beside it."""
        if self._session is None and not found.is_new:
            return  # A renewal has found the session expired since.
        is_reopened, self._session = found.is_new, found.session
        self._last_session_id = found.session.id
        self._is_unsure, self._read_at = False, -math.inf
        self._plan_check()
        self._may_inherit |= is_reopened

        def key(task: Claim) -> object:
            return _claim_in_any_era(task) if is_reopened else task.token

        for each in self._held:
            each.is_report_in_doubt = False
            # It was only read of, perhaps in the new era, where a token does not show its age.
            if is_reopened and not (each.is_begun or each.alone_with):
                each.tell("lost")
        unlisted = {key(held.task): held for held in self._held if "lost" not in held.told}
        for task in found.tasks:
            held = unlisted.get(key(task))
            # Any other opening may be another process's, since a restore takes the count back.
            if held is not None and not (is_reopened and task.resumed > 1):
                unlisted.pop(key(task)).take_listing(task)
            elif is_reopened or task.token not in known:
                # A report frees the task's locks, so it too waits for any other process to halt.
                self._adopt(task, found.leases_ms[task.queue], held.outcome if held else None)
        # Beyond the end of a cut list, renewals decide. Those of a new session cannot, since they
        # would not show that another process has had the task meanwhile.
        if is_reopened or not found.is_truncated:
            found.settle_unlisted(unlisted.values())
        self._may_inherit &= found.session.is_held_truncated and bool(found.tasks)

    def _adopt(self, task: Claim, lease_ms: int, outcome: Completion | Return | None) -> None:
        # A recovery can undo a report, and keep the session. Tokens only rise.
        is_begun = self._may_inherit or task.token <= self._newest_begun_token
        self._held.append(held := _Held(task, lease_ms, is_begun=is_begun))
        if self._may_inherit:
            # The last process of this name may be cut off, and then only its lease halts it.
            # Just after a restart of all replicas, a node shows up to this much less than is left.
            wait_ms = task.lease_ms + max(1000, task.lease_ms // 14) + 300
            held.others_halt_by = time.monotonic() + wait_ms / 1000
            LOG.info("Task %r waits %d ms for an earlier session's lease.", task.id, wait_ms)
            if task.resumed > self._plan.max_resumes:
                held.most_passed_on_ms = task.lease_ms  # Or a crash loop's margins would add up.
                held.outcome = Return(f"its worker restarted {task.resumed} times while holding it")
        held.outcome = outcome or held.outcome

    def _may_call(self, *, is_light: bool) -> bool:
        return (self._light_calls if is_light else self._calls - self._light_calls) < _MAX_CALLS

    def _call(
        self,
        send: Callable[[], _T],
        take: Callable[[_T], None],
        held: _Held | None = None,
        *,
        is_report: bool = False,
        is_light: bool = False,
    ) -> None:
        is_side_call = held is not None and held.full_report is None

        def make() -> None:
            try:
                then = functools.partial(take, send())
            except Exception as error:
                then = functools.partial(self._take_error, error, held, is_report=is_report)
            self._posted.put(lambda: end(then))

        def end(then: Callable[[], None]) -> None:
            self._calls -= 1
            self._light_calls -= is_light
            self._side_calls -= is_side_call
            if held is None:
                self._claim = None
            else:
                held.calls -= 1
                held.full_report = None
            then()

        self._calls += 1
        self._light_calls += is_light
        self._side_calls += is_side_call
        if held is not None:
            held.calls += 1
        background.start(make)

    def _take_error(self, error: Exception, held: _Held | None, *, is_report: bool) -> None:
        code = error.code if isinstance(error, ViewqError) else None
        is_malformed = code in _MALFORMED
        is_not_applied = isinstance(error, TaskError) or is_malformed or code in _CALLED_OFF
        if held is not None and is_not_applied and (held.calls or "lost" in held.told):
            return  # The task's other report decides.
        if held is None and code in _CALLED_OFF:
            return  # The claim has taken nothing, or the read is made again.
        if held is not None and isinstance(error, RevokedError):
            held.doubt()  # A recovery that has kept the renewal, and the task, says so too.
        elif held is not None and isinstance(error, TaskError):
            self._check_at = -math.inf
            LOG.warning("Task %r has been taken from %r.", held.task.id, self._plan.name)
            held.tell("lost")
        elif held is not None and is_report and is_malformed and not held.is_refused:
            held.is_refused, held.outcome = True, refused(held.task, error)
            self._rest()
        elif held is not None and is_report and code == "forbidden" and not held.was_forbidden:
            # A renewed token may forbid only the claim in it.
            held.was_forbidden, self._has_claimed = True, False
        elif held is None and code == "forbidden" and not self._is_unsure:
            self._mistake = error  # It may not claim, but may still report what it holds.
            self._stop_by(clock.now())
        elif is_malformed or code in _FINAL or isinstance(error, AccessError):
            self._fail(error)
        else:
            self._doubt(error, held if is_report else None)

    def _doubt(self, error: Exception, reported: _Held | None) -> None:
        if self._session is None and isinstance(error.__cause__, AccessError):
            self._fail(error.__cause__)  # An opening has no `resolve`, which would be refused.
        self._is_unsure = True
        if reported is not None:
            reported.is_report_in_doubt = True
        operation_id = error.operation_id if isinstance(error, OutcomeUnknownError) else ""
        if operation_id and operation_id not in self._undecided:
            self._undecided.append(operation_id)
        if isinstance(error, ViewqError) and error.code == "session_expired":
            self._session, self._opening_key = None, str(uuid.uuid4())
            # A recovery may have lost any claim, and its quarantine holds back the list of them.
            for held in self._held:
                held.note_expiry()

    def _fail(self, failure: Exception) -> None:
        self.failure = self.failure or failure
        self._stop_by(clock.now())
        self._give_up()

    def _give_up(self) -> None:
        """An opening that went on would end the session of the next process to take the name."""
        self._has_given_up = True
        self.has_left_tasks |= bool(self._held)
        self._reading.cancel()
        for held in self._held:
            held.tell("lost")

    def _stop_by(self, grace_ends: float) -> None:
        self._is_stopping = True
        self._grace_ends = min(self._grace_ends, grace_ends)
        self._returns_at = self._grace_ends + STOP_PATIENCE_S
