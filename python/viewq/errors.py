"""What a call can raise. Refusals that only ask for a retry are never among it."""

from collections.abc import Mapping


class ViewqError(Exception):
    """A call failed. `code` is the API's error code, such as `invalid_request`."""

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


class SessionEndedError(ViewqError):
    """The session was superseded or has expired. Open another, and go on from its `held`."""


class AccessError(ViewqError):
    """A certificate, the token or the cluster's id does not fit this call. Nothing was applied."""


class NoAnswerError(ViewqError):
    """The timeout passed."""


class OutcomeUnknownError(NoAnswerError):
    """An operation may or may not have been applied. `Zone.resolve(operation_id)` tells."""

    operation_id: str = ""


def error_of(error: Mapping[str, str]) -> ViewqError:
    """Returns the exception for the `error` in an answer."""
    code, message = error["code"], error["message"]
    match code:
        case "task_not_found" | "stale_token" | "task_unavailable":
            refusal = TaskError(code, message)
            refusal.state, refusal.holder = error.get("state"), error.get("holder")
            return refusal
        case "session_superseded" | "session_expired":
            return SessionEndedError(code, message)
        case "unauthenticated" | "forbidden" | "wrong_cluster":
            return AccessError(code, message)
        case _:
            return ViewqError(code, message)


def outcome_unknown(operation_id: str, cause: str) -> OutcomeUnknownError:
    error = OutcomeUnknownError(
        "outcome_unknown", f"Operation {operation_id} may have been applied; resolve it. {cause}"
    )
    error.operation_id = operation_id
    return error
