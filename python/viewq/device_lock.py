"""Proves that the process which last had a task is gone, so that its lease need not be waited out.

A worker holds a lock on a file, and notes there each task for which no other process can be
moving, with the number of sessions opened since its claim. Whoever gets that lock next, and finds
the number higher by only its own opening, is alone with the task, once nothing is left of the
program that wrote the note. Each note is a digest that also covers that program, the kernel's boot
and the file's inode, so a copy of the file proves nothing, and neither does a torn one.
"""

import contextlib
import hashlib
import os
from collections.abc import Iterable
from pathlib import Path

from viewq import background, process_marks
from viewq.outcome import LOG
from viewq.records import Claim

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")


def _digest(*parts: object) -> str:
    return hashlib.sha256(ascii(parts).encode()).hexdigest()[:32]


class DeviceLock:
    """For one thread. It touches no file before the worker has a task, and fails only by giving
    no proof.
    """

    def __init__(self, directory: str | os.PathLike[str] | None, serial: str, *names: str) -> None:
        """`directory` is "" for the user's own, and None for no lock."""
        self._directory = directory
        self._serial = serial
        self._names = names
        self._path = Path()
        self._file: int | None = None
        self._boot = self._inode = ""
        self._program: str | None = ""  # None if its processes cannot be marked.
        self._earlier_boot, self._earlier_program, self._earlier_notes = "", "", set[str]()
        self._remains = process_marks.Remains("")
        self._is_syncing = self._needs_sync = False

    def proves_alone_with(self, task: Claim) -> bool:
        if task.enqueued_at is None or not self._acquire():
            return False
        # On the same hardware, nothing outlives a boot.
        is_rebooted = self._earlier_boot != self._boot
        place = self._serial if is_rebooted else self._inode + self._earlier_program
        note = self._note(self._earlier_boot, place, task, task.resumed - 1)
        return note in self._earlier_notes and (is_rebooted or self._remains.are_gone())

    def record(self, tasks: Iterable[Claim]) -> bool:
        """Returns False if it should be tried again, since another process has the lock."""
        # Without the time, another cluster could have a task with the same id and token.
        dated = [task for task in tasks if task.enqueued_at is not None]
        if not dated or not self._acquire():
            return not dated or self._directory is None
        assert self._file is not None
        places = [it for it in (self._program and self._inode + self._program, self._serial) if it]
        notes = [self._note(self._boot, at, task, task.resumed) for task in dated for at in places]
        text = "\n".join([self._boot, self._program or "", *notes]).encode()
        with contextlib.suppress(OSError):  # Earlier notes stay true.
            os.pwrite(self._file, text, 0)
            os.ftruncate(self._file, len(text))
        self._needs_sync = bool(self._serial)
        if self._needs_sync and not self._is_syncing:
            self._is_syncing = True
            background.start(self._sync)
        return True

    def release(self, *, keeps_notes: bool) -> None:
        """Call it only when no handler runs."""
        if self._file is not None:
            with contextlib.suppress(OSError):
                if not keeps_notes:
                    self._path.unlink()
            os.close(self._file)
        self._file = self._directory = None

    def _note(self, boot: str, place: str, task: Claim, resumed: int) -> str:
        assert task.enqueued_at is not None
        claim = task.id, task.enqueued_at.timestamp(), task.token, resumed
        return _digest(boot, place, self._names, claim)

    def _acquire(self) -> bool:
        # Also without the lock, since a task may be noted long after its handler has begun.
        if self._program is not None and self._directory is not None:
            try:
                self._program = process_marks.mark_self()
            except (OSError, ValueError) as failure:  # The latter for a hard limit.
                self._program = None
                LOG.info("After a crash, this worker will wait out its leases: %s", failure)
        if self._file is None and self._directory is not None:
            try:
                self._lock(self._directory)
            except BlockingIOError:
                pass  # Its holder may yet end.
            except (OSError, RuntimeError) as failure:  # The latter if the user has no home.
                self._directory = None
                LOG.info("After a restart, this worker will wait out its leases: %s", failure)
        return self._file is not None

    def _lock(self, directory: str | os.PathLike[str]) -> None:
        self._boot = BOOT_ID.read_text().strip()
        # LXC and systemd-nspawn mount an id of their own over it, for each start of a container.
        if BOOT_ID.stat().st_dev != BOOT_ID.parent.stat().st_dev:
            self._serial = ""
        import fcntl  # Wherever there is such an id, there is this module too.

        if not directory:
            directory = Path(
                os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state", "viewq"
            )
        Path(directory).mkdir(0o700, parents=True, exist_ok=True)
        # Java's locks are of another kind, which does not exclude this one.
        self._path = Path(directory, f"python-{_digest(self._names)}.lock").absolute()
        with contextlib.ExitStack() as undo:
            file = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            undo.callback(os.close, file)
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            status = os.fstat(file)
            text = os.pread(file, status.st_size, 0).decode("latin-1")
            undo.pop_all()
        self._file, self._inode = file, f"inode {status.st_dev} {status.st_ino}"
        self._earlier_boot, self._earlier_program, *notes = (text + "\n").split("\n")
        self._earlier_notes = set(notes)
        self._remains = process_marks.Remains(self._earlier_program)

    def _sync(self) -> None:
        """The notes must outlive a power cut, and a slow disk must not hold up a renewal."""
        while self._needs_sync:
            self._needs_sync = False
            with contextlib.suppress(OSError), self._path.open("rb") as file:
                os.fsync(file.fileno())
        self._is_syncing = False
