"""What a child of `fork` may do with the objects that it inherits."""

import multiprocessing
import pickle
import threading
from collections.abc import Callable

import viewq
from scripted import OPENED, ScriptedTest, Step, at_each_line_of_shared_state, refusal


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

    def test_a_session_cannot_be_sent_to_another_process(self) -> None:
        with self.assertRaisesRegex(TypeError, "Open a session in each process"):
            pickle.dumps(self.session)
