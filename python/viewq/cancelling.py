"""Lets one thread end the calls that another makes."""

import contextlib
import contextvars
from collections.abc import Callable, Iterator
from typing import TypeVar

from viewq.errors import NoAnswerError

_T = TypeVar("_T")


class Scope:
    """Once it is cancelled, its reads fail, and an operation that is under way is resolved.

    That operation then has its result after all, or fails with `operation_aborted`.
    """

    def __init__(self, waited_s: float = 0) -> None:
        """`waited_s` has been spent before the calls began, and counts towards their timeout."""
        self.waited_s = waited_s
        self.is_cancelled = False
        self.was_turned_away = False  # For overload or lack of space, and is being retried.
        self._hang_up: Callable[[], None] | None = None

    def run(self, work: Callable[[], _T]) -> _T:
        outer = _current.set(self)
        try:
            return work()
        finally:
            _current.reset(outer)

    def cancel(self) -> None:
        self.is_cancelled = True
        if (hang_up := self._hang_up) is not None:
            hang_up()

    @contextlib.contextmanager
    def sending(self, hang_up: Callable[[], None]) -> Iterator[None]:
        self._hang_up = hang_up  # First, so that a `cancel` either sees it or is seen.
        try:
            if self.is_cancelled:
                raise NoAnswerError("no_answer", "The call was cancelled.")
            yield
        finally:
            self._hang_up = None


_current: contextvars.ContextVar[Scope] = contextvars.ContextVar("scope")


def current() -> Scope:
    """Returns the caller's scope, or else one that nobody can cancel."""
    return _current.get(None) or Scope()
