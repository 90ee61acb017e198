"""Tells a child of `fork` from its parent, whose connections and sessions it inherits."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

_T = TypeVar("_T")

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def current() -> tuple[int, int]:
    """A process ID can recur, and a fork from C code may skip the hook, so both are needed."""
    return os.getpid(), _forks


class PerProcess(Generic[_T]):
    """A value that each process makes for itself. It takes no lock, which a fork could strand."""

    def __init__(
        self, make: Callable[[], _T], drop: Callable[[_T], object] = lambda _: None
    ) -> None:
        """A child gives `drop` its copy of the parent's value."""
        self._make = make
        self._drop = drop
        self._values: dict[tuple[int, int], _T] = {}

    def get(self) -> _T:
        process = current()
        if process not in self._values:
            self._values.setdefault(process, self._make())
            for ancestor in set(self._values) - {process}:
                if (inherited := self._values.pop(ancestor, None)) is not None:
                    self._drop(inherited)
        return self._values[process]
