"""A worker that meets trouble while it has several tasks."""

import math
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import viewq
from scripted import CLAIM, OPENED, ScriptedTest, Seen, Step, eventually, refusal
from viewq import clock
from viewq.job import Tenure

TASKS = [CLAIM | {"id": f"t{token}", "token": token, "lease_ms": 600_000} for token in (1, 2, 3)]
WAITING = Step(until_copies=10**6)
FORBIDDEN = refusal(403, "forbidden")


class BusyWorkerTest(ScriptedTest):
    result: object = None

    def work(self, trouble: Callable[[Seen], Step | None], work_s: float, **settings: Any) -> None:
        """Its first claim gets the tasks, and later ones wait."""

        def answer(sent: Seen) -> Step:
            self.seen.append(sent)
            if sent.verb == "claim" and sent.key == "s:1":
                return Step(body={"tasks": TASKS})
            return trouble(sent) or {"sessions": OPENED, "claim": WAITING}.get(sent.verb, Step())

        def handle(job: viewq.Job) -> object:
            if job.is_resumed:
                self.resumed.append(job.task.id)
            job.sleep(work_s)
            return self.result

        self.seen: list[Seen] = []
        self.resumed: list[str] = []
        self.completed: list[viewq.Claim] = []
        self.enterContext(mock.patch.object(self.script, "next_step", answer))
        worker = viewq.Worker(
            self.connect(**settings),
            "w",
            "q",
            handle,
            concurrency=len(TASKS),
            lease_ms=600_000,
            heartbeat_s=0.05,
            on_completed=self.completed.append,
        )
        self.running = self.enterContext(ThreadPoolExecutor()).submit(worker.run)
        self.addCleanup(worker.stop)

    def lose_a_task(self, read: Step, **settings: Any) -> None:
        self.enterContext(self.assertLogs("viewq"))
        steps = {("extend", "s:2"): refusal(409, "stale_token")}
        self.work(
            lambda it: read if it.verb == "w" else steps.get((it.verb, it.key)), 600, **settings
        )

    def test_a_sleeping_handler_takes_no_turns_from_the_renewals(self) -> None:
        tenure = Tenure(viewq.Claim.of(CLAIM), is_begun=False)
        tenure.sure_until = math.inf
        job = viewq.Job(tenure)

        with mock.patch.object(job, "check") as check:
            job.sleep(1.5)

        self.assertLessEqual(check.call_count, 3)

    def test_it_halts_after_the_devices_sleep_though_on_completed_blocks(self) -> None:
        slept_s, now, has_halted = [0], clock.now, threading.Event()
        self.enterContext(mock.patch("viewq.clock.now", lambda: now() + sum(slept_s)))
        self.play(OPENED, Step(body={"tasks": TASKS[:2]}), Step(delay_s=0.2), WAITING)

        def handle(job: viewq.Job) -> None:
            if job.task.token == 2:
                self.assertRaises(viewq.JobStoppedError, job.sleep, 100_000)
                has_halted.set()

        def sleep_and_block(_: viewq.Claim) -> None:
            slept_s.append(1000)
            has_halted.wait(40)

        worker = viewq.Worker(
            self.zone,
            "w",
            "q",
            handle,
            concurrency=2,
            heartbeat_s=600,
            on_completed=sleep_and_block,
        )
        self.enterContext(ThreadPoolExecutor()).submit(worker.run)
        self.addCleanup(worker.stop)

        self.assertTrue(has_halted.wait(20))

    def test_it_renews_while_it_reads_its_tokens(self) -> None:
        self.lose_a_task(WAITING)
        eventually(lambda: any(sent.verb == "w" for sent in self.seen))
        before = len(self.seen)

        eventually(lambda: len({it.key for it in self.seen[before:] if it.verb == "extend"}) > 6)

        self.assertEqual({sent.payloads for sent in self.seen if sent.verb == "w"}, {"omit"})

    def test_it_resumes_a_task_that_a_recovery_has_given_back_despite_a_slow_read(self) -> None:
        self.lose_a_task(Step(body={"worker": "w", "held": TASKS}, delay_s=0.6), timeout_s=0.3)

        eventually(lambda: self.resumed)

    def test_it_looks_for_what_a_recovery_has_given_back_though_nothing_is_refused(self) -> None:
        back = Step(body={"worker": "w", "held": [*TASKS, TASKS[0] | {"id": "t0", "token": 0}]})
        self.work(lambda it: back if it.verb == "w" else None, 600)

        eventually(lambda: any(it.verb == "extend" and it.body["task"] == "t0" for it in self.seen))

    def test_it_renews_while_it_reads_all_its_tasks(self) -> None:
        too_late = refusal(410, "operation_expired")
        self.work(lambda it: too_late if it.key == "s:2" else {"w": WAITING}.get(it.verb), 600)
        eventually(lambda: any(it.verb == "w" and it.payloads != "omit" for it in self.seen))
        before = len(self.seen)

        eventually(lambda: len({it.key for it in self.seen[before:] if it.verb == "extend"}) > 6)

    def test_a_refused_report_holds_up_no_other_after_one_has_expired(self) -> None:
        was_read = threading.Event()

        def trouble(sent: Seen) -> Step | None:
            if sent.verb == "complete" and sent.body["token"] == 1:
                return refusal(429, "overloaded")
            if sent.verb == "complete" and sent.body["token"] == 2 and not was_read.is_set():
                eventually(
                    lambda: any(it.verb == "complete" and it.body["token"] == 1 for it in self.seen)
                )
                return refusal(410, "operation_expired")
            if sent.verb == "resolve":
                return Step(body={"outcome": "aborted"})
            if sent.verb == "w" and sent.payloads != "omit":
                was_read.set()
            return Step(body={"worker": "w", "held": TASKS[:2]}) if sent.verb == "w" else None

        self.work(trouble, 0)

        eventually(lambda: "t2" in [task.id for task in self.completed])

    def test_it_reports_while_it_reads_all_its_tasks(self) -> None:
        too_late = refusal(410, "operation_expired")

        self.work(lambda it: too_late if it.key == "s:2" else {"w": WAITING}.get(it.verb), 2)

        eventually(lambda: len(self.completed) == len(TASKS))

    def test_a_task_whose_report_waits_behind_refused_ones_is_renewed(self) -> None:
        self.result = "long" * 50
        self.enterContext(mock.patch("viewq.worker_loop._MAX_CALLS", 1))

        self.work(lambda it: refusal(429, "overloaded") if it.verb == "complete" else None, 0)

        eventually(lambda: len({it.key for it in self.seen if it.verb == "extend"}) > 20)

    def test_a_plain_completion_passes_however_many_others_are_refused(self) -> None:
        self.enterContext(mock.patch("viewq.worker_loop._MAX_CALLS", 1))

        self.work(lambda it: refusal(429, "overloaded") if "next" in str(it.body) else None, 0)

        eventually(lambda: len(self.completed) == len(TASKS))

    def test_it_completes_all_its_tasks_though_it_may_no_longer_claim(self) -> None:
        has_claimed = threading.Event()

        def trouble(sent: Seen) -> Step | None:
            if sent.verb == "claim":
                has_claimed.set()
            if sent.verb == "claim" or "next" in sent.body:
                return FORBIDDEN
            if sent.verb == "complete" and sent.body["token"] == 3:
                return Step(delay_s=0.1) if has_claimed.is_set() else refusal(429, "overloaded")
            return None

        self.work(trouble, 0)

        self.assertIsInstance(self.running.exception(60), viewq.AccessError)
        eventually(lambda: len(self.completed) == len(TASKS))
