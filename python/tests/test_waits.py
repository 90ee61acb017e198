"""Every wait ends when it is due, and none keeps a signal from its handler."""

import contextlib
import signal
import threading
import time
import unittest.mock
from collections.abc import Callable

import viewq
from scripted import OPENED, ScriptedTest, Step, eventually
from viewq.exchange import Exchange

NEVER = Step(until_copies=999)


class SignalledError(BaseException):
    pass


class WaitsTest(ScriptedTest):
    def assert_hears_a_signal(self, wait: Callable[[], object], free: Callable[[], object]) -> None:
        """The kernel may give a process's signal to any thread, and then wakes only that one."""

        def handle(*_: object) -> None:
            handled.set()
            raise SignalledError

        def send() -> None:
            time.sleep(0.5)
            signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
            in_time.append(handled.wait(20))
            free()

        handled, in_time = threading.Event(), list[bool]()
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, handle))
        sender = threading.Thread(target=send)
        with self.assertRaises(SignalledError):
            sender.start()
            wait()
        sender.join()
        self.assertEqual(in_time, [True])

    def test_a_worker_hears_a_signal_that_another_thread_got(self) -> None:
        self.play(OPENED, NEVER, Step())
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 60))
        worker = viewq.Worker(self.connect(), "w", "q", lambda _: None)

        self.assert_hears_a_signal(worker.run, worker.stop)

    def test_so_does_an_operation_that_waits_for_its_turn(self) -> None:
        def save(_: str) -> None:
            has_turn.set()
            may_go_on.wait()

        has_turn, may_go_on = threading.Event(), threading.Event()
        session = self.connect().open_session("w", before_send=save)
        self.play(Step())
        first = threading.Thread(target=session.cancel, args=["a"])
        first.start()
        eventually(has_turn.is_set)

        self.assert_hears_a_signal(lambda: session.cancel("b"), may_go_on.set)
        first.join()

    def test_a_wait_ends_though_its_time_runs_out_as_it_begins(self) -> None:
        """On a busy machine, that can happen to a wait of any length."""

        def read_clock() -> float:
            clock.now = time.monotonic()
            return float(clock.now)

        def call() -> None:
            for _ in range(20_000):
                with contextlib.suppress(viewq.NoAnswerError):
                    zone.queues()

        clock = self.enterContext(unittest.mock.patch("viewq.exchange.time", monotonic=read_clock))
        self.enterContext(
            unittest.mock.patch.object(Exchange, "_next_step", lambda _: clock.now + 1e-9)
        )
        zone = self.connect(timeout_s=0.0001)
        caller = threading.Thread(target=call, daemon=True)

        caller.start()

        caller.join(60)
        self.assertFalse(caller.is_alive())
