"""What a call can raise. Refusals that only ask for a retry are never among it."""

from collections.abc import Mapping, Sequence


class ViewqError(Exception):
    """A call failed. `code` is the API's error code, such as `invalid_request`.

    The call applied nothing, unless this is an `OutcomeUnknownError`.
    """

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class TaskError(ViewqError):
    """The task is unknown or unavailable, or the token is stale. Nothing changed."""

    state: str | None = None
    holder: str | None = None
    locks: Sequence[str] = ()  # Those of its locks that have no place left.
    cause: str | None = None  # Such as "cycle", for an `add_after`.


class RevokedError(TaskError):
    """An `extend` was applied, but its claim's token or its session has ended since."""


class SessionEndedError(ViewqError):
    """The session was superseded or has expired, and nothing was applied. Open another."""


class EventsExpiredError(ViewqError):
    """Events after the cursor have been dropped, or undone. `next` skips only those."""

    next: str = ""


class AccessError(ViewqError):
    """A certificate, the token or the cluster's id does not fit this call.

    Nothing was applied, unless it is an `OutcomeUnknownError` too.
    """


class DistrustError(AccessError):
    """It is the nodes' certificates or cluster that do not fit, so no node has judged the token."""


class NoAnswerError(ViewqError):
    """The timeout passed, or the client was closed during the call."""


class OutcomeUnknownError(NoAnswerError):
    """An operation, or the opening of a worker's session, may or may not have happened.

    With the code `outcome_unknown`, `Zone.resolve(operation_id)` tells. With `operation_expired` or
    `session_expired` it is too late for that: look the task or the worker up. An opening has no
    `operation_id`: open another session.
    """

    operation_id: str = ""


class AccessLostError(AccessError, OutcomeUnknownError):
    """The token was refused, but a proxy may have got the same copy in at another node before."""


def error_of(error: Mapping[str, str]) -> ViewqError:
    """Returns the exception for the `error` in an answer."""
    code, message = error["code"], error["message"]
    match code:
        case "task_not_found" | "stale_token" | "task_unavailable":
            refusal = TaskError(code, message)
            refusal.state, refusal.holder = error.get("state"), error.get("holder")
            refusal.locks, refusal.cause = error.get("locks", ()), error.get("cause")
            return refusal
        case "events_expired":
            expiry = EventsExpiredError(code, message)
            expiry.next = error["next"]
            return expiry
        case "session_superseded" | "session_expired":
            return SessionEndedError(code, message)
        case "unauthenticated" | "forbidden" | "wrong_cluster":
            return AccessError(code, message)
        case _:
            return ViewqError(code, message)
