"""A worker after long losses of Wi-Fi, timeouts and a restore. acceptance/ has the usual cases."""

import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any
from unittest import mock

import viewq
from scripted import CLAIM, LOST, OPENED, ScriptedTest, Seen, Step, eventually, refusal
from viewq.job import Tenure
from viewq.outcome import outcome_of

TASK = CLAIM | {"lease_ms": 600_000}
CLAIMED = Step(body={"tasks": [TASK]})
NOTHING_HELD = Step(body={"worker": "w", "held": []})
HOLDING = Step(body={"worker": "w", "held": [TASK]})
TOO_LATE = refusal(410, "operation_expired")
EXPIRED = refusal(410, "session_expired")
SUPERSEDED = refusal(410, "session_superseded")


def opened(*held: object, **more: object) -> Step:
    return Step(body={"session": "t", "worker": "w", "held": held, **more})


def mismatch(generation: int) -> Step:
    error = {"code": "generation_mismatch", "message": "", "generation": generation}
    return Step(409, {"error": error})


class WorkerTest(ScriptedTest):
    def make(self, then: Callable[[], object] = lambda: None) -> viewq.Worker:
        def handle(job: viewq.Job) -> object:
            self.tokens.append(job.task.token)
            self.resumed.append(job.is_resumed)
            return then()

        self.tokens: list[int] = []
        self.resumed: list[bool] = []
        return viewq.Worker(self.zone, "w", "q", handle, lease_ms=600_000, heartbeat_s=600)

    def work(self, *steps: Step) -> list[str]:
        """Returns the verbs that it sent, until it was superseded."""
        seen = self.play(*steps, SUPERSEDED)
        self.assertRaisesRegex(viewq.SessionEndedError, "superseded", self.make().run)
        return [sent.verb for sent in seen]

    def test_it_goes_on_from_what_it_holds_until_another_takes_its_name(self) -> None:
        verbs = self.work(
            *(OPENED, LOST, TOO_LATE),  # The claim was applied long ago.
            *(TOO_LATE, HOLDING, TOO_LATE, Step()),  # It is resolved, and the lease is extended.
            *(LOST, EXPIRED, EXPIRED, opened(TASK), Step()),  # The completion is lost.
        )

        self.assertEqual(self.tokens, [5])
        self.assertEqual(verbs[-4:], ["resolve", "sessions", "complete", "claim"])

    def test_a_job_whose_handler_has_ended_stops_the_threads_that_it_left(self) -> None:
        tenure = Tenure(mock.sentinel.task, is_begun=False)
        job = viewq.Job(tenure)
        self.assertIsNone(outcome_of(viewq.Job.check, job))  # It has lapsed, and is to run again.

        tenure.sure_until = math.inf

        self.assertEqual(job.stop_reason, "lost")
        self.assertIsNone(viewq.Job(tenure).stop_reason)

    def test_an_opening_that_timed_out_is_repeated_and_so_counts_as_one_restart(self) -> None:
        self.zone = self.connect(timeout_s=0.2)
        seen, worker = self.play(LOST), self.make()
        threading.Thread(target=worker.run).start()
        self.addCleanup(worker.stop)

        eventually(lambda: seen and seen[-1].at - seen[0].at > 1)

        self.assertEqual({(sent.verb, sent.key) for sent in seen}, {("sessions", seen[0].key)})

    def test_only_an_expired_session_makes_it_open_another(self) -> None:
        seen = self.play(opened(TASK), Step(404), OPENED, EXPIRED, OPENED, SUPERSEDED)
        zone = self.enterContext(viewq.Client(self.nodes[:1], discover=False)).zone("z")

        self.assertRaises(viewq.SessionEndedError, viewq.Worker(zone, "w", "q", print).run)

        first, after_failed_read, after_expiry = [it.key for it in seen if it.verb == "sessions"]
        self.assertEqual(after_failed_read, first)
        self.assertNotEqual(after_expiry, first)

    def test_it_picks_once_though_a_restore_changes_the_token(self) -> None:
        self.work(OPENED, CLAIMED, EXPIRED, opened(TASK | {"token": 6}), Step())

        last = self.script.seen[-2]
        self.assertEqual((self.tokens, last.verb, last.body["token"]), ([5], "complete", 6))

    def test_a_finished_task_that_a_restore_or_a_recovery_brings_back_is_resumed(self) -> None:
        overdue = TASK | {"lease_ms": 0}
        restore = EXPIRED, opened(overdue | {"token": 6})
        recovery = TOO_LATE, TOO_LATE, Step(body={"worker": "w", "held": [overdue]}), TOO_LATE
        for undoing in restore, recovery:
            self.work(OPENED, CLAIMED, Step(), *undoing, Step())

            self.assertEqual(self.resumed, [False, True])

    def test_a_task_that_another_process_has_had_meanwhile_waits_for_its_lease(self) -> None:
        inherited = TASK | {"resumed": 2, "lease_ms": 900_000}
        seen, worker = self.play(OPENED, CLAIMED, EXPIRED, opened(inherited), Step()), self.make()
        threading.Thread(target=worker.run).start()
        eventually(lambda: len(seen) > 4)

        self.assertFalse(worker.stop(20))  # Its result has had to wait too.

        self.assertEqual([sent.verb for sent in seen[4:]], ["extend"])
        # Its own is 600,000, and a restart can hide a fifteenth of the other's.
        self.assertGreater(seen[4].body["lease_ms"], 910_000)

    def test_a_result_is_reported_after_that_wait_and_its_handler_does_not_run_again(self) -> None:
        inherited = opened(TASK | {"resumed": 2, "lease_ms": 0, "token": 6})
        answers = {"sessions": [OPENED, inherited], "claim": [CLAIMED], "extend": [Step()] * 99}
        answers["complete"], reports = [EXPIRED], []

        def answer(sent: Seen) -> Step:
            if sent.verb == "complete":
                reports.append((sent.body["token"], sent.body["result"]))
            return (answers.get(sent.verb) or [SUPERSEDED]).pop(0)

        with mock.patch.object(self.script, "next_step", answer):
            self.assertRaises(viewq.SessionEndedError, self.make(lambda: len(self.tokens)).run)

        self.assertEqual((self.tokens, set(reports)), ([5], {(5, 1), (6, 1)}))

    def test_a_job_stops_from_its_sessions_expiry_until_its_task_is_renewed(self) -> None:
        runs, is_resumed = [], threading.Event()

        def handle(job: viewq.Job) -> None:
            runs.append(job)
            job.sleep(0 if job.is_resumed else 600)

        def answer(sent: Seen) -> Step:
            if not runs:
                return {"sessions": OPENED, "claim": CLAIMED}.get(sent.verb, Step())
            if sent.verb == "sessions":
                quarantined = refusal(503, "no_quorum", cause="quarantined")
                return opened(TASK | {"token": 6}) if is_resumed.is_set() else quarantined
            if sent.verb == "extend":
                return Step() if sent.body["token"] == 6 else EXPIRED
            return SUPERSEDED if sent.verb == "complete" else Step()

        self.enterContext(mock.patch.object(self.script, "next_step", answer))
        worker = viewq.Worker(self.zone, "w", "q", handle, lease_ms=600_000, heartbeat_s=0.1)
        running = self.enterContext(ThreadPoolExecutor()).submit(worker.run)
        self.addCleanup(worker.stop)

        eventually(lambda: runs and runs[0].stop_reason == "lost" and "lapsed" in runs[0]._given)
        self.assertEqual(len(runs), 1)
        is_resumed.set()

        self.assertIsInstance(running.exception(60), viewq.SessionEndedError)
        self.assertEqual([job.task.token for job in runs], [5, 6])

    def test_a_result_outlasts_a_kept_renewal_that_hides_the_sessions_expiry(self) -> None:
        task = TASK | {"enqueued_at": "2027-01-01T00:00:00.000Z"}
        kept = task | {"token": 6, "lease_ms": 0}
        replayed = Step(body={"state": "claimed", "replayed": True, "revoked": ["a"]})
        for first_answer in replayed, TOO_LATE:
            with self.subTest(first_answer.status):
                self.assertEqual(self.results_after(first_answer, task, kept), {(1, False)})

    def results_after(self, renewal: Step, task: object, kept: dict[str, object]) -> set[object]:
        """The handler ends during a renewal, which gets that answer from a recovered group."""
        is_renewing, has_read = threading.Event(), threading.Event()
        openings, runs, results = [OPENED, opened(kept | {"resumed": 1})], [], set[object]()

        def handle(job: viewq.Job) -> object:
            runs.append(job)
            is_renewing.wait(60)
            return len(runs), job.is_resumed

        def answer(sent: Seen) -> Step:
            if sent.verb == "sessions":
                return openings[is_renewing.is_set()]
            if not runs:
                return Step(body={"tasks": [task]}) if sent.verb == "claim" else Step()
            if sent.verb == "w":
                has_read.set()
                return Step(body={"worker": "w", "held": [kept]})
            if sent.key.startswith("t:"):
                results.update([tuple(sent.body["result"])] if sent.verb == "complete" else [])
                return SUPERSEDED if sent.verb == "complete" else Step()
            if not is_renewing.is_set():
                is_renewing.set()
                return renewal
            if renewal is TOO_LATE and sent.verb != "resolve" and not has_read.is_set():
                return LOST
            return TOO_LATE if sent.verb == "resolve" else EXPIRED

        settings: dict[str, Any] = {"lease_ms": 600_000, "heartbeat_s": 0.1, "lock_directory": None}
        with mock.patch.object(self.script, "next_step", answer):
            worker = viewq.Worker(self.zone, "w", "q", handle, **settings)
            self.assertRaises(viewq.SessionEndedError, worker.run)
        return results

    def test_a_finished_task_that_it_has_only_read_of_in_the_new_era_is_resumed(self) -> None:
        kept = TASK | {"token": 6, "lease_ms": 0}
        read = Step(body={"worker": "w", "held": [kept]})
        learning = TOO_LATE, TOO_LATE, read, TOO_LATE, EXPIRED, opened(kept | {"resumed": 1})

        self.work(OPENED, CLAIMED, Step(), *learning, Step(), Step())

        self.assertEqual(self.resumed, [False, True])

    def test_a_crash_loop_does_not_lengthen_that_lease_at_each_turn(self) -> None:
        seen = self.play(opened(TASK | {"resumed": 4}), SUPERSEDED)

        self.assertRaises(viewq.SessionEndedError, self.make().run)

        self.assertEqual(seen[1].body["lease_ms"], TASK["lease_ms"])

    def test_the_renewals_of_many_tasks_overlap(self) -> None:
        held = [TASK | {"id": str(number), "token": number} for number in range(20)]
        self.zone = self.connect()
        seen, worker = self.play(opened(*held), Step(until_copies=10**6)), self.make()
        threading.Thread(target=worker.run).start()
        self.addCleanup(worker.stop, 20)
        self.addCleanup(self.script.over.set)

        eventually(lambda: len({sent.key for sent in seen if sent.verb == "extend"}) == len(held))

    def test_it_picks_a_later_task_with_the_same_id(self) -> None:
        later = Step(body={"worker": "w", "held": [TASK | {"token": 7}]})
        again = Step(body={"tasks": [TASK | {"token": 6}]})

        self.work(OPENED, CLAIMED, again, TOO_LATE, TOO_LATE, later, TOO_LATE, Step(), Step())

        self.assertEqual(self.tokens, [5, 6, 7])

    def test_it_starts_nothing_that_it_has_only_read_to_be_its_own(self) -> None:
        verbs = self.work(OPENED, TOO_LATE, TOO_LATE, HOLDING, TOO_LATE)

        self.assertEqual((self.tokens, verbs[-1]), ([], "extend"))

    def test_it_claims_nothing_until_a_list_that_was_cut_is_worked_off(self) -> None:
        overdue = TASK | {"lease_ms": 0}
        rest = Step(body={"worker": "w", "held": [overdue | {"token": 6}]})

        verbs = self.work(
            opened(overdue, held_truncated=True), Step(), Step(), rest, Step(), Step(), NOTHING_HELD
        )

        self.assertEqual((self.tokens, verbs[-3:]), ([5, 6], ["complete", "w", "claim"]))
        self.assertNotIn("next", self.script.seen[2].body)

    def test_it_keeps_a_task_that_is_beyond_the_end_of_a_cut_list(self) -> None:
        cut = Step(body={"worker": "w", "held": [], "held_truncated": True})

        verbs = self.work(OPENED, CLAIMED, TOO_LATE, TOO_LATE, cut, TOO_LATE)

        self.assertIn("complete", verbs[verbs.index("w") :])

    def test_a_stop_gives_back_what_its_waiting_claim_turns_out_to_have_taken(self) -> None:
        done = Step(body={"outcome": "done", "status": 200, "result": CLAIMED.body})
        seen, worker = self.play(OPENED, Step(until_copies=99), done, Step()), self.make()
        threading.Thread(target=worker.run).start()
        eventually(lambda: len(seen) == 2)

        self.assertTrue(worker.stop(20))

        self.assertEqual((self.tokens, seen[3].verb), ([], "requeue"))
        self.assertIs(seen[3].body["count_attempt"], False)

    def test_a_stop_that_ends_its_waiting_claim_needs_no_read(self) -> None:
        aborted = Step(body={"outcome": "aborted"})
        seen, worker = self.play(OPENED, Step(until_copies=99), aborted, NOTHING_HELD), self.make()
        threading.Thread(target=worker.run).start()
        eventually(lambda: len(seen) == 2)

        self.assertTrue(worker.stop(20))

        self.assertEqual(seen[-1].verb, "resolve")

    def test_an_opening_may_take_longer_than_the_timeout(self) -> None:
        self.zone = self.connect(timeout_s=0.2)
        slow = Step(body=OPENED.body, delay_s=0.5)

        with mock.patch.object(
            self.script, "next_step", lambda it: slow if it.verb == "sessions" else SUPERSEDED
        ):
            worker = self.make()
            running = self.enterContext(ThreadPoolExecutor()).submit(worker.run)
            self.addCleanup(worker.stop)

            self.assertIsInstance(running.exception(60), viewq.SessionEndedError)

    def test_an_earlier_task_of_the_same_id_is_not_completed_undone_after_a_restore(self) -> None:
        earlier = TASK | {"enqueued_at": "2027-01-01T00:00:00.000Z"}

        self.assertEqual(self.work(OPENED, CLAIMED, EXPIRED, opened(earlier))[-1], "extend")

    def test_it_leaves_its_name_to_a_process_that_took_it_over_a_day_ago(self) -> None:
        verbs = self.work(opened(session="c-0-8"), EXPIRED, mismatch(9), OPENED)

        self.assertEqual(verbs, ["sessions", "claim", "sessions"])

    def test_it_replaces_an_older_session_that_a_recovery_has_brought_back(self) -> None:
        verbs = self.work(opened(session="c-0-10"), EXPIRED, mismatch(9), OPENED)

        self.assertEqual(verbs[2:], ["sessions", "sessions", "claim"])

    def test_a_restore_cannot_hide_that_another_process_has_had_a_task(self) -> None:
        overdue, leased = (TASK | {"resumed": 2, "lease_ms": it} for it in (0, 900_000))

        verbs = self.work(opened(overdue), Step(), EXPIRED, opened(leased))

        self.assertEqual(verbs[-3:], ["complete", "sessions", "extend"])

    def test_after_a_restore_it_stands_until_a_spare_that_was_lost_must_have_halted(self) -> None:
        short, reopened = TASK | {"lease_ms": 1_500}, threading.Event()
        usual = {"sessions": OPENED, "claim": Step(body={"tasks": [short]}), "extend": Step()}
        expired_at: list[float] = []
        moved_at: list[float] = []

        def answer(sent: Seen) -> Step:
            if sent.verb == "sessions" and expired_at:
                reopened.set()
                return opened(short | {"token": 6, "resumed": 1})
            if sent.verb == "extend" and sent.body["token"] == 5:
                time.sleep(0.6)
                expired_at.append(time.monotonic())
                return EXPIRED
            return usual.get(sent.verb, SUPERSEDED)

        def move(job: viewq.Job) -> None:
            reopened.wait(20)
            eventually(lambda: job.stop_reason is None)
            moved_at.append(time.monotonic())

        self.enterContext(mock.patch.object(self.script, "next_step", answer))
        worker = viewq.Worker(self.zone, "w", "q", move, lease_ms=1_500, heartbeat_s=0.1)
        self.assertRaises(viewq.SessionEndedError, worker.run)

        self.assertGreaterEqual(moved_at[0] - expired_at[0], 1.5)

    def test_a_reason_that_a_full_disk_refuses_is_cut_short(self) -> None:
        reasons = []

        def answer(sent: Seen) -> Step:
            if sent.verb != "requeue":
                return {"sessions": OPENED, "claim": CLAIMED}.get(sent.verb, SUPERSEDED)
            reasons.append(sent.body["reason"])
            is_refused = len(reasons[-1]) == 50 and len(reasons) < 999
            return refusal(429, "overloaded") if is_refused else SUPERSEDED

        worker = self.make(mock.Mock(side_effect=viewq.GiveBackError("€" * 50)))
        with mock.patch.object(self.script, "next_step", answer):
            self.assertRaises(viewq.SessionEndedError, worker.run)

        self.assertEqual(set(reasons), {"€" * 50, "€" * 42})

    def test_a_reason_that_is_only_unanswered_stays_whole(self) -> None:
        seen = self.play(OPENED, CLAIMED, LOST)
        worker = self.make(mock.Mock(side_effect=viewq.GiveBackError("€" * 50)))
        threading.Thread(target=worker.run).start()
        self.addCleanup(worker.stop)

        eventually(lambda: len(seen) > 2 and seen[-1].at - seen[2].at > 2)

        self.assertEqual({sent.body["reason"] for sent in seen[2:]}, {"€" * 50})

    def test_a_number_that_is_no_json_makes_its_task_dead(self) -> None:
        seen = self.play(OPENED, CLAIMED, Step(), SUPERSEDED)
        worker = self.make(lambda: viewq.Number("+1.50"))
        with self.assertLogs("viewq"):
            self.enterContext(ThreadPoolExecutor()).submit(worker.run)
            self.addCleanup(worker.stop)
            eventually(lambda: len(seen) > 2)

        self.assertTrue(seen[2].body["dead"])

    def test_an_exception_without_its_fields_still_requeues_its_task(self) -> None:
        @dataclass
        class JammedError(viewq.GiveBackError):
            aisle: int

        seen = self.play(OPENED, CLAIMED, Step(), SUPERSEDED)
        worker = self.make(mock.Mock(side_effect=JammedError(7)))
        with self.assertLogs("viewq"):
            self.enterContext(ThreadPoolExecutor()).submit(worker.run)
            self.addCleanup(worker.stop)
            eventually(lambda: len(seen) > 2)

        self.assertIn("JammedError", seen[2].body["reason"])

    def test_a_result_is_reported_as_it_was_returned(self) -> None:
        status, play = {"picked": 2}, self.script.next_step
        seen = self.play(OPENED, CLAIMED, LOST, TOO_LATE, TOO_LATE, HOLDING, SUPERSEDED)

        def answer(sent: Seen) -> Step:
            status["picked"] -= sent.verb == "complete"
            return play(sent)

        with mock.patch.object(self.script, "next_step", answer):
            self.assertRaises(viewq.SessionEndedError, self.make(lambda: status).run)

        self.assertEqual({it.body["result"]["picked"] for it in seen if it.verb == "complete"}, {2})

    def test_a_handler_may_stop_its_worker(self) -> None:
        seen = self.play(OPENED, CLAIMED, Step())
        worker: viewq.Worker = self.make(lambda: worker.stop(600))

        worker.run()

        self.assertEqual(seen[-1].body, {"task": "a", "token": 5, "result": False})

    def test_a_coroutine_is_refused_as_a_handler(self) -> None:
        async def handle(_: viewq.Job) -> None:
            pass

        self.assertRaisesRegex(TypeError, "aio", viewq.Worker, self.zone, "w", "q", handle)

        seen = self.play(OPENED, CLAIMED, Step(), SUPERSEDED)
        hidden = viewq.Worker(self.zone, "w", "q", lambda job: handle(job))
        self.assertRaisesRegex(TypeError, "aio", hidden.run)
        self.assertIs(seen[-1].body["count_attempt"], False)

    def test_it_rests_longer_after_each_result_that_cannot_be_sent(self) -> None:
        seen = self.play(OPENED, *[CLAIMED, Step()] * 4, SUPERSEDED)

        with self.assertLogs("viewq"):
            self.assertRaises(viewq.SessionEndedError, self.make(object).run)

        self.assertGreater(seen[-1].at - seen[-3].at, 0.39)
