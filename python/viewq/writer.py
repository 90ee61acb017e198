"""Numbers a session's operations, and keeps them in order."""

import itertools
import math
import threading
from collections.abc import Callable, Mapping
from typing import Any, NoReturn

from viewq import cancelling, process, waits
from viewq.errors import NoAnswerError, OutcomeUnknownError, ViewqError, error_of
from viewq.fate import outcome_unknown
from viewq.request import Request
from viewq.transport import Transport

BEYOND_RESOLVING = ("operation_expired", "session_expired", "session_superseded")
"""The refusals of a `resolve` after which no copy of its operation can be applied either."""

_OPEN_ANOTHER = "Its operations would repeat IDs. Open a session in each process that needs one."


class Writer:
    """HTTP gives concurrent operations no order, so only waiting claims may overlap others."""

    def __init__(
        self,
        transport: Transport,
        zone_path: str,
        session: str,
        before_send: Callable[[str], object],
        *,
        is_ordered: bool,
    ) -> None:
        """Without `is_ordered`, as for a `Worker`, all operations may overlap, and none times out.

        One that had timed out would be resolved ahead of all others, and a holder that merely
        resolves does not keep its task.
        """
        self._is_ordered = is_ordered
        self._transport = transport
        self._zone_path = zone_path
        self._session = session
        self._before_send = before_send
        self._owner = process.current()
        # A signal handler runs on the thread that it interrupts, which may have the turn.
        self._turn = threading.RLock()
        self._seqs = itertools.count(1)
        self._undecided: set[str] = set()

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"Session {self._session} cannot be copied or pickled. {_OPEN_ANOTHER}")

    def write(self, verb: str, body: Mapping[str, object], wait_ms: int = 0) -> dict[str, Any]:
        if process.current() != self._owner:
            raise RuntimeError(f"Session {self._session} was opened before a fork. {_OPEN_ANOTHER}")
        deadline = self._transport.deadline(wait_ms) if self._is_ordered else math.inf
        try:
            self._take_turn(deadline)  # Inside, since a Ctrl-C may come just as it is taken.
            self._settle(deadline)
            operation_id = self._draw_id()
            path = f"{self._zone_path}/{verb}"
            request = Request(
                path,
                body,
                operation_id,
                is_change=True,
                wait_ms=wait_ms,
                gives_tasks=lambda result: _gives_tasks(verb, result),
            )
            if self._is_ordered and not wait_ms:
                return self._send(operation_id, request, deadline)
            self._undecided.discard(operation_id)
        finally:
            try:  # noqa: SIM105 (A Ctrl-C could come in the calls that `suppress` makes.)
                self._turn.release()
            except RuntimeError:
                pass  # It was never taken.
        return self._send(operation_id, request, deadline)

    def _take_turn(self, deadline: float) -> None:
        if not waits.acquire_by(self._turn.acquire, deadline):
            raise NoAnswerError("no_answer", "The timeout passed behind an earlier operation.")

    def _draw_id(self) -> str:
        operation_id = f"{self._session}:{next(self._seqs)}"
        self._undecided.add(operation_id)  # So that a signal handler resolves it first.
        try:
            self._before_send(operation_id)
        except BaseException:
            self._undecided.discard(operation_id)
            raise
        return operation_id

    def _send(self, operation_id: str, request: Request, deadline: float) -> dict[str, Any]:
        try:
            if request.wait_ms:
                self._transport.resolutions[operation_id] = self._resolution(operation_id)
            result = self._call(request, deadline)
        except BaseException as error:  # KeyboardInterrupt too leaves a copy on its way.
            if isinstance(error, OutcomeUnknownError) or not isinstance(error, ViewqError):
                self._undecided.add(operation_id)
            else:
                self._note_decided(operation_id)
            raise
        self._note_decided(operation_id)
        return result

    def _call(self, request: Request, deadline: float) -> dict[str, Any]:
        """A cancelled operation is resolved, so that its caller learns what it has claimed."""
        try:
            return self._transport.call(request, deadline)
        except OutcomeUnknownError:
            if not cancelling.current().is_cancelled:
                raise
        resolution = self._resolution(request.operation_id)
        try:
            resolved = cancelling.Scope().run(lambda: self._transport.call(resolution, math.inf))
        except Exception as failure:
            raise outcome_unknown(request.operation_id, failure) from failure
        if resolved["outcome"] != "done":
            raise ViewqError("operation_aborted", "The call was cancelled before it was applied.")
        if resolved["status"] != 200:
            raise error_of(resolved["result"]["error"])
        return {**resolved["result"], "revoked": resolved.get("revoked", [])}

    def _resolution(self, operation_id: str) -> Request:
        return Request(f"{self._zone_path}/resolve", {}, operation_id)

    def _note_decided(self, operation_id: str) -> None:
        self._undecided.discard(operation_id)
        self._transport.resolutions.pop(operation_id, None)

    def _settle(self, deadline: float) -> None:
        """Resolves operations that were given up, or a late copy could overtake the next one."""
        for operation_id in list(self._undecided):
            try:
                self._transport.call(self._resolution(operation_id), deadline)
            except ViewqError as error:
                if error.code not in BEYOND_RESOLVING:
                    raise
            self._note_decided(operation_id)


def _gives_tasks(verb: str, result: Mapping[str, Any]) -> bool:
    return verb == "extend" or (verb in ("claim", "complete") and bool(result.get("tasks")))
