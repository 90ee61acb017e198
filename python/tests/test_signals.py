"""What a signal handler, and a program that outlives a Ctrl-C, may do with a session."""

import dataclasses
import os
import signal
import subprocess
import sys
import threading
import unittest.mock
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import FrameType

import viewq
from scripted import OPENED, ScriptedTest, Step, at_each_line_of_shared_state, eventually, refusal

# The example robot, with a handler that forks.
ROBOT = """
import multiprocessing, runpy, sys, threading, time, viewq

def move():
    moving.set()
    time.sleep(20)

def handle():
    (child := processes.Process(target=move)).start()
    moving.wait()
    child.terminate()
    child.join()
    print(child.exitcode)

def run(_):
    (handler := threading.Thread(target=handle)).start()
    handler.join()

processes = multiprocessing.get_context("fork")
moving, viewq.Worker.run = processes.Event(), run
runpy.run_path(sys.argv.pop(1), run_name="__main__")
"""


class SignalsTest(ScriptedTest):
    def test_a_child_of_the_example_robot_can_be_terminated(self) -> None:
        robot = Path(__file__).resolve().parents[2] / "examples/robot.py"
        command = [sys.executable, "-c", ROBOT, str(robot), "z", "w", "q"]
        environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}

        printed = subprocess.check_output(command, env=environment, text=True)

        self.assertEqual(printed.split()[-1], str(-signal.SIGTERM))

    def test_a_signal_handler_may_use_the_session_that_it_interrupts(self) -> None:
        def interrupt() -> None:
            eventually(lambda: seen)
            signal.pthread_kill(main, signal.SIGUSR1)

        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 2))
        aborted = dataclasses.replace(refusal(409, "operation_aborted"), until_copies=3)
        seen, main = self.play(aborted, Step()), threading.get_ident()
        before = signal.signal(signal.SIGUSR1, lambda *_: self.session.cancel("b"))
        self.addCleanup(signal.signal, signal.SIGUSR1, before)
        threading.Thread(target=interrupt).start()

        self.assertRaisesRegex(viewq.ViewqError, "operation_aborted", self.session.cancel, "a")

        sent = [(copy.verb, copy.key) for copy in seen]
        self.assertEqual(sent, [("cancel", "s:1"), ("resolve", "s:1"), ("cancel", "s:2")])

    def test_wherever_the_signal_comes(self) -> None:
        session = self.session_at(*self.nodes)
        self.play(Step())
        states = []

        with at_each_line_of_shared_state(lambda: states.append(session.cancel("b").state)):
            session.cancel("a")

        self.assertEqual(set(states), {"ready"})

    def test_also_while_a_thread_is_being_started(self) -> None:
        self.play(Step())

        with vars(threading)["_active_limbo_lock"]:
            self.assertEqual(self.session.cancel("a").state, "ready")

    def test_an_operation_whose_id_is_being_saved_is_not_overtaken(self) -> None:
        def save(operation_id: str) -> None:
            if operation_id == "s:1":
                session.cancel("b")

        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 2))
        self.play(OPENED)
        session = self.zone.open_session("w", before_send=save)
        seen = self.play(Step(), Step(), refusal(409, "operation_aborted"))

        self.assertRaisesRegex(viewq.ViewqError, "operation_aborted", session.cancel, "a")

        sent = [(copy.verb, copy.key) for copy in seen]
        self.assertEqual(sent, [("resolve", "s:1"), ("cancel", "s:2"), ("cancel", "s:1")])

    def test_a_ctrl_c_just_as_the_turn_is_taken_gives_it_back(self) -> None:
        def interrupt(_frame: FrameType, event: str, function: object) -> None:
            if event == "c_return" and getattr(function, "__name__", "") == "acquire":
                raise KeyboardInterrupt

        self.play(Step())
        self.addCleanup(sys.setprofile, None)
        with self.assertRaises(KeyboardInterrupt):
            sys.setprofile(interrupt)
            self.session.cancel("a")

        with ThreadPoolExecutor() as other:
            self.assertEqual(other.submit(self.session.cancel, "b").result().state, "ready")
