"""Finds what is left of a program that has ended: all processes that it started, in whatever way.

A child can shed its parent, its session, its environment and its descriptors, but it keeps its
resource limits. Linux ignores the limit on file locks, and shows each process's to everybody. So a
program sets that limit to a number of its own, its *mark*. The Java client does the same.

A child may run a worker too, and then needs two marks. Its own is the soft limit, and that of the
program which has started it is in the hard one. There is no place for a third.

`sudo`, `su` and the like may reset all limits. So a program also sets a *flag* that they leave
alone, in its filter for core dumps. That has no room for a number, so a process which has the flag
and no mark may be any program's that is older than itself.
"""

import contextlib
import functools
import os
import uuid
from collections import defaultdict
from pathlib import Path

from viewq.process import PerProcess

_PROC = Path("/proc")
_RLIMIT_LOCKS = 10
_NO_MARK = -1  # As `resource` writes that there is no limit.
_OUTER = 1 << 30  # Added to a mark in the hard limit, which must be the higher.
_MARKS = range(1 << 29, 1 << 30)
# Private pages of persistent memory are dumped, and shared ones are not. Nobody else wants that.
_FLAG, _FLAG_BITS = 0x080, 0x180
_MOST_ROUNDS = 20  # Of a search, while new processes keep appearing.

# Among the fields of a process's stat file that follow its name.
_STATE, _PARENT, _THREADS, _START_TIME = 0, 1, 17, 19


def _describe_self() -> str:
    # The last part tells a program from the one that it has replaced by `exec`.
    start = int(_stat("self")[_START_TIME])
    mark = _MARKS.start | start % 128 << 22 | os.getpid()  # It fits a 32-bit kernel's limits.
    return f"{_namespace()} {os.getpid()} {mark} {start} {uuid.uuid4().hex}"


_SELF = PerProcess(_describe_self)


def mark_self() -> str:
    """Marks this process and those that it has started, and returns a name for `Remains`.

    Raises:
        OSError: one of them cannot be marked.
    """
    name = _SELF.get()
    mark = int(name.split()[2])
    if mark in (former := _limits_of("self"))[:1] and _has_flag("self"):
        return name
    import resource  # Wherever there is such a /proc, there is this module too.

    for _ in range(_MOST_ROUNDS):
        # This process comes last, so that its mark is not there if an earlier child's has failed.
        found = {it: _limits_of(it) for it in [*_descendants(), "self"]}
        unmarked = {it: had for it, had in found.items() if had and not _is_marked(mark, it, had)}
        if not unmarked:
            return name
        for process, had in unmarked.items():
            number = 0 if process == "self" else int(process)
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                if not _have(mark, had):
                    resource.prlimit(number, _RLIMIT_LOCKS, _adding(mark, had, former))
                _set_flag(process)
    raise OSError("this program's processes do not take its mark")


def _is_marked(mark: int, process: str, limits: tuple[int, ...]) -> bool:
    return _have(mark, limits) and (_has_flag(process) or not _is_running(_stat(process)))


def _has_flag(process: str) -> bool:
    return _filter_of(process) & _FLAG_BITS == _FLAG


def _set_flag(process: str) -> None:
    if _is_running(_stat(process)):
        flagged = _filter_of(process) & ~_FLAG_BITS | _FLAG
        (_PROC / process / "coredump_filter").write_text(hex(flagged))


def _filter_of(process: str) -> int:
    return int(_read(process, "coredump_filter") or "0", 16)


def _have(mark: int, limits: tuple[int, ...]) -> bool:
    return mark in limits[:1] or mark + _OUTER in limits[1:]


def _adding(mark: int, limits: tuple[int, ...], former: tuple[int, ...]) -> tuple[int, int]:
    """Limits other than this program's former ones are those of a child's own worker."""
    soft, hard = limits
    if hard != _NO_MARK:
        raise OSError("a process has no place for another mark")
    if soft == _NO_MARK:
        return mark, _NO_MARK
    return (mark, soft + _OUTER) if limits == former else (soft, mark + _OUTER)


class Remains:
    """What may be left of the program that `mark_self` has named, once it has let go of a lock."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._are_gone = False
        self._survivor = ""

    def are_gone(self) -> bool:
        """In doubt, they are not."""
        with contextlib.suppress(OSError, ValueError):
            self._are_gone = self._are_gone or self._search()
        return self._are_gone

    def _search(self) -> bool:
        namespace, number, mark, start, _ = self._name.split()
        if self._name == _SELF.get():
            return True  # An earlier worker of this program, whose handlers have all ended.
        if namespace != _namespace():
            return number == "1"  # A container's processes are not shown, but end with its first.
        is_left = functools.partial(_is_left_of, int(mark), int(start))
        if self._survivor and is_left(self._survivor):
            return False
        seen = {str((_PROC / "self").readlink())}
        for _round in range(_MOST_ROUNDS):  # One may start another and end before it is looked at.
            if not (unseen := _processes() - seen):
                return True
            self._survivor = next(filter(is_left, unseen), "")
            if self._survivor:
                return False
            seen |= unseen
        return False


def _is_left_of(mark: int, start: int, process: str) -> bool:
    if not (limits := _limits_of(process)):
        return False
    if not _have(mark, limits):
        if limits[0] in _MARKS or not _has_flag(process):
            return False
        return _is_running(stat := _stat(process)) and int(stat[_START_TIME]) >= start
    if limits[0] != mark and str(limits[0]) == _SELF.get().split()[2]:
        return False  # It is this program's, which the other has started as its successor.
    return _is_running(_stat(process))


def _is_running(stat: list[str]) -> bool:
    return bool(stat) and (stat[_STATE] != "Z" or stat[_THREADS] != "1")


def _descendants() -> list[str]:
    children = defaultdict(list)
    for process in _processes():
        if stat := _stat(process):
            children[stat[_PARENT]].append(process)
    found = children.pop(own := str((_PROC / "self").readlink()), [])
    for process in found:
        found += children.pop(process, [])
    if found and own != str(os.getpid()):
        raise OSError("/proc is another PID namespace's")
    return found


def _processes() -> set[str]:
    return {entry.name for entry in _PROC.iterdir() if entry.name.isdigit()}


def _namespace() -> str:
    return str((_PROC / "self/ns/pid").readlink())


def _limits_of(process: str) -> tuple[int, ...]:
    """Returns the soft and the hard one, or nothing if they cannot be read."""
    limits = _read(process, "limits").partition("Max file locks")[2].split()[:2]
    return tuple(_NO_MARK if it == "unlimited" else int(it) for it in limits)


def _stat(process: str) -> list[str]:
    return _read(process, "stat").rpartition(")")[2].split()


def _read(process: str, file: str) -> str:
    """Returns nothing for a process that has ended, or is another user's and hidden."""
    try:
        return (_PROC / process / file).read_text("latin-1")
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        if process == "self":
            raise
        return ""
