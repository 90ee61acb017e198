"""Sends copies of one request until an answer decides it: the recipe in docs/api.md."""

import dataclasses
import math
import queue
import random
import time
from collections.abc import Callable
from typing import Any

from viewq import cancelling, grants
from viewq.addresses import Place
from viewq.answer import NO_MAP, Answer, MapVersion
from viewq.attempt import PING, Attempt
from viewq.credentials import Credentials
from viewq.doubts import Doubts, verdict_of
from viewq.errors import DistrustError, NoAnswerError, SessionEndedError, ViewqError
from viewq.fate import Fate
from viewq.nodes import MAX_HEDGE_S, PROBE_INTERVAL_S, Nodes
from viewq.progress import BLOCK_BYTES
from viewq.request import Request
from viewq.rota import MAX_BACKOFF_S, Rota
from viewq.standby_site import StandbySite
from viewq.waits import Inbox

_MAX_OPEN_COPIES = 3  # As many again may be connecting. One more closes the second oldest.
# Enough for every open copy, and yet an end for a function that makes a new, bad token each time.
_MAX_TOKEN_CHANGES = 2 * _MAX_OPEN_COPIES
_PING_INTERVAL_S = 0.4  # With a hedge, a claim that waits finds a new address in half a second.
_MAX_PINGS_PER_S = 50  # Of all a client's calls.
_RENEWAL_INTERVAL_S = 5.0
_UPLOAD_BYTES_PER_S = 250_000  # Assumed, since a tunnel or a proxy may take a whole body at once.
_OTHER_COPIES_S = 2.0  # How long a refusal waits for the answers to hedged copies.
_FRESH_S = 1.0  # An answer that took longer may name tasks that have been taken away.
_RETURN_S = 5.0  # For a node to answer after all were down, when it has a fleet to greet.
_PROMPT_DIALS = 2  # Of a late call. Enough to pass a frozen node, or to take a new address.
_DIAL_AFTER_S = 1.0  # At the least, for any other.
_STEADY_S = 5.0  # An upload with no longer silence had all that its link can give.

_TRY_ELSEWHERE = (408, 421, 500, 502, 503, 504)  # 500 and 502 are a load balancer's.
_SERVED = (200, 404, 409)  # By a zone's group, and not by a node alone.
_SLOW_DOWN = (429, 507)
_SLOW_DOWNS_BY_ONE_NODE = 3  # Then the cause may be the memory or disk of one behind a balancer.


