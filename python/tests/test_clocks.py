"""A lease lapses in time, whichever clocks the device has and however they are set."""

import asyncio
import concurrent.futures
import importlib.util
import itertools
import math
import queue
import threading
import time
import types
import unittest
from collections.abc import Callable
from typing import Any
from unittest import mock

import viewq
from scripted import CLAIM, OPENED, SILENT, ScriptedTest, Step, eventually
from viewq import aio_callbacks, background, clock, waits
from viewq.job import Tenure

HOUR = 3600


class Device:
    """The module `time` of a system. Only the clock with the number 7 counts sleep."""

    def __init__(self, monotonic: str, **clocks: int) -> None:
        self.awake, self.slept, self.step = 100.0, 0.0, 0.0
        counts_sleep = "clock_gettime" not in monotonic and "mach" not in monotonic
        system = types.SimpleNamespace(
            time=lambda: 2e9 + self.awake + self.slept + self.step,
            monotonic=lambda: self.awake + self.slept * counts_sleep,
            clock_gettime=lambda number: self.awake + self.slept * (number == 7),
            get_clock_info=lambda _: types.SimpleNamespace(implementation=monotonic),
            **clocks,
        )
        spec = clock.__spec__
        assert spec and spec.loader
        module = importlib.util.module_from_spec(spec)
        with mock.patch.dict("sys.modules", time=system), mock.patch("sys.platform", "any"):
            spec.loader.exec_module(module)
        self.now: Callable[[], float] = module.now

    def counted(self, sleep_s: float, step_s: float) -> float:
        before = self.now()
        self.slept += sleep_s
        self.step += step_s
        return self.now() - before


class ChoiceTest(unittest.TestCase):
    def test_a_sleep_counts_exactly_however_the_wall_clock_is_set(self) -> None:
        devices = {
            "Linux, Android": Device("clock_gettime", CLOCK_BOOTTIME=7, CLOCK_MONOTONIC_RAW=4),
            "macOS": Device("mach_absolute_time()", CLOCK_UPTIME_RAW=8, CLOCK_MONOTONIC_RAW=7),
            "Windows": Device("GetTickCount64()"),
            "Windows, from Python 3.13": Device("QueryPerformanceCounter()"),
        }
        for name, device in devices.items():
            for step_s in -2 * HOUR, -HOUR, 0, HOUR:
                with self.subTest(name, step_s=step_s):
                    self.assertEqual(device.counted(HOUR, step_s), HOUR)
                    self.assertEqual(device.counted(0, step_s), 0)

    def test_without_such_a_clock_a_sleep_outlasts_any_lease_but_drift_does_not(self) -> None:
        device = Device("clock_gettime", CLOCK_MONOTONIC_RAW=4)
        for step_s in -2 * HOUR, 1 - HOUR, 0, HOUR:
            self.assertGreater(device.counted(HOUR, step_s), 300 * 24 * HOUR)
        self.assertEqual(sum(device.counted(0, 0.01) for _ in range(1000)), 0)


class EndlessLock:
    """Its timeouts are late, as when the wall clock has been set back."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.release = self._lock.release

    def acquire(self, blocking: bool, _timeout: float) -> bool:
        return self._lock.acquire(blocking)


class LateTimeoutsTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        wait = concurrent.futures.wait

        def wait_for_ever(futures: Any, _timeout: float, until: str = "ALL_COMPLETED") -> object:
            return wait(futures, None, until)

        threads = mock.Mock(wraps=threading, Lock=EndlessLock, TIMEOUT_MAX=threading.TIMEOUT_MAX)
        self.enterContext(mock.patch("viewq.waits.threading", threads))
        self.enterContext(mock.patch("concurrent.futures.wait", wait_for_ever))

    def assert_raises_soon(self, error: type[Exception], work: Callable[[], object]) -> None:
        raised = background.future_of(work).exception(timeout=20)
        self.assertIsInstance(raised, error)

    def job_for(self, seconds: float) -> viewq.Job:
        tenure = Tenure(viewq.Claim.of(CLAIM), is_begun=False)
        tenure.sure_until = clock.now() + seconds
        return viewq.Job(tenure)

    def test_a_wait_ends_also_after_a_time_without_any(self) -> None:
        for _ in range(3):
            self.assert_raises_soon(queue.Empty, lambda: waits.Inbox[None]().get(0.01))
            time.sleep(0.25)

    def test_a_call_times_out(self) -> None:
        self.play(SILENT)
        self.assert_raises_soon(viewq.NoAnswerError, self.connect(timeout_s=0.2).queues)

    def test_a_sleeping_handler_halts(self) -> None:
        self.assert_raises_soon(viewq.JobStoppedError, lambda: self.job_for(0.2).sleep(math.inf))

    def test_so_does_one_of_asyncio(self) -> None:
        async def run() -> None:
            callbacks = aio_callbacks.Callbacks(lambda: False)
            await asyncio.to_thread(
                callbacks.handle, lambda _: asyncio.sleep(30), self.job_for(0.5)
            )

        self.assert_raises_soon(viewq.JobStoppedError, lambda: asyncio.run(run()))

    def test_a_worker_goes_on_renewing(self) -> None:
        seen = self.play(OPENED, Step(body={"tasks": [CLAIM | {"lease_ms": 600_000}]}), Step())
        worker = viewq.Worker(self.zone, "w", "q", lambda job: job.sleep(60), heartbeat_s=0.05)
        background.future_of(worker.run)
        self.addCleanup(worker.stop)

        eventually(lambda: [sent.verb for sent in seen].count("extend") > 2)


class JumpTest(unittest.TestCase):
    def test_a_jump_of_the_clock_ends_no_sleep_of_a_job_whose_lease_has_been_renewed(self) -> None:
        tenure = Tenure(viewq.Claim.of(CLAIM), is_begun=False)
        tenure.sure_until = math.inf
        jumps, begun = itertools.count(step=HOUR), time.monotonic()

        with mock.patch("viewq.clock.now", lambda: next(jumps)):
            viewq.Job(tenure).sleep(0.2)

        self.assertGreaterEqual(time.monotonic() - begun, 0.2)
