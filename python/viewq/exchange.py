"""Sends copies of one request until an answer decides it: the recipe in docs/api.md."""

import itertools
import math
import queue
import random
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from viewq import exact
from viewq.attempt import Attempt, Message
from viewq.errors import AccessError, NoAnswerError, ViewqError
from viewq.fate import Fate
from viewq.nodes import MAX_HEDGE_S, Nodes

_MAX_OPEN_COPIES = 3  # One more closes the second oldest.
_PING_INTERVAL_S = 0.5
_FIRST_BACKOFF_S = 0.01
_MAX_BACKOFF_S = 1.0
_OTHER_COPIES_S = 2.0  # How long a refusal waits for the answers to hedged copies.

_TRY_ELSEWHERE = (408, 421, 500, 502, 503, 504)  # 500 and 502 are a load balancer's.
_SLOW_DOWN = (429, 507)

_PING = Message("GET", "/live", {})

Credentials = Callable[[], dict[str, str]]
"""Returns the headers that get a request into the cluster."""


@dataclass(frozen=True)
class Request:
    """A POST if it has a body. Its Idempotency-Key is `operation_id` or `opening_key`."""

    path: str
    body: Mapping[str, object] | None = None
    operation_id: str = ""
    opening_key: str = ""
    is_change: bool = False
    wait_ms: int = 0


class Exchange:
    """Every copy has the same ID, so the cluster applies one and answers the rest alike."""

    def __init__(self, nodes: Nodes, request: Request, credentials: Credentials) -> None:
        self._nodes = nodes
        self._request = request
        self._credentials = credentials
        self._addresses = nodes.in_order()
        self._turns = itertools.cycle(self._addresses)
        self._ended: queue.SimpleQueue[Attempt] = queue.SimpleQueue()
        self._copies: list[Attempt] = []
        self._ping: Attempt | None = None
        self._is_ping_due = False
        self._due = time.monotonic()
        self._wait_ends = self._due + request.wait_ms / 1000
        self._resting_until = self._due
        self._hedge_s = nodes.hedge_delay_s()
        self._backoff_s = _FIRST_BACKOFF_S
        self._failures = 0
        self._distrusted = 0
        self._fate = Fate(request.operation_id, is_change=request.is_change)
        self._refusal: ViewqError | None = None
        self._deadline = math.inf
        self._trouble = "No node answered."

    def run(self, deadline: float = math.inf) -> dict[str, Any]:
        """Returns the body of the answer, or raises the error that it holds."""
        self._deadline = deadline
        try:
            return self._await_result()
        except Exception as failure:  # The function that gives the token may raise anything.
            self._abandon_all()
            error = self._fate.report(failure)
        finally:
            self._abandon_all()
        raise error

    def _await_result(self) -> dict[str, Any]:
        while (now := time.monotonic()) < self._deadline:
            if self._refusal is None and now >= self._due:
                self._act(now)
            until = self._deadline if self._refusal else min(self._due, self._deadline)
            try:
                attempt = self._ended.get(timeout=max(0, until - now))
            except queue.Empty:
                continue
            if (body := self._consider(attempt)) is not None:
                return body
            if (refusal := self._refusal) and not (
                self._copies and self._fate.depends_on_other_copies(refusal)
            ):
                break
        raise self._refusal or NoAnswerError("no_answer", f"The timeout passed. {self._trouble}")

    def _act(self, now: float) -> None:
        """A waiting claim is not late, so a ping stands in for it to show a silent node."""
        self._abandon_ping()
        if self._is_ping_due and self._copies and now < self._wait_ends:
            self._ping = self._start(self._copies[-1].address, _PING)
            self._is_ping_due = False
            self._due = now + self._hedge_s
            return
        if self._copies:
            self._hedge_s = min(2 * self._hedge_s, MAX_HEDGE_S)
        if len(self._copies) == _MAX_OPEN_COPIES:
            # The oldest stays, or a long transfer on a slow link would never get to its end.
            self._drop(self._copies[1])
        self._copies.append(self._start(next(self._turns), self._message(now)))
        self._await_answer(now)

    def _await_answer(self, now: float) -> None:
        self._is_ping_due = now + _PING_INTERVAL_S < self._wait_ends
        late = max(now, self._wait_ends) + self._hedge_s
        self._due = max(now + _PING_INTERVAL_S if self._is_ping_due else late, self._resting_until)

    def _start(self, address: str, message: Message) -> Attempt:
        attempt = Attempt(self._nodes, address, message)
        attempt.start(self._ended.put)
        return attempt

    def _message(self, now: float) -> Message:
        request = self._request
        key = request.operation_id or request.opening_key
        headers = self._credentials() | ({"Idempotency-Key": key} if key else {})
        if request.body is None:
            return Message("GET", request.path, headers)
        left_s = max(0, self._wait_ends - now)
        wait = {"wait_ms": math.ceil(left_s * 1000)} if request.wait_ms else {}
        return Message(
            "POST", request.path, headers, exact.encode({**request.body, **wait}), left_s
        )

    def _consider(self, attempt: Attempt) -> dict[str, Any] | None:
        if attempt is self._ping and attempt.answer is not None:
            self._await_answer(time.monotonic())
        if attempt not in self._copies:
            return None
        self._copies.remove(attempt)
        self._fate.note(attempt)
        answer = attempt.answer
        if answer is None or answer.status in _TRY_ELSEWHERE + _SLOW_DOWN:
            self._failed(attempt)
            return None
        self._nodes.prefer(attempt.address)
        if not self._request.wait_ms:
            self._nodes.observe(time.monotonic() - attempt.begun)
        if answer.status == 200 and answer.body is not None:
            return answer.body
        stranger = f"{attempt.address} answered {answer.status}, and not as a viewq node does."
        self._refusal = answer.error or ViewqError("bad_answer", stranger)
        self._deadline = min(self._deadline, time.monotonic() + _OTHER_COPIES_S)
        return None

    def _failed(self, attempt: Attempt) -> None:
        answer = attempt.answer
        error = answer.error if answer else None
        self._trouble = f"{attempt.address}: {error or attempt.failure or 'no answer'}"
        self._failures += 1
        self._distrusted += attempt.is_distrusted or isinstance(error, AccessError)
        pause_s = self._end_round() if self._failures == len(self._addresses) else 0
        if answer and answer.status in _SLOW_DOWN:
            pause_s = max(pause_s, answer.retry_after_s or _MAX_BACKOFF_S)
        rested = time.monotonic() + pause_s * (1 + random.random())
        self._due = self._resting_until = max(self._resting_until, rested)
        self._is_ping_due = False

    def _end_round(self) -> float:
        """Returns the pause after as many failures as there are nodes."""
        if 2 * self._distrusted > self._failures and not self._copies:
            distrust = "Most nodes fail TLS, or are another cluster's. Check the settings. "
            raise AccessError("unauthenticated", distrust + self._trouble)
        self._failures = self._distrusted = 0
        self._backoff_s = min(2 * self._backoff_s, _MAX_BACKOFF_S)
        return self._backoff_s

    def _drop(self, copy: Attempt) -> None:
        self._copies.remove(copy)
        copy.abandon()
        self._fate.note(copy)

    def _abandon_ping(self) -> None:
        if self._ping is not None:
            self._ping.abandon()
            self._ping = None

    def _abandon_all(self) -> None:
        self._abandon_ping()
        while self._copies:
            self._drop(self._copies[0])
