"""A worker whose completions are refused, as on a full disk or after a recovery."""

import threading
from collections.abc import Callable
from typing import Any
from unittest import mock

import viewq
from scripted import CLAIM, OPENED, ScriptedTest, Seen, Step, eventually, refusal

TASK = CLAIM | {"lease_ms": 600_000}


class RefusedWorkerTest(ScriptedTest):
    def work(self, completion: Callable[[Seen], Step], **settings: Any) -> list[Seen]:
        """Its first claim gets a task, and later ones wait."""

        def answer(sent: Seen) -> Step:
            seen.append(sent)
            if sent.verb == "claim":
                return Step(body={"tasks": [TASK]}) if sent.key == "s:1" else Step(until_copies=99)
            steps = {"sessions": OPENED, "w": OPENED}
            return completion(sent) if sent.verb == "complete" else steps.get(sent.verb, Step())

        seen: list[Seen] = []
        self.completed: list[viewq.Claim] = []
        self.enterContext(mock.patch.object(self.script, "next_step", answer))
        zone = self.connect(**settings)
        worker = viewq.Worker(zone, "w", "q", lambda _: None, on_completed=self.completed.append)
        threading.Thread(target=worker.run).start()
        self.addCleanup(worker.stop)
        return seen

    def test_it_completes_its_task_while_claims_are_rationed(self) -> None:
        self.work(lambda sent: refusal(429, "overloaded") if "next" in sent.body else Step())

        eventually(lambda: self.completed)

    def test_it_completes_its_task_though_its_token_may_no_longer_claim(self) -> None:
        self.work(lambda sent: refusal(403, "forbidden") if "next" in sent.body else Step())

        eventually(lambda: self.completed)

    def test_it_goes_on_asking_past_its_clients_timeout(self) -> None:
        seen = self.work(lambda _: refusal(504, "outcome_unknown"), timeout_s=0.3)

        eventually(
            lambda: (at := [it.at for it in seen if it.verb == "complete"]) and at[-1] - at[0] > 1
        )

        self.assertNotIn("resolve", [sent.verb for sent in seen])

    def test_a_stale_token_makes_it_read_what_it_holds(self) -> None:
        with self.assertLogs("viewq"):
            seen = self.work(lambda _: refusal(409, "stale_token"))

            eventually(lambda: any(sent.verb == "w" for sent in seen))
