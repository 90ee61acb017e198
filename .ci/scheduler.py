"""Runs steps side by side, as many at a time as the machine has cores for."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from results import Tally

# A cluster needs the most CPU while its JVMs start, so steps do not all start at once.
_START_GAP_S = 0.2
_HANG_S = 15 * 60
# On two cores, the longest computation takes about 20 minutes.
_COMPUTATION_HANG_S = 50 * 60
_COMPUTATION_NICENESS = 5


@dataclass(frozen=True, eq=False)
class Step:
    """A command, and what it needs of the machine."""

    name: str
    command: Sequence[str | Path]
    directory: Path
    cores: float = 1
    expected_s: float = 0
    """Longer steps start first."""
    is_timed: bool = False
    """Whether it has sockets and deadlines, and so gets its own network and the CPU first."""
    after: Sequence["Step"] = ()
    """Steps that must have ended. They need not have passed, so that one failure hides no other."""
    environment: dict[str, str] = field(default_factory=dict)
    count: Callable[[str], Tally] | None = None
    """Counts the tests that it ran, given its output. Without this, the step counts as one."""


@dataclass(frozen=True)
class Finished:
    step: Step
    log: Path
    tally: Tally
    wall_s: float = 0
    cpu_s: float = 0


def run(steps: Sequence[Step], cores: int, logs: Path) -> Iterator[Finished]:
    """Yields each step as it ends. Nothing that a step has started outlives it."""
    waiting = sorted(steps, key=lambda step: -step.expected_s)
    running: list[_Process] = []
    ended: set[Step] = set()
    try:
        while waiting or running:
            for process in [each for each in running if each.poll()]:
                running.remove(process)
                ended.add(process.step)
                yield process.finish()
            free = cores - sum(min(each.step.cores, cores) for each in running)
            ready = (it for it in waiting if ended.issuperset(it.after))
            # Only the first may start. Short steps would otherwise keep a wide one waiting.
            if (first := next(ready, None)) and min(first.cores, cores) <= free:
                waiting.remove(first)
                running.append(_Process(first, logs))
            time.sleep(_START_GAP_S)
    finally:
        for process in running:
            process.kill()


class _Process:
    def __init__(self, step: Step, logs: Path) -> None:
        self.step = step
        self._log = logs / f"{step.name}.log"
        self._began = time.monotonic()
        self._cpu_s = 0.0
        self._has_hung = False
        prefix = _own_network() if step.is_timed else ["nice", f"-n{_COMPUTATION_NICENESS}"]
        with self._log.open("wb") as log:
            self._process = subprocess.Popen(
                [*prefix, *step.command],
                cwd=step.directory,
                env={**os.environ, **step.environment},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
            )

    def poll(self) -> bool:
        """Returns whether it has ended."""
        if self._age_s() > (_HANG_S if self.step.is_timed else _COMPUTATION_HANG_S):
            self._has_hung = True
            self.kill()
        pid, status, usage = os.wait4(self._process.pid, os.WNOHANG)
        if pid:
            self._process.returncode = os.waitstatus_to_exitcode(status)
            self._cpu_s = usage.ru_utime + usage.ru_stime
        return bool(pid)

    def finish(self) -> Finished:
        self.kill()
        code = self._process.returncode
        if self.step.count:
            tally = self.step.count(self._log.read_text(errors="replace"))
        else:
            tally = Tally(passed=int(code == 0))
        if self._has_hung:
            tally.failures.append(f"killed after {self._age_s():.0f} s")
        elif code != 0 and not tally.failures:
            tally.failures.append(f"exit code {code}")
        return Finished(self.step, self._log, tally, self._age_s(), self._cpu_s)

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)

    def _age_s(self) -> float:
        return time.monotonic() - self._began


def _own_network() -> list[str]:
    """Tests check that a port is free and bind it later, so neighbours would take each other's."""
    as_root = [] if os.geteuid() == 0 else ["--map-root-user"]
    return ["unshare", *as_root, "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
