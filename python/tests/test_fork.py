"""What a child of `fork` may do with the objects that it inherits."""

import contextlib
import math
import multiprocessing
import os
import pickle
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import viewq
from scripted import OPENED, ScriptedTest, Step, at_each_line_of_shared_state, refusal
from viewq import background, clock, exact
from viewq.job import Tenure
from viewq.outcome import UNWANTED, Completion, outcome_of

# The hook that is registered first runs last. It leaves a signal for the next Python code.
SIGNAL_DURING_A_FORK = """
import _thread, os, threading
os.register_at_fork(before=_thread.interrupt_main)
from viewq import tls
try:
    os.fork() or os._exit(0)
    os.wait()
except KeyboardInterrupt:
    pass
call = threading.Thread(target=tls.between_forks, args=[lambda: os._exit(7)], daemon=True)
call.start()
call.join(20)
"""


def local_ports() -> set[int]:
    ports = set()
    for descriptor in list(Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(OSError), socket.socket(fileno=os.dup(int(descriptor.name))) as it:
            if it.family == socket.AF_INET:
                ports.add(it.getsockname()[1])
    return ports


def held() -> Tenure:
    tenure = Tenure(mock.sentinel.task, is_begun=False)
    tenure.sure_until = math.inf
    return tenure


class ForkTest(ScriptedTest):
    def test_a_child_has_its_own_connections_and_leaves_its_parents_open(self) -> None:
        seen = self.play(OPENED)

        self.zone.open_session("parent")
        self.in_child(lambda: self.zone.open_session("child"))
        self.zone.open_session("parent")

        before, child, after = (opening.client_port for opening in seen)
        self.assertNotEqual(child, before)
        self.assertEqual(after, before)

    def test_a_child_does_not_wait_for_a_call_that_its_parent_was_in(self) -> None:
        def fork() -> None:
            self.in_child(lambda: zone.open_session("child"))
            served.set()

        def fork_in_another_thread() -> None:
            served.clear()
            threading.Thread(target=fork).start()
            self.assertTrue(served.wait(40))

        zone, served = self.connect(timeout_s=120), threading.Event()
        with at_each_line_of_shared_state(fork_in_another_thread):
            zone.open_session("parent")

    def test_a_signal_during_a_fork_holds_back_no_later_call_with_tls(self) -> None:
        program = [sys.executable, "-c", SIGNAL_DURING_A_FORK]
        self.assertEqual(subprocess.run(program, capture_output=True, check=False).returncode, 7)

    def test_an_inherited_session_refuses_to_be_used(self) -> None:
        seen = self.play(Step())

        self.in_child(
            lambda: self.assertRaisesRegex(RuntimeError, "before a fork", self.session.cancel, "a")
        )
        self.session.cancel("b")

        self.assertEqual([(sent.key, sent.body) for sent in seen], [("s:1", {"task": "b"})])

    def test_each_child_that_runs_one_worker_opens_a_session_of_its_own(self) -> None:
        worker, keys = viewq.Worker(self.zone, "w", "q", print), set()
        for _ in range(2):
            seen = self.play(OPENED, refusal(410, "session_superseded"))
            self.in_child(lambda: self.assertRaises(viewq.SessionEndedError, worker.run))
            keys.add(seen[0].key)

        self.assertEqual(len(keys), 2)

    def test_a_child_hears_what_its_job_is_told_after_the_fork(self) -> None:
        def drive() -> None:
            job.check()
            has_begun.set()
            self.assertRaisesRegex(viewq.JobStoppedError, reason, job.sleep, 60)

        stops: dict[str, Callable[[], None]] = {
            "cancelled": lambda: tenure.tell("cancelled"),
            "lapsed": lambda: setattr(tenure, "sure_until", clock.now() + 0.1),
            "lost": lambda: job._end(),
        }
        for reason, stop in stops.items():
            tenure, has_begun = held(), multiprocessing.get_context("fork").Event()
            job = viewq.Job(tenure)
            with self.subTest(reason):
                child = background.future_of(lambda: self.in_child(drive))
                self.assertTrue(has_begun.wait(20))
                stop()
                child.result()

    def test_a_task_is_completed_only_if_no_check_has_stopped_the_handlers_child(self) -> None:
        def drive(job: viewq.Job) -> None:
            with contextlib.suppress(viewq.JobStoppedError):
                job.check()

        def handle(job: viewq.Job) -> None:
            self.in_child(lambda: drive(job))
            tenure.sure_until = math.inf  # The handler itself sees no reason to stop.

        tenure = held()
        self.assertIsInstance(outcome_of(handle, viewq.Job(tenure)), Completion)
        tenure.sure_until = 0
        self.assertIsNone(outcome_of(handle, viewq.Job(tenure)))
        self.assertIsInstance(outcome_of(handle, viewq.Job(tenure)), Completion)
        tenure.tell("stopping")
        self.assertEqual(outcome_of(handle, viewq.Job(tenure)), UNWANTED)

    def test_the_jobs_that_a_program_keeps_hold_no_shared_memory(self) -> None:
        maps, jobs = Path("/proc/self/maps"), list[viewq.Job]()
        before = maps.read_text().count("\n")

        for _ in range(1000):
            outcome_of(jobs.append, viewq.Job(held()))

        self.assertLess(maps.read_text().count("\n"), before + 500)
        self.assertEqual({job.stop_reason for job in jobs}, {"lost"})

    def test_a_child_that_makes_no_call_keeps_no_connection_of_its_parent_open(self) -> None:
        seen = self.play(OPENED)
        self.zone.open_session("parent")
        port = seen[0].client_port

        self.in_child(lambda: self.assertNotIn(port, local_ports()))

        self.assertIn(port, local_ports())

    def test_a_child_does_not_wait_for_a_body_that_its_parent_was_encoding(self) -> None:
        def encode_beside_a_fork(body: object) -> bytes:
            patch.stop()
            other.start()
            other.join()
            return exact.encode(body)

        seen = self.play(OPENED)
        other = threading.Thread(
            target=self.in_child, args=[lambda: self.zone.open_session("child")]
        )
        patch = mock.patch.object(exact, "encode", encode_beside_a_fork)
        patch.start()
        self.addCleanup(patch.stop)

        self.connect(timeout_s=120).open_session("parent")

        self.assertEqual([sent.body["worker"] for sent in seen], ["child", "parent"])

    def test_a_session_cannot_be_sent_to_another_process(self) -> None:
        with self.assertRaisesRegex(TypeError, "Open a session in each process"):
            pickle.dumps(self.session)