class Exchange:
    """Every copy has the same ID, so the cluster applies one and answers the rest alike."""

    def __init__(
        self,
        nodes: Nodes,
        doubts: Doubts,
        request: Request,
        credentials: Credentials,
        note_map: Callable[[MapVersion], None] = lambda _: None,
        standby_site: StandbySite | None = None,
    ) -> None:
        self._nodes = nodes
        self._doubts = doubts
        self._request = request
        self._late: dict[str, Any] | None = None
        self._check: Request | None = None
        self._credentials = credentials
        self._note_map = note_map
        self._standby_site = standby_site
        self._rota = Rota(nodes)
        self._ended: Inbox[Attempt | None] = Inbox()
        self._copies: list[Attempt] = []
        self._ping: Attempt | None = None
        self._doubt_poll: Attempt | None = None
        self._has_sent = False
        self._is_ping_due = False
        self._is_receipt_due = False
        self._is_dial_due = False
        self._due = time.monotonic()
        self._wait_ends = self._due + request.wait_ms / 1000
        self._answer_due = self._wait_ends
        self._resting_until = self._due
        self._hedge_s = nodes.hedge_delay_s()
        self._fresh_s = _FRESH_S
        self._dials = 0
        self._slow_downs = 0
        self._slow_uploads = 0
        self._token_changes = 0
        self._odd_place: Place | None = None
        self._has_met_others = False
        self._fate = Fate(request, is_behind_balancer=nodes.are_balancers)
        self._refusal: ViewqError | None = None
        self._deadline = math.inf
        self._trouble = "No node answered."
        self._is_cut_short = False

    def run(self, deadline: float = math.inf) -> Answer:
        """Returns an answer of 200 with a body, or raises the error that decides the call."""
        self._deadline = deadline
        try:
            return self._await_result()
        except Exception as failure:  # The function that gives the token may raise anything.
            self._abandon_all()
            error = self._fate.report(failure)
        finally:
            self._abandon_all()
            self._doubts.forget(self._ended.put)
        raise error

    def cut_short(self) -> None:
        """Hangs up on every copy at once, and has `run` fail. For any thread or signal handler."""
        self._is_cut_short = True
        for copy in list(self._copies):
            copy.abandon()
        self._ended.put(None)

    def _await_result(self) -> Answer:
        began = time.monotonic()
        while (now := time.monotonic()) < self._deadline and not self._refusal_at_standby(began):
            if self._refusal is None and now >= self._next_step():
                self._act(now)
            until = self._deadline if self._refusal else min(self._next_step(), self._deadline)
            try:
                attempt = self._ended.get(timeout=max(0, until - now))
            except queue.Empty:
                continue
            if attempt is None:
                raise NoAnswerError("no_answer", "The call was cancelled, or its client closed.")
            if (result := self._consider(attempt)) is not None:
                return result
            if (refusal := self._refusal) and not (
                self._copies and self._fate.depends_on_other_copies(refusal)
            ):
                break
        if self._refusal is None:
            self._note_unserved()
        timeout = NoAnswerError("no_answer", f"The timeout passed. {self._trouble}")
        raise self._refusal or self._refusal_at_standby(began) or timeout

    def _refusal_at_standby(self, since: float) -> ViewqError | None:
        return self._standby_site.refusal_since(since) if self._standby_site else None

    def _next_step(self) -> float:
        """A copy that cannot connect loads no node, so the next need not wait ever longer."""
        if not self._copies or (latest := self._copies[-1]).is_connected:
            return self._due
        probe = latest.begun + max(PROBE_INTERVAL_S, self._nodes.hedge_delay_s())
        return min(self._due, max(probe, self._resting_until))

    def _act(self, now: float) -> None:
        has_lost_ping = self._ping is not None and self._ping.answer is None
        self._abandon_ping()
        if moving := [copy for copy in self._copies if copy.progress.patience_s() > 0]:
            self._await_transfer(moving, now)
        elif not self._copies or not self._copies[-1].is_connected:
            self._hedge(now)
        elif self._is_receipt_due and self._copies[-1].is_heard:
            self._is_receipt_due = False
            self._hedge_s = self._nodes.hedge_delay_s()
            self._await_answer(now)
            self._await_doubt(now)
        elif self._is_ping_due and now < self._answer_due:
            self._watch(self._copies[-1], now)
        elif has_lost_ping or self._has_standby():
            self._hedge(now, may_reuse=not has_lost_ping)
        else:
            self._dial_for_lateness(now)

    def _has_standby(self) -> bool:
        place, [first, *later] = self._rota.peek(), self._copies
        return not later and place != first.place and self._nodes.has_idle(place)

    def _dial_for_lateness(self, now: float) -> None:
        """If the nodes are only busy, a fleet that dialled at once would keep them so."""
        if not self._is_dial_due and (self._nodes.seem_busy() or self._dials >= _PROMPT_DIALS):
            self._is_dial_due = True
            pause_s = max(_DIAL_AFTER_S, 2 * self._nodes.hedge_delay_s()) * 2 ** min(self._dials, 2)
            self._due = now + min(pause_s, 4 * _DIAL_AFTER_S) * (1 + random.random())
            return
        self._dials += 1
        self._hedge(now)
        for late in self._copies[:-1]:
            late.dialled_instead = late.dialled_instead or self._copies[-1]

    def _await_doubt(self, now: float) -> None:
        if self._copies and now < self._wait_ends:
            self._doubt_poll = self._doubts.watch(self._copies[-1].place, self._ended.put)

    def _heed_doubt(self, is_doubted: bool | None, now: float) -> None:
        """The copy stays where it is too, so wrong word costs only a second one."""
        if is_doubted and self._refusal is None and now >= self._resting_until:
            self._abandon_ping()
            self._hedge(now)
        else:
            self._await_doubt(now)

    def _await_transfer(self, moving: list[Attempt], now: float) -> None:
        """Large copies share the client's link, so any but the furthest only hold that one up."""
        furthest = max(moving, key=lambda copy: copy.progress.moved_bytes)
        for copy in list(self._copies):
            if copy is not furthest and (copy in moving or not copy.is_connected):
                self._drop(copy)
        self._due = now + furthest.progress.patience_s()

    def _watch(self, copy: Attempt, now: float) -> None:
        """A waiting claim or an upload is not late, so a ping stands in to show a silent node."""
        is_claim = now < self._wait_ends
        is_old = now >= copy.begun + _RENEWAL_INTERVAL_S
        if is_claim and is_old and not self._nodes.is_member(copy.place):
            # Behind a balancer other nodes answer the pings. The oldest keeps its place in line.
            while len(self._copies) > 1:
                self._drop(self._copies[-1])
            self._send(copy.place, now)
            return
        self._ping = Attempt(self._nodes, copy.place, PING)
        self._ping.start(self._ended.put)
        self._is_ping_due = False
        self._due = now + (self._hedge_s if is_claim else MAX_HEDGE_S)  # It shares a busy link.

    def _hedge(self, now: float, *, may_reuse: bool = True) -> None:
        if self._has_sent:
            self._note_unserved()
        place = self._rota.next()
        if self._copies:
            longest_s = MAX_HEDGE_S if self._copies[-1].is_connected else 2 * PROBE_INTERVAL_S
            self._hedge_s = max(self._hedge_s, min(2 * self._hedge_s, longest_s))
        if any(copy.place == place for copy in self._copies):
            self._nodes.redial(place)
        connected = [copy for copy in self._copies if copy.is_connected]
        connecting = [copy for copy in self._copies if copy not in connected]
        # The oldest stays, or an answer that is merely slow would never get here.
        for alike in connected, connecting:
            while len(alike) >= _MAX_OPEN_COPIES:
                self._drop(alike.pop(1))
        self._send(place, now, may_reuse=may_reuse)

    def _send(self, place: Place, now: float, *, may_reuse: bool = True) -> None:
        self._doubt_poll = None
        self._has_sent = True
        self._is_dial_due = False
        wait_s = max(0, self._wait_ends - now)
        # A claim that may wait is never late, but its receipt is. A proxy may send none.
        self._is_receipt_due = wait_s > 0 and not self._nodes.is_behind_proxy
        message = (self._check or self._request).message(
            self._credentials, wait_s, wants_receipt=self._is_receipt_due
        )
        # After two silences the idle connections may all be dead, as under a new address.
        may_reuse &= len(self._copies) < 2
        # It is listed first, so that a Ctrl-C cannot leave it on its way unknown.
        self._copies.append(copy := Attempt(self._nodes, place, message, may_reuse=may_reuse))
        if self._is_cut_short:
            copy.abandon()
        copy.start(self._ended.put)
        self._answer_due = max(self._wait_ends, now + len(message.body) / _UPLOAD_BYTES_PER_S)
        self._await_answer(now)

    def _await_answer(self, now: float) -> None:
        if self._is_receipt_due:
            self._is_ping_due = False
            self._due = max(now + self._hedge_s, self._resting_until)
            return
        ping_at = now + max(_PING_INTERVAL_S, self._nodes.calls / _MAX_PINGS_PER_S)
        self._is_ping_due = ping_at < self._answer_due
        late = max(now, self._answer_due) + self._hedge_s
        self._due = max(ping_at if self._is_ping_due else late, self._resting_until)

    def _note_unserved(self) -> None:
        if self._standby_site:
            self._standby_site.note_unserved()

    def _note_served(self, answer: Answer) -> None:
        """A balancer answers for dead nodes, and a node gives the map even without a majority."""
        if not answer.is_whole:
            self._note_unserved()
        elif answer.map != NO_MAP and not self._request.is_for_map:
            if answer.status in _SERVED:
                self._nodes.note_served(answer)
            if self._standby_site:
                self._standby_site.note_whole_answer()

    def _learn_from(self, answer: Answer) -> None:
        self._nodes.note_promotions(answer)
        self._note_map(answer.map)
        self._nodes.is_behind_proxy |= answer.is_proxied and answer.map != NO_MAP

    def _consider(self, attempt: Attempt) -> Answer | None:
        answer = None if attempt.is_astray or attempt.may_be_of_old_side else attempt.answer
        if answer is not None and not (attempt.is_distrusted or attempt.is_refused_for_guard):
            self._learn_from(answer)
        if attempt is self._ping and answer is not None:
            self._await_answer(time.monotonic())
            self._await_doubt(time.monotonic())
        elif attempt is self._doubt_poll:
            self._heed_doubt(verdict_of(attempt), time.monotonic())
        if attempt not in self._copies:
            return None
        self._copies.remove(attempt)
        self._fate.note(attempt)
        if self._lifts_guard(attempt, answer):
            return None
        return self._judge(attempt, answer)

    def _lifts_guard(self, attempt: Attempt, answer: Answer | None) -> bool:
        """A node of 0.5.0 whose refusal shows a new enough map gets a copy without the guard."""
        if attempt.may_be_of_old_side:
            self._nodes.note_informed(attempt.place, is_informed=False)  # It may be a balancer.
        if answer is None or not attempt.is_refused_for_guard:
            return False
        self._nodes.note_informed(attempt.place, is_informed=True)
        if self._refusal is None:
            self._send(attempt.place, time.monotonic())
        return True

    def _judge(self, attempt: Attempt, answer: Answer | None) -> Answer | None:
        self._has_met_others |= answer is not None and attempt.place != self._odd_place
        if answer is None or self._calls_for_another_copy(attempt, answer):
            self._failed(attempt, answer)
            return None
        if self._wants_second_opinion(attempt.place, answer):
            self._odd_place, self._has_met_others = attempt.place, False
            self._failed(attempt, answer)
            return None
        self._rota.note_answer(attempt.place)
        self._note_served(answer)
        if not self._request.wait_ms:
            self._nodes.observe(time.monotonic() - attempt.begun)
        if self._request.opening_key and answer.generation is not None:
            self._replace(answer.generation, attempt.place)
        elif answer.status != 200 or answer.body is None:
            stranger = f"{attempt.place} answered {answer.status}, and not as a viewq node does."
            self._refusal = answer.error or ViewqError("bad_answer", stranger)
            self._deadline = min(self._deadline, time.monotonic() + _OTHER_COPIES_S)
        else:
            return self._if_fresh(attempt, answer)
        return None

    def _if_fresh(self, attempt: Attempt, answer: Answer) -> Answer | None:
        assert answer.body is not None
        body = grants.updated(self._late, answer.body) if self._late else answer.body
        if body is None:
            self._late = self._check = None
            self._ask_again(attempt.place)
            return None
        if attempt.progress.age_s() <= self._fresh_s or not self._request.gives_tasks(body):
            self._let_losers_finish(attempt)
            return dataclasses.replace(answer, body=body)
        self._late, self._check = body, grants.check_of(self._request, body)
        self._ask_again(attempt.place)
        return None

    def _let_losers_finish(self, winner: Attempt) -> None:
        """They then keep their connections. They can change nothing, and are short and small."""
        request = self._request
        is_harmless = request.operation_id or request.body is None
        if is_harmless and not request.wait_ms and winner.progress.moved_bytes <= BLOCK_BYTES:
            for copy in self._copies:
                copy.has_lost = copy.is_connected
            self._copies = [copy for copy in self._copies if not copy.has_lost]

    def _calls_for_another_copy(self, attempt: Attempt, answer: Answer) -> bool:
        if (
            answer.status == 401
            and self._credentials().get("Authorization") != attempt.authorization
        ):
            # A token under which a copy has waited was good, and has been revoked since.
            has_waited = attempt.progress.age_s() > _FRESH_S and time.monotonic() < self._wait_ends
            self._token_changes += not has_waited
            return self._token_changes <= _MAX_TOKEN_CHANGES
        if answer.status == 401:
            return self._credentials.may_have_successor()
        return answer.status in _TRY_ELSEWHERE + _SLOW_DOWN

    def _wants_second_opinion(self, place: Place, answer: Answer) -> bool:
        """One node's clock or key may be wrong, and one address may lead to something else.

        It is believed if a second agrees, or if no other could be reached since it last said so.
        """
        is_foreign = answer.error is None and (answer.status != 200 or answer.body is None)
        if not (answer.status == 401 or is_foreign) or len(self._nodes.places()) == 1:
            return False
        is_awaited = any(copy.is_sent for copy in self._copies if copy.place != place)
        return self._odd_place is None or (
            self._odd_place == place and (self._has_met_others or is_awaited)
        )

    def _replace(self, generation: int, place: Place) -> None:
        """A hedged copy may bring the same news, and then one that has it is on its way."""
        if generation > self._request.newest_replaceable:
            taken = "Another process has taken the worker's name since its session expired."
            self._refusal = SessionEndedError("session_superseded", taken)
        elif self._refusal is None and (generation != self._request.replaces or not self._copies):
            self._request = dataclasses.replace(self._request, replaces=generation)
            self._send(place, time.monotonic())

    def _ask_again(self, place: Place) -> None:
        """A check says which tasks have been taken away since. It is due at once."""
        self._abandon_all()
        self._fresh_s *= 2  # Or the call would never end on a link that is always so slow.
        self._wait_ends = time.monotonic()
        self._hedge_s = self._nodes.hedge_delay_s()
        self._trouble = f"{place} answered too late to be relied on."
        self._send(place, self._wait_ends)

    def _failed(self, attempt: Attempt, answer: Answer | None) -> None:
        place = attempt.place
        self._trouble = f"{place}: {attempt.trouble}"
        pause_s = self._rota.note_failure(
            place,
            is_distrusted=attempt.is_distrusted,
            is_out_of_reach=attempt.is_out_of_reach,
            is_refused=attempt.is_refused,
        )
        if self._rota.were_all_down:
            self._hedge_s = _RETURN_S
        if self._rota.is_hopeless and not self._copies:
            distrust = "Most nodes fail TLS, or are another cluster's. Check the settings. "
            raise DistrustError("unauthenticated", distrust + self._trouble)
        if answer and answer.status in _SLOW_DOWN:
            pause_s = max(pause_s, answer.retry_after_s or MAX_BACKOFF_S)
            self._slow_downs += 1
            cancelling.current().was_turned_away = True
            if self._slow_downs >= _SLOW_DOWNS_BY_ONE_NODE:
                self._nodes.redial(place)
        elif answer and answer.status == 408:
            self._note_slow_upload(attempt)
        elif answer:
            self._nodes.redial(place)
        rested = time.monotonic() + pause_s * (1 + random.random())
        self._due = self._resting_until = max(self._resting_until, rested)
        self._is_ping_due = self._is_receipt_due = False

    def _note_slow_upload(self, attempt: Attempt) -> None:
        progress = attempt.progress
        if progress.moved_bytes > BLOCK_BYTES and progress.longest_silence_s() < _STEADY_S:
            self._slow_uploads += 1
        if self._slow_uploads > 1:
            advice = "The link is too slow for a request of this size. Send fewer tasks at once."
            raise ViewqError("request_timeout", advice)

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
