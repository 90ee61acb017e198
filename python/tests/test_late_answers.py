"""Answers that tell a device of tasks which it may have lost while they were on their way."""

import unittest.mock
from collections.abc import Callable

import viewq
from scripted import CLAIM, LOST, ScriptedTest, Step

TASK = viewq.Claim.of(CLAIM)
EXTENDED = {"state": "claimed"}
REVOKED = {"replayed": True, "revoked": ["a"]}


def late(body: object) -> Step:
    return Step(body=body, delay_s=0.2)


class LateAnswersTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 2))
        self.enterContext(unittest.mock.patch("viewq.exchange._FRESH_S", 0.1))

    def test_a_replayed_extension_of_a_lost_task_fails(self) -> None:
        self.play(LOST, Step(body=EXTENDED | REVOKED))
        self.assertRaisesRegex(viewq.TaskError, "stale_token", self.session.extend, TASK)

    def test_a_late_extension_is_checked_again(self) -> None:
        seen = self.play(late(EXTENDED), Step(body=EXTENDED | REVOKED))

        self.assertRaisesRegex(viewq.TaskError, "stale_token", self.session.extend, TASK)
        self.assertEqual({copy.key for copy in seen}, {"s:1"})

    def test_late_claims_are_checked_again(self) -> None:
        claims: list[Callable[[], list[viewq.Claim]]] = [
            lambda: self.session.claim("q"),
            lambda: self.session.claim("q", wait_ms=60_000),
            lambda: self.session.claim_task("a"),
            lambda: self.session.complete(TASK, next_from="q"),
        ]
        for claim in claims:
            self.play(late({"tasks": [CLAIM]}), Step(body={"tasks": [CLAIM]} | REVOKED))
            self.assertEqual(claim(), [])

    def test_what_is_held_is_read_again_if_it_came_late(self) -> None:
        opened = {"session": "t", "worker": "w", "held": [CLAIM]}
        replay = opened | {"replayed": True}
        self.play(late(opened), Step(body=replay), Step(body=replay | {"held": []}))
        self.assertEqual(self.zone.open_session("w").held, [])

        self.play(late({"held": [CLAIM]}), Step(body={"held": []}))
        self.assertEqual(self.zone.held_by("w"), [])

    def test_a_resolved_claim_says_what_it_has_lost(self) -> None:
        done = {"outcome": "done", "status": 200, "result": {"tasks": [CLAIM]}}
        self.play(late(done), Step(body=done | {"revoked": ["a"]}))

        self.assertEqual(getattr(self.zone.resolve("s:9"), "revoked", None), ["a"])

    def test_a_link_that_is_always_slow_still_gives_tasks(self) -> None:
        self.play(late({"tasks": [CLAIM]}))
        self.assertEqual(self.session.claim("q"), [TASK])

    def test_an_answer_without_tasks_is_taken_however_late(self) -> None:
        seen = self.play(late({"tasks": []}))

        self.assertEqual(self.session.claim("q"), [])
        self.assertEqual(len(seen), 1)
