"""Decides whether a call may have been applied. No other module does."""

from viewq.answer import NO_MAP, TURNED_AWAY
from viewq.attempt import Attempt
from viewq.errors import AccessError, AccessLostError, OutcomeUnknownError, ViewqError
from viewq.request import Request

# These come from the operation's record, so they hold for all its copies. Any other refusal speaks
# only for the copy that it answers, and so does every refusal of a write without an operation ID.
_OF_ALL_COPIES = (
    "task_not_found",
    "stale_token",
    "task_unavailable",
    "operation_aborted",
    "session_superseded",
    "operation_expired",
)
_TOO_LATE = ("operation_expired", "session_expired")


class Fate:
    """What the ended copies of one call have shown."""

    def __init__(self, request: Request, *, is_behind_balancer: bool) -> None:
        self._is_behind_balancer = is_behind_balancer
        self._operation_id = request.operation_id
        self._is_change = request.is_change
        self._is_sessionless = request.is_change and not (
            request.operation_id or request.opening_key
        )
        self._of_all_copies = () if self._is_sessionless else _OF_ALL_COPIES
        self._may_be_applied = False
        self._may_have_got_in = False

    def note(self, copy: Attempt) -> None:
        """Takes a copy that has ended, or has been abandoned."""
        self._may_be_applied |= self._is_change and copy.is_sent and not self._rules_out(copy)
        self._may_have_got_in |= self._is_change and self._may_hide_a_try(copy)

    def depends_on_other_copies(self, refusal: ViewqError) -> bool:
        """Whether their answers could still show the operation to be applied, or not."""
        is_of_one_copy = refusal.code not in self._of_all_copies
        return self._is_change and not self._may_be_applied and is_of_one_copy

    def report(self, failure: Exception) -> Exception:
        """Returns what the caller must be told, once every copy has been noted."""
        code = failure.code if isinstance(failure, ViewqError) else None
        # A call that only asks about an operation knows nothing of that one's copies.
        is_too_late = code == "operation_expired" or (code in _TOO_LATE and not self._is_change)
        if self._may_have_got_in and not self._may_be_applied and isinstance(failure, AccessError):
            return _access_lost(self._operation_id, failure)
        is_in_doubt = self._may_be_applied or self._may_have_got_in
        if is_too_late or (is_in_doubt and code not in self._of_all_copies):
            return outcome_unknown(self._operation_id, failure)
        return failure

    def _rules_out(self, copy: Attempt) -> bool:
        """Anyone can blame the request. Only a node knows that it has turned a sound one away.

        Even that is no proof behind a proxy, which may have tried the copy at another node before.
        """
        if (answer := copy.answer) is None:
            return False
        if answer.status not in TURNED_AWAY:
            return 400 <= answer.status < 500
        error, is_direct = answer.error, not (answer.is_proxied or self._is_behind_balancer)
        return error is not None and error.code == TURNED_AWAY[answer.status] and is_direct

    def _may_hide_a_try(self, copy: Attempt) -> bool:
        """Whether it may be the refusal of a proxy's second try, after a first that got in.

        The session shows that the token was good once, so it may have ended between the two, and
        not every proxy shows itself. What else keeps a request out differs between tries only by a
        proxy's doing: its own rules, the headers that it adds, or the address that it chooses.
        Without a session, a step that one try lacks may be there when the other is applied.
        """
        if (answer := copy.answer) is None:
            return False
        if self._is_sessionless and answer.error and answer.error.code in _OF_ALL_COPIES:
            return answer.is_proxied
        if answer.status not in (401, 403, 408, 421):
            return False
        if answer.status == 401 and self._operation_id:
            return True
        if answer.map == NO_MAP:  # It is not a node's.
            return answer.status != 408  # A proxy that lacks a part has passed nothing on.
        return answer.is_proxied


def outcome_unknown(operation_id: str, failure: Exception) -> OutcomeUnknownError:
    code, cause = "outcome_unknown", repr(failure)
    if isinstance(failure, ViewqError):
        cause = failure.message
        if failure.code in _TOO_LATE:  # Other codes are read as "not applied".
            code = failure.code
    error = OutcomeUnknownError(code, f"{_doubt_about(operation_id)} {cause}")
    error.operation_id = operation_id
    error.__cause__ = failure
    return error


def _access_lost(operation_id: str, refusal: AccessError) -> AccessLostError:
    doubt = f"{_doubt_about(operation_id)} A proxy may have tried it twice."
    error = AccessLostError(refusal.code, f"{refusal.message} {doubt}")
    error.operation_id = operation_id
    return error


def _doubt_about(operation_id: str) -> str:
    if operation_id:
        return f"Operation {operation_id} may have been applied."
    return "A session may have been opened, superseding the worker's last, or the tasks added."
