"""What a child of `fork` may do with the objects that it inherits."""

import contextlib
import math
import multiprocessing
import os
import pickle
import socket
import threading
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import viewq
from scripted import OPENED, ScriptedTest, Step, at_each_line_of_shared_state, refusal
from viewq import exact
from viewq.job import Tenure


def local_ports() -> set[int]:
    ports = set()
    for descriptor in list(Path("/proc/self/fd").iterdir()):
        with contextlib.suppress(OSError), socket.socket(fileno=os.dup(int(descriptor.name))) as it:
            if it.family == socket.AF_INET:
                ports.add(it.getsockname()[1])
    return ports


class ForkTest(ScriptedTest):
    def in_child(self, work: Callable[[], object]) -> None:
        child = multiprocessing.get_context("fork").Process(target=work)
        child.start()
        self.addCleanup(child.kill)
        child.join(timeout=30)
        self.assertEqual(child.exitcode, 0)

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

    def test_an_inherited_job_refuses_to_say_that_the_device_may_move(self) -> None:
        tenure = Tenure(mock.sentinel.task, is_begun=False)
        tenure.sure_until = math.inf
        job = viewq.Job(tenure)

        self.in_child(lambda: self.assertRaisesRegex(RuntimeError, "another process", job.check))

        self.assertIsNone(job.stop_reason)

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
