"""Answers that tell a device of tasks which it may have lost while they were on their way."""

import unittest.mock
from collections.abc import Callable

import viewq
from scripted import CLAIM, LOST, JumpingClock, ScriptedTest, Step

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
        self.play(late(opened), Step(body={"held": []}))
        self.assertEqual(self.zone.open_session("w").held, [])

        self.play(late({"worker": "w", "held": [CLAIM]}), Step(body={"held": []}))
        self.assertEqual(self.zone.held_by("w"), [])

    def test_a_late_opening_holds_nothing_that_a_later_session_has_inherited(self) -> None:
        opened = late({"session": "c-0-7", "worker": "w", "held": [CLAIM]})
        for generation, held in (7, [TASK]), (8, []):
            self.play(opened, Step(body={"held": [CLAIM], "generation": generation}))
            self.assertEqual(self.zone.open_session("w").held, held)

    def test_a_resolved_claim_says_what_it_has_lost(self) -> None:
        done = {"outcome": "done", "status": 200, "result": {"tasks": [CLAIM]}}
        self.play(late(done), Step(body=done | {"revoked": ["a"]}))

        self.assertEqual(getattr(self.zone.resolve("s:9"), "revoked", None), ["a"])

    def test_the_check_is_a_read_without_payloads(self) -> None:
        kept = CLAIM | {"id": "b", "token": 6, "payload": "large"}
        lean = [task | {"payload": None} for task in (CLAIM, kept)]
        checked = {"outcome": "done", "result": {"tasks": lean}, "revoked": ["a"]}
        seen = self.play(late({"tasks": [CLAIM, kept]}), Step(body=checked))

        self.assertEqual(self.session.claim("q", max=2), [viewq.Claim.of(kept)])
        self.assertEqual((seen[1].verb, seen[1].key, seen[1].payloads), ("s:1", "", "omit"))

        opened = {"session": "t", "worker": "w", "held": [CLAIM, kept]}
        seen = self.play(late(opened), Step(body={"held": [lean[0] | {"token": 7}, lean[1]]}))

        self.assertEqual(self.zone.open_session("w").held, [viewq.Claim.of(kept)])
        self.assertEqual((seen[1].verb, seen[1].payloads), ("w", "omit"))

    def test_an_answer_that_trickled_in_is_checked_too(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.exchange._FRESH_S", 0.5))
        self.play(Step(body={"tasks": [CLAIM]}, delay_s=1, blocks=20), Step(body=REVOKED))

        self.assertEqual(self.session.claim("q"), [])

    def test_an_answer_that_stalls_at_any_byte_is_checked(self) -> None:
        clock = JumpingClock()
        self.enterContext(unittest.mock.patch("viewq.clock.now", clock.now))
        for stalled in clock.stalls_at_each_byte({"tasks": [CLAIM]}):
            self.play(stalled, Step(body=REVOKED))
            self.assertEqual(self.session.claim("q"), [], stalled)
        for stalled in clock.stalls_at_each_byte({"worker": "w", "held": [CLAIM]}):
            self.play(stalled, Step(body={"held": []}))
            self.assertEqual(self.zone.held_by("w"), [], stalled)

    def test_a_late_list_is_read_again_if_its_worker_has_claimed_since(self) -> None:
        following = CLAIM | {"id": "b", "token": 6, "payload": "large"}
        for still_held in [], [CLAIM]:
            current = Step(body={"worker": "w", "held": [*still_held, following]})
            seen = self.play(late({"worker": "w", "held": [CLAIM]}), current)

            held = self.zone.held_by("w")

            self.assertEqual(held, [viewq.Claim.of(it) for it in [*still_held, following]])
            self.assertEqual([sent.payloads for sent in seen[:3]], ["", "omit", ""])

    def test_a_link_that_is_always_slow_still_gives_tasks(self) -> None:
        self.play(late({"tasks": [CLAIM]}))
        self.assertEqual(self.session.claim("q"), [TASK])

    def test_an_answer_without_tasks_is_taken_however_late(self) -> None:
        seen = self.play(late({"tasks": []}))

        self.assertEqual(self.session.claim("q"), [])
        self.assertEqual(len(seen), 1)
