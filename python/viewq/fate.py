"""Decides whether a call may have been applied. No other module does."""

from viewq.attempt import Attempt
from viewq.errors import OutcomeUnknownError, ViewqError

# These come from the operation's record, so they hold for all its copies. Any other refusal speaks
# only for the copy that it answers.
_OF_ALL_COPIES = (
    "task_not_found",
    "stale_token",
    "task_unavailable",
    "operation_aborted",
    "session_superseded",
    "operation_expired",
)
_TOO_LATE = ("operation_expired", "session_expired")
_TURNED_AWAY = {429: "overloaded", 503: "no_quorum", 507: "disk_full"}


class Fate:
    """What the ended copies of one call have shown."""

    def __init__(self, operation_id: str, *, is_change: bool) -> None:
        """`operation_id` is of the operation that the call makes or asks about, if any."""
        self._operation_id = operation_id
        self._is_change = is_change
        self._may_be_applied = False

    def note(self, copy: Attempt) -> None:
        """Takes a copy that has ended, or has been abandoned."""
        self._may_be_applied |= self._is_change and copy.is_sent and not _is_ruled_out(copy)

    def depends_on_other_copies(self, refusal: ViewqError) -> bool:
        """Whether their answers could still show the operation to be applied, or not."""
        return self._is_change and not self._may_be_applied and refusal.code not in _OF_ALL_COPIES

    def report(self, failure: Exception) -> Exception:
        """Returns what the caller must be told, once every copy has been noted."""
        code = failure.code if isinstance(failure, ViewqError) else None
        # A call that only asks about an operation knows nothing of that one's copies.
        is_too_late = code == "operation_expired" or (code in _TOO_LATE and not self._is_change)
        if is_too_late or (self._may_be_applied and code not in _OF_ALL_COPIES):
            return outcome_unknown(self._operation_id, failure)
        return failure


def outcome_unknown(operation_id: str, failure: Exception) -> OutcomeUnknownError:
    subject = (
        f"Operation {operation_id} may have been applied."
        if operation_id
        else "A session may have been opened, superseding the worker's last."
    )
    code, cause = "outcome_unknown", repr(failure)
    if isinstance(failure, ViewqError):
        cause = failure.message
        if failure.code in _TOO_LATE:  # Other codes are read as "not applied".
            code = failure.code
    error = OutcomeUnknownError(code, f"{subject} {cause}")
    error.operation_id = operation_id
    error.__cause__ = failure
    return error


def _is_ruled_out(copy: Attempt) -> bool:
    """Anyone can blame the request. Only a node knows that it has turned a sound one away.

    Even that is no proof behind a proxy, which may have tried the copy at another node before.
    """
    if (answer := copy.answer) is None:
        return False
    if answer.status not in _TURNED_AWAY:
        return 400 <= answer.status < 500
    error = answer.error
    return error is not None and error.code == _TURNED_AWAY[answer.status] and not answer.is_proxied
