"""What proves that a worker's predecessor is gone, and what does not."""

import dataclasses
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
import unittest.mock
from datetime import datetime, timezone
from pathlib import Path

import viewq
from scripted import eventually
from viewq.device_lock import DeviceLock
from viewq.process_marks import Remains

CLAIMED = viewq.Claim("a", "q", 0, 0, 1, 5, 9, enqueued_at=datetime.fromtimestamp(9, timezone.utc))
RESUMED = dataclasses.replace(CLAIMED, resumed=1)

# It marks itself as a worker does, and moves, or leaves that to a child like itself.
WORKER = """
import contextlib, os, subprocess, sys, viewq.process_marks

with contextlib.suppress(OSError):
    viewq.process_marks.mark_self()
if sys.argv[2] == "2":
    subprocess.Popen([sys.executable, "-c", sys.argv[1], "", "1"])
else:
    os.write(1, b"moving\\n")
    os.read(0, 1)
"""

# It notes a task, leaves a child that lives until the standard input ends, and crashes.
PROGRAM = """
import multiprocessing, os, pathlib, resource, subprocess, sys, threading
from test_device_lock import CLAIMED, WORKER, DeviceLock, viewq

scratch, way = pathlib.Path(sys.argv[1]), sys.argv[2]

def move():
    if way == "daemon":
        os.fork() and os._exit(0)
        os.setsid()
        os.closerange(3, 1024)
    os.write(1, b"moving\\n")
    os.read(0, 1)
    os._exit(0)

def start():
    if "worker" in way:
        depth = "2" if "nested" in way else "1"
        command = [sys.executable, "-c", WORKER, WORKER, depth]
        os.write(1, subprocess.Popen(command, stdout=subprocess.PIPE).stdout.readline())
    elif way == "sudo":
        command = ["bash", "-c", "ulimit -x unlimited; echo moving; read _"]
        subprocess.Popen(command, env={}, start_new_session=True)
    elif way in ("subprocess", "earlier child"):
        subprocess.Popen(["/bin/sh", "-c", "echo moving; read _"], env={}, start_new_session=True)
    else:
        context = multiprocessing.get_context(way.split()[-1].replace("daemon", "fork"))
        context.Process(target=move).start()

if __name__ == "__main__":
    pathlib.Path("/proc/self/coredump_filter").write_text("0x33")  # It has the test's own flag,
    resource.setrlimit(10, (resource.RLIM_INFINITY,) * 2)  # and its mark.
    viewq.process_marks._FLAG = 0x100  # Or the command would hold up other tests' workers.
    viewq.device_lock.BOOT_ID = scratch / "boot"
    if way == "earlier forkserver":
        multiprocessing.get_context("forkserver").Process(target=int).start()
    if way in ("earlier child", "earlier worker"):
        start()
    lock, rival = (DeviceLock(scratch / "disk", "", "dock", "robot") for _ in range(2))
    if way == "locked out fork":
        assert rival.record([CLAIMED]) and not lock.record([CLAIMED])
        rival.release(keeps_notes=False)
        start()
    assert lock.record([CLAIMED])
    if way not in ("earlier child", "earlier worker", "locked out fork"):
        start()
    os.write(1, b"noted\\n")
    threading.Event().wait()
"""


