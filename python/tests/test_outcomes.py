"""Holds the client to the table of outcomes, which the Java client's tests also read."""

import csv
import dataclasses
from collections.abc import Callable
from pathlib import Path

import viewq
from scripted import CLAIM, LOST, OPENED, SILENT, ScriptedTest, Step, refusal

TABLE = Path(__file__).resolve().parents[2] / "client/src/test/resources/outcomes.csv"
ERRORS = {
    "task": viewq.TaskError,
    "refused": viewq.ViewqError,
    "access": viewq.AccessError,
    "session_ended": viewq.SessionEndedError,
    "no_answer": viewq.NoAnswerError,
    "unknown": viewq.OutcomeUnknownError,
}
# The statuses that ask for a retry. What only a proxy can make of others is in test_balancers.py.
STATUSES = {"overloaded": 429, "no_quorum": 503, "outcome_unknown": 504, "disk_full": 507}


def step_of(word: str) -> Step:
    if word.startswith("late:"):
        return dataclasses.replace(step_of(word.removeprefix("late:")), until_copies=2)
    result = Step(body={"state": "ready", "outcome": "aborted", "tasks": []})
    steps = {"ok": result, "lost": LOST, "silent": SILENT}
    refused = refusal(STATUSES.get(word, 400), word)
    return steps.get(word) or dataclasses.replace(refused, headers="Viewq-Map: c:1\r\n")


def calls(zone: viewq.Zone, session: viewq.Session) -> dict[str, Callable[[], object]]:
    task = viewq.Claim.of(CLAIM)
    return {
        "enqueue": lambda: session.enqueue("q", viewq.NewTask(0)),
        "sessionless": lambda: zone.enqueue("q", viewq.NewTask(0, id="t")),
        "claim": lambda: session.claim("q"),
        "claim_wait": lambda: session.claim("q", wait_ms=60_000),
        "claim_task": lambda: session.claim_task("t"),
        "complete": lambda: session.complete(task),
        "requeue": lambda: session.requeue(task),
        "extend": lambda: session.extend(task),
        "cancel": lambda: session.cancel("t"),
        "release": lambda: session.release("t"),
        "update": lambda: session.update("t"),
        "configure": lambda: session.configure("q"),
        "open": lambda: zone.open_session("w"),
        "open_unnamed": zone.open_session,
        "resolve": lambda: zone.resolve("s:1"),
        "read": zone.queues,
    }


class OutcomesTest(ScriptedTest):
    def test_every_row(self) -> None:
        lines = [line for line in TABLE.read_text().splitlines() if not line.startswith("#")]
        self.assertTrue(lines)
        for name, copies, outcome, code in csv.reader(lines, skipinitialspace=True):
            with self.subTest(call=name, copies=copies):
                error = self.failure_of(name, copies)
                self.assertIs(type(error), ERRORS.get(outcome, type(None)))
                if error and code:
                    self.assertEqual(error.code, code)
                if isinstance(error, viewq.OutcomeUnknownError):
                    has_id = name not in ("open", "sessionless")
                    self.assertEqual(error.operation_id, "s:1" if has_id else "")

    def failure_of(self, name: str, copies: str) -> viewq.ViewqError | None:
        self.play(OPENED)
        client = viewq.Client(self.nodes, timeout_s=1 if copies == "silent" else 30)
        zone = self.enterContext(client).zone("z")
        call = calls(zone, zone.open_session("w"))[name]
        self.play(*map(step_of, copies.split()))
        try:
            call()
        except viewq.ViewqError as error:
            return error
        return None

    def test_a_proxy_may_have_left_a_try_of_an_enqueue_without_a_session(self) -> None:
        missing = step_of("task_not_found")
        self.play(dataclasses.replace(missing, headers=missing.headers + "Server: nginx\r\n"))
        with self.assertRaises(viewq.OutcomeUnknownError):
            self.connect().enqueue("q", viewq.NewTask(0, id="t"))