class DeviceLockTest(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(unittest.mock.patch("viewq.device_lock.BOOT_ID", self.scratch / "boot"))

    def start(self, directory: str = "disk", boot: str = "1", serial: str = "") -> DeviceLock:
        (self.scratch / "boot").write_text(boot)
        return DeviceLock(self.scratch / directory, serial, "dock", "robot")

    def leave_note(self, serial: str = "") -> None:
        lock = self.start(serial=serial)
        self.assertTrue(lock.record([CLAIMED]))
        lock.release(keeps_notes=True)

    def proves(self, directory: str = "disk", boot: str = "1", serial: str = "") -> bool:
        lock = self.start(directory, boot, serial)
        is_proved = lock.proves_alone_with(RESUMED)
        lock.release(keeps_notes=True)
        return is_proved

    def test_a_note_counts_once_its_lock_is_free_and_only_for_the_next_opening(self) -> None:
        first, second = self.start(), self.start()
        first.record([CLAIMED])
        self.assertFalse(second.proves_alone_with(RESUMED))
        self.assertFalse(second.record([RESUMED]))

        first.release(keeps_notes=True)

        self.assertTrue(second.proves_alone_with(RESUMED))
        for other in (
            dataclasses.replace(RESUMED, resumed=2),
            dataclasses.replace(RESUMED, token=6),
            dataclasses.replace(RESUMED, id="b"),
            dataclasses.replace(RESUMED, enqueued_at=datetime.now(timezone.utc)),
        ):
            self.assertFalse(second.proves_alone_with(other))
        second.release(keeps_notes=False)
        self.assertEqual(list((self.scratch / "disk").iterdir()), [])

    def test_a_child_that_may_have_the_job_keeps_the_lock(self) -> None:
        parent = self.start()
        parent.record([CLAIMED])
        child = multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])
        child.start()
        self.addCleanup(child.kill)
        parent.release(keeps_notes=True)
        self.assertFalse(self.proves())

        child.kill()
        child.join()
        self.assertTrue(self.proves())

    def test_no_kind_of_child_may_be_left(self) -> None:
        (self.scratch / "boot").write_text("1")
        self.enterContext(unittest.mock.patch("viewq.process_marks._FLAG", 0x100))
        (script := self.scratch / "program.py").write_text(PROGRAM)
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
        ways = "daemon", "spawn", "forkserver", "subprocess", "sudo", "worker", "nested worker"
        earlier = "earlier forkserver", "earlier child", "earlier worker"
        for way in *ways, *earlier, "locked out fork":
            command = [sys.executable, str(script), str(self.scratch), way]
            pipe = subprocess.PIPE
            with (
                self.subTest(way),
                subprocess.Popen(command, stdin=pipe, stdout=pipe, env=environment) as program,
            ):
                assert program.stdin
                assert program.stdout
                said = program.stdout.readline() + program.stdout.readline()
                program.kill()
                program.wait()
                self.assertCountEqual(said.split(), [b"moving", b"noted"])
                self.assertFalse(self.proves())

                program.stdin.close()
                eventually(self.proves)

    def test_a_program_that_cannot_be_marked_leaves_no_proof_but_for_a_reboot(self) -> None:
        with unittest.mock.patch("viewq.process_marks.mark_self", side_effect=PermissionError):
            self.leave_note("robot 1")

        proofs = [self.proves(boot=boot, serial="robot 1") for boot in "12"]
        self.assertEqual(proofs, [False, True])

    def test_another_container_is_known_to_be_empty_only_if_its_first_process_is_gone(self) -> None:
        remains = [Remains(f"pid:[1] {number} 99 0 x") for number in (1, 7)]
        self.assertEqual([it.are_gone() for it in remains], [True, False])

    def test_a_reboot_needs_the_same_serial(self) -> None:
        self.leave_note()
        self.assertFalse(self.proves(boot="2"))

        self.leave_note("robot 1")
        proofs = [self.proves(boot="2", serial=serial) for serial in ("", "robot 2", "robot 1")]
        self.assertEqual(proofs, [False, False, True])

    def test_a_containers_own_boot_id_is_no_reboot(self) -> None:
        self.leave_note("robot 1")
        lock = self.start(serial="robot 1")
        (self.scratch / "boot").unlink()
        (self.scratch / "boot").symlink_to("/proc/sys/kernel/random/boot_id")

        self.assertFalse(lock.proves_alone_with(RESUMED))
        lock.release(keeps_notes=False)

    def test_a_copy_on_the_same_running_system_is_no_proof(self) -> None:
        self.leave_note("robot 1")
        shutil.copytree(self.scratch / "disk", self.scratch / "copy")

        proofs = [self.proves(directory, serial="robot 1") for directory in ("copy", "disk")]
        self.assertEqual(proofs, [False, True])

    def test_a_directory_that_cannot_be_made_costs_only_the_proof(self) -> None:
        (self.scratch / "disk").touch()
        self.leave_note()
        self.assertFalse(self.proves())
